"""What a hostile job tries against its own agent and shim, and against the jobs that follow it."""

import os
import re
import shlex
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import psutil
import pytest
from msgspec.structs import replace

from hocket.agent.executor.limits import inherits_real_time
from hocket.agent.shim.tags import channel_path, file_path, remove_channel
from hocket.model.batch import MOST_SHORT_LETTERS
from hocket.model.messages import Exit, Peer
from hocket.model.spec import JobSpec
from hocket.model.steps import PORT_OFFSET
from hocket.site.config import Site
from hocket.site.create import local_replicas
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, has_cgroups
from tests.agent.shared_server import ALICE, shared_server
from tests.waiting import DEADLINE_S, eventually

PYTHON = "/usr/bin/python3"  # the tests' own may be in a folder that alice cannot enter
STARTS_STEPS: dict[str, Any] = {"process_per": "job", "step_secret": bytes(32)}

ASK_FOR_TERMINALS = """
import json, os, socket, ssl
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
tls.load_cert_chain(os.environ["HOCKET_STEP_KEY"])
shim = tls.wrap_socket(socket.socket(socket.AF_UNIX))
shim.connect(os.environ["HOCKET_STEP_SOCKET"])
spec = {"command": ["true"], "terminal": {"rows": 1, "columns": 1}, "processes": [{}] * 20}
for verb in "start", "end":
    request = {"verb": verb, "step": "s", "body": {"spec": spec}, "job": "1", "key": "key1"}
    shim.sendall(json.dumps(request).encode() + b"\\n")
    shim.recv()
print(os.getppid())
os.execlp("sleep", "sleep", "600")
"""

PAUSE_THE_SHIM_S_OTHER_CHILDREN = """
trap '' TERM; echo ready
while :; do
    read -r children </proc/$PPID/task/$PPID/children
    for child in $children; do
        [ $child = $$ ] || until kill -STOP $child || [ ! -e /proc/$child ]; do :; done 2>&-
        [ $child = $$ ] || [ "$seen" ] || { seen=1; cmp /proc/$$/cgroup /proc/$child/cgroup; }
    done
done
"""


@pytest.fixture
def server(site: Site, scheduler: Scheduler) -> Iterator[AgentProcess]:
    if not (has_cgroups() and Path(PYTHON).exists()):
        pytest.skip("it needs root, and the system's Python")
    with shared_server(site) as agent:
        agent.start(scheduler, single_user=False)
        yield agent


def python(program: str) -> tuple[str, ...]:
    return PYTHON, "-c", program


def test_no_first_line_of_a_script_holds_up_the_agent() -> None:
    """A regular expression keeps Python's lock, and so would silence the whole server."""
    lines = [f"#!/bin/sh -{'l' * MOST_SHORT_LETTERS}!", f"#!{'/sh' * 20_000} -l!"] * 50
    program = """
import pathlib, sys
from hocket.agent.executor.batch import Batch, script_command
for line in sys.stdin:
    script_command(Batch(line), (), pathlib.Path())"""
    arguments = [sys.executable, "-c", program]
    subprocess.run(arguments, input="\n".join(lines), text=True, timeout=DEADLINE_S, check=True)


@pytest.mark.parametrize("first", [(), ("X=x", "$X")], ids=["one pass", "more passes"])
def test_no_command_holds_up_a_replica_that_looks_for_its_launcher(
    monkeypatch: pytest.MonkeyPatch, first: tuple[str, ...]
) -> None:
    """A request for one rank's log does so. Splitting takes about 2 microseconds a letter."""
    monkeypatch.setattr(shlex, "shlex", split := Mock(wraps=shlex.shlex))
    command = first + ("A=" + "B=C=D=e.sh " * 2900,) * 4  # only what may be run is split
    assert JobSpec(command).processes_on_a_server(8) == 8
    assert 0 < sum(len(call.args[0]) for call in split.call_args_list) <= 16_384


def test_reaping_returns_though_the_job_s_orphans_never_run_out() -> None:
    """A job that slows its shim with requests can make them faster than they are reaped."""
    program = """
import os, signal
from hocket.agent.shim.children import Children
from hocket.agent.shim.steps import Steps
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
os.waitpid = lambda *_: (1, 0)
orders = dict(cgroup=None, peers=[], node_rank=0, awaits_peers=False, trainer="")
orders |= dict(limit_version=0, time_limit_s=None, batch=None, environment={})
assert Children(orders, Steps(orders)).reap()
assert signal.SIGCHLD in signal.sigpending()"""
    subprocess.run([sys.executable, "-c", program], timeout=DEADLINE_S, check=True)


@pytest.mark.usefixtures("server")
def test_the_look_at_a_checkpoint_is_within_the_job_s_limits_and_may_be_paused(
    scheduler: Scheduler,
) -> None:
    fields = {"stoppable": True, "checkpoint": "/usr", "save_limit_s": 2}
    scheduler.desire(one := launch("1", PAUSE_THE_SHIM_S_OTHER_CHILDREN, **fields))
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(replace(one, stop=True, save=True))
    assert scheduler.exit_of("1").save == "too_late"
    assert "differ" not in scheduler.log("1")


@pytest.mark.parametrize("end", ["save", "time limit"])
def test_a_job_is_killed_when_it_is_due_even_if_its_shim_is_stuck(
    either_way: None, agent: AgentProcess, scheduler: Scheduler, end: str
) -> None:
    """A job can keep a reader of its files in /proc waiting. Here the shim waits for its log."""
    fields = {"stoppable": True, "save_limit_s": 0.5, "grace_s": 0.5}
    script = "trap '' TERM; echo $$; exec sleep 600"
    one = launch("1", script, time_limit_s=5 if end == "time limit" else None, **fields)
    scheduler.desire(one)
    job = psutil.Process(int(eventually(lambda: scheduler.log("1"))))
    os.mkfifo(fifo := agent.data / "logs/1.1/0.log.new")
    fifo.rename(fifo := fifo.with_name("1.log"))
    scheduler.desire(replace(one, stop=end == "save", save=end == "save"))
    eventually(lambda: not job.is_running() or job.status() == psutil.STATUS_ZOMBIE)
    with os.fdopen(os.open(fifo, os.O_RDWR)):
        fifo.unlink()
    expected = ("exited", 128 + signal.SIGKILL) if end == "save" else ("time_limit", None)
    assert (scheduler.exit_of("1").cause, scheduler.exit_of("1").code) == expected


@pytest.mark.usefixtures("server")
def test_terminals_that_a_job_asks_for_are_all_closed_again(scheduler: Scheduler) -> None:
    scheduler.desire(launch(command=python(ASK_FOR_TERMINALS), **STARTS_STEPS))
    files = Path("/proc", eventually(lambda: scheduler.log("1")).strip(), "fd")
    eventually(lambda: not any(file.resolve().name == "ptmx" for file in files.iterdir()))


def test_a_deep_folder_in_the_place_of_a_batch_script_s_is_left_alone(
    server: AgentProcess, scheduler: Scheduler
) -> None:
    """The job makes it in its own /dev/shm, and a login in the machine's, which the agent sees."""
    deep = f"mkdir -p $0.batch{'/a' * 1500}"
    scheduler.desire(launch("1", command=("sh", "-c", f"sh -c '{deep}' $HOCKET_GATE")))
    assert scheduler.exit_of("1") == Exit("exited", 0)
    tag = server.tags[0]
    try:
        subprocess.run(["sh", "-c", deep, channel_path(tag)], user=ALICE, check=True)
        remove_channel(tag)
    finally:
        subprocess.run(["rm", "-rf", file_path(tag, "batch")], check=True)


@pytest.mark.usefixtures("server")
def test_no_job_can_leave_the_steps_port_unusable_for_the_next(scheduler: Scheduler) -> None:
    """A connection that it has closed would keep the port for a minute after it had gone."""
    port = local_replicas(1)[0].api_port
    program = f"""
import socket
listener = socket.socket()
listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
listener.bind(("127.0.0.1", {port}))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 0)
listener.listen()
with socket.create_connection(("127.0.0.1", {port})):
    listener.accept()[0].close()"""
    first = Peer(0, "127.0.0.1", port - PORT_OFFSET)
    peers = (replace(first, port=first.port + 1),)
    scheduler.desire(launch("1", command=python(program), slots=(1,), peers=peers))
    scheduler.exit_of("1")
    both = first, Peer(1, "127.0.0.2", first.port)
    connect = f"""
import socket
shim = socket.create_connection(("127.0.0.1", {port}))
shim.send(bytes(5))
shim.makefile("rb").read()"""
    for job in "23":  # nor does a shim, though it is the first to close a connection
        scheduler.desire(launch(job, command=python(connect), peers=both, **STARTS_STEPS))
        assert scheduler.exit_of(job) == Exit("exited", 0)


def test_a_job_cannot_keep_its_shim_busy_on_its_neighbours_cores(
    server: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.desire(launch("1", "echo $PPID $$; exec sleep 600", **STARTS_STEPS))
    shim, job = map(int, eventually(lambda: scheduler.log("1")).split())
    if (cores := os.sched_getaffinity(job)) == os.sched_getaffinity(0):
        pytest.skip("the job is not kept to some of the cores")
    if inherits_real_time():
        pytest.skip("jobs may have a real-time priority here")
    [cgroup] = server.job_cgroups()
    twin = cgroup.twins().get("cpu")
    is_of_version_1 = re.search(r"[:,]cpu[:,]", Path("/proc/self/cgroup").read_text())
    if not (is_of_version_1 or "cpu" in cgroup.parent.read("cgroup.controllers").split()):
        pytest.skip("it needs the cpu controller")
    assert twin or (cgroup.folder / "cpu.weight").exists()
    threads = psutil.Process(shim).threads()
    assert all(os.sched_getaffinity(thread.id) == cores for thread in threads)
    assert (twin or cgroup).pids() == {job}, "or each of the job's threads would rival the shim"

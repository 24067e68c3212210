"""`hocket exec`, `hocket shell` and a job's own steps, on a cluster of three replicas."""

import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import psutil
import pytest

from hocket.client import Client, JobSpec, Refused
from hocket.client.steps import Ended, Output, Step, StepLost, StepSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.spec import Interactive
from hocket.site.identity import Identity
from hocket.site.tls import client_context
from tests.end_to_end.pseudo_terminal import PseudoTerminal
from tests.end_to_end.terminal import HOCKET
from tests.waiting import DEADLINE_S, eventually

SRUN = Path(__file__).with_name("toy_srun.py")


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("steps") / "site"
    with Lab(lab_cluster(1, 2), folder, policy="best-fit", loopback=True, users=["alice"]) as lab:
        yield lab


@pytest.fixture
def client(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> Iterator[Client]:
    monkeypatch.setenv("HOCKET_SITE", str(lab.folder))
    monkeypatch.setenv("HOCKET_USER", "alice")
    monkeypatch.setenv("SHELL", "/bin/bash")
    lab.start()
    with lab.client("alice") as client:
        yield client
        for job in client.jobs().jobs:
            client.cancel(job.job)
            client.wait(job.job, DEADLINE_S)


def running(client: Client, script: str = "exec sleep 600", **fields: Any) -> str:
    job = client.submit(JobSpec(("sh", "-c", script), workdir="/tmp", **fields)).job
    eventually(lambda: client.status(job).state == "running")
    return job


def hocket(*words: str, given: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([HOCKET, *words], input=given, capture_output=True, timeout=DEADLINE_S)


def sh(script: str, **fields: Any) -> StepSpec:
    return StepSpec(("sh", "-c", script), **fields)


def first_line(step: Step) -> str:
    event = next(step.events())
    assert isinstance(event, Output)
    return event.data.decode().strip()


def log_of(client: Client, job: str) -> str:
    return b"".join(page.data for page in client.read_log(job)).decode()


def test_exec_has_the_job_s_variables_and_its_own_pipes_and_exit_code(client: Client) -> None:
    job = running(client, accelerators=16, process_per="server", env={"SEED": "7"})
    script = "echo $SEED $NODE_RANK $MINE $PWD >&2; cat; exit 3"
    data = os.urandom(1_500_000)
    ended = hocket(
        "exec", job, "--node-rank=1", "-e", "MINE=x", "--", "sh", "-c", script, given=data
    )
    assert (ended.returncode, ended.stderr) == (3, b"7 1 x /tmp\n")
    assert ended.stdout == data
    assert client.status(job).state == "running"


def test_exec_says_what_is_wrong(client: Client) -> None:
    job = running(client)
    queued = client.submit(JobSpec(("true",), accelerators=16)).job
    for words, code, complaint in (
        ([job, "--", "no-such-program"], 127, "cannot run 'no-such-program'"),
        ([job, "--workdir=/nowhere", "--", "true"], 127, "cannot enter '/nowhere'"),
        ([job, "--node-rank=1", "--", "true"], 1, "no server of node rank 1"),
        ([queued, "--", "true"], 1, "not running, but queued"),
    ):
        ended = hocket("exec", *words)
        assert (ended.returncode, complaint in ended.stderr.decode()) == (code, True), ended.stderr
    client.cancel(queued)
    client.cancel(job)
    assert client.wait(job).reason == "alice cancelled it"


def test_exec_on_a_terminal_has_its_size_its_ctrl_c_and_its_exit_code(client: Client) -> None:
    job = running(client)
    with closing(PseudoTerminal(HOCKET, "exec", job, rows=31, columns=97)) as terminal:
        terminal.type("stty size; echo $HOCKET_JOB-$TERM\r")
        terminal.expect("31 97", f"{job}-vt100")
        terminal.resize(40, 120)
        terminal.type('until [ "$(stty size)" = "40 120" ]; do sleep 0.05; done; echo re""sized\r')
        terminal.expect("resized")
        terminal.type("sh -c 'echo a\"\"sleep; exec sleep 600'\r")
        terminal.expect("asleep")
        terminal.type("\x03")
        terminal.type("echo code-$?; exit 7\r")
        terminal.expect("code-130")
        assert terminal.wait() == 7
        assert terminal.is_as_it_was()


def test_signals_reach_a_command_without_a_terminal(client: Client) -> None:
    script = "trap 'exit 9' INT; echo ready; while :; do sleep 0.05; done"
    command = [HOCKET, "exec", running(client), "--", "sh", "-c", script]
    with subprocess.Popen(
        ["env", "--default-signal", *command], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
    ) as process:
        assert process.stdout and process.stdout.readline() == b"ready\n"
        process.send_signal(signal.SIGINT)
        assert process.wait(DEADLINE_S) == 9


def test_a_shell_is_a_job_that_ends_as_its_command_does(client: Client) -> None:
    with closing(PseudoTerminal(HOCKET, "shell", "-n", "16", rows=31, columns=97)) as terminal:
        terminal.expect("has started on")
        terminal.type("stty size; echo on-$CUDA_VISIBLE_DEVICES; exit 4\r")
        terminal.expect("31 97", "on-0,1,2,3,4,5,6,7")
        assert terminal.wait() == 4
    job = client.wait(client.jobs().jobs[0].job, DEADLINE_S)
    assert (job.name, job.state, job.exit_code) == ("shell", "failed", 4)

    ended = hocket("shell", "-n", "16", "--", "tr", "a-z", "A-Z", given=b"quick")
    assert (ended.returncode, ended.stdout) == (0, b"QUICK")
    assert client.wait(client.jobs().jobs[0].job, DEADLINE_S).state == "succeeded"


def test_a_shell_holds_no_slots_once_its_client_has_gone(client: Client) -> None:
    with closing(PseudoTerminal(HOCKET, "shell", "-n", "16")) as terminal:
        terminal.expect("has started on")
        job = client.jobs().jobs[0].job
        with closing(PseudoTerminal(HOCKET, "shell")) as second:
            second.expect("is queued")
            second.type("\x03")
            second.expect("is cancelled")
        assert client.jobs().jobs[0].state == "cancelled"
        terminal.type("echo he''re\r")
        terminal.expect("here")
        terminal.type("\r~.")
        assert terminal.wait() == 128 + signal.SIGHUP
    assert "its client ended it" in client.wait(job, DEADLINE_S).reason

    with closing(PseudoTerminal(HOCKET, "shell")) as terminal:
        terminal.type("echo he''re\r")
        terminal.expect("has started on", "here")
        terminal.hang_up()
        terminal.wait()
    assert "nothing was heard" not in client.wait(client.jobs().jobs[0].job, DEADLINE_S).reason

    unattended = JobSpec(("cat",), interactive=Interactive(abandoned_after_s=1))
    ended = client.wait(client.submit(unattended).job, DEADLINE_S)
    assert "nothing was heard from its client" in ended.reason


def test_every_replica_reaches_a_step(lab: Lab, client: Client) -> None:
    job, tls = running(client), client_context(lab.site, Identity("user", "alice"))
    for replica in lab.site.replicas:
        with Client([replica.api_url], tls) as one:
            events = list(one.start_step(job, sh("printf hello")).events())
        assert events == [Output(0, "stdout", b"hello"), Ended(0, 0)]


def test_a_step_loses_nothing_when_its_agent_and_each_replica_die(lab: Lab, client: Client) -> None:
    job = running(client)
    step = client.start_step(job, StepSpec(("cat",), input=True))
    sent, is_over = bytearray(), threading.Event()

    def feed() -> None:
        while not is_over.is_set():
            sent.extend(data := os.urandom(20_000))
            step.write(data)
        step.close_input()

    got = bytearray()
    events = step.events()
    threading.Thread(target=feed, daemon=True).start()
    for node in lab.agents[client.status(job).tasks[0].server], *lab.replicas:
        node.kill(children=node in lab.replicas)
        node.start()
        for _ in range(20):
            event = next(events)
            assert isinstance(event, Output)
            got += event.data
        lab.start()
    is_over.set()
    *rest, end = events
    assert end == Ended(0, 0)
    assert got + b"".join(each.data for each in rest if isinstance(each, Output)) == sent


def test_a_step_is_warned_and_ends_with_its_attempt_and_no_other_starts(client: Client) -> None:
    job = running(client, "trap '' TERM; sleep 600", grace_s=3)
    step = client.start_step(job, sh("trap 'echo warned' TERM; echo $$; while :; do sleep 1; done"))
    process = psutil.Process(int(first_line(step)))
    client.cancel(job)
    with pytest.raises(Refused, match="is not running"):
        client.start_step(job, sh("true"))
    events = list(step.events())
    assert Output(0, "stdout", b"warned\n") in events
    assert events[-1] == Ended(0, 128 + signal.SIGKILL)
    assert not process.is_running()


def test_a_step_is_visibly_lost_with_its_shim_and_never_enters_the_next_attempt(
    client: Client,
) -> None:
    job = running(client, restarts=1)
    step = client.start_step(job, sh("echo $$; exec sleep 600"))
    process = psutil.Process(int(first_line(step)))
    psutil.Process(process.ppid()).kill()
    with pytest.raises(StepLost):
        list(step.events())
    eventually(lambda: (now := client.status(job)).attempt == 2 and now.state == "running")
    with pytest.raises(Refused, match="attempt 1 of job"):
        step.start(sh("true"))


def toy_srun(client: Client, script: str, **fields: Any) -> str:
    command = sys.executable, str(SRUN), script
    return client.submit(JobSpec(command, 16, process_per="job", workdir="/tmp", **fields)).job


def test_a_job_s_command_runs_once_and_starts_steps_with_the_scheduler_away(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    go, done = tmp_path / "go", tmp_path / "done"
    step = "echo $PROCESS on $NODE_RANK; exit $PROCESS"
    script = f"until [ -e {go} ]; do sleep 0.05; done; {sys.executable} {SRUN} '{step}'; : >{done}"
    job = running(client, script, accelerators=16, process_per="job")
    for node in lab.nodes:
        node.pause()
    go.touch()
    try:
        eventually(done.exists)
    finally:
        for node in lab.nodes:
            node.resume()
    assert client.wait(job, DEADLINE_S).state == "succeeded"
    lines = [f"{n} on {n // 2}" for n in range(4)] + [f"{n} ended with {n}" for n in range(4)]
    assert sorted(log_of(client, job).splitlines()) == sorted(lines)


COUNTS_SIGNALS = f"""exec {sys.executable} -c "
import os, signal, time
got = []
signal.signal(signal.SIGTERM, lambda *_: got.append(1))
print('ready')
while not got: time.sleep(0.02)
time.sleep(1)
os.write(1, b'signals: %d\\n' % len(got))"
""".replace("\\n", "\\\\n")


def test_a_stoppable_job_s_own_starter_of_steps_is_frozen_and_holds_up_no_save(client, tmp_path):
    loud = COUNTS_SIGNALS.replace(
        "time.sleep(1)", f"print('x' * 10**6); open('{tmp_path}/%d' % os.getpid(), 'w')"
    )
    job = toy_srun(client, loud, stoppable=True, grace_s=600)
    eventually(lambda: log_of(client, job).count("ready") == 4)
    eventually(lambda: "use srun" in client.status(job).objection)
    client.cancel(job)
    eventually(lambda: client.status(job).finished_s)
    assert len(list(tmp_path.iterdir())) == 4 and "ended with" not in log_of(client, job)


@pytest.mark.parametrize("stop", ["cancel", "signal"])
def test_a_job_s_steps_get_each_signal_once(client: Client, stop: str) -> None:
    job = toy_srun(client, COUNTS_SIGNALS, grace_s=60)
    eventually(lambda: log_of(client, job).count("ready") == 4)
    eventually(lambda: client.status(job).state == "running")
    if stop == "signal":
        with client.start_step(job, sh("echo $HOCKET_SHIM_PID")) as step:
            children = psutil.Process(int(first_line(step))).children()
            min(children, key=psutil.Process.create_time).terminate()  # ids wrap around
    else:
        getattr(client, stop)(job)
    log = b"".join(page.data for page in first_attempt(client, job)).decode()
    assert log.count("signals: 1\n") == 4, log


def first_attempt(client: Client, job: str) -> Iterator[Any]:
    eventually(lambda: (now := client.status(job)).attempt > 1 or now.finished_s)
    return client.read_log(job, attempt=1)


@pytest.mark.parametrize("reader", ["cat", "read last; cat"])
def test_piped_input_ends_in_a_terminal_though_its_last_line_does_not(
    client: Client, reader: str
) -> None:
    words = "exec", running(client), "--terminal", "--", "timeout", "--foreground", "20"
    assert hocket(*words, "sh", "-c", reader, given=b"abc").returncode == 0

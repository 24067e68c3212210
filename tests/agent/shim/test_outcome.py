"""What a shim records of its job's end, when that races with something else."""

import itertools
import shlex
import signal
import socket
import sys
import threading
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any, cast

import psutil
import pytest
from msgspec.structs import replace

from hocket.agent.shim import step_server
from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.orders import Json, Orders
from hocket.agent.shim.signals import SAVE
from hocket.agent.shim.steps import Refusal, Steps
from hocket.agent.timeouts import STEP_TEND_S
from hocket.model.api import Problem
from hocket.model.batch import Batch
from hocket.model.messages import Exit, Peer
from hocket.model.steps import PORT_OFFSET
from hocket.site.create import local_replicas
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, make_site
from tests.agent.shim.ends import ALONE
from tests.agent.shim.test_steps import RawStep, run
from tests.waiting import DEADLINE_S, eventually

LEAVES_WELL = "trap 'exit 0' TERM; echo $PPID $$; while :; do sleep 0.01; done"


def processes(scheduler: Scheduler) -> list[psutil.Process]:
    return [psutil.Process(int(pid)) for pid in eventually(lambda: scheduler.log("1")).split()]


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize("woken_by", ["its own timer", "a stop"])
def test_a_job_that_leaves_before_its_shim_has_taken_a_shutdown_s_signal_is_lost(
    scheduler: Scheduler, woken_by: str
) -> None:
    scheduler.desire(launch("1", batch=Batch(LEAVES_WELL), process_per="job", stoppable=True))
    shim, script = processes(scheduler)
    shim.suspend()
    eventually(lambda: shim.status() == psutil.STATUS_STOPPED)
    shim.terminate()
    script.terminate()
    eventually(lambda: script.status() == psutil.STATUS_ZOMBIE)
    if woken_by == "a stop":
        shim.send_signal(SAVE)  # whose number is lower, so that it is taken first
    else:
        time.sleep(2 * STEP_TEND_S)
    shim.resume()
    assert scheduler.exit_of("1").cause == "lost"


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(("code", "cause"), [(0, "exited"), (3, "time_limit")])
def test_a_job_that_finishes_unsignalled_after_its_limit_has_succeeded(
    scheduler: Scheduler, tmp_path: Path, code: int, cause: str
) -> None:
    script = f"until [ -e go ]; do sleep 0.05; done; exit {code}"
    run(scheduler, launch("1", script, workdir=str(tmp_path), stoppable=True, time_limit_s=0.1))
    names = map(str, itertools.count())
    too_late = Problem("conflict", "the job is ending")
    eventually(lambda: RawStep(scheduler, next(names)).start("true") == too_late)
    (tmp_path / "go").touch()
    end = scheduler.exit_of("1")
    assert (end.cause, end.is_success, end.cut_short) == (cause, not code, None)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGTERM])
def test_a_job_that_has_ended_well_has_succeeded_whatever_befalls_its_shim_then(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path, fault: int
) -> None:
    """What it left behind keeps the shim busy, and says when the shim has begun to end it."""
    left = "trap 'touch warned' TERM; touch ready; until [ -e go ]; do sleep 0.01; done"
    script = f"({left}) 2>&- & until [ -e ready ]; do sleep 0.01; done; echo $PPID"
    scheduler.desire(launch("1", script, workdir=str(tmp_path), grace_s=600))
    [shim] = processes(scheduler)
    eventually((tmp_path / "warned").exists)
    shim.send_signal(fault)
    (tmp_path / "go").touch()
    end = scheduler.exit_of("1")
    assert replace(end, lost_output="") == Exit("exited", 0)
    assert bool(end.lost_output) == scheduler.chunk("1").unsealed == (fault == signal.SIGKILL)


def test_a_server_of_steps_can_be_closed_just_as_it_accepts_a_request(tmp_path: Path) -> None:
    """The accepting thread gets a request, and looks at its flag, just before the shutdown."""
    calls, has_looked = [], threading.Event()

    class Listener(socket.socket):
        def accept(self) -> Any:
            calls.append("accept")
            if len(calls) > 1:
                has_looked.set()
            return super().accept()

        def close(self) -> None:
            super().close()
            has_looked.set()

        def shutdown(self, how: int) -> None:
            with socket.socket(socket.AF_UNIX) as caller:
                caller.connect(address)
                assert has_looked.wait(DEADLINE_S)
            super().shutdown(how)

    with Listener(socket.AF_UNIX) as listener:
        listener.bind("")
        listener.listen()
        address = listener.getsockname()
        server = step_server._Server(listener, lambda request: {})
        eventually(lambda: calls)
        server.close()
        eventually(lambda: listener.fileno() == -1)


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("times_at_limit", [0, 3])
def test_a_kill_for_memory_is_put_down_to_the_limit_only_if_that_was_reached(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, version: int, times_at_limit: int
) -> None:
    """The files are as the kernel leaves them, since no test may exhaust the machine."""
    cgroup = Cgroup(tmp_path)
    monkeypatch.setattr(cgroup, "twins", lambda: {"memory": cgroup} if version == 1 else {})
    (tmp_path / "memory.events").write_text(f"max 9\noom {times_at_limit}\noom_kill 1\n")
    (tmp_path / "memory.oom_control").write_text("under_oom 0\noom_kill 1\n")
    (tmp_path / "memory.failcnt").write_text("0\n")
    (tmp_path / "memory.memsw.failcnt").write_text(f"{times_at_limit}\n")
    assert cgroup.has_run_out_of_memory()
    assert cgroup.has_reached_memory_limit() == bool(times_at_limit)


@pytest.mark.parametrize("fault", ["both are killed", "a power cut"])
def test_a_job_that_has_ended_well_has_succeeded_though_its_shim_and_agent_both_die(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path, fault: str
) -> None:
    script = "trap '' TERM; sleep 600 & echo $PPID $!"
    scheduler.desire(launch("1", script, workdir=str(tmp_path), grace_s=600))
    shim, leftover = processes(scheduler)
    eventually(lambda: any(b"so_far" in it.read_bytes() for it in agent.data.glob("held/*")))
    if fault == "a power cut":
        agent.lose_power()
    else:
        agent.kill()
        shim.kill()
    agent.start(scheduler)
    end = scheduler.exit_of("1")
    assert end.is_success and "its shim died" in end.lost_output
    with suppress(psutil.NoSuchProcess):
        assert leftover.status() == psutil.STATUS_ZOMBIE


@pytest.mark.parametrize("terminal", [None, {"rows": 24, "columns": 80}])
def test_a_lost_step_does_not_end_a_shell_that_has_a_person_at_it(terminal: Json | None) -> None:
    """Such as an `srun` that was suspended for two minutes, and is then brought back."""
    whose = {"job": "1", "key": "k"}
    steps = Steps(cast(Orders, ALONE | whose | {"interactive": {"terminal": terminal}}))
    with suppress(Refusal):
        for what in "open", "lost":
            steps.answer(whose | {"verb": "tell", "step": "a", "body": {"what": what}}, is_own=True)
    assert steps.news.has_lost_a_step == (terminal is None)
    assert steps.news.circumstances()["left_steps"]


@pytest.mark.usefixtures("agent")
def test_a_shutdown_that_cuts_a_save_at_the_limit_short_is_reported(scheduler: Scheduler) -> None:
    trainer = (
        "import os, signal, time\n"
        "signal.signal(signal.SIGTERM, lambda *_: os.kill(os.getppid(), signal.SIGTERM))\n"
        "time.sleep(600)"
    )
    script = shlex.join(["exec", sys.executable, "-c", trainer])
    scheduler.desire(launch("1", script, stoppable=True, time_limit_s=0.1, grace_s=0.1))
    end = scheduler.exit_of("1")
    assert (end.cause, end.save) == ("lost", "too_late")


@pytest.mark.parametrize("wrong", [0, 1])
def test_a_failure_is_dated_by_a_clock_that_all_servers_share(tmp_path, wrong):
    """One server's clock is an hour ahead, and its rank is the first to fail."""
    (ahead := tmp_path / "python").write_text(f"""#!{sys.executable}
import sys, time
from hocket.agent.shim import job_clock, shim
if '"node_rank": {wrong}' in open("/proc/self/fd/0").read():
    time.time = lambda real=time.time: real() + 3600
def measure(*given, real=job_clock.JobClock.measure):
    real(*given), open({str(tmp_path / "measured")!r}, "w")
job_clock.JobClock.measure, sys.argv = measure, sys.argv[-2:]
shim.main()
""")
    ahead.chmod(0o755)
    port = local_replicas(1)[0].api_port - PORT_OFFSET
    peers = tuple(Peer(it, f"127.0.0.{it + 1}", port) for it in range(2))
    script = f"until [ -e {tmp_path}/fail-$NODE_RANK ]; do sleep 0.01; done; exit 5"
    schedulers, failed_s = [], []
    with ExitStack() as stack:
        for rank in range(2):
            site = make_site(tmp_path / f"{rank}/site")
            schedulers.append(stack.enter_context(closing(Scheduler(site))))
            agent = stack.enter_context(closing(AgentProcess(site, tmp_path / f"{rank}/data")))
            agent.program = f"import sys; sys.executable = {str(ahead)!r}; {agent.program}"
            agent.start(schedulers[rank])
            job = launch("1", script, node_rank=rank, peers=peers, step_secret=bytes(32))
            schedulers[rank].desire(job)
        eventually((tmp_path / "measured").exists)
        for rank in wrong, 1 - wrong:
            (tmp_path / f"fail-{rank}").touch()
            failed_s.append(schedulers[rank].exit_of("1").failed_s)
            assert schedulers[rank].exit_of("1").gaps == ()
    assert failed_s == sorted(failed_s)


@pytest.mark.parametrize(("peak_mib", "has_reached"), [(63, False), (64, True)])
def test_a_limit_is_seen_to_be_reached_where_no_failure_is_counted(
    tmp_path, monkeypatch, peak_mib, has_reached
):
    monkeypatch.setattr(Cgroup, "twins", lambda _: {"memory": Cgroup(tmp_path)})
    (tmp_path / "memory.memsw.failcnt").write_text("0\n")
    (tmp_path / "memory.limit_in_bytes").write_text(f"{64 << 20}\n")
    (tmp_path / "memory.memsw.max_usage_in_bytes").write_text(f"{peak_mib << 20}\n")
    assert Cgroup(tmp_path).has_reached_memory_limit() == has_reached

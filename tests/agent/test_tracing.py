"""Jobs that use ptrace against their shim, and a shim or a start that meets the unexpected."""

import signal
import sys
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import eventually

ASK_THE_SHIM_TO_TRACE = """
import ctypes, os, signal, sys, threading
def ask():
    ctypes.CDLL(None).ptrace(0, 0, 0, 0)
    signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
signal.signal(signal.SIGUSR1, lambda *_: print("signalled", flush=True))
thread = threading.Thread(target=ask)
thread.start()
thread.join()
ask()
ctypes.CDLL(None).ptrace(0, 0, 0, 0)
os.execlp("sh", "sh", "-c", "exit 7")
"""

BE_TRACED = """
import ctypes, os, threading, time
ctypes.CDLL(None).prctl(0x59616D61, ctypes.c_long(-1), 0, 0, 0)  # PR_SET_PTRACER, for Yama
threading.Thread(target=time.sleep, args=[600]).start()
print(os.getpid(), flush=True)
time.sleep(600)
"""

TRACE = """
import ctypes, os, sys, time
options = ctypes.c_long(int(sys.argv[2]))
threads = map(int, os.listdir(f"/proc/{sys.argv[1]}/task"))
print(min(ctypes.CDLL(None).ptrace(0x4206, each, None, options) for each in threads), flush=True)
time.sleep(600)
"""
STOP_AT_EXIT = 0x40  # PTRACE_O_TRACEEXIT


def has_ended(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.usefixtures("agent")
def test_a_job_that_makes_its_shim_its_tracer_just_runs_on(scheduler: Scheduler) -> None:
    scheduler.desire(launch(command=(sys.executable, "-c", ASK_THE_SHIM_TO_TRACE)))
    assert (scheduler.exit_of("1").cause, scheduler.exit_of("1").code) == ("exited", 7)
    assert scheduler.log("1").split() == ["signalled"] * 2


@pytest.mark.parametrize("options", [0, STOP_AT_EXIT])
def test_a_tracer_in_another_job_cannot_keep_a_job_s_slots(
    either_way: None, agent: AgentProcess, scheduler: Scheduler, options: int
) -> None:
    scheduler.desire(traced := launch("1", command=(sys.executable, "-c", BE_TRACED), grace_s=0))
    pid = int(eventually(lambda: scheduler.log("1")))
    command = sys.executable, "-c", TRACE, str(pid), str(options)
    scheduler.desire(traced, tracer := launch("2", command=command, slots=(1,)))
    if int(eventually(lambda: scheduler.log("2"))):
        pytest.skip("ptrace is not allowed here")
    scheduler.desire(replace(traced, stop=True), tracer)
    assert scheduler.exit_of("1").code == 128 + signal.SIGKILL
    assert has_ended(pid)
    if options == STOP_AT_EXIT:
        assert scheduler.exit_of("2").code == 128 + signal.SIGKILL
    else:
        assert (task := scheduler.task("2")) and not task.exit


def test_a_shim_that_fails_takes_its_job_with_it(
    either_way: None, unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    """No agent is there to do it."""
    faulty = tmp_path / "python"
    faulty.write_text(f"""#!{sys.executable}
import os, sys
from hocket.agent.shim import children, shim
def reap(self, real=children.Children.reap):
    assert not os.path.exists({str(tmp_path / "fail")!r})
    return real(self)
children.Children.reap = reap
sys.argv = sys.argv[-2:]
shim.main()
""")
    faulty.chmod(0o755)
    unstarted.program = f"import sys; sys.executable = {str(faulty)!r}; {unstarted.program}"
    unstarted.start(scheduler)
    script = "setsid sleep 600 & echo $PPID $$ $!; exec sleep 600"
    scheduler.desire(launch("1", script))
    shim, *processes = map(int, eventually(lambda: scheduler.log("1")).split())
    unstarted.kill()
    (tmp_path / "fail").touch()
    psutil.Process(shim).send_signal(signal.SIGCHLD)
    eventually(lambda: has_ended(shim))
    assert all(map(has_ended, processes))


def test_a_start_that_meets_the_unexpected_fails_that_job_alone(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    unstarted.program = f"""
from hocket.agent.executor import orders
orders.job_command = lambda launch, real=orders.job_command: real({{"2": launch}}[launch.job])
{unstarted.program}"""
    unstarted.start(scheduler)
    scheduler.desire(launch("1"), launch("2", slots=(1,)))
    eventually(lambda: scheduler.task("1") or (unstarted.process and unstarted.process.poll()))
    assert scheduler.task("1") and scheduler.exit_of("1").cause == "spawn_failed"
    assert scheduler.exit_of("2").code == 0

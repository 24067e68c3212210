"""A server whose disk hangs or cannot be written says so, and its jobs can still be stopped."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.agent.executor.test_processes import is_alive, processes_of
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import eventually

# While the file exists, every call that names a path in the data folder hangs or fails.
ON_A_BROKEN_DISK = """
import errno, os, sys, time
from hocket.agent import timeouts
timeouts.DISK_HUNG_S = timeouts.DISK_AT_START_S = 1.0

def hook(event, arguments):
    if event in {events} and str(arguments[0]).startswith({data!r}):
        while os.path.exists({broken!r}):
            if {hangs}:
                time.sleep(0.05)
            elif event == "os.mkdir" or arguments[2] & (os.O_WRONLY | os.O_RDWR):
                raise OSError(errno.EROFS, os.strerror(errno.EROFS))
            else:
                return

def stat(path, *more, real=os.stat, **named):
    hook("os.stat", [path])
    return real(path, *more, **named)

os.stat = stat
sys.addaudithook(hook)
from hocket.cli.main import main
main()
"""


def breakable(agent: AgentProcess, hangs: bool) -> Path:
    broken = agent.data.with_name("broken")
    events = ["open", "os.mkdir", *["os.scandir", "os.stat", "os.remove"] * hangs]
    fields = {"data": str(agent.data), "broken": str(broken), "hangs": hangs, "events": events}
    agent.program = ON_A_BROKEN_DISK.format(**fields)
    return broken


def problem(scheduler: Scheduler) -> str:
    return scheduler.status.problem if scheduler.status else ""


def test_a_start_that_waits_for_a_hung_disk_can_be_called_off_and_never_runs(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    broken = breakable(unstarted, hangs=True)
    unstarted.start(scheduler)
    broken.touch()
    scheduler.desire(job := launch(script=f"touch {tmp_path}/ran"))
    eventually(lambda: "does not answer" in problem(scheduler))
    scheduler.desire(replace(job, stop=True))
    assert scheduler.exit_of("1").cause == "unstarted"
    broken.unlink()
    eventually(lambda: not problem(scheduler))
    scheduler.desire(launch("2"))
    assert scheduler.exit_of("2").is_success and not (tmp_path / "ran").exists()


@pytest.mark.parametrize(("hangs", "why"), [(False, "cannot write to"), (True, "does not answer")])
def test_an_agent_starts_on_a_broken_disk_and_stops_the_jobs_that_it_finds(
    unstarted: AgentProcess, scheduler: Scheduler, hangs: bool, why: str
) -> None:
    broken = breakable(unstarted, hangs)
    unstarted.start(scheduler)
    scheduler.desire(job := launch(script="echo $$; exec sleep 600"))
    [process] = processes_of(scheduler, "1")
    unstarted.kill()
    broken.touch()
    unstarted.start(scheduler)
    eventually(lambda: why in problem(scheduler))
    scheduler.desire(replace(job, stop=True))
    assert scheduler.exit_of("1").cause == "exited" and not is_alive(process)
    broken.unlink()
    eventually(lambda: not problem(scheduler))

"""The agent ends a task whose shim does not, and no task's error ends the agent."""

import math
import sys

import psutil
import pytest

from hocket.agent.executor.overdue import Deadline
from hocket.agent.timeouts import OVERDUE_S
from tests.agent.launches import launch
from tests.waiting import eventually

GRACE_S, SAVE_S = 30, 300
IN_A_HURRY = "from hocket.agent import timeouts as t; t.OVERDUE_S = t.SHIM_HUNG_S = 1.0; "
HALTS_ITS_SHIM_WHEN_WARNED = """
import os, signal, time
signal.signal(signal.SIGTERM, lambda *_: os.kill(os.getppid(), signal.SIGSTOP))
print("ready")
time.sleep(600)
"""


def deadline_of(limit_s=None, began_s=0.0):
    deadline = Deadline()
    deadline.take_orders({"grace_s": GRACE_S, "save_limit_s": SAVE_S, "silent_peer_s": SAVE_S})
    deadline.set_limit(1, limit_s)
    deadline.begin(began_s)
    return deadline


def overdue_at(deadline, shim=lambda now_s: None):
    for now_s in range(1, 10_000):
        shim(now_s)
        deadline.look(now_s)
        if deadline.is_overdue:
            return now_s
    return None


@pytest.mark.parametrize(("may_save", "allowed_s"), [(False, GRACE_S), (True, SAVE_S)])
def test_a_silent_shim_has_only_the_job_s_own_time(may_save, allowed_s):
    (deadline := deadline_of()).tell_to_end(may_save)
    assert overdue_at(deadline) == allowed_s + OVERDUE_S
    assert deadline.exit().cause == "lost"


def test_the_newest_limit_counts_from_the_beginning():
    (deadline := deadline_of(100, began_s=50)).set_limit(3, 1000)
    deadline.set_limit(2, 10)
    assert overdue_at(deadline) == 50 + 1000 + SAVE_S + OVERDUE_S
    assert deadline.exit().cause == "time_limit"


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_limit_that_its_shim_knows_to_be_void_ends_nothing(is_cancelled):
    def shim(_):
        if deadline.is_due:
            deadline.hear_shim(0.0, limit_version=2)

    deadline = deadline_of(100)
    if is_cancelled:
        deadline.tell_to_end(may_save=False)
    assert bool(overdue_at(deadline, shim)) == is_cancelled


def test_no_limit_runs_while_it_awaits_its_peers_or_the_scheduler_has_named_none():
    assert overdue_at(deadline_of(100, began_s=math.inf)) is None
    assert overdue_at(Deadline(began_s=0.0)) is None


def test_a_pause_of_the_server_is_one_look():
    (deadline := deadline_of()).tell_to_end(may_save=False)
    deadline.look(now_s=1e6)
    assert not deadline.is_overdue


def test_a_shim_gets_what_it_says_that_it_needs():
    (deadline := deadline_of()).tell_to_end(may_save=False)
    assert overdue_at(deadline, lambda now_s: deadline.hear_shim(201 - now_s)) == 200 + OVERDUE_S


@pytest.mark.parametrize("needs_s", [None, 60])
def test_but_not_for_ever(needs_s):
    (deadline := deadline_of()).tell_to_end(may_save=False)
    assert 2 * SAVE_S < overdue_at(deadline, lambda _: deadline.hear_shim(needs_s)) < 1800


@pytest.mark.usefixtures("either_way")
def test_a_task_ends_at_its_limit_though_its_shim_stands_still(unstarted, scheduler):
    unstarted.program = IN_A_HURRY + unstarted.program
    unstarted.start(scheduler)
    command = sys.executable, "-c", HALTS_ITS_SHIM_WHEN_WARNED
    scheduler.desire(job := launch(command=command, grace_s=2))
    eventually(lambda: "ready" in scheduler.log("1"))
    [shim] = psutil.Process(unstarted.process.pid).children()
    processes = shim.children()
    shim.suspend()
    scheduler.desire(launch(command=job.spec.command, grace_s=2, time_limit_s=1, limit_version=2))
    assert scheduler.exit_of("1").cause == "time_limit"
    assert all(map(has_ended, processes))


def test_a_shim_that_is_only_paused_is_woken_and_tells_of_a_success(unstarted, scheduler):
    unstarted.start(scheduler)
    command = "sh", "-c", "kill -STOP $PPID"
    scheduler.desire(launch(command=command, grace_s=600, time_limit_s=5))
    assert scheduler.exit_of("1").is_success


PAUSES_AFTER = """
from hocket.agent.executor import shim_code
PAUSE = '''
def pausing(self, sound={0}):
    import os, signal
    result, {0} = sound(self), sound
    os.kill(os.getpid(), signal.SIGSTOP)
    return result
{0} = pausing
'''
class Loader(shim_code.SourceFileLoader):
    def get_code(self, name):
        main = PAUSE * name.endswith("shim/shim.py") + "if __name__"
        return compile(self.get_source(name).replace("if __name__", main), self.path, "exec")
shim_code.SourceFileLoader = Loader
"""


@pytest.mark.parametrize(
    "after",
    ["Shim._is_over", "Children.start"],
    ids=["before a look at the clock", "before its first word"],
)
def test_also_if_it_was_paused_at_the_worst_moment(unstarted, scheduler, after):
    unstarted.program = PAUSES_AFTER.format(after) + unstarted.program
    unstarted.start(scheduler)
    command = "sh", "-c", "until grep -q stopped /proc/$PPID/status; do sleep 0.05; done"
    scheduler.desire(launch(command=command, grace_s=600, time_limit_s=10))
    assert scheduler.exit_of("1").is_success


def test_a_cancelled_task_ends_though_it_halts_its_shim(unstarted, scheduler):
    unstarted.program = IN_A_HURRY + unstarted.program
    unstarted.start(scheduler)
    command = sys.executable, "-c", HALTS_ITS_SHIM_WHEN_WARNED
    scheduler.desire(launch(command=command, grace_s=5))
    eventually(lambda: "ready" in scheduler.log("1"))
    scheduler.desire(launch(command=command, grace_s=5, stop=True))
    assert "its shim hung" in scheduler.exit_of("1").detail


HALTS_NEW_SHIMS = """
import signal
from hocket.agent.executor import runner
def halted(*arguments, sound=runner.spawn_shim):
    (shim := sound(*arguments)).send(signal.SIGSTOP)
    return shim
runner.spawn_shim = halted
"""


def test_a_task_can_be_cancelled_though_its_shim_stands_still_as_it_starts(unstarted, scheduler):
    unstarted.program = IN_A_HURRY + "pass" + HALTS_NEW_SHIMS + unstarted.program
    unstarted.start(scheduler)
    scheduler.desire(launch(script="sleep 600", grace_s=1))
    agent = psutil.Process(unstarted.process.pid)
    eventually(lambda: any(it.status() == psutil.STATUS_STOPPED for it in agent.children()))
    scheduler.desire(launch(script="sleep 600", grace_s=1, stop=True))
    end = scheduler.exit_of("1")
    assert end.cut_short or not end.is_success


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


PLANTED = """
from hocket.agent.executor import runner
sound, calls = runner.{0}, []
def planted(*arguments):
    calls.append(1)
    if len(calls) == 1:
        raise TypeError("planted")
    return sound(*arguments)
runner.{0} = planted
"""


@pytest.mark.parametrize(
    ("function", "cause"),
    [
        ("Channel", "lost"),
        ("_outcome_of", "lost"),
        ("lifetimes.at_its_end", "exited"),
        ("_dismiss", "exited"),
    ],
)
def test_an_error_in_the_work_for_a_task_costs_at_most_that_task(
    unstarted, scheduler, function, cause
):
    unstarted.program = PLANTED.format(function) + unstarted.program
    unstarted.start(scheduler)
    scheduler.desire(launch("1"))
    assert scheduler.exit_of("1").cause == cause
    scheduler.desire(launch("2"))
    assert scheduler.exit_of("2").is_success
    assert unstarted.process.poll() is None

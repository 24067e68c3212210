"""The agent of a shutdown runs the epilogs, whatever has become of the scheduler."""

import pytest

from hocket.agent.core.events import HookEnded, RunEpilog, Survivor, TaskGone
from hocket.agent.core.state import SHUTTING_DOWN, AgentState
from tests.agent.core.test_state import DONE, ONE, desired, feed
from tests.agent.launches import launch


@pytest.fixture
def state():
    state = AgentState("boot", "here", 29_500, runs_hooks=True)
    state.shut_down()
    state.hooks.adopt({ONE: "prolog"})
    state.adopt([Survivor(ONE, (1,))])
    return state


def test_an_epilog_follows_its_task_and_waits_for_no_scheduler(state):
    assert feed(state, HookEnded(ONE, "")) == []
    assert state.runs_a_task
    assert feed(state, TaskGone(ONE, DONE)) == [RunEpilog(ONE)]
    assert state.hooks.owe_an_epilog
    feed(state, HookEnded(ONE, ""))
    assert not (state.hooks.owe_an_epilog or state.runs_a_task)


def test_an_epilog_that_fails_drains_nothing(state):
    events = HookEnded(ONE, ""), desired(2, launch("1")), TaskGone(ONE, DONE)
    assert RunEpilog(ONE) in feed(state, *events)
    feed(state, HookEnded(ONE, "cannot reach the daemon"))
    (told,) = feed(state, desired(3))[-1:]
    assert (told.problem, told.check) == (SHUTTING_DOWN, None)

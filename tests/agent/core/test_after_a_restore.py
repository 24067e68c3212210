"""What an agent decides when the log has gone back, or has lost sight of its tasks."""

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import ForgetTask, HealthChecked, Survivor, TaskGone, TaskStarted
from hocket.agent.core.state import AgentState
from hocket.model.messages import NewEpoch, Status
from tests.agent.core.test_state import DONE, ONE, desired, feed
from tests.agent.launches import launch


def test_an_epoch_that_is_heard_first_does_not_bar_the_restored_log():
    state = AgentState("boot", "here", 29_500)
    said = feed(state, desired(900), NewEpoch(6), desired(10, epoch=6, to="void"))
    assert list(map(type, said)) == [Status]


def test_an_orphan_is_listed_until_the_check_that_follows_it():
    state = AgentState("boot", "here", 29_500, checks_health=True)
    feed(state, desired(1, launch()), HealthChecked(""), TaskStarted(ONE))
    feed(state, replace(desired(2), spared=("1",)))
    assert ForgetTask(ONE, DONE) not in feed(state, TaskGone(ONE, DONE))
    assert ForgetTask(ONE, DONE) in feed(state, HealthChecked(""))


@pytest.mark.parametrize(("spared", "kept"), [((), None), (("1",), DONE)])
def test_a_success_that_the_log_took_for_lost_is_not_remembered(spared, kept):
    state = AgentState("boot", "here", 29_500)
    feed(state, desired(1, launch()), TaskStarted(ONE), TaskGone(ONE, DONE), desired(2, to="void"))
    assert ForgetTask(ONE, kept) in feed(state, replace(desired(3, to="boot.1"), spared=spared))


@pytest.mark.parametrize(("later", "kept"), [([], DONE), ([desired(2, to="void")], None)])
def test_one_that_a_registration_reports_is_remembered_unless_a_fence_came_first(later, kept):
    state = AgentState("boot", "here", 29_500)
    state.adopt([Survivor(ONE, (0,), exit=DONE)])
    assert ForgetTask(ONE, kept) in feed(state, desired(1, launch(), to="old"), *later, desired(3))

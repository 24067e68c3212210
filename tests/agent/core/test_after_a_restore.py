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


def kept(said):
    return [
        (each.kept.exit, each.kept.unconfirmed) for each in said if isinstance(each, ForgetTask)
    ]


def test_an_orphan_is_listed_while_it_is_spared_and_until_the_check_that_follows_it():
    state = AgentState("boot", "here", 29_500, checks_health=True)
    feed(state, desired(1, launch()), HealthChecked(""), TaskStarted(ONE))
    feed(state, replace(desired(2), spared=("1",)))
    assert not kept(feed(state, TaskGone(ONE, DONE), desired(3)))
    assert kept(feed(state, HealthChecked(""))) == [(DONE, False)]


@pytest.mark.parametrize(("since", "doubt"), [(None, True), ((0, 0, "", 0), False)])
def test_a_success_that_the_log_took_for_lost_is_kept_as_unconfirmed(since, doubt):
    state, void = AgentState("boot", "here", 29_500), replace(desired(2, to="void"), since=since)
    feed(state, desired(1, launch()), TaskStarted(ONE), TaskGone(ONE, DONE), void)
    assert kept(feed(state, desired(3, to="boot.1"))) == [(DONE, doubt)]


@pytest.mark.parametrize(("later", "doubt"), [([], False), ([desired(2, to="void")], True)])
def test_one_that_a_registration_reports_is_confirmed_unless_a_fence_came_first(later, doubt):
    state = AgentState("boot", "here", 29_500)
    state.adopt([Survivor(ONE, (0,), exit=DONE)])
    assert kept(feed(state, desired(1, launch(), to="old"), *later, desired(3))) == [(DONE, doubt)]

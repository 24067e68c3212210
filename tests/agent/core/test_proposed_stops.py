"""What the agent passes between the scheduler and a shim while a stop is proposed."""

import pytest

from hocket.agent.core.events import (
    ApplyPlan,
    CallOffStop,
    NameTrainer,
    PrepareStop,
    StopTask,
    Survivor,
    TaskAnswered,
    TaskObjects,
    TaskStarted,
)
from hocket.agent.core.state import AgentState
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import FROM_AGENT, TaskStatus
from tests.agent.core.test_state import ONE, desired, feed, status
from tests.agent.launches import launch


def order(position, **changes):
    return desired(position, launch(stoppable=True, **changes))


def reported(**fields):
    return status(TaskStatus("1", 1, **fields))


@pytest.fixture
def state():
    state = AgentState("boot", "here", 29_500)
    feed(state, order(1), TaskStarted(ONE))
    return state


def test_a_stop_is_prepared_once_and_then_carried_out_without_a_call_off(state):
    assert feed(state, order(2, proposed_stop=1)) == [PrepareStop(ONE, 1)]
    assert feed(state, order(3, proposed_stop=1)) == []
    assert feed(state, TaskAnswered(ONE, 1)) == [reported(answered_stop=1)]
    assert feed(state, order(4, save=True)) == [StopTask(ONE, "the scheduler says so", save=True)]


def test_a_cancellation_of_a_prepared_task_does_not_thaw_it(state):
    feed(state, order(2, proposed_stop=1), TaskAnswered(ONE, 1))
    assert feed(state, order(3, stop=True)) == [StopTask(ONE, "the scheduler says so")]


def test_a_late_answer_does_not_count_for_the_next_stop(state):
    feed(state, order(2, proposed_stop=1), TaskAnswered(ONE, 1))
    orders = [CallOffStop(ONE), PrepareStop(ONE, 2), reported()]
    assert feed(state, order(4, proposed_stop=2)) == orders
    assert feed(state, TaskAnswered(ONE, 1)) == []


def test_a_task_may_decline_after_it_has_prepared(state):
    feed(state, order(2, proposed_stop=1), TaskAnswered(ONE, 1))
    assert feed(state, TaskAnswered(ONE, 1, "late")) == [reported(answered_stop=1, declined="late")]
    assert feed(state, order(3)) == [CallOffStop(ONE), reported()]


@pytest.mark.parametrize(("stop", "repeated"), [(0, CallOffStop(ONE)), (3, PrepareStop(ONE, 3))])
def test_a_new_agent_repeats_what_the_last_may_not_have_passed_on(stop, repeated):
    state = AgentState("boot", "here", 29_500)
    state.adopt([Survivor(ONE, (0,))])
    instructions = feed(state, order(1, proposed_stop=stop, trainer="train.py"))
    assert [each for each in instructions if not isinstance(each, ApplyPlan)] == [
        NameTrainer(ONE, "train.py"),
        repeated,
        reported(),
    ]


def test_any_objection_fits_in_a_status(state):
    (sent,) = feed(state, TaskObjects(ONE, "\x1b[2J\udc80" + "é" * 9000))
    assert FROM_AGENT.decode(AGENT_PROTOCOL.encode(sent)).tasks[0].objection.isprintable()
    assert feed(state, TaskObjects(ONE, "")) == [reported(objection="")]

"""When health checks run, and what waits for them."""

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import (
    CheckHealth,
    ForgetTask,
    HealthCheckDue,
    HealthChecked,
    StartTask,
    TaskGone,
    TaskId,
    TaskStarted,
)
from hocket.agent.core.health import Health
from hocket.agent.core.state import AgentState
from hocket.model.messages import NOT_CHECKED_YET, TaskStatus
from tests.agent.core.test_state import DONE, ONE, desired, feed, status
from tests.agent.launches import launch

PASSED = HealthChecked("")


@pytest.fixture
def state() -> AgentState:
    return AgentState("boot", "here", 29_500, checks_health=True)


def test_nothing_starts_until_the_first_check_has_passed(state: AgentState) -> None:
    first = replace(desired(1, launch()), accelerators=8)
    assert feed(state, first) == [
        CheckHealth(8),
        replace(status(), problem=NOT_CHECKED_YET, check="awaited"),
    ]
    assert feed(state, HealthChecked("no fan")) == [
        replace(status(), problem="health check: no fan", check="failed")
    ]
    assert feed(state, HealthCheckDue()) == [CheckHealth(8)]
    assert feed(state, HealthCheckDue()) == []
    assert feed(state, PASSED) == [StartTask(launch()), CheckHealth(8), status()]


def test_a_server_is_sick_from_its_second_failure_in_a_row(state: AgentState) -> None:
    health, seen = Health(enabled=True), []
    for failure in "hot", "", "hot", "hot", "":
        health.hear(HealthChecked(failure))
        seen.append(health.is_sick)
    assert seen == [False, False, False, True, False]
    feed(state, desired(1), HealthChecked("hot"), HealthCheckDue())
    assert replace(status(), problem="health check: hot", check="failed", sick=True) in feed(
        state, HealthChecked("hot")
    )


def test_an_exit_is_reported_with_the_result_of_a_check_that_began_after_it(
    state: AgentState,
) -> None:
    feed(state, desired(1, launch()), PASSED, TaskStarted(TaskId("1", 1)), HealthCheckDue())
    crash = replace(DONE, code=1)
    assert feed(state, TaskGone(ONE, crash)) == []
    assert feed(state, PASSED) == [CheckHealth(0)]
    gone = status(TaskStatus("1", 1, replace(crash, unhealthy=True)))
    assert feed(state, HealthChecked("ECC")) == [
        replace(gone, problem="health check: ECC", check="failed")
    ]


def test_a_kept_end_has_the_health_check_s_word(state: AgentState) -> None:
    feed(state, desired(1, launch()), PASSED, TaskStarted(ONE), PASSED)
    feed(state, TaskGone(ONE, replace(DONE, code=1)), HealthChecked("ECC"))
    (forgotten,) = (it for it in feed(state, desired(2)) if isinstance(it, ForgetTask))
    assert forgotten.kept.exit.unhealthy

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import TaskId
from hocket.agent.telemetry.reporting import EARLY_REPORTS, Reporting
from hocket.model.job import Outflows, Report
from hocket.model.messages import FLOWS_REPEATED_S, Flows, Launch, Measurement, Peer
from hocket.model.plan import Plan, Turns
from hocket.model.spec import JobSpec

PEERS = Peer(0, "a", 1), Peer(1, "b", 1)
WIDE = Launch("1", 1, 0, "key", "alice", JobSpec(("train",), 16), (0,), PEERS, 1, Plan())


def reports(reporting: Reporting, launch: Launch, pings: int, loop_ms: float | None = 400) -> int:
    def measure(name: TaskId) -> Measurement | None:
        if loop_ms is None:
            return None
        report = Report(5, loop_ms / 2, 0, loop_ms / 2, loop_ms / 2, 0)
        return Measurement(name.job, name.attempt, launch.version, report, 0)

    return sum(len(reporting.loops([launch], measure)) for _ in range(pings))


def test_a_free_job_is_reported_often_only_in_its_first_loops_under_each_plan() -> None:
    reporting = Reporting()
    assert reports(reporting, WIDE, 100, loop_ms=None) == 0  # it is slow to begin
    for version in 1, 2:
        launch = replace(WIDE, version=version)
        assert reports(reporting, launch, EARLY_REPORTS) == EARLY_REPORTS
        assert reports(reporting, launch, 50) == 10


@pytest.mark.parametrize(
    ("launch", "loop_ms", "expected"),
    [
        (replace(WIDE, plan=Plan(Turns(400, 0, 40))), 400, 100),
        (WIDE, 50, 100),
    ],
)
def test_timed_and_quick_jobs_are_always_reported_often(
    launch: Launch, loop_ms: float, expected: int
) -> None:
    assert reports(Reporting(), launch, 100, loop_ms) == expected


def test_a_job_within_one_server_is_soon_reported_rarely_however_quick_it_is() -> None:
    reporting, launch = Reporting(), replace(WIDE, peers=PEERS[:1])
    assert reports(reporting, launch, 15, loop_ms=50) == 3
    assert reports(reporting, launch, 150, loop_ms=50) == 10


def test_flows_are_sent_when_they_change_and_to_each_new_connection() -> None:
    reporting = Reporting()
    first, moved = ([Flows("1", 1, Outflows(0, (1,), (1.0,), (spine,)))] for spine in (0, 1))
    assert reporting.flows(first, 0) == first
    assert not reporting.flows(first, 100)
    assert reporting.flows(moved, 102) == moved
    reporting.connected()
    assert reporting.flows(moved, 104) == moved
    assert reporting.flows(moved, 104 + FLOWS_REPEATED_S) == moved
    assert not reporting.flows(moved, 104 + 2 * FLOWS_REPEATED_S)
    assert reporting.flows(moved, 104 + 3 * FLOWS_REPEATED_S) == moved

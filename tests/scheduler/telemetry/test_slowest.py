from array import array
from itertools import groupby

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import TaskId
from hocket.agent.telemetry.loops import summarise
from hocket.gate import Loop
from hocket.model.job import Report
from hocket.model.messages import Measurement
from hocket.scheduler.telemetry.slowest import MOST_LOOPS_KEPT, MOST_WAITING, Merger
from hocket.scheduler.telemetry.stragglers import Stragglers

SLOWEST_MS, BURST_MS = 300.0, 100.0
LOOP_MS = SLOWEST_MS + BURST_MS


def measured(node_rank: int, first: int, computes_ms: list[float]) -> Measurement:
    """A server that is ready early waits for the slowest inside its burst."""
    loops = [
        Loop(number, 1, number * LOOP_MS + own_ms, own_ms, 0, LOOP_MS - own_ms, 0, 0, 7)
        for number, own_ms in enumerate(computes_ms, first)
    ]
    return replace(summarise(TaskId("1", 1), loops), node_rank=node_rank)


def straggler(merger: Merger) -> tuple[int, float] | None:
    (stragglers := Stragglers(merger.servers)).extend(merger.take_loops())
    return stragglers.find()


def test_servers_that_take_turns_at_being_slow_make_a_job_slower_than_any_of_them() -> None:
    merger = Merger(servers=3)
    assert merger.add(measured(0, 1, [300, 200, 200])) == []
    assert merger.add(measured(1, 1, [200, 300, 200, 200])) == []
    assert merger.add(measured(2, 1, [200, 200])) == []
    (merged,) = merger.add(measured(2, 3, [300, 200]))
    report = merged.report
    assert (report.loops, report.compute_ms, report.compute_sd_ms) == (3, 300, 0)
    assert (report.burst_ms, report.hold_ms, report.sent_bytes) == (BURST_MS, 0, 7)


@pytest.mark.parametrize(
    ("computes_ms", "named"),
    [
        ([[200] * 40, [250] * 40, [200] * 40], (1, 0.25)),
        ([[200] * 30, [250] * 30, [200] * 30], None),  # too few loops
        ([[200] * 40, [202] * 40, [200] * 40], None),  # by too little
        ([[200, 260] * 20, [250] * 40, [200] * 40], None),  # only half the time
        ([[200] * 40, [250] * 40], None),  # the third is not heard from
    ],
)
def test_a_server_is_named_only_if_it_is_always_the_slowest(
    computes_ms: list[list[float]], named: tuple[int, float] | None
) -> None:
    merger = Merger(servers=3)
    for node_rank, own_ms in enumerate(computes_ms):
        merger.add(measured(node_rank, 1, own_ms))
    assert straggler(merger) == named


def test_a_server_that_leaves_a_slow_burst_first_and_then_waits_is_not_named() -> None:
    merger = Merger(servers=3)
    for node_rank, own_ms in enumerate([200, 290, 200]):
        merger.add(replace(measured(node_rank, 1, [own_ms] * 40), last_burst_s=1.8e9))
    assert straggler(merger) is None


@pytest.mark.parametrize(("burst_ms", "named"), [(120, (1, 0.25)), (900, None)])
def test_nor_is_one_that_is_late_by_less_than_the_bursts_have_slowed(burst_ms, named) -> None:
    stragglers = Stragglers(3)
    for each_ms in [100] * 40 + [burst_ms] * 40:
        stragglers.extend(array("d", (1, 50, 200, each_ms)))
    assert stragglers.find() == named


@pytest.mark.parametrize("gated", [True, False])
def test_the_bytes_sent_are_the_mean_of_the_servers_that_know_theirs(gated: bool) -> None:
    merger, merged = Merger(servers=4), []
    for number in 1, 2:
        for node_rank, sent_bytes in enumerate([100, 200, 300, 0]):
            one = measured(node_rank, number, [200])
            report = replace(one.report, sent_bytes=sent_bytes, gated=gated)
            merged += merger.add(replace(one, report=report))
    assert merged[-1].report.sent_bytes == 200


def test_a_silent_server_only_delays_the_others_reports() -> None:
    merger = Merger(servers=3)
    merged = []
    for number in range(1, MOST_WAITING + 2):
        merged += merger.add(measured(0, number, [200])) + merger.add(measured(1, number, [300]))
    assert [each.report.compute_ms for each in merged] == [300]


def test_a_lost_report_is_waited_for_only_until_all_have_told_of_later_loops() -> None:
    merger = Merger(servers=2)
    assert merger.add(measured(0, 1, [200])) + merger.add(measured(0, 2, [200])) == []
    assert [each.report.compute_ms for each in merger.add(measured(1, 2, [300]))] == [200, 300]


def test_a_server_that_reports_less_often_than_the_first_is_waited_for() -> None:
    merger, merged = Merger(servers=2), []
    for number in range(1, 6):
        merged += merger.add(measured(0, number, [200]))
    merged += merger.add(measured(1, 1, [300] * 5))
    assert [each.report.compute_ms for each in merged] == [300] * 5


def test_a_server_that_counts_its_loops_differently_does_not_silence_the_first() -> None:
    merger, merged = Merger(servers=2), []
    for number in range(1, MOST_WAITING + 3):
        merged += merger.add(measured(0, number, [200]))
        merged += merger.add(measured(1, 10**15 + number, [300]))
    assert [each.report.compute_ms for each in merged] == [200, 200]


def test_loops_that_the_first_server_never_reports_are_not_kept_for_ever() -> None:
    merger = Merger(servers=2)
    for first in range(1, 3 * MOST_LOOPS_KEPT, 100):
        assert merger.add(measured(1, first, [300] * 100)) == []
    assert len(merger._loops) <= MOST_LOOPS_KEPT


def test_a_job_with_no_gate_is_as_the_server_with_the_longest_bursts_sees_it() -> None:
    merger, heard = Merger(servers=3), []
    for second in range(0, 40, 2):
        for node_rank, burst_ms in enumerate([100, 160, 130]):
            report = Report(4, 500 - burst_ms, 0, burst_ms, burst_ms, 7, gated=False)
            if node_rank != 1 or second < 10:
                heard += merger.add(Measurement("1", 1, 1, report, second, node_rank))
    assert [burst_ms for burst_ms, _ in groupby(m.report.burst_ms for m in heard)] == [
        100,
        160,
        130,
    ]


@pytest.mark.parametrize("sound_loops", [0, 100])
def test_a_lag_counts_once_it_has_lasted_and_ends_with_it(sound_loops: int) -> None:
    stragglers = Stragglers(3)
    for loop in range(sound_loops):
        stragglers.extend(array("d", (loop % 3, 1, 200, BURST_MS)))
    for loop in range(130):
        assert loop > 100 or not stragglers.lasting
        stragglers.extend(array("d", (1, 100, 200, BURST_MS)))
    assert stragglers.lasting == (1, 0.5, not sound_loops)
    for loop in range(20):
        stragglers.extend(array("d", (loop % 3, 1, 200, BURST_MS)))
    assert not stragglers.lasting


def test_of_two_servers_that_are_as_slow_the_first_is_named() -> None:
    stragglers = Stragglers(6)
    for loop in range(40):
        stragglers.extend(array("d", (4 if loop % 3 else 2, 100, 200, BURST_MS)))
    assert stragglers.find() == (2, 0.5)

import random
from collections.abc import Iterable, Iterator
from statistics import fmean

import pytest

from hocket.agent.network.rhythm import Rhythm
from hocket.model.job import Report

Stretch = tuple[float, float]  # seconds, and bytes a second
RATE = 1e9


def reports_of(traffic: Iterable[Stretch]) -> list[Report]:
    """Sampled unevenly, about every 20 ms, and reported every 2 s."""
    draws, rhythm, reports = random.Random(0), Rhythm(0.0), []
    now_s, sample_s, report_s, unsampled = 0.0, 0.012, 2.0, 0.0
    for lasts_s, rate in traffic:
        end_s = now_s + lasts_s
        while sample_s <= end_s:
            rhythm.sample(sample_s, unsampled + (sample_s - now_s) * rate)
            now_s, sample_s, unsampled = sample_s, sample_s + draws.uniform(0.02, 0.024), 0.0
        unsampled, now_s = unsampled + (end_s - now_s) * rate, end_s
        if now_s > report_s:
            reports.append(rhythm.report())
            report_s += 2
    return [seen[0] for seen in reports if seen]


def loops(compute_s: float, burst: list[Stretch], jitter_s: float = 0.005) -> Iterator[Stretch]:
    draws = random.Random(1)
    for _ in range(200):
        yield max(0.05, draws.gauss(compute_s, jitter_s)), RATE / 1000
        yield from burst


def mean_ms(reports: list[Report], field: str) -> float:
    return fmean([getattr(one, field) for one in reports], [one.loops for one in reports])


@pytest.mark.parametrize(
    ("compute_s", "burst", "jitter_s"),
    [
        (0.165, [(0.135, RATE)], 0.005),
        (0.165, [(0.135, RATE)], 0.045),
        (0.280, [(0.020, RATE)], 0.005),
        (0.400, [(0.04, RATE), (0.06, 0)] * 5 + [(0.04, RATE)], 0.01),
        (0.300, [(0.05, RATE), (0.3, RATE / 4), (0.05, RATE)], 0.01),
    ],
    ids=["plain", "jittery", "short", "in buckets", "colliding"],
)
def test_the_loop_and_the_burst_are_found(
    compute_s: float, burst: list[Stretch], jitter_s: float
) -> None:
    reports = reports_of(loops(compute_s, burst, jitter_s))
    burst_s = sum(lasts_s for lasts_s, _ in burst)
    loop_ms = 1000 * (compute_s + burst_s)
    assert sum(report.loops for report in reports) > 150
    assert mean_ms(reports, "loop_ms") == pytest.approx(loop_ms, rel=0.02)
    assert mean_ms(reports, "burst_ms") == pytest.approx(1000 * burst_s, abs=0.02 * loop_ms)
    assert min(report.fastest_burst_ms for report in reports) > 500 * burst_s
    sent_bytes = sum(lasts_s * rate for lasts_s, rate in burst)
    assert reports[-1].sent_bytes == pytest.approx(sent_bytes, rel=0.01)


def test_a_checkpoint_now_and_then_is_not_taken_for_the_loop() -> None:
    traffic = list(loops(0.2, [(0.1, RATE)]))
    traffic[::80] = [(5.0, 0.0)] * 5
    assert max(report.burst_ms for report in reports_of(traffic)) < 110


def test_traffic_with_no_rhythm_gets_no_loop() -> None:
    draws = random.Random(2)
    chance = [(draws.expovariate(5), RATE * (n % 2)) for n in range(1000)]
    assert sum(report.loops for report in reports_of(chance)) < 12
    assert not reports_of([(1.0, RATE)] * 30)

"""A tapped job on made-up time, beside the same job with a real gate."""

import random
from statistics import fmean

import pytest

from hocket.agent.shim.marked_loops import TURNS_ORDERED, MarkedLoops
from hocket.gate import Gate, Timing
from hocket.gate.channel import CHANNEL_BYTES, TIMING_BYTES, pack_timing
from hocket.gate.finder import Marker, Runs
from hocket.gate.rule import MOST_LOSS
from tests.gate.made_up_traffic import DDP, START_US, traffic, transfer

COMPUTE_MS, BURST_MS, BYTES = 400, 200, 10**7
PLAN = Timing(1, 618.0, 100.0, 30.0, 600.0, 200.0)


class Tapped:
    def __init__(self, hides_holds=False):
        marker = Marker(1, 100_000, 600_000, BYTES, 1.0, True)
        self.follower, self.runs = MarkedLoops(marker, hides_holds, None), Runs()
        self.now_us, self.order, self.loops, self.began_ms = START_US, None, [], []
        self.hides_holds, self.is_followed = hides_holds, True

    def give(self, timing):
        self.follower.follow(timing, self.now_us)

    def loop(self, compute_ms, burst_ms=BURST_MS, sent_bytes=BYTES):
        if self.is_followed:
            self.order = self.follower.order()
        ready_us = self.now_us + round(1000 * compute_ms)
        held_us = self.order.release_us(ready_us) - ready_us
        hidden_us = min(held_us, 500 * burst_ms) * self.hides_holds
        self.now_us = ready_us + held_us + 1000 * burst_ms - hidden_us
        sent = transfer(1, sent_bytes, ready_us, self.now_us, held_us)
        self.loops += self.follower.add(self.runs.add([sent]), [(0, sent)])
        self.began_ms.append((ready_us + held_us) / 1000)
        return held_us / 1000


class Gated:
    def __init__(self):
        self.now_s, self.began_ms = START_US / 1e6, []
        self.gate = Gate(self)
        self.gate._channel = bytearray(CHANNEL_BYTES)

    def time(self):
        return self.now_s

    monotonic = time

    def sleep(self, seconds):
        self.now_s += seconds

    def give(self, timing):
        self.gate._channel[:TIMING_BYTES] = pack_timing(timing)

    @property
    def now_us(self):
        return self.now_s * 1e6

    def loop(self, compute_ms, burst_ms=BURST_MS):
        self.sleep(compute_ms / 1000)
        with self.gate.burst():
            self.began_ms.append(self.now_s * 1000)
            self.sleep(burst_ms / 1000)


def timed(job, plan=PLAN):
    for _ in range(3):
        job.loop(COMPUTE_MS)
    job.give(plan)
    return job


@pytest.mark.parametrize("jitter", [0.0, 0.03, 0.1, 0.3])
@pytest.mark.parametrize("period_ms", [618.0, 700.0])
def test_its_bursts_begin_when_a_gate_would_let_them(jitter, period_ms):
    """A gate does part of one wait after its burst, so a loop that is then slow may differ."""
    plan, draws = PLAN._replace(period_ms=period_ms), random.Random(3)
    tapped, gated = timed(Tapped(), plan), timed(Gated(), plan)
    for _ in range(600):
        compute_ms = COMPUTE_MS * max(0.3, draws.gauss(1, jitter))
        tapped.loop(compute_ms), gated.loop(compute_ms)
    if jitter < 0.1:
        assert tapped.began_ms == pytest.approx(gated.began_ms, abs=0.2)
    assert tapped.now_us - START_US == pytest.approx(gated.now_s * 1e6 - START_US, rel=0.01)


@pytest.mark.parametrize("hides_holds", [False, True])
@pytest.mark.parametrize("jitter", [0.0, 0.05, 0.2])
@pytest.mark.parametrize(
    "period_ms, loop_ms", [(900, 600), (900, 890), (500, 490), (605, 600), (3000, 2990)]
)
def test_no_plan_costs_it_more_than_is_promised(period_ms, loop_ms, jitter, hides_holds):
    job, draws = (
        timed(Tapped(hides_holds), Timing(1, period_ms, 0, 20, loop_ms, 200)),
        random.Random(5),
    )
    computes_ms = [COMPUTE_MS * max(0.3, draws.gauss(1, jitter)) for _ in range(1500)]
    began_us = job.now_us
    for compute_ms in computes_ms:
        job.loop(compute_ms)
    assert 1000 * (sum(computes_ms) + 1500 * BURST_MS) >= (1 - MOST_LOSS) * (job.now_us - began_us)


def loops_lost_to_uneven_bursts(job, loops):
    """Its plan rests on the fastest burst, so the period is shorter than the mean loop."""
    draws = random.Random(7)
    timed(job, Timing(1, 800.0, 100.0, 40.0, 775.0, 325.0))
    began_us, bursts_ms = job.now_us, [draws.randint(325, 450) for _ in range(loops)]
    for burst_ms in bursts_ms:
        job.loop(450, burst_ms)
    return (job.now_us - began_us) / 1000 / (450 + fmean(bursts_ms)) - loops


@pytest.mark.parametrize("loops", [40, 80, 1000])
def test_uneven_bursts_cost_it_what_they_cost_a_gate_and_no_more_than_is_promised(loops):
    tapped, gated = (loops_lost_to_uneven_bursts(job, loops) for job in (Tapped(), Gated()))
    assert tapped == pytest.approx(gated, abs=1 + loops / 500)
    assert 0 < tapped < 10 + MOST_LOSS * loops


def test_a_version_has_one_shift_and_an_older_one_is_ignored():
    job = timed(Tapped(), PLAN._replace(version=2))
    job.give(PLAN._replace(version=2, shift_ms=300.0))
    job.give(PLAN._replace(version=1, shift_ms=400.0))
    for _ in range(30):
        job.loop(COMPUTE_MS)
    job.give(PLAN._replace(version=3, shift_ms=150.0))
    for _ in range(30):
        job.loop(COMPUTE_MS)
    held = [loop for loop in job.loops if loop.hold_ms]
    assert {(it.version, round(it.began_ms % 618)) for it in held} == {(2, 100), (3, 150)}
    assert [it.version for it in job.loops] == sorted(it.version for it in job.loops)
    assert [it.number for it in job.loops] == list(range(len(job.loops)))


def test_a_job_whose_shim_is_silent_soon_runs_free():
    job = timed(Tapped())
    assert sum(job.loop(COMPUTE_MS) for _ in range(30)) > 0
    job.is_followed = False
    holds_ms = [job.loop(COMPUTE_MS) for _ in range(60)]
    assert holds_ms[0] and not any(holds_ms[TURNS_ORDERED:])


def test_a_job_whose_loops_are_no_longer_alike_is_not_held():
    job = timed(Tapped())
    holds_ms = [job.loop(COMPUTE_MS, sent_bytes=BYTES * (1 + at % 3)) for at in range(80)]
    assert not any(holds_ms[16:])


def test_compute_that_goes_on_in_a_hold_does_not_shorten_the_loop():
    job = Tapped(hides_holds=True)
    for late_ms in 0, 0, 80, 0:  # a late marker hides as much
        job.loop(COMPUTE_MS + late_ms, BURST_MS - late_ms)
    timed(job)
    for _ in range(60):
        job.loop(COMPUTE_MS)
    assert all(it.took_turn for it in job.loops[-20:])
    assert fmean(it.compute_ms + it.burst_ms for it in job.loops[-20:]) == pytest.approx(600)


def test_a_marker_that_is_taken_up_within_a_burst_does_not_shorten_it():
    transfers, runs = traffic([DDP] * 5), Runs()
    follower = MarkedLoops(Marker(1, 100_000, 600_000, 8e6, 1.0, True), False, None)
    loops = follower.add(runs.add(transfers[:20]), ())
    loops += follower.add(runs.add(transfers[20:]), [(0, each) for each in transfers[20:]])
    assert [loop.burst_ms for loop in loops] == [pytest.approx(211, abs=15)] * 3


def test_a_process_that_is_late_is_not_held_for_the_next_turn_and_stands_for_its_server():
    job = timed(Tapped())
    for _ in range(30):
        job.loop(COMPUTE_MS)
    ready_us = job.now_us + 1000 * COMPUTE_MS
    turn_us = job.follower.order().release_us(ready_us)
    first = transfer(1, BYTES // 2, ready_us, turn_us + 5000, turn_us - ready_us)
    job.follower.add(job.runs.add([first]), [(0, first)])
    assert job.follower.order().release_us(turn_us + 9000) == turn_us + 9000
    late = transfer(1, BYTES // 2, turn_us + 9000, job_us := turn_us + 200_000)
    job.follower.add(job.runs.add([late]), [(1, late)])
    job.now_us = job_us
    job.loop(COMPUTE_MS)
    assert (job.loops[-1].hold_ms, round(job.loops[-1].drift_ms)) == (0, 9)

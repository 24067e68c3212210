"""Which of a job's reports are news."""

import math
import random

import pytest

from hocket.model.job import Report
from hocket.model.messages import Measurement
from hocket.scheduler.telemetry.parcels import Merged
from hocket.scheduler.telemetry.tracks import Track


def told(computes_ms):
    track, numbers = Track(("1", 1), ()), []
    for number, compute_ms in enumerate(computes_ms):
        one = Measurement("1", 1, 1, Report(16, compute_ms, 5.0, 100.0, 95.0, 1e9), number)
        if track.add(Merged(one, 2), 0.0, 0):
            track.told(track.summary(1, 0.0), is_again=False)
            numbers.append(number)
    return numbers


NOISES = {
    "none": lambda n, draws: 0.0,
    "jitter": lambda n, draws: draws.gauss(0, 4),
    "much jitter": lambda n, draws: draws.gauss(0, 50),
    "checkpoints": lambda n, draws: draws.gauss(0, 4) + 2000 * (n % 60 == 59),
    "beats with a neighbour": lambda n, draws: draws.gauss(0, 2) + 40 * math.sin(n / 5),
}


@pytest.mark.parametrize("noise", NOISES)
def test_few_reports_of_a_day_are_told_after_the_first(noise):
    draws = random.Random(0)
    numbers = told(500 + NOISES[noise](n, draws) for n in range(8640))
    assert numbers[:10] == list(range(10))
    assert sum(number > 360 for number in numbers) < 80


@pytest.mark.parametrize(("jitter_ms", "step_ms", "within"), [(0, 3, 10), (4, 12, 20), (4, 60, 2)])
def test_a_lasting_change_begins_a_new_run(jitter_ms, step_ms, within):
    draws = random.Random(0)
    numbers = told(500 + draws.gauss(0, jitter_ms) + step_ms * (n >= 1000) for n in range(1100))
    assert any({*range(n, n + 8)} <= {*numbers} for n in range(1000, 1000 + within))


def test_an_odd_report_is_not_picked_out_and_is_never_the_last_word():
    numbers = told(500 + 2000 * (n % 5 == 4) * (n > 100) for n in range(400))
    late = [number for number in numbers if number > 100]
    assert len(late) < 12 and all(n + 1 in late for n in late if n % 5 == 4)

import math

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st
from pytest import approx

from hocket.planner.timing.circle import in_step, overlap_ms, small_circle_ms


@settings(deadline=None)
@given(st.data(), st.integers(2, 60), st.integers(2, 60), st.integers(-100, 100))
def test_overlap_equals_a_count_round_the_whole_common_circle(
    data: st.DataObject, period: int, other: int, offset: int
) -> None:
    burst, other_burst = data.draw(st.integers(1, period)), data.draw(st.integers(1, other))
    moments = np.arange(math.lcm(period, other))
    both = (moments % period < burst) & ((moments - offset) % other < other_burst)
    circle_ms = small_circle_ms(float(period), float(other))
    assert overlap_ms(circle_ms, float(offset), float(burst), float(other_burst)) == both.sum()


def test_the_papers_example_fits_after_a_turn_of_10_ms() -> None:
    circle_ms = small_circle_ms(40.0, 60.0)
    assert overlap_ms(circle_ms, 0.0, 10.0, 10.0) == 10
    assert overlap_ms(circle_ms, 10.0, 10.0, 10.0) == 0


def test_unrelated_loops_overlap_as_if_by_chance_however_long_their_common_circle() -> None:
    period_ms, other_ms = 1999.015625, 1777.0
    circle_ms = small_circle_ms(period_ms, other_ms)
    common_ms = period_ms * other_ms / circle_ms
    assert common_ms > 24 * 3600 * 1000
    both_ms = overlap_ms(circle_ms, 123.0, 0.4 * period_ms, 0.5 * other_ms)
    assert both_ms / common_ms == approx(0.4 * 0.5, rel=1e-4)


def test_only_periods_in_a_small_ratio_are_in_step() -> None:
    assert in_step(500.0, 500.0) and in_step(40.0, 60.0)
    assert not (in_step(500.0, 501.0) or in_step(500.0, 0.0))

"""What a job's speed in a few places says of its own rate, and of a matrix that is not seen."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hocket.model.job import SeenSpeed
from hocket.model.mesh import mesh_of
from hocket.planner.estimation.speeds import infer
from hocket.planner.traffic.belief import belief_of
from hocket.planner.traffic.matrix import matrix_of
from hocket.planner.traffic.prior import Chances
from tests.planner.test_traffic import repeatably

RACK_GBPS = SERVER_GBPS = 400.0
RING, ALL_TO_ALL = (matrix_of(mesh_of(each, 16)) for each in ("ring", "all_to_all"))
ONE_RACK, TWO_RACKS = bytes(16), bytes([0] * 8 + [1] * 8)
HELD_GBPS = RACK_GBPS / (8 * 8 / 15)  # all-to-all, in two racks


def inferred(*speeds: tuple[float, bytes, float]) -> tuple[Chances, float]:
    belief = belief_of({RING: 0.5, ALL_TO_ALL: 0.5}, 16, 0.0)
    return infer(
        belief,
        tuple(SeenSpeed(50.0, *each) for each in speeds),
        RACK_GBPS,
        SERVER_GBPS,
        range(1, 2),
    )


def test_a_job_that_nothing_held_back_has_about_the_rate_that_was_seen() -> None:
    chances, gbps = inferred((120.0, TWO_RACKS, 1000.0))
    assert 120 <= gbps < 132
    assert chances[RING] == pytest.approx(0.5)


def test_a_job_that_ran_as_fast_as_its_links_allowed_probably_could_go_faster() -> None:
    assert 150 < inferred((100.0, TWO_RACKS, 100.0))[1] < SERVER_GBPS


def test_a_job_that_ran_fast_across_racks_has_no_matrix_that_would_have_slowed_it() -> None:
    assert inferred((300.0, TWO_RACKS, 0.0))[0][RING] > 0.95


def test_a_job_that_was_slowed_across_racks_has_the_matrix_that_explains_it() -> None:
    chances, gbps = inferred((300.0, ONE_RACK, 0.0), (HELD_GBPS, TWO_RACKS, 0.0))
    assert chances[ALL_TO_ALL] > 0.95
    assert gbps == pytest.approx(300, rel=0.06)


def test_a_run_in_one_rack_says_nothing_of_the_matrix() -> None:
    assert inferred((300.0, ONE_RACK, 0.0))[0][RING] == pytest.approx(0.5)


rates = st.floats(1e-9, 1e12) | st.floats(1, 400)
speeds = st.tuples(rates, st.sampled_from([ONE_RACK, TWO_RACKS]), st.just(0.0) | rates)


@repeatably
@given(st.lists(speeds, min_size=1, max_size=10))
def test_any_speeds_give_chances_and_a_rate_that_is_possible(
    seen: list[tuple[float, bytes, float]],
) -> None:
    (chances, gbps), fastest = inferred(*seen), max(speed[0] for speed in seen)
    assert sum(chances.values()) == pytest.approx(1)
    assert fastest <= gbps <= max(fastest, SERVER_GBPS)

from hypothesis import given
from hypothesis import strategies as st

from hocket.scheduler.api.serial_runs import in_turn, joined, without

SERIALS = st.sets(st.integers(1, 40))


@given(SERIALS, SERIALS, st.integers(0, 40), st.integers(1, 5))
def test_runs_are_exact_within_their_bound_and_drop_nothing_beyond_it(some, told, after, most):
    runs = joined(without(joined(((n, n) for n in some), 40), told), 40)
    assert list(in_turn(runs, after)) == sorted(some - told, key=lambda n: (n <= after, n))
    few = joined(runs, most)
    assert len(few) <= most and set(in_turn(few, after)) >= some - told

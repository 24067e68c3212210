from hocket.gate.rule import NO_TURN, next_turn

GRID = (100.0, 20.0, 15.0)  # period, shift, slip


def test_an_early_job_waits_for_its_turn() -> None:
    assert next_turn(105.0, 0, *GRID) == (1, 120.0)


def test_a_job_within_its_slip_goes_at_once() -> None:
    assert next_turn(135.0, 0, *GRID) == (1, 135.0)


def test_a_later_job_skips_to_the_next_turn() -> None:
    assert next_turn(136.0, 0, *GRID) == (2, 220.0)


def test_a_turn_is_used_once() -> None:
    assert next_turn(125.0, 1, *GRID) == (2, 220.0)


def test_a_new_job_takes_the_nearest_turn() -> None:
    assert next_turn(10_000.0, NO_TURN, *GRID) == (100, 10_020.0)

import random

import pytest

from hocket.gate.finder import confirm_marker, find_marker, joined
from tests.gate.made_up_traffic import ALL_THE_TIME, DDP, SHAPES, length_us, traffic, transfer

START_UP = [(100, 90, 10**8, 900), (3000, 91, 100, 1)]


def found_in(loops, seed=0, kept=None):
    return find_marker(joined(traffic(loops, seed)), kept)


@pytest.mark.parametrize("name", SHAPES)
@pytest.mark.parametrize("seed", range(5))
def test_the_marker_begins_the_burst(name, seed):
    shape = SHAPES[name]
    marker = found_in([START_UP, *[shape] * 14], seed)
    assert (marker.key, marker.has_burst) == (1, True)
    assert marker.loop_us == pytest.approx(length_us(shape), rel=0.05)
    assert marker.loop_bytes == sum(each[2] for each in shape)


def test_nothing_is_guessed_from_a_few_loops_or_from_noise():
    draws = random.Random(1)
    noise = [
        (draws.expovariate(0.01), draws.randint(1, 4), draws.randint(1, 10**6), 5)
        for _ in range(900)
    ]
    assert found_in([]) is found_in([DDP] * 6) is found_in([noise]) is None


def test_a_job_that_sends_all_the_time_has_a_loop_but_no_burst():
    marker = found_in([ALL_THE_TIME] * 12)
    assert marker.loop_us == pytest.approx(length_us(ALL_THE_TIME), rel=0.05)
    assert not marker.has_burst


def test_checkpoints_and_evaluations_are_not_the_loop():
    pause = [(15_000, 50, 10**8, 2000), *[(100, 51, 4, 1)] * 20]
    marker = found_in([*[DDP] * 100, pause] * 10 + [DDP] * 3)
    assert marker.loop_us == pytest.approx(length_us(DDP), rel=0.05)


def test_a_marker_is_kept_through_a_stall_and_replaced_when_the_job_changes():
    kept = found_in([DDP] * 12)._replace(quiet_us=77_000)
    assert (
        found_in([*[DDP] * 12, [(60_000, 50, 10**8, 9)], *[DDP] * 2], kept=kept).quiet_us == 77_000
    )
    assert found_in([DDP] * 12 + [[(300, 5, 10**7, 100)]] * 20, kept=kept).key == 5


def test_the_microbatches_of_a_long_loop_give_way_to_that_loop():
    shape = [(900, 1, 10**8, 3000), *[(300, 2, 10**6, 10)] * 32]
    early = found_in([shape])
    assert early.key == 2
    assert found_in([shape] * 9, kept=early).key == 1


def test_another_server_confirms_only_a_marker_that_it_has():
    runs = joined(traffic([DDP] * 12))
    assert confirm_marker(runs, 1, 100_000).key == 1
    assert confirm_marker(runs, 2, 100_000) is None


def test_a_run_lasts_until_its_own_bytes_have_arrived_and_not_the_next_collective_s():
    sent, received = transfer(1, 10**6, 1000, 2000), transfer(1, 0, 0, 9000)
    [run] = joined([received._replace(number=1, done_us=500_000), received, sent])
    assert (run.ready_us, run.done_us, run.sent_bytes) == (1000, 9000, 10**6)

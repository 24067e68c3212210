import pytest

from hocket.client.standstill import Standstill
from tests.known_bugs import known_bug, the_bug


def quiet_s(printed_s, failed_s):
    standstill = Standstill(0)
    for at_s in printed_s:
        standstill.note_output(at_s)
    return standstill.quiet_s(failed_s)


@pytest.mark.parametrize(
    ("printed_s", "failed_s", "expected_s"),
    [
        ([], 600, 600),
        ([1, 600, 660], 690, 689),  # NCCL's timeout, its dump, and torchrun's summary
        ([1800], 1801, 1801),
        (range(60), 61, 2),
        ([600], 1000, 400),
    ],
)
def test_a_step_s_last_words_do_not_end_its_standstill(printed_s, failed_s, expected_s):
    assert quiet_s(printed_s, failed_s) == expected_s


@known_bug("that looks like a job that has trained on")
def test_nor_does_a_monitor_that_prints_while_it_hangs():
    with the_bug():
        assert quiet_s(range(0, 600, 30), 600) == 600

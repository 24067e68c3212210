import pytest

from hocket.client.cuts import Standstill
from tests.known_bugs import known_bug, the_bug


@pytest.mark.parametrize(
    ("printed_s", "failed_s", "is_due_to_it"),
    [
        ([], 600, True),
        ([1, 600, 660], 690, True),  # NCCL's timeout, its dump, and torchrun's summary
        ([1800], 1801, True),
        (range(60), 60, False),
        ([600], 1000, False),
        ([], 7200, False),
    ],
)
def test_a_failure_is_due_to_a_cut_only_if_it_has_stood_still(printed_s, failed_s, is_due_to_it):
    standstill = Standstill(node_rank=1, cut_s=0)
    for at_s in printed_s:
        standstill.note_output(at_s)
    assert standstill.explains_failure(failed_s) == is_due_to_it


@known_bug("that looks like a job that has trained on")
def test_also_if_a_monitor_has_printed_while_it_hung():
    standstill = Standstill(node_rank=1, cut_s=0)
    for at_s in range(0, 600, 30):
        standstill.note_output(at_s)
    with the_bug():
        assert standstill.explains_failure(600)

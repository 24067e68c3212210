"""A save counts only for the element of an array that made it."""

import pytest

from hocket.model.file_patterns import expand_checkpoint, values_of
from tests.agent.shim import ends
from tests.agent.shim.ends import TRAIN, train


def in_folder(index):
    return train(f"os.mkdir('{index}'); os.chdir('{index}')")


def test_a_checkpoint_s_path_takes_the_letters_of_a_job():
    values = values_of("12_4", "sweep", "ann", "gpu1", 0, 0)
    assert expand_checkpoint("%u/%x-%A/%3a/%j", values) == "ann/sweep-12/004/12_4"
    assert expand_checkpoint("10%/%N/%%a", values) == "10%/%N/%a"


@pytest.mark.parametrize(
    ("path", "trainer", "is_changed", "is_in_doubt"),
    [
        ("%a/saves", in_folder(7), True, False),
        ("%a/saves", in_folder(8), False, False),
        ("saves", TRAIN, True, True),
        ("saves", f"PARKS=1 {TRAIN}", True, False),
    ],
    ids=["its own", "a sibling's", "shared", "shared, by the library's word"],
)
def test_the_evidence_of_an_element(start, monkeypatch, path, trainer, is_changed, is_in_doubt):
    monkeypatch.setattr(ends, "_NUMBERS", iter([f"{next(ends._NUMBERS)}_7", 1, 2]))
    end = start(f"{trainer}; publish", checkpoint=path).stop()
    assert (end.save, end.checkpoint_changed) == ("in_time", is_changed)
    assert end.may_be_partial == is_in_doubt == ("%a in --checkpoint" in end.fault)

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hocket.model.arrays import id_order, parse_array, split_id
from hocket.model.dependencies import Dependency, parse_dependencies


def test_an_array_is_written_as_in_slurm() -> None:
    indices, limit = parse_array("200,0-9:4,20-21%10")
    assert (list(indices), indices.count, limit) == ([0, 4, 8, 20, 21, 200], 6, 10)
    indices, limit = parse_array("3-100:7")
    assert (indices.first, indices.last, indices.step, limit) == (3, 94, 7, None)


@pytest.mark.parametrize(
    "text",
    ["", "1,", "5-1", "1-5:0", "1%0", "1%", "1%2%3", "-1", "0-9,5", "0-10000", "10000000", "٣"],
)
def test_a_bad_array_is_refused(text: str) -> None:
    with pytest.raises(ValueError, match="array"):
        parse_array(text)


@given(st.permutations([0, 3, 6, 9, 10, 11, 12, 40]))
def test_indices_can_be_taken_out_in_any_order(order: list[int]) -> None:
    indices = parse_array("0-9:3,10-12,40").indices
    while order:
        indices = indices.without(order.pop())
        assert list(indices) == [n for n in range(-1, 50) if n in indices] == sorted(order)
        assert indices.count == len(order)


def test_elements_sort_after_their_array_and_have_one_name() -> None:
    jobs = ["9", "12", "12_0", "12_3", "12_10", "13", "120"]
    assert sorted(set(jobs), key=id_order) == jobs
    assert (split_id("12_3"), split_id("12_03")) == (("12", 3), ("12_03", None))


def test_dependencies_are_written_as_in_slurm() -> None:
    assert parse_dependencies("afterok:1:2_3:1,afterany:4") == (
        Dependency("afterok", "1"),
        Dependency("afterok", "2_3"),
        Dependency("afterany", "4"),
    )


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("aftercorr:3", "'aftercorr' is not a kind"),
        ("12", "use afterok:JOB"),
        ("afterok:1?afterok:2", "alternatives"),
        ("afterok", "followed by"),
        ("afterok:1+", "followed by"),
        ("afterok:1_2+5", "followed by"),
        ("afterok:" + ":".join(map(str, range(257))), "256"),
    ],
)
def test_other_dependencies_are_refused_by_name(text: str, complaint: str) -> None:
    with pytest.raises(ValueError, match=complaint):
        parse_dependencies(text)

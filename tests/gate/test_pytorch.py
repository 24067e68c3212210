"""`take_turns` on three real ranks, in every setting of cases.py. One run serves all the tests."""

import re
from typing import Any

import pytest

from tests.gate.ranks import run_ranks
from tests.installed import needs

pytestmark = needs("torch")

RANKS = 3  # with two, averaging cannot round wrongly
TIMED = [
    *("default", "bucket_view", "accumulate", "static_graph", "static_graph_two_dtypes"),
    *("unused_first_layer", "unused_last_layer", "sparse", "own_hook_before", "own_hook_after"),
    *("compiled", "reentrant_checkpoints", "uneven_inputs", "called_twice", "autocast"),
    *("fsdp", "fsdp_hybrid", "fsdp_inside", "fsdp_accumulate", "fsdp_compiled", "no_grad_between"),
    "find_unused_accumulate",
]
FREE = {
    "not_parallel": "neither DistributedDataParallel nor FSDP2",
    "python_reducer": "python_reducer",
    "broken_gate": "a planted fault",
}

Results = dict[str, dict[str, Any]]


@pytest.fixture(scope="module")
def results() -> Results:
    return run_ranks("cases.py", *TIMED, *FREE, "fsdp_failed_pass", servers=RANKS)


@pytest.mark.parametrize("case", TIMED)
def test_each_step_sends_in_one_burst_and_no_gradient_changes(results: Results, case: str) -> None:
    result = results[case]
    assert re.fullmatch(r"(s?\(s\)\.){3}", result["calls"])
    assert result["is_same"] and result["is_freed"] and not result["warnings"]


def test_no_gradient_is_sent_before_its_turn(results: Results) -> None:
    """Before its second step DDP agrees on new buckets. FSDP gathers weights to go forward."""
    assert results["default"]["calls"] == results["accumulate"]["calls"] == "(s).s(s).(s)."
    assert results["fsdp_hybrid"]["calls"] == "(s).(s).(s)."


@pytest.mark.parametrize("case", FREE)
def test_where_it_cannot_time_it_warns_once_and_runs_free(results: Results, case: str) -> None:
    (warning,) = results[case]["warnings"]
    assert FREE[case] in warning
    assert results[case]["is_same"] and "(" not in results[case]["calls"]


def test_turns_go_on_after_a_backward_pass_that_raised(results: Results) -> None:
    assert results["fsdp_failed_pass"]["calls"] == "s(s).s(s(s).s(s)."

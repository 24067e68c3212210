"""Nothing is started, stopped or replanned for ever."""

from collections import Counter

import pytest
from msgspec.structs import replace

from hocket.planner.sets import groups
from hocket.planner.sets.planner import WithSets
from hocket.planner.stops import brake
from tests.scheduler.generated.at_rest import check_rest


@pytest.mark.parametrize("first", range(0, 60, 15))
def test_the_log_of_a_frozen_world_comes_to_rest(first):
    counts = sum((check_rest(seed).counts for seed in range(first, first + 15)), Counter())
    assert counts["sets that wait"] and counts["urgent jobs that wait"]
    assert counts["tasks that were stopped"]


def test_a_set_that_preempts_in_vain_is_caught(monkeypatch):
    monkeypatch.setattr(brake, "FREE_ROUNDS", 1000)
    monkeypatch.setattr(groups, "replace", lambda it, is_tentative=False, **new: replace(it, **new))
    monkeypatch.setattr(WithSets, "_is_over_quota", lambda planner, waiting: False)
    with pytest.raises(AssertionError, match="does not come to rest"):
        for seed in 237, 266, 290, 370, *range(1000):  # the first are likely to
            check_rest(seed)

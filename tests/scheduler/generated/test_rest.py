"""Nothing is started, stopped or replanned for ever."""

from collections import Counter

import pytest

from tests.scheduler.generated.at_rest import check_rest


@pytest.mark.parametrize("first", range(0, 60, 15))
def test_the_log_of_a_frozen_world_comes_to_rest(first):
    counts = sum((check_rest(seed).counts for seed in range(first, first + 15)), Counter())
    assert counts.keys() == {"sets that wait", "urgent jobs that wait", "tasks that were stopped"}

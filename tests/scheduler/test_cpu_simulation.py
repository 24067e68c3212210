"""Jobs without accelerators keep the promises under faults, beside the older features."""

import pytest

from hocket.scheduler.core.attempts import cpu_jobs
from tests.scheduler.simulation.cpu_jobs import simulate_cpu_jobs


@pytest.mark.parametrize("seed", range(4))
def test_promises_hold(seed):
    assert simulate_cpu_jobs(seed).counts["tasks"]


def test_a_training_that_ends_nobody_is_caught(monkeypatch):
    monkeypatch.setattr(cpu_jobs, "make_way", lambda *_: None)
    with pytest.raises(AssertionError, match="P3: cores or memory"):
        for seed in range(0, 40, 2):
            simulate_cpu_jobs(seed)

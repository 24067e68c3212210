"""The history on simulated time, with lost and old disks, and with bugs planted in it."""

import pytest

from hocket.scheduler.history.database import Database
from hocket.scheduler.history.keeper import Keeper
from tests.scheduler.simulation.histories import simulate_history


@pytest.mark.parametrize("seed", range(5))
def test_no_finished_job_is_lost_or_changed(seed):
    counts = simulate_history(seed).counts
    assert counts["lost disks"] and counts["answers from the history"]


def trust_any_disk(monkeypatch):
    monkeypatch.setattr(Keeper, "_fetch", None)
    monkeypatch.setattr(Database, "lacking", lambda database, span: None)


def count_one_copy_as_all(monkeypatch):
    monkeypatch.setattr(Keeper, "_holdings", lambda it: dict.fromkeys(range(3), it._held))


@pytest.mark.parametrize("plant", [trust_any_disk, count_one_copy_as_all])
def test_a_planted_bug_is_caught(monkeypatch, plant):
    plant(monkeypatch)
    with pytest.raises(AssertionError, match=r"P2|P17"):
        for seed in range(5):
            simulate_history(seed)

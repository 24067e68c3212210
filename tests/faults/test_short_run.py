"""A short version of `bench/run faults`, on the schedules that the planted bugs fail and more."""

from pathlib import Path

import pytest

from tests.faults.campaign import Campaign, launch
from tests.faults.checkers import judge
from tests.faults.history import read_history

SCHEDULES = ["lost-commit", "1", "3", "4", "9", "14", "random"]


@pytest.mark.usefixtures("sandbox")
def test_the_promises_hold(tmp_path: Path) -> None:
    campaign = Campaign(SCHEDULES, seed=0, servers=10, jobs_per_s=3.0, gangs=1)
    with launch(campaign, tmp_path / "run") as run:
        try:
            assert run.wait() == 0, (tmp_path / "run" / "log").read_text()
        finally:
            run.kill()
    history = read_history(tmp_path / "run" / "records")
    assert judge(history) == []
    assert {episode.name for episode in history.episodes if not episode.missed} == set(SCHEDULES)

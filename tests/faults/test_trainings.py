"""The schedules of trainings and revocations, on real clusters: sound, and with planted bugs."""

from pathlib import Path

import pytest

from tests.faults.campaign import Campaign, launch
from tests.faults.checkers import judge
from tests.faults.history import read_history
from tests.faults.planted_in_trainings import TRAINING_BUGS
from tests.faults.test_planted import CAMPAIGN_LIMIT_S, expect_violations

SCHEDULES = ["shutdown-last", "requeue-and-shutdown", "leftovers-and-agents"]
DEADLINES = {"P7", "P8", "P11", "P12", "answers"}  # which `test_short_run.py` judges

pytestmark = [
    pytest.mark.slow,
    pytest.mark.timeout(CAMPAIGN_LIMIT_S),
    pytest.mark.usefixtures("sandbox"),
]


def test_no_script_is_fooled(tmp_path: Path) -> None:
    campaign = Campaign(SCHEDULES, seed=0, servers=12, jobs_per_s=1.0, gangs=0)
    with launch(campaign, tmp_path / "run") as run:
        try:
            assert run.wait() == 0, (tmp_path / "run" / "log").read_text()
        finally:
            run.kill()
    history = read_history(tmp_path / "run" / "records")
    assert judge(history, DEADLINES) == []
    assert {episode.name for episode in history.episodes if not episode.missed} == set(SCHEDULES)


def test_bugs_around_trainings_are_caught(tmp_path: Path) -> None:
    bugs = TRAINING_BUGS.values()
    campaign = Campaign(
        [bug.schedule for bug in bugs],
        seed=0,
        servers=16,
        jobs_per_s=1.0,
        gangs=0,
        bug=",".join(TRAINING_BUGS),
    )
    expect_violations(campaign, [bug.violation for bug in bugs], tmp_path / "run")

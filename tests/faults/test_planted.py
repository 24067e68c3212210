"""Each planted bug is caught by the checkers, on a real cluster."""

import re
from pathlib import Path

import pytest

from tests.faults.campaign import Campaign, launch
from tests.faults.checkers import judge
from tests.faults.history import read_history
from tests.faults.planted import BUGS
from tests.waiting import eventually


@pytest.mark.usefixtures("sandbox")
@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name: str, tmp_path: Path) -> None:
    bug, folder = BUGS[name], tmp_path / "run"
    campaign = Campaign([bug.schedule], seed=0, servers=6, jobs_per_s=3.0, gangs=0, bug=name)

    def is_caught() -> bool:
        ended = run.poll() is not None
        begun = (folder / "records" / "clients.jsonl").exists()
        violations = "\n".join(judge(read_history(folder / "records"))) if begun else ""
        caught = bool(re.search(bug.violation, violations))
        assert caught or not ended, violations + (folder / "log").read_text()
        return caught

    with launch(campaign, folder) as run:
        try:
            eventually(is_caught)
        finally:
            run.kill()

"""Each planted bug is caught by the checkers, on a real cluster."""

import re
import time
from collections.abc import Collection
from pathlib import Path

import pytest

from tests.faults.campaign import Campaign, launch
from tests.faults.checkers import judge
from tests.faults.history import read_history
from tests.faults.planted import BUGS, RELAY_BUGS, SMALL_BUGS
from tests.faults.planted_in_sharing import SHARING_BUGS
from tests.faults.schedules.fencing import SHORT_SILENCE_S
from tests.faults.schedules.fine_print import SHORT_HISTORY_S

CAMPAIGN_LIMIT_S = 900  # for a hang; a campaign that ends with its bugs uncaught fails sooner

pytestmark = pytest.mark.timeout(CAMPAIGN_LIMIT_S)


@pytest.mark.usefixtures("sandbox")
@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name: str, tmp_path: Path) -> None:
    bug = BUGS[name]
    campaign = Campaign([bug.schedule], seed=0, servers=6, jobs_per_s=3.0, gangs=0, bug=name)
    expect_violations(campaign, [bug.violation], tmp_path / "run")


@pytest.mark.usefixtures("sandbox")
def test_bugs_in_the_fine_print_are_caught(tmp_path: Path) -> None:
    campaign = Campaign(
        list(dict.fromkeys(bug.schedule for bug in SMALL_BUGS.values())),
        seed=0,
        servers=10,
        jobs_per_s=1.0,
        gangs=0,
        bug=",".join(SMALL_BUGS),
        history_s=SHORT_HISTORY_S,
    )
    expect_violations(campaign, [bug.violation for bug in SMALL_BUGS.values()], tmp_path / "run")


@pytest.mark.slow
@pytest.mark.usefixtures("sandbox")
def test_bugs_in_sharing_are_caught(tmp_path: Path) -> None:
    campaign = Campaign(
        list(dict.fromkeys(bug.schedule for bug in SHARING_BUGS.values())),
        seed=0,
        servers=12,
        jobs_per_s=1.0,
        gangs=0,
        bug=",".join(SHARING_BUGS),
        sharing=True,
    )
    expect_violations(campaign, [bug.violation for bug in SHARING_BUGS.values()], tmp_path / "run")


@pytest.mark.slow
@pytest.mark.usefixtures("sandbox")
@pytest.mark.parametrize("name", RELAY_BUGS)
def test_a_bug_in_a_relay_is_caught(name: str, tmp_path: Path) -> None:
    bug, site = RELAY_BUGS[name], {"servers": 10, "relays": 3, "fence_after_s": SHORT_SILENCE_S}
    campaign = Campaign([bug.schedule], seed=0, jobs_per_s=1.0, gangs=0, bug=name, **site)
    expect_violations(campaign, [bug.violation], tmp_path / "run")


def expect_violations(campaign: Campaign, patterns: Collection[str], folder: Path) -> None:
    def is_caught() -> bool:
        ended = run.poll() is not None
        begun = (folder / "records" / "clients.jsonl").exists()
        violations = "\n".join(judge(read_history(folder / "records"))) if begun else ""
        caught = all(re.search(pattern, violations) for pattern in patterns)
        assert caught or not ended, violations + (folder / "log").read_text()
        return caught

    with launch(campaign, folder) as run:
        try:
            while not is_caught():
                time.sleep(0.1)
        finally:
            run.kill()

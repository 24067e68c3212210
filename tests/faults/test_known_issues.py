"""Schedules that are known to break a promise."""

import pytest

from tests.faults.campaign import Campaign, launch
from tests.faults.checkers import judge
from tests.faults.history import read_history
from tests.known_bugs import known_bug, the_bug


@pytest.mark.slow
@known_bug("the trainer hears before its shim")
def test_a_shutdown_without_the_jobs_unit_lets_no_peer_publish(tmp_path, sandbox):
    campaign = Campaign(["bare-shutdown-of-handlers"], 140578, servers=18, jobs_per_s=2.0, gangs=0)
    with launch(campaign, tmp_path / "run") as run:
        try:
            if run.wait():
                pytest.fail((tmp_path / "run" / "log").read_text())
        finally:
            run.kill()
    violations = judge(read_history(tmp_path / "run" / "records"))
    with the_bug():
        assert not [each for each in violations if each.startswith("publishing")]

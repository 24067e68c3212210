"""Saves whose tasks' exits do not tell the whole story."""

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit, Gap
from tests.scheduler.core.test_stops import FAILED, stopped

LATE = Exit("exited", 137, save="too_late")


@pytest.mark.parametrize(
    ("first", "is_silent", "outcome"),
    [(LATE, True, "lost"), (LATE, False, "failed"), (FAILED, True, "failed")],
)
def test_a_save_that_waited_for_a_silent_server_is_not_the_jobs_fault(
    site, first, is_silent, outcome
):
    job = stopped(site)
    if is_silent:
        first = replace(first, gaps=(Gap(1, 10.0, 300.0),))
    site.wait(300)
    site.report(0, job, first)
    site.wait(10)
    site.report(1, job, FAILED)
    assert site.state.jobs[job].stops[0].outcome == outcome


@pytest.mark.parametrize(("changed", "outcome"), [(True, "unconfirmed"), (False, "failed")])
def test_a_save_that_may_be_partial_is_not_shown_as_saved(site, changed, outcome):
    job, end = stopped(site), Exit("exited", 0, save="in_time", checkpoint_changed=changed)
    site.report(0, job, end)
    site.report(1, job, replace(end, fault="large.py did not leave in time", may_be_partial=True))
    (stop,) = site.state.jobs[job].stops
    assert (stop.outcome, "large.py" in stop.fault) == (outcome, changed)

"""A later job passes one that waits for the quota only if it cannot put that off."""

import pytest

from hocket.model.job import Request
from tests.planner.driver import Driver, one_spine
from tests.planner.views import queued, quota_of

HOUR_S = 3600.0


def blocked(needs, servers=8):
    """Of a quota of 32, 16 are held for an hour, and a job waits for more."""
    site = Driver(one_spine(1, servers))
    site.tell(quota_of("default", 32), queued(Request("running", 16, time_limit_s=HOUR_S)))
    site.tell(queued(Request("large", needs, 1.0, time_limit_s=HOUR_S)), after_s=1)
    return site


@pytest.mark.parametrize(
    ("needs", "limit_s", "passing"),
    [(32, HOUR_S / 2, 2), (32, 2 * HOUR_S, 0), (32, None, 0), (24, None, 1)],
)
def test_a_job_passes_if_it_is_gone_in_time_or_fits_beside(needs, limit_s, passing):
    site = blocked(needs)
    site.tell(*(queued(Request(name, 8, 2.0, time_limit_s=limit_s)) for name in "abc"), after_s=1)
    assert set(site.placements) == {"running", *"abc"[:passing]}


def test_a_job_that_passes_is_never_first():
    """It would stay ahead, and could start too late to be gone in time."""
    site = blocked(32, servers=4)
    site.tell(queued(Request("other", 16, tenant="speech")))
    site.tell(queued(Request("short", 8, 2.0, time_limit_s=60.0)), after_s=1)
    assert not [each for each in site.standings if each.job == "short" and each.first_s]
    site.end("running", after_s=60)
    site.end("other")
    assert set(site.placements) == {"large"}


def test_a_job_within_a_guarantee_waits_for_no_better_place():
    site = Driver(one_spine(2, 4))
    for name, server in ("a", 0), ("b", 4):
        site.adopt(name, [server], None)
    job = Request("wide", 48, tenant="speech")
    site.tell(quota_of("speech", 48), queued(job))
    assert "wide" in site.placements

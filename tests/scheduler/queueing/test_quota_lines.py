"""A tenant's jobs have one line for its quota, across pools and reservations."""

import pytest
from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.planning import Stop
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct
from tests.scheduler.queueing.test_sets import POOLS, SiteWithSets, job
from tests.scheduler.queueing.test_sets_decided_whole import FOR_LONG, noting, stoppable


def site_with(quota, gpu, old, max_delay_s=HOUR_S):
    cluster = replace(Cluster.regular(gpu + old, 1), min_run_s=0.0, max_delay_s=max_delay_s)
    site = SiteWithSets(cluster.with_pools(POOLS[::2], (0,) * gpu + (1,) * old) if old else cluster)
    site.has_true_clock = True
    site.do(commands.SetQuota("default", quota), commands.SetQuota("other", 64))
    return site


def reserve(site, servers, **whose):
    whose = whose or {"users": ("alice",)}
    site.do(
        commands.Reserve(NewReservation("paper", None, None, 3 * DAY_S, servers=servers, **whose))
    )
    site.run(60)
    assert site.state.ledger.calendar


def reserved(spec):
    return replace(spec, reservation="paper")


def urgent(spec):
    return replace(spec, priority=10)


@pytest.mark.parametrize("in_it", ["the stopped job", "a waiting job"])
def test_an_urgent_job_gets_the_quota_that_was_freed_for_it_beside_a_reservation(in_it):
    site = site_with(8, 3, 0)
    reserve(site, "server0")
    low = stoppable(job(8))
    site.submit(reserved(low) if in_it == "the stopped job" else low, FOR_LONG)
    site.run(60)
    if in_it == "a waiting job":
        site.submit(reserved(job(8)), FOR_LONG)
    stops, name = noting(site, Stop), site.submit(urgent(job(8)), FOR_LONG)
    site.run(HOUR_S)
    assert site.start_of([name]) and len(stops) == 1


def test_a_job_that_has_just_started_in_another_pool_is_counted_once():
    site = site_with(24, 1, 4)
    for _ in range(2):
        site.submit(stoppable(job(8, "old")), FOR_LONG)
    site.run(60)
    site.submit(urgent(job(8)), FOR_LONG)
    site.run(5)
    stops, name = noting(site, Stop), site.submit(urgent(job(8, "old")), FOR_LONG)
    site.run(HOUR_S)
    assert site.start_of([name])
    assert len(stops) == 1


def test_an_urgent_job_that_has_its_quota_stops_nobody_for_it():
    site = site_with(24, 1, 2, max_delay_s=0.0)
    entry = NewReservation("fans", None, None, 8 * HOUR_S, servers="server0", maintenance=True)
    site.do(commands.Reserve(entry))
    site.run_for(urgent(job(8)), HOUR_S)
    site.run_for(replace(job(8, "old"), tenant="other"), 5 * HOUR_S)
    site.run_for(stoppable(job(8, "old")), HOUR_S)
    site.run(60)
    stops = noting(site, Stop)
    site.run_for(urgent(job(16, "old")), HOUR_S), site.run_for(job(8, "old"), HOUR_S)
    site.run(1800)
    assert not stops


def test_no_job_passes_an_urgent_one_as_a_stop_is_decided_for_it():
    site = site_with(16, 4, 0)
    site.run_for(stoppable(job(8)), DAY_S)
    site.run(60)
    name, _ = site.run_for(urgent(job(16)), HOUR_S), site.run_for(job(8), 5 * HOUR_S)
    site.run(600)
    assert site.start_of([name])


@pytest.mark.parametrize("pool", ["gpu", "old"])
def test_a_later_job_leaves_the_quota_to_the_first_job_of_a_reservation(pool):
    site = site_with(16, 3, 1)
    reserve(site, "server[0-1]")
    began_s, _ = site.now_s, site.run_for(reserved(job(8)), 600)
    site.settle()
    first = site.run_for(reserved(job(16)), HOUR_S)
    site.run(60)
    site.run_for(job(8, pool), 10 * DAY_S)
    site.run(HOUR_S)
    assert site.start_of([first]) == began_s + 600


def test_a_long_queue_in_a_reservation_ties_up_one_jobs_worth_of_a_quota():
    site = site_with(24, 3, 0)
    reserve(site, "server0")
    site.run_for(reserved(job(8)), DAY_S)
    site.settle()
    for _ in range(10):
        site.run_for(reserved(job(8)), 600)
    later = site.submit(job(8), Conduct(DAY_S))
    site.run(60)
    assert site.start_of([later])


def test_no_job_passes_one_that_an_end_in_another_pool_gives_its_quota():
    site = site_with(40, 6, 2)
    began_s = site.now_s
    site.run_for(job(16), 10 * DAY_S), site.run_for(job(16, "old"), 600)
    site.settle()
    first = site.run_for(job(24), HOUR_S)
    site.run(60)
    long, short = site.run_for(job(8), DAY_S), site.run_for(job(8), 60)
    site.run(1800)
    assert site.start_of([first]) == began_s + 600
    assert site.start_of([short]) and not site.start_of([long])

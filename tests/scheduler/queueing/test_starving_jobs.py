"""No job starves in a reservation, or among CPU jobs."""

import pytest
from msgspec.structs import replace

from hocket.model.api import PoolSettings
from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import JobSpec
from hocket.planner.cpu.planner import WithCpuJobs
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import DAY_S, Conduct, Site

RESERVED = JobSpec(("train",), 8, reservation="paper", time_limit_s=9000)
CPU = JobSpec(("prepare",), 0, servers=2, cores=16, restarts=1, time_limit_s=9000)


class SiteWithCpuJobs(Site):
    def _new_planner(self):
        return WithCpuJobs(super()._new_planner(), self.state.ledger.cluster)


def site_with_a_reservation(servers):
    site = SiteWithCpuJobs(Cluster.regular(1, servers + 2))
    site.has_true_clock = True
    site.do(commands.SetPool("default", PoolSettings(cores_per_server=16, memory_gib=16)))
    site.elect()
    entry = NewReservation("paper", duration_s=9 * DAY_S, users=("alice", "bob"), count=servers)
    site.do(commands.Reserve(entry))
    return site


def test_small_jobs_do_not_starve_a_large_one_in_a_reservation_under_a_quota():
    site = site_with_a_reservation(2)
    site.do(commands.SetQuota("default", 16))
    site.submit(RESERVED, Conduct(50))
    site.run(5)
    large = site.submit(replace(RESERVED, accelerators=16), Conduct(10))
    site.submit(replace(RESERVED, array="0-99"), Conduct(100))
    site.run(2000)
    assert large in site.started_s


@pytest.mark.parametrize("spec", [CPU, RESERVED], ids=["cpu", "reserved"])
def test_fair_share_passes_a_job_over_only_for_the_maximum_wait(spec):
    site = site_with_a_reservation(1)
    site.do(commands.SetFairShare(FairShareSettings(on=True, max_wait_s=300)))
    heavy = site.submit(spec, Conduct(8000))
    site.run(7990)
    job = site.submit(spec, Conduct(10))
    others = site.submit(replace(spec, array="0-99"), Conduct(100), "bob")
    for _ in range(10):
        site.run(200)
        site.elect()
    assert {heavy, f"{others}_0"} <= site.started_s.keys()
    assert job in site.started_s


def test_an_exclusion_delays_no_other_job_of_a_reservation():
    site = site_with_a_reservation(2)
    for _ in range(2):
        site.submit(replace(RESERVED, exclude="server0"), Conduct(8000))
    site.run(5)
    job = site.submit(RESERVED, Conduct(10), "bob")
    site.run(600)
    assert job in site.started_s


@pytest.mark.parametrize(("is_removed", "next_day"), [(False, 14), (True, 9), (True, 7)])
def test_a_job_stays_in_the_common_queue_once_its_reservation_is_over(is_removed, next_day):
    """The first was to last for 9 days."""
    site = site_with_a_reservation(1)
    job = site.submit(replace(RESERVED, hold=True), Conduct(10))
    start_s = site.state.ledger.date_s + next_day * DAY_S
    if is_removed:
        site.do(commands.Unreserve("paper"))
    else:
        site.now_s += 10 * DAY_S
    entry = NewReservation("paper", start_s=start_s, duration_s=DAY_S, users=("alice",))
    site.do(commands.Reserve(entry), commands.Release(job, "alice"))
    later = site.submit(RESERVED, Conduct(10))
    site.elect()
    site.run(600)
    assert later not in site.started_s
    assert job in site.started_s


def test_a_job_that_passes_an_exclusion_takes_no_server_that_is_awaited():
    site = site_with_a_reservation(3)
    site.submit(replace(RESERVED, exclude="server[1-2]"), Conduct(500))
    site.run(5)
    large = site.submit(replace(RESERVED, accelerators=16, exclude="server2"), Conduct(10))
    others = [site.submit(RESERVED, Conduct(8000), "bob") for _ in range(2)]
    site.run(100)
    assert [site.state.jobs[job].placement.servers for job in others] == [(2,), ()]
    site.run(500)
    assert large in site.started_s


def test_a_job_that_its_quota_could_never_hold_delays_no_other():
    site = site_with_a_reservation(2)
    site.submit(replace(RESERVED, accelerators=16), Conduct(10))
    site.do(commands.SetQuota("default", 8))
    small = site.submit(RESERVED, Conduct(10))
    site.run(5)
    assert list(site.started_s) == [small]


def test_a_brief_job_passes_one_that_lacks_both_room_and_quota():
    site = site_with_a_reservation(2)
    site.do(commands.SetQuota("default", 16))
    site.submit(RESERVED, Conduct(8000))
    site.run(5)
    site.submit(replace(RESERVED, accelerators=16), Conduct(10))
    brief = site.submit(replace(RESERVED, time_limit_s=60), Conduct(10))
    site.run(5)
    assert brief in site.started_s

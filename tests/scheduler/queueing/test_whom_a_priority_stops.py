"""An urgent job stops the lowest priorities, no more than it needs, and beside its like."""

from collections import Counter
from itertools import permutations

import pytest
from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.sharing import FairShareSettings
from hocket.scheduler.core.state import commands
from tests.scheduler.pooled_jobs import POOLS
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Site
from tests.scheduler.queueing.test_kept_servers import LONG, SAVES, SMALL, Breaking
from tests.scheduler.simulation.features.priorities import SCENES
from tests.scheduler.simulation.stream import simulate_stream

SAVE_S = 30  # as long as the site's jobs take


def low(site, accelerators=8, priority=0, **fields):
    spec = replace(SAVES, accelerators=accelerators, priority=priority, **fields)
    return site.submit(spec, LONG)


def urgent(site, accelerators=8, priority=10, **fields):
    spec = replace(SMALL, accelerators=accelerators, priority=priority, **fields)
    return site.submit(spec, LONG, "bob")


def fill(site, *jobs):
    """One at a time, so that they lie in this order. Each is a size and a priority."""
    names = []
    for job in jobs:
        names.append(low(site, *job))
        site.settle()
    site.run(HOUR_S)
    return names


def stopped(site, jobs):
    return [n for n, job in enumerate(jobs) if site.state.jobs[job].stops]


def are_running(site, *jobs):
    return all(site.state.jobs[job].state == "running" for job in jobs)


@pytest.mark.parametrize("size", [2, 8, 16])
@pytest.mark.parametrize("priorities", sorted(set(permutations([9, 9, 0, -10]))))
@pytest.mark.parametrize("wanted", [1, 2, 3])
def test_the_lowest_priorities_go_first(size, priorities, wanted):
    site = Site(Cluster.regular(*{2: (1, 1), 8: (2, 2), 16: (4, 2)}[size]))
    jobs = fill(site, *((size, priority) for priority in priorities))
    job = urgent(site, size * wanted)
    site.run(HOUR_S)
    assert are_running(site, job)
    assert sorted(priorities[n] for n in stopped(site, jobs)) == [-10, 0, 9][:wanted]


def test_many_small_low_jobs_go_before_one_that_is_higher_and_cheaper_to_stop():
    site = Site(Cluster.regular(1, 2))
    jobs = fill(site, (8, 5), *[(1, 0)] * 8)
    urgent(site)
    site.run(HOUR_S)
    assert stopped(site, jobs) == list(range(1, 9))


@pytest.mark.parametrize(("small", "large"), [(2, 6), (8, 16)])
def test_the_lowest_is_spared_if_a_higher_one_must_go_anyway_and_is_enough(small, large):
    site = Site(Cluster.regular(1, (small + large) // 8))
    jobs = fill(site, (small, -1), (large, 0))
    urgent(site, large)
    site.run(HOUR_S)
    assert stopped(site, jobs) == [1]


def test_a_lower_priority_goes_before_a_smaller_job_of_the_same():
    site = Site(Cluster.regular(1, 6))
    jobs = fill(site, (8, 1), (8, 1), (32, 0))
    job = urgent(site, 16, priority=1)
    site.run(2 * SAVE_S)
    assert are_running(site, job) and stopped(site, jobs) == [2]


@pytest.mark.parametrize("priorities", [(5, 0), (0, 5)])
def test_the_lowest_priority_replaces_a_server_that_a_job_has_lost(priorities):
    site = Breaking(Cluster.regular(1, 4))
    servers = site.train(replace(SMALL, accelerators=16, priority=10, restarts=1))
    jobs = fill(site, *((8, priority) for priority in priorities))
    site.kill(servers[0])
    site.run(HOUR_S)
    assert site.record.attempt == 2 and stopped(site, jobs) == [priorities.index(0)]


@pytest.mark.parametrize("limit_s", [None, DAY_S])
@pytest.mark.parametrize(
    ("running", "waiting", "stops"),
    [
        ([2] * 4, [2] * 4, 4),
        ([1] * 16, [1] * 11, 11),
        ([4, 2, 1, 1], [1, 1, 2, 4], 4),
        ([8, 8], [2] * 4, 1),
        ([8, 8], [4] * 3, 2),
        ([32, 32], [8] * 6, 2),
        ([8] * 4, [16, 2, 2, 8], 4),
        ([1] * 80, [1] * 70, 70),
    ],
)
def test_urgent_jobs_all_run_after_one_save(running, waiting, stops, limit_s):
    site = Site(Cluster.regular(1, sum(running) // 8))
    jobs = [low(site, size, time_limit_s=limit_s) for size in running]
    site.run(HOUR_S)
    hurried = [urgent(site, size) for size in waiting]
    site.run(SAVE_S + 1)
    assert are_running(site, *hurried)
    site.run(HOUR_S)
    assert len(stopped(site, jobs)) == stops


def test_a_new_leader_keeps_the_slots_for_all_that_share_a_server():
    site = Site(Cluster.regular(1, 2))
    jobs = fill(site, (8,), (8,))
    hurried = [urgent(site, 2) for _ in range(4)]
    site.run(5)
    site.elect()
    site.run(SAVE_S)
    assert are_running(site, *hurried) and len(stopped(site, jobs)) == 1


@pytest.mark.parametrize("size", [2, 8])
@pytest.mark.parametrize("lacks", ["servers", "quota"])
@pytest.mark.parametrize("feature", ["reservation", "exclusion", "fair share", "borrowers"])
def test_so_they_do_beside_other_features(feature, lacks, size):
    site, fields = Site(Cluster.regular(1, 12)), {}
    site.has_true_clock, own = True, size // 2 + (lacks == "quota")
    if feature == "reservation":
        servers = f"server[0-{own - 1}]"
        entry = NewReservation(
            "own", site.now_s, None, 9 * DAY_S, servers=servers, users=("alice", "bob")
        )
        site.do(commands.Reserve(entry))
        fields = {"reservation": "own"}
    elif feature == "exclusion":
        fields = {"exclude": f"server[{own}-11]"}
    else:
        site.do(*(commands.Drain(server, "fan") for server in range(own, 12)))
        site.do(commands.SetFairShare(FairShareSettings(on=feature == "fair share")))
    site.do(commands.SetQuota("default", 4 * size if lacks == "quota" else None))
    jobs = [low(site, size, **fields) for _ in range(4)]
    if feature == "borrowers":
        low(site, borrow=True)
    site.run(HOUR_S)
    hurried = [urgent(site, size, **fields) for _ in range(3)]
    site.run(SAVE_S + 1)
    assert are_running(site, *hurried) or feature == "borrowers"  # which may have to save too
    site.run(SAVE_S)
    assert are_running(site, *hurried)
    site.run(HOUR_S)
    assert len(stopped(site, jobs)) == 3


def with_quota(quota, *jobs, servers=8):
    site = Site(Cluster.regular(1, servers))
    site.do(commands.SetQuota("default", quota))
    return site, fill(site, *jobs)


@pytest.mark.parametrize("has_idle_servers", [True, False])
@pytest.mark.parametrize(
    ("running", "wanted", "victims"),
    [
        ([(8, 1), (8, 0)], [8], [1]),
        ([(8, 0), (8, 1)], [2], [0]),
        ([(8, 0), (8, 1)], [16], [0, 1]),
        ([(8, 0), (8, 1)], [8, 8], [0, 1]),
        ([(8, 0), (8, 1)], [2, 2, 2, 2], [0]),
        ([(2, 1), (2, 0), (4, 1)], [2], [1]),
        ([(16, 0), (8, 0)], [8], [1]),
        ([(16, 0), (8, 0), (8, 0)], [16], [0]),
        ([(8, 10), (8, 11)], [8], []),
        ([(8, 0), (8, 10)], [16], []),
    ],
)
def test_an_urgent_job_takes_its_tenant_s_quota_from_lower_ones(
    running, wanted, victims, has_idle_servers
):
    quota = sum(size for size, _ in running)
    site, jobs = with_quota(quota, *running, servers=8 if has_idle_servers else quota // 8)
    hurried = [urgent(site, size) for size in wanted]
    site.run(SAVE_S + 1)
    assert are_running(site, *hurried) == bool(victims)
    site.run(2 * HOUR_S)
    assert stopped(site, jobs) == victims


def test_no_other_tenant_s_job_is_stopped_for_a_quota():
    site, (own,) = with_quota(8, (8, 5))
    site.do(commands.SetQuota("speech", 8))
    other = low(site, priority=-5, tenant="speech")
    site.run(HOUR_S)
    urgent(site)
    site.run(HOUR_S)
    assert stopped(site, [own, other]) == [0]


def test_servers_are_kept_while_the_quota_comes_free():
    site, _ = with_quota(16, (8, 0), servers=2)
    site.do(commands.SetQuota("speech", 8))
    job = urgent(site, 16)
    site.run(5)
    site.submit(replace(SMALL, tenant="speech", time_limit_s=DAY_S), LONG)
    site.elect()
    site.run(SAVE_S)
    assert are_running(site, job)


def test_no_lower_job_backfills_into_quota_that_is_freed_for_an_urgent_one():
    site, _ = with_quota(16, (8, 0))
    job = urgent(site, 16)
    site.run(5)
    short = site.submit(replace(SMALL, time_limit_s=HOUR_S), LONG)
    site.run(SAVE_S)
    assert are_running(site, job) and short not in site.started_s


def test_quota_is_not_taken_for_a_job_that_has_no_servers_until_it_is_overdue():
    site, jobs = with_quota(16, (8, 0), servers=2)
    site.do(commands.SetQuota("speech", 8))
    site.submit(replace(SMALL, tenant="speech"), LONG)
    site.settle()
    job = urgent(site, 16)
    site.run(site.state.ledger.cluster.max_delay_s - HOUR_S)
    assert not stopped(site, jobs)
    site.run(2 * HOUR_S)
    assert stopped(site, jobs) and site.first()[0] == job


def test_a_job_is_not_stopped_for_a_quota_just_after_its_start():
    site, _ = with_quota(8)
    jobs = [low(site)]
    site.settle()
    job = urgent(site)
    site.run(site.state.ledger.cluster.min_run_s - 60)
    assert not stopped(site, jobs)
    site.run(180)
    assert are_running(site, job)


def test_a_job_with_a_range_takes_as_much_quota_as_it_outranks():
    site, jobs = with_quota(24, (8, 0), (8, 0), (8, 10))
    job = urgent(site, 32, min_accelerators=8)
    site.run(SAVE_S + 1)
    assert len(site.state.jobs[job].placement.servers) == 2 and stopped(site, jobs) == [0, 1]


@pytest.mark.parametrize(("first", "second"), [("big", "small"), ("small", "big")])
def test_quota_is_taken_from_a_job_in_another_pool(first, second):
    site = Site(Cluster.regular(2, 2).with_pools(POOLS, (0, 0, 1, 1)))
    site.do(commands.SetQuota("default", 4))
    jobs = [low(site, 4, pool=first)]
    site.run(HOUR_S)
    job = urgent(site, 4, pool=second)
    site.run(SAVE_S + 1)
    assert are_running(site, job) and stopped(site, jobs) == [0]


RESIZABLE = {"min_accelerators": 8, "resizable": True, "time_limit_s": 2 * DAY_S, "restarts": 1}


def test_a_resizable_job_goes_on_smaller_beside_an_urgent_one_and_then_grows():
    site = Site(Cluster.regular(2, 2))
    job = low(site, 32, **RESIZABLE)
    site.run(HOUR_S)
    hurried = urgent(site, time_limit_s=10 * HOUR_S)
    site.run(60)
    assert are_running(site, job, hurried) and site.state.jobs[job].accelerators == 24
    site.do(commands.Cancel(hurried, "bob"))
    site.run(HOUR_S)
    assert are_running(site, job) and site.state.jobs[job].accelerators == 32


@pytest.mark.parametrize(("other_s", "servers"), [(10 * HOUR_S, 3), (HOUR_S + 120, 4)])
def test_a_resizable_job_that_lost_a_server_goes_on_smaller_unless_one_is_due(other_s, servers):
    site = Breaking(Cluster.regular(1, 5))
    own = site.train(replace(SAVES, accelerators=32, **RESIZABLE))
    site.fill(1, replace(SMALL, time_limit_s=other_s))
    site.kill(own[0])
    site.run(150)
    assert (site.record.attempt, len(site.servers)) == (2, servers)


@pytest.mark.slow
def test_the_random_stream_reaches_every_kind_of_stop():
    counts = Counter()
    for seed in range(60):
        counts += simulate_stream(seed, ["priorities", ("quotas", "ranges")[seed % 2]]).counts
        if all(counts[scene] >= 3 for scene in SCENES):
            return
    pytest.fail(str({scene: counts[scene] for scene in SCENES}))

"""Jobs that wait though they should not."""

import pytest
from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning.feed import Feed
from tests.planner.views import view_of
from tests.scheduler.core.test_cpu_jobs import cpu
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_cpu_jobs import CpuSite


def reserve(site, **which):
    site.do(commands.Reserve(NewReservation("paper", duration_s=DAY_S, users=("alice",), **which)))


def with_a_true_clock(site):
    site.has_true_clock = True
    site.elect()
    return site


def test_a_cpu_job_passes_any_number_that_cannot_fit():
    site = CpuSite()
    site.submit(JobSpec(("train",), 16), Conduct(DAY_S))
    site.run(1)
    for _ in range(40):
        site.submit(cpu(24, restarts=1, memory_gib=1.0), Conduct(10))
    job = site.submit(cpu(16, restarts=1, memory_gib=1.0), Conduct(10), "bob")
    site.run(60)
    assert job in site.started_s


def test_small_cpu_jobs_do_not_starve_a_large_one_in_their_reservation():
    site, ours = with_a_true_clock(CpuSite()), {"pool": "cpu", "reservation": "paper"}
    reserve(site, pool="cpu")
    for number in range(8):
        site.submit(cpu(64, **ours), Conduct(100 + 50 * number))
    site.run(1)
    assert len(site.started_s) == 8
    large = site.submit(cpu(256, servers=2, **ours), Conduct(10))
    for _ in range(60):
        site.submit(cpu(64, priority=-1, **ours), Conduct(330))
    site.run(600)
    assert large in site.started_s


def test_a_failed_job_keeps_no_server_of_another_s_reservation():
    site = with_a_true_clock(Site(Cluster.regular(1, 3)))
    gang = site.submit(JobSpec(("train",), 16, restarts=1), Conduct(DAY_S, loops=True), "bob")
    site.submit(JobSpec(("train",), 8, time_limit_s=HOUR_S), Conduct(DAY_S), "bob")
    site.run(60)
    server = site.state.jobs[gang].placement.servers[0]
    reserve(site, servers=site.state.server_name(server))
    job = site.submit(JobSpec(("train",), 8, reservation="paper"), Conduct(10))
    site.end_task(server, gang, Exit("exited", 1, rank=0))
    site.run(120)
    assert site.state.jobs[gang].state == "queued"
    assert job in site.started_s


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("is_open_again", [False, True])
def test_a_new_leader_keeps_both_rooms_where_one_keeper_has_ceded_a_server(
    monkeypatch, order, is_open_again
):
    site, crash = with_a_true_clock(Site(Cluster.regular(1, 3))), Exit("exited", 1, rank=0)
    gang = site.submit(JobSpec(("train",), 16, restarts=1), Conduct(DAY_S, loops=True), "bob")
    site.run(60)
    site.submit(JobSpec(("train",), 8, time_limit_s=DAY_S), Conduct(DAY_S), "bob")
    site.run(1)
    first, second = site.state.jobs[gang].placement.servers
    reserve(site, servers=site.state.server_name(second))
    ours = JobSpec(("train",), 8, reservation="paper", restarts=1)
    job = site.submit(ours, Conduct(DAY_S, loops=True))
    site.end_task(first, gang, crash)
    site.run(120)
    site.end_task(second, job, crash)
    site.settle()
    assert site.state.jobs[job].room == (second,) and second in site.state.jobs[gang].room
    rival = site.submit(ours, Conduct(DAY_S))
    outsider = site.submit(JobSpec(("train",), 8), Conduct(DAY_S), "carol")
    if is_open_again:
        site.do(commands.Unreserve("paper"))
    views = Feed._job_views
    monkeypatch.setattr(Feed, "_job_views", lambda it, jobs, *more: views(it, jobs[::order], *more))
    site.elect()
    site.run(60)
    assert not {rival, outsider} & site.started_s.keys()
    assert site.state.jobs[job].state == "running"


def test_another_pool_s_entry_puts_off_no_latest_start():
    site = with_a_true_clock(CpuSite())
    site.do(commands.SetMaxDelay(60))
    short, _, first = (
        site.submit(JobSpec(("train",), 8, time_limit_s=limit_s), Conduct(DAY_S))
        for limit_s in (HOUR_S, DAY_S, DAY_S)
    )
    site.run(30)
    promised_s = site.state.jobs[first].standing.latest_start_s
    (server,) = site.state.jobs[short].placement.servers
    site.do(commands.Drain(server, "a look"))
    reserve(site, pool="cpu")
    site.run(1)
    site.do(commands.Drain(server, None))
    site.run(1)
    assert site.state.jobs[first].standing.latest_start_s == promised_s


def ranged(fewest, most, **more):
    return JobSpec(("train",), most, min_accelerators=fewest, **more)


def site_of(servers, stands_in=False):
    site = Site(Cluster.regular(1, servers))
    site.stands_in = stands_in
    return with_a_true_clock(site)


either_planner = pytest.mark.parametrize("stands_in", [False, True])


def test_a_longer_limit_on_a_drained_server_puts_a_latest_start_off_once_that_is_back():
    site = site_of(2)
    site.do(commands.SetMaxDelay(60))
    short, _, first = (
        site.submit(JobSpec(("train",), 8, time_limit_s=limit_s), Conduct(DAY_S))
        for limit_s in (HOUR_S, DAY_S, DAY_S)
    )
    site.run(30)
    promised_s = site.state.jobs[first].standing.latest_start_s
    (server,) = site.state.jobs[short].placement.servers
    site.do(commands.Drain(server, "a look"))
    site.run(1)
    site.planner.tell(view_of(site.planner, short, time_limit_s=2 * HOUR_S))
    site.run(1)
    site.do(commands.Drain(server, None))
    site.run(1)
    put_off_s = site.state.jobs[first].standing.latest_start_s - promised_s
    assert put_off_s == pytest.approx(HOUR_S, abs=60)


def test_a_shorter_limit_does_not_let_another_job_s_late_launch_put_a_latest_start_off():
    site = site_of(2)
    site.do(commands.SetMaxDelay(0))
    late, other, first = (
        site.submit(JobSpec(("train",), 8, time_limit_s=limit_s), Conduct(DAY_S))
        for limit_s in (HOUR_S, DAY_S, DAY_S)
    )
    site.run(30)
    promised_s = site.state.jobs[first].standing.latest_start_s
    view = view_of(site.planner, late)
    placed = replace(view.placed, started_s=view.placed.started_s + 10)
    site.planner.tell(replace(view, placed=placed))
    site.planner.tell(view_of(site.planner, other, time_limit_s=2 * HOUR_S))
    site.run(1)
    assert site.state.jobs[first].standing.latest_start_s == promised_s


@either_planner
@pytest.mark.parametrize("ahead", [JobSpec(("train",), 40), ranged(32, 40)])
def test_a_range_passes_any_number_of_jobs_that_cannot_fit(stands_in, ahead):
    site = site_of(5, stands_in)
    site.do(commands.Drain(3, "a look"), commands.Drain(4, "a look"))
    for _ in range(40):
        site.submit(ahead, Conduct(10), "bob")
    job = site.submit(ranged(8, 40), Conduct(10))
    site.run(1)
    assert job in site.started_s


@either_planner
@pytest.mark.parametrize("held", [0, 8])
def test_a_range_under_a_quota_starts_beside_a_maintenance(stands_in, held):
    site = site_of(4, stands_in)
    site.do(commands.SetQuota("default", 8 + held))
    if held:
        site.submit(JobSpec(("train",), held), Conduct(DAY_S))
    server = site.state.server_name(2)
    entry = {"start_s": site.now_s + 45 * HOUR_S, "duration_s": HOUR_S, "servers": server}
    site.do(commands.Reserve(NewReservation("fans", maintenance=True, **entry)))
    assert site.state.ledger.calendar
    site.run(1)
    job = site.submit(ranged(8, 16, time_limit_s=DAY_S), Conduct(10))
    site.run(1)
    assert job in site.started_s


@either_planner
@pytest.mark.parametrize(("last_task_s", "size"), [(10, 16), (DAY_S, 8)])
def test_a_range_does_not_shrink_for_quota_that_is_about_to_be_free(stands_in, last_task_s, size):
    site = site_of(3, stands_in)
    site.do(commands.SetQuota("default", 16))
    before = site.submit(ranged(8, 24), Conduct(last_task_s, uneven=True))
    job = site.submit(ranged(8, 24), Conduct(DAY_S))
    site.run(5)
    assert site.state.jobs[before].latest.partly_released
    site.run(60)
    assert site.state.jobs[job].latest.accelerators == size


def test_the_stand_in_counts_on_the_limit_of_the_size_that_it_started():
    site = site_of(2, stands_in=True)
    site.do(commands.SetMaxDelay(0))
    whole = JobSpec(("train",), 8, time_limit_s=DAY_S)
    for spec in whole, ranged(8, 16, time_limit_s=HOUR_S), whole:
        last = site.submit(spec, Conduct(DAY_S))
        site.run(1)
    first, latest_s = site.first()
    site.run(latest_s - site.now_s)
    assert first == last and first in site.started_s


@pytest.mark.parametrize("has_election", [False, True])
def test_a_silent_server_keeps_only_its_own_part_of_a_cpu_job(has_election):
    site = CpuSite()
    wide = site.submit(cpu(256, servers=2, pool="cpu"), Conduct(DAY_S))
    site.run(1)
    site.silence(3)
    site.end_task(2, wide, Exit("exited", 0))
    site.run(1)
    if has_election:
        site.elect()
    first, second = (site.submit(cpu(256, pool="cpu"), Conduct(DAY_S), "bob") for _ in "ab")
    site.run(1)
    assert first in site.started_s
    site.hear(3)
    site.run(1)
    assert second not in site.started_s
    site.end_task(3, wide, Exit("exited", 0))
    site.run(1)
    assert second in site.started_s


@pytest.mark.parametrize("has_election", [False, True])
def test_a_cpu_gang_is_placed_on_racks_that_reach_each_other(has_election):
    site = CpuSite((0,) * 6)
    links = range(2 * site.state.ledger.cluster.spines)
    site.do(commands.Drain(5, "a look"), *(commands.SetLink(link, 0.0) for link in links))
    if has_election:
        site.elect()
    too_wide, job = (site.submit(cpu(servers=count), Conduct(DAY_S)) for count in (4, 3))
    site.run(1)
    assert site.state.jobs[job].placement.servers == (0, 1, 2)
    assert too_wide not in site.started_s
    site.do(*(commands.SetLink(link, None) for link in links))
    site.run(1)
    assert too_wide in site.started_s


def test_jobs_that_a_quota_holds_back_keep_nobody_from_their_reservation():
    site, job = (
        with_a_true_clock(Site(Cluster.regular(1, 2))),
        JobSpec(("train",), 8, tenant="vision"),
    )
    site.do(commands.SetQuota("vision", 8))
    site.submit(job, Conduct(DAY_S))
    site.run(1)
    reserve(site, count=1)
    inside = replace(job, reservation="paper", time_limit_s=HOUR_S)
    waiting = {site.submit(inside, Conduct(10)) for _ in range(2)}
    other = site.submit(replace(inside, tenant="default"), Conduct(10))
    site.run(60)
    assert other in site.started_s and waiting.isdisjoint(site.started_s)


@pytest.mark.parametrize("why", ["exclusions", "a reservation"])
def test_a_job_waits_for_no_better_place_if_all_that_it_may_use_is_idle(why):
    site, its_own = with_a_true_clock(Site(Cluster.regular(2, 4, spines=1))), "server[2-5]"
    for _ in range(4):
        site.submit(JobSpec(("train",), 8, exclude=its_own, time_limit_s=20), Conduct(DAY_S))
    site.run(1)
    terms = {"exclude": "server[0-1],server[6-7]"}
    if why == "a reservation":
        reserve(site, servers=its_own)
        terms = {"reservation": "paper"}
    job = site.submit(JobSpec(("train",), 24, pattern="all_to_all", **terms), Conduct(DAY_S))
    site.run(1)
    assert job in site.started_s


@pytest.mark.parametrize("is_reserved", ["the first", "the second"])
def test_best_fit_starts_a_job_on_servers_that_the_first_may_not_use(is_reserved):
    site = with_a_true_clock(Site(Cluster.regular(1, 4), "best-fit"))
    reserve(site, servers="server[0-1]")
    ours, common = JobSpec(("train",), 16, reservation="paper"), JobSpec(("train",), 16)
    first, second = (ours, common) if is_reserved == "the first" else (common, ours)
    for limit_s in HOUR_S, 2 * HOUR_S:
        site.submit(replace(first, accelerators=8, time_limit_s=limit_s), Conduct(DAY_S))
    site.submit(replace(second, accelerators=8), Conduct(DAY_S))
    site.run(1)
    site.submit(first, Conduct(DAY_S))
    job = site.submit(replace(second, accelerators=8), Conduct(DAY_S))
    site.run(1)
    assert job in site.started_s and len(site.started_s) == 4


def test_a_range_shrinks_to_the_servers_that_are_not_kept_for_the_first_job():
    site = with_a_true_clock(Site(replace(Cluster.regular(1, 6), max_delay_s=0.0)))
    entry = NewReservation("paper", duration_s=HOUR_S, users=("bob",), servers="server[0-1]")
    site.do(commands.Reserve(entry))
    site.submit(JobSpec(("train",), 24, exclude="server[3-5]"), Conduct(10))
    ranged = JobSpec(("train",), 16, min_accelerators=8, exclude="server[0-1],server[4-5]")
    job = site.submit(ranged, Conduct(10))
    site.run(1)
    assert site.state.jobs[job].placement.servers == (3,)


def test_a_small_job_joins_a_server_that_the_first_job_excludes():
    site = Site(Cluster.regular(1, 3))
    small = site.submit(JobSpec(("train",), 2, time_limit_s=HOUR_S), Conduct(HOUR_S - 100))
    site.submit(JobSpec(("train",), 16, time_limit_s=DAY_S), Conduct(DAY_S - 100))
    site.run(10)
    shared = site.state.server_name(site.state.jobs[small].placement.servers[0])
    site.submit(JobSpec(("train",), 16, exclude=shared), Conduct(10))
    site.run(10)
    job = site.submit(JobSpec(("train",), 1, priority=-1), Conduct(10), "bob")
    site.run(60)
    assert job in site.started_s


def test_the_first_job_and_the_head_do_not_keep_servers_from_each_other():
    site = Site(replace(Cluster.regular(3, 4, spines=4), max_delay_s=HOUR_S))
    names = [site.state.server_name(number) for number in range(12)]
    site.submit(JobSpec(("train",), 32, exclude=",".join(names[:4] + names[8:])), Conduct(DAY_S))
    site.run(10)
    first = site.submit(JobSpec(("train",), 32, exclude=names[11]), Conduct(DAY_S))
    head = site.submit(JobSpec(("other",), 32, segment=2, time_limit_s=4000), Conduct(500), "bob")
    site.run(200)
    assert first in site.started_s and head in site.started_s

"""Nobody loses work to a loan, or for a loan's end, where there is another way."""

import pytest
from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit
from hocket.model.plan import Placement
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import validator
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct
from tests.scheduler.queueing.test_crashing_sets import crash_if_running
from tests.scheduler.queueing.test_sets import POOLS, SiteWithSets, job
from tests.scheduler.queueing.test_sets_decided_whole import FOR_LONG, stoppable

BORROWER = replace(job(8), borrow=True)
RESERVED = replace(job(0), restarts=1, reservation="paper")


def sharing_a_server(servers):
    site = SiteWithSets(replace(Cluster.regular(1, servers), min_run_s=0.0))
    site.do(commands.SetQuota("other", 64))
    owner = site.submit(replace(job(4), tenant="other"), FOR_LONG)
    site.settle()
    borrower = site.submit(replace(job(4), borrow=True), FOR_LONG, "bob")
    site.run(60)
    assert len({site.state.jobs[it].placement.servers for it in (owner, borrower)}) == 1
    return site, borrower


@pytest.mark.parametrize("how", ["as the head", "by backfill", "by a stop for its quota"])
def test_a_small_owner_evicts_nobody_beside_an_idle_server(how):
    site, borrower = sharing_a_server(4)
    if how == "by backfill":
        site.run_for(job(8), DAY_S), site.settle()
        site.submit(replace(job(24), priority=1), FOR_LONG)
    if how == "by a stop for its quota":
        site.do(commands.SetQuota("default", 8))
        site.submit(stoppable(replace(job(8), priority=-1)), FOR_LONG)
    site.run(60)
    small = site.run_for(job(4), HOUR_S)
    site.run(600)
    assert site.start_of([small])
    assert site.state.jobs[borrower].attempt == 1


def test_a_small_owner_evicts_if_no_server_is_idle():
    site, borrower = sharing_a_server(1)
    small = site.run_for(job(4), HOUR_S)
    site.run(60)
    assert site.start_of([small]) and site.state.jobs[borrower].state == "queued"


@pytest.mark.parametrize(("has_run_s", "is_spared"), [(0, False), (10 * HOUR_S, True)])
def test_a_small_owner_leaves_the_last_server_to_a_borrower_only_if_little_is_lost(
    has_run_s, is_spared
):
    site, borrower = sharing_a_server(2)
    ending = site.submit(job(8), FOR_LONG)
    site.run(has_run_s)
    whole = site.submit(BORROWER, FOR_LONG, "bob")
    site.do(commands.Cancel(ending, "admin"))
    small = site.run_for(job(4), 5 * HOUR_S)
    site.run(60)
    assert site.start_of([small]) and (whole not in site.started_s) == is_spared
    assert (site.state.jobs[borrower].totals.evictions == 0) == is_spared


def with_a_reservation(pools, servers=1):
    cluster = Cluster.regular(1, servers + pools - 1)
    site = SiteWithSets(
        cluster.with_pools(POOLS[:pools], (1,) + (0,) * servers if pools > 1 else ())
    )
    site.has_true_clock = True
    own = f"server[{pools - 1}-{cluster.servers - 1}]"
    site.do(commands.Reserve(NewReservation("paper", None, None, DAY_S, own, users=("alice",))))
    site.run(60)
    return site


@pytest.mark.parametrize("pools", [1, 2])
def test_a_borrower_waits_for_the_cpu_job_of_a_reservation(pools):
    site = with_a_reservation(pools)
    began_s, own = site.now_s, site.submit(RESERVED, Conduct(HOUR_S))
    site.run(60)
    site.elect()
    borrower = site.submit(BORROWER, FOR_LONG, "bob")
    site.run(2 * HOUR_S)
    assert site.state.jobs[own].attempt == 1 and site.start_of([borrower]) == began_s + HOUR_S


def test_the_log_refuses_a_borrower_the_server_of_such_a_job():
    site = with_a_reservation(1)
    site.submit(RESERVED, FOR_LONG)
    site.settle()
    borrower = site.state.jobs[site.submit(BORROWER, FOR_LONG, "bob")]
    assert validator.objection(site.state, borrower, Placement((0,), tuple(range(8))))


@pytest.mark.parametrize("pools", [1, 2])
def test_the_cpu_job_of_a_reservation_evicts_as_few_borrowers_as_it_must(pools):
    site = with_a_reservation(pools, servers=2)
    slow = replace(BORROWER, accelerators=2, grace_s=100)
    borrowers = [site.submit(slow, Conduct(DAY_S, stubborn=True), "bob") for _ in range(10)]
    site.run(60)
    own = site.submit(replace(RESERVED, cores=20), Conduct(HOUR_S))
    site.run(30)
    site.elect()
    site.run(600)
    assert site.start_of([own]) and site.state.jobs[own].attempt == 1
    assert sum(site.state.jobs[it].totals.evictions for it in borrowers) == 1


def set_beside_a_borrower(pools, accelerators=4):
    site = with_a_reservation(pools)
    slow = replace(BORROWER, grace_s=100)
    borrower = site.submit(slow, Conduct(DAY_S, stubborn=True), "bob")
    site.run(60)
    parts = RESERVED, replace(RESERVED, accelerators=accelerators, cores=None)
    return site, borrower, [replace(it, restarts=0) for it in parts]


@pytest.mark.parametrize("pools", [1, 2])
@pytest.mark.parametrize("has_election", [False, True])
def test_a_set_with_a_cpu_part_evicts_the_borrower_of_its_reservation(pools, has_election):
    site, borrower, specs = set_beside_a_borrower(pools)
    began_s, parts = site.now_s, site.submit_set(*specs)
    site.run(30)
    if has_election:
        site.elect()
    site.run(600)
    assert site.start_of(parts) == began_s + 100
    assert site.state.jobs[borrower].totals.evictions == 1


def test_it_evicts_nobody_while_its_other_part_cannot_start():
    site, borrower, specs = set_beside_a_borrower(1)
    site.do(commands.SetQuota("default", 2))
    parts = site.submit_set(*specs)
    site.run(HOUR_S)
    assert not site.start_of(parts) and site.state.jobs[borrower].attempt == 1
    assert site.state.jobs[borrower].state == "running"


def set_on_lent_servers(servers):
    """Each has a borrower that uses its grace of 100 s."""
    site, slow = with_a_reservation(1, servers), replace(BORROWER, grace_s=100)
    lent = [site.submit(slow, Conduct(DAY_S, stubborn=True), "bob") for _ in range(servers)]
    site.run(60)
    specs = RESERVED, replace(RESERVED, accelerators=8, cores=None)
    parts = site.submit_set(*(replace(it, restarts=0) for it in specs))
    site.settle()
    (told,) = (it for it in lent if site.state.jobs[it].state == "stopping")
    return site, parts, site.state.jobs[told].placement.servers[0], [*{*lent} - {told}]


def test_a_set_goes_elsewhere_if_the_server_of_its_borrower_falls_silent():
    site, parts, awaited, others = set_on_lent_servers(3)
    for name in others:
        site.end_task(site.state.jobs[name].placement.servers[0], name, Exit("exited", 0))
    site.silence(awaited)
    site.run(3)
    assert site.start_of(parts)


def test_it_goes_elsewhere_if_that_borrower_lingers():
    site, parts, awaited, others = set_on_lent_servers(3)
    for name in others:
        site.end_task(site.state.jobs[name].placement.servers[0], name, Exit("exited", 0))
    site.silent.add(awaited)  # it stays connected, and reports no end
    site.run(100 + 91)
    assert site.start_of(parts)


def test_it_evicts_no_other_borrower_if_that_server_is_back_at_once():
    site, _, awaited, others = set_on_lent_servers(3)
    site.silence(awaited)
    site.run(1)
    site.hear(awaited)
    site.run(60)
    assert [site.state.jobs[it].state for it in others] == ["running"] * 2


@known_bug("the borrowers under its GPU parts are told once those under its CPU parts have gone")
def test_a_set_with_a_cpu_part_starts_after_one_grace():
    site, slow = with_a_reservation(1, 2), replace(BORROWER, grace_s=100)
    for _ in range(2):
        site.submit(slow, Conduct(DAY_S, stubborn=True), "bob")
    site.run(60)
    specs = RESERVED, replace(RESERVED, accelerators=16, cores=None)
    began_s, parts = site.now_s, site.submit_set(*(replace(it, restarts=0) for it in specs))
    site.run(600)
    started_s = max(site.started_s[it] for it in parts)
    with the_bug():
        assert started_s <= began_s + 110


@pytest.mark.parametrize("crashing", [0, 1])
def test_a_set_with_a_cpu_part_evicts_nobody_in_its_pause(crashing):
    site = with_a_reservation(1, 2)
    lent = [site.submit(BORROWER, FOR_LONG, "bob") for _ in range(2)]
    site.run(60)
    specs = RESERVED, replace(RESERVED, accelerators=8, cores=None)
    parts = site.submit_set(*(replace(it, restarts=9) for it in specs), run_s=HOUR_S)

    def evictions_after(seconds):
        for _ in range(seconds):
            crash_if_running(site, parts[crashing])
        return sum(site.state.jobs[it].totals.evictions for it in lent)

    before = evictions_after(120)  # two starts, and one after the first pause
    assert site.state.jobs[parts[crashing]].restarts_used == 3
    assert evictions_after(160) == before
    evictions_after(120)
    assert site.state.jobs[parts[crashing]].restarts_used == 4


def test_no_borrower_is_evicted_for_a_cpu_job_that_would_then_be_late_for_the_calendar():
    site = with_a_reservation(1)
    borrower = site.submit(replace(BORROWER, grace_s=600), Conduct(DAY_S, stubborn=True), "bob")
    site.run(60)
    start_s = site.now_s + 2 * HOUR_S + 300
    site.do(commands.Reserve(NewReservation("fans", start_s, duration_s=DAY_S, maintenance=True)))
    site.submit(replace(RESERVED, time_limit_s=2 * HOUR_S), FOR_LONG)
    site.run(HOUR_S)
    assert not site.state.jobs[borrower].totals.evictions


def test_a_cpu_job_outside_a_reservation_evicts_nobody():
    site = SiteWithSets(Cluster.regular(1, 1).with_pools(POOLS[:1], ()))
    borrower = site.submit(BORROWER, FOR_LONG, "bob")
    site.settle()
    site.submit(JobSpec(("sleep",), 0, cores=40, restarts=1), FOR_LONG)
    site.run(600)
    assert site.state.jobs[borrower].state == "running"

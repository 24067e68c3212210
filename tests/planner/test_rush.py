"""Many small owners at once start in bulk, and by the same rules. Work is counted, never timed."""

from collections import Counter
from random import Random

import pytest

from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import SiteView, UsageCounted
from hocket.planner.lending.sparing import Sparer
from hocket.planner.packing import rush
from hocket.planner.policies import make_planner
from hocket.planner.queueing.promise import Promises
from tests.known_bugs import known_bug, the_bug
from tests.planner.driver import Driver
from tests.planner.test_lending_in_bulk import calls_until_rest, counting
from tests.planner.test_loans import HOUR_S, lent
from tests.planner.views import queued, quota_of

OVER_ITS_QUOTA = quota_of("full", 0), queued(Request("waits", 10**6, tenant="full"))


def owners(count, sizes=(8,), first=0, **fields):
    draw = Random(first)
    numbers = range(first, first + count)
    return [queued(Request(str(n), draw.choice(sizes), number=n, **fields)) for n in numbers]


def borrowers(servers):
    """Of all shapes and ages."""
    draw, server = Random(0), 0
    while server < servers:
        size = min(servers - server, draw.choice((1, 1, 1, 1, 2, 8)))
        halves = (range(4), range(4, 8)) if size == 1 and draw.random() < 0.5 else (range(8),)
        for slots in halves:
            own, age_s = range(server, server + size), draw.uniform(0, 10 * HOUR_S)
            yield lent(f"lent {server} {slots[0]}", own, -age_s, slots=slots)
        server += size


def site_of(racks):
    site = Driver(Cluster.regular(racks, 25))
    site.tell(*OVER_ITS_QUOTA)
    return site


@pytest.mark.parametrize("racks", [40, 400])
def test_the_site_is_not_searched_for_each_owner(monkeypatch, racks):
    planner, count = make_planner("hocket", Cluster.regular(racks, 25)), 5 * racks
    for fact in *OVER_ITS_QUOTA, *borrowers(25 * racks), *owners(count, (1, 8, 16)):
        planner.tell(fact)
    work = counting(monkeypatch, (Sparer, "place"), (Promises, "to"))
    calls = calls_until_rest(planner)
    assert sum(map(len, calls)) == count and max(map(len, calls)) <= 8 + rush.EFFORT
    assert work["place"] <= 40 and work["to"] <= 50


def test_borrowers_lose_no_more_than_to_owners_that_come_one_by_one(monkeypatch):
    def lost_s():
        site, views = site_of(40), {it.job: it for it in borrowers(950)}
        site.tell(*views.values(), *owners(300, (1, 4, 8, 8, 16, 32)))
        assert len(site.planner.running) == 300
        return sum(
            views[it].request.accelerators * -views[it].placed.started_s for it in {*site.evicted}
        )

    in_a_rush_s = lost_s()
    monkeypatch.setattr(rush, "LEAST_ROOM", 10**6)
    assert 0 < in_a_rush_s <= lost_s()


def test_nobody_is_evicted_while_servers_are_vacant():
    site = site_of(40)
    site.tell(*borrowers(600), *owners(300, (1, 8)))
    assert len(site.planner.running) == 300 and not site.evicted


def test_quotas_and_exclusions_hold():
    site = site_of(40)
    site.tell(quota_of("default", 8 * 150), *owners(400, exclude="server[0-299]"))
    assert sorted(map(int, site.placements)) == list(range(150))
    assert min(server for at in site.placements.values() for server in at.servers) >= 300


def test_a_higher_priority_gets_all_the_room_that_it_wants():
    site = site_of(20)
    site.tell(*owners(500), *owners(500, first=500, priority=1))
    assert sorted(map(int, site.placements)) == list(range(500, 1000))


def test_nothing_is_taken_that_the_first_job_was_promised():
    site, repair = site_of(20), Reservation("repair", 0.0, HOUR_S, "0-49", maintenance=True)
    site.tell(SiteView(calendar=(repair,)), queued(Request("first", 8 * 460, time_limit_s=HOUR_S)))
    site.tell(*owners(300, time_limit_s=1000 * HOUR_S), after_s=1)
    assert len(site.placements) == 40


def test_fair_share_decides_who_gets_room_that_is_short(monkeypatch):
    def held():
        site, used_s = site_of(40), {("default", "default", "heavy"): 1e9}
        jobs = owners(1000, user="heavy") + owners(1000, first=1000, user="light")
        site.tell(SiteView(usage=UsageCounted(True, 1e6, 1e6, {}, used_s)), *jobs)
        return Counter(job.request.user for job in site.planner.running.values())

    in_a_rush = held()
    monkeypatch.setattr(rush, "LEAST_ROOM", 10**6)
    assert in_a_rush.total() == 1000 and in_a_rush["light"] >= held()["light"] - 10


def test_a_higher_priority_that_the_calendar_shuts_out_stops_no_rush(monkeypatch):
    site, repair = site_of(40), Reservation("repair", HOUR_S, 2 * HOUR_S, None, maintenance=True)
    urgent = Request("urgent", 8, time_limit_s=10 * HOUR_S, priority=1)
    work = counting(monkeypatch, (Promises, "to"))
    site.tell(SiteView(calendar=(repair,)), queued(urgent), *owners(300, time_limit_s=600.0))
    assert len(site.placements) == 300 and work["to"] <= 50


def test_jobs_with_a_range_start_at_their_full_size(monkeypatch):
    site, work = site_of(40), counting(monkeypatch, (Sparer, "place"))
    site.tell(*borrowers(1000), *owners(100, (16,), min_accelerators=8, size_step=8))
    assert [len(job.placement.servers) for job in site.planner.running.values()] == [2] * 100
    assert work["place"] <= 40


@known_bug("only jobs that fit in a rack start in bulk")
def test_jobs_that_span_racks_are_not_searched_for_one_by_one(monkeypatch):
    site, work = Driver(Cluster.regular(300, 2)), counting(monkeypatch, (Sparer, "place"))
    site.tell(quota_of("default", 10**4), *borrowers(600), *owners(60, (32,)), after_s=1)
    site.tell(after_s=100 * HOUR_S)
    assert len(site.planner.running) == 60
    with the_bug():
        assert work["place"] <= 40


def test_nor_while_the_free_slots_of_lent_servers_hold_them_all():
    site = site_of(16)
    old = (lent(f"old {n}", [n], -HOUR_S, slots=range(7)) for n in range(150))
    site.tell(*old, *(lent(f"new {n}", [n], -1.0) for n in range(150, 400)))
    site.tell(*owners(150, (1,)))
    assert len(site.planner.running) == 150 and not site.evicted

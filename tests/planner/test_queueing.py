"""Who goes next, and why the others wait."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Request
from hocket.model.mesh import mesh_of
from hocket.model.plan import Placement
from hocket.model.planning import JobView, Placed, Policy, Waiting
from tests.planner.driver import LINK_GBPS, Driver, loop, one_spine
from tests.planner.views import (
    link_at,
    queued,
    quota_of,
    server_is,
)

HOUR_S = 3600.0


def full_of_single_servers(racks: int, servers_per_rack: int) -> Driver:
    driver = Driver(one_spine(racks, servers_per_rack))
    for server in range(driver.cluster.servers):
        driver.adopt(f"old{server}", (server,), None)
    return driver


def test_small_jobs_share_a_server() -> None:
    driver = Driver(one_spine(2, 2))
    driver.tell(*(queued(Request(f"small{size}", size)) for size in (4, 3, 1)))
    assert len({placement.servers for placement in driver.placements.values()}) == 1
    assert sorted(len(placement.slots) for placement in driver.placements.values()) == [1, 3, 4]


def test_a_lower_priority_does_not_take_what_a_higher_one_is_gathering() -> None:
    driver = full_of_single_servers(1, 4)
    driver.tell(queued(Request("low", 8)), queued(Request("high", 16, priority=1)))
    assert driver.end("old0") == []
    assert driver.planner.explain("high") == Waiting("slots", first=True)
    assert driver.planner.explain("low") == Waiting("behind", behind="high")
    assert [decision.job for decision in driver.end("old1")] == ["high"]


def test_a_job_that_will_be_gone_in_time_may_fill_the_gap() -> None:
    driver = Driver(one_spine(1, 2))
    driver.adopt("old", (0,), None, limit_s=10 * HOUR_S)
    driver.tell(
        queued(Request("high", 16, priority=1)),
        queued(Request("long", 8, time_limit_s=20 * HOUR_S)),
        queued(Request("short", 8, time_limit_s=HOUR_S)),
    )
    assert set(driver.placements) == {"old", "short"}


def test_a_stream_of_small_jobs_overtakes_a_large_one_but_cannot_starve_it() -> None:
    driver = full_of_single_servers(4, 4)
    driver.tell(queued(Request("large", 96, declared=loop(500))))
    overtakers = 0
    while "large" not in driver.placements:
        driver.tell(queued(Request(f"small{driver.now_s}", 8, driver.now_s)))
        overtakers += len(driver.end(next(iter(driver.placements)), after_s=200))
        assert driver.now_s < 8 * HOUR_S
    assert overtakers > 2


def overdue_behind_a_job_with_no_limit() -> Driver:
    driver = Driver(one_spine(1, 7))
    driver.adopt("old", range(4), None)
    driver.tell(queued(Request("first", 32, priority=1)))
    driver.tell(after_s=driver.cluster.max_delay_s)
    return driver


def test_an_overdue_job_leaves_over_the_idle_servers_that_it_will_not_need() -> None:
    driver = overdue_behind_a_job_with_no_limit()
    driver.tell(queued(Request("later", 24, driver.now_s, priority=1)))
    assert "later" in driver.placements
    assert [decision.job for decision in driver.end("old")] == ["first"]


@pytest.mark.parametrize(("priority", "after_s"), [(0, 0.0), (1, 100 * HOUR_S)])
def test_it_leaves_none_to_a_lower_priority_or_a_much_later_job(priority, after_s) -> None:
    driver = overdue_behind_a_job_with_no_limit()
    later = Request("later", 8, driver.now_s + after_s, priority=priority)
    assert driver.tell(queued(later), after_s=after_s) == []


@pytest.mark.parametrize(
    ("limit_s", "chosen"), [(200 * HOUR_S, "small"), (20.1 * HOUR_S, "larger")]
)
def test_held_servers_are_lent_by_claims_unless_more_come_free_soon(limit_s, chosen) -> None:
    driver = Driver(one_spine(1, 41))
    driver.adopt("other", (40,), None, limit_s)
    driver.adopt("old", range(30), None, limit_s=200 * HOUR_S)
    driver.tell(queued(Request("first", 240)))
    driver.tell(
        queued(Request("small", 16, HOUR_S)),
        queued(Request("larger", 72, 20 * HOUR_S)),
        after_s=20 * HOUR_S,
    )
    assert set(driver.placements) == {"old", "other", chosen}


def waiting_for_a_better_hole() -> Driver:
    driver = Driver(one_spine(2, 3))
    driver.adopt("stranger", (0, 3), loop(1300, 0.6), limit_s=90 * HOUR_S)
    driver.adopt("ending", (1,), None, limit_s=300)
    driver.adopt("staying", (4,), None, limit_s=90 * HOUR_S)
    driver.tell(queued(Request("new", 16, declared=loop(300, 0.6), time_limit_s=9 * HOUR_S)))
    return driver


def test_a_job_waits_for_a_better_hole_and_says_so_but_not_for_ever() -> None:
    driver = waiting_for_a_better_hole()
    why = driver.planner.explain("new")
    assert isinstance(why, Waiting) and why.reason == "fit"
    assert why.loss and why.loss > 0.2 and why.until_s
    assert [decision.job for decision in driver.tell(after_s=why.until_s + 1)] == ["new"]


@pytest.mark.parametrize(("idle_s", "starts"), [(60.0, False), (8 * HOUR_S, True)])
def test_a_new_job_takes_poor_leftovers_that_have_stood_idle_for_long(idle_s, starts) -> None:
    driver = Driver(one_spine(2, 3))
    driver.adopt("stranger", (0, 3), loop(1300, 0.4), limit_s=900 * HOUR_S)
    for server in 1, 4:
        driver.adopt(f"old{server}", (server,), None, limit_s=900 * HOUR_S)
    driver.tell(queued(Request("whole site", 48)))
    new = Request("new", 16, idle_s, declared=loop(300, 0.05), time_limit_s=HOUR_S)
    driver.tell(queued(new), after_s=idle_s)
    assert ("new" in driver.placements) == starts
    assert starts or driver.planner.explain("new").reason == "fit"


def test_why_a_job_waits_can_be_sent_to_the_scheduler() -> None:
    assert msgpack.encode(waiting_for_a_better_hole().planner.explain("new"))


def test_a_job_does_not_wait_for_servers_that_are_drained() -> None:
    driver = waiting_for_a_better_hole()
    driver.tell(*(server_is(server, usable=False) for server in (0, 1, 3, 4)))
    driver.tell(after_s=600)
    assert "new" in driver.placements


def test_a_job_does_not_wait_when_there_is_nothing_to_wait_for() -> None:
    driver = Driver(one_spine(2, 2))
    driver.adopt("stranger", (0, 2), loop(1300, 0.6))
    assert driver.tell(queued(Request("new", 16, declared=loop(300, 0.6))))


def test_a_small_job_does_not_break_up_a_hole_that_an_older_one_would_fill() -> None:
    driver = Driver(one_spine(4, 8))
    for rack in range(4):
        driver.adopt(str(rack), range(8 * rack, 8 * rack + 8), None)
    driver.tell(
        queued(Request("whole rack", 64)), queued(Request("small", 8, 1.0, time_limit_s=60.0))
    )
    assert [start.job for start in driver.end("0", after_s=60)] == ["whole rack"]
    assert [start.job for start in driver.end("1", after_s=60)] == ["small"]


@pytest.mark.parametrize(("waited_s", "first"), [(60, "frugal"), (6 * 3600, "wasteful")])
def test_a_job_that_would_waste_its_servers_must_have_waited_longer(
    waited_s: int, first: str
) -> None:
    driver = Driver(one_spine(2, 4))
    driver.adopt("running", range(8), None)
    driver.tell(
        queued(Request("wasteful", 64, 0.0, loop(500), 3600.0, mesh=mesh_of("all_to_all", 8)))
    )
    frugal = Request("frugal", 64, waited_s, loop(500), 3600.0, mesh=mesh_of("ring", 8))
    driver.tell(queued(frugal), after_s=waited_s)
    assert [start.job for start in driver.end("running", after_s=60)] == [first]


def test_a_tenant_at_its_quota_holds_up_nobody_else() -> None:
    driver = Driver(one_spine(1, 4))
    driver.tell(
        quota_of("greedy", 8),
        *(queued(Request(name, 8, tenant="greedy")) for name in ("first", "second")),
        queued(Request("other", 8)),
    )
    assert set(driver.placements) == {"first", "other"}
    assert driver.planner.explain("second") == Waiting("quota")
    assert [decision.job for decision in driver.end("first")] == ["second"]


def test_a_lingering_rank_keeps_its_server_and_a_large_job_its_claim() -> None:
    driver = Driver(one_spine(1, 4))
    last_task = Placed(Placement((0, 1), tuple(range(8))), 0.0, still_on=(0,))
    driver.tell(quota_of("default", 32), JobView("old", Request("old", 16), last_task))
    driver.tell(queued(Request("whole", 32, priority=1)), queued(Request("small", 8)))
    assert set(driver.placements) == {"old"}
    assert [decision.job for decision in driver.tell(JobView("old"))] == ["whole"]


def test_the_idle_servers_of_a_rack_that_is_cut_off_are_no_room_for_a_wider_job() -> None:
    driver = Driver(one_spine(3, 4))
    driver.adopt("old", range(4, 10), None)
    driver.tell(link_at(0, 0.0), link_at(1, 0.0), queued(Request("wide", 48)))
    assert driver.planner.explain("wide") == Waiting("slots", first=True)
    assert [decision.job for decision in driver.end("old")] == ["wide"]
    assert min(driver.placements["wide"].servers) >= 4


def test_an_idle_cluster_does_not_wait_for_better_holes() -> None:
    driver = Driver(Cluster.regular(2, 2, spines=2))
    driver.tell(server_is(0, usable=False), server_is(2, usable=False))
    wide = Request("", 16, declared=Profile(200, 0.3, 400), time_limit_s=24 * HOUR_S)
    driver.tell(*(queued(replace(wide, name=str(number))) for number in range(30)))
    assert driver.placements


@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
def test_a_job_too_large_for_the_servers_that_are_up_holds_up_nobody(policy: Policy) -> None:
    driver = Driver(one_spine(1, 4), policy)
    driver.tell(server_is(0, usable=False), queued(Request("whole", 32)))
    driver.tell(queued(Request("small", 8, 9 * HOUR_S)), after_s=9 * HOUR_S)
    assert set(driver.placements) == {"small"}
    assert driver.placements["small"].servers != (0,)


@pytest.mark.parametrize("servers", [1, 3])
def test_jobs_that_share_a_server_cannot_keep_it_for_ever(servers: int) -> None:
    driver = Driver(one_spine(1, servers))
    driver.tell(queued(Request("first", 1)))
    driver.tell(queued(Request("whole", 8 * servers)))
    while "whole" not in driver.placements:
        driver.tell(queued(Request(f"small{driver.now_s}", 1, driver.now_s)))
        driver.end(next(iter(driver.placements)), after_s=200)
        assert driver.now_s < 8 * HOUR_S


def test_a_tenants_later_jobs_cannot_keep_its_quota_from_an_earlier_one() -> None:
    driver = Driver(one_spine(1, 4))
    driver.tell(quota_of("default", 16), queued(Request("first", 8)))
    driver.tell(
        queued(Request("beyond the quota", 24)),
        queued(Request("large", 16)),
        queued(Request("later", 8)),
    )
    assert set(driver.placements) == {"first"}
    assert driver.planner.explain("later") == Waiting("quota")
    assert [decision.job for decision in driver.end("first")] == ["large"]


@pytest.mark.parametrize("jobs", [4, 5, 10, 200])
def test_small_jobs_do_not_wait_beside_idle_servers_after_a_change_of_leader(jobs: int) -> None:
    driver = Driver(Cluster.regular(4, 4))
    for number, gang in enumerate([(0, 6, 7), (1, 2, 3), (4, 10, 11), (8, 9, 15)]):
        driver.adopt(f"gang{number}", gang, Profile(200, 0.3, 400))
    started = driver.tell(*(queued(Request(str(number), 1)) for number in range(jobs)))
    assert len(started) == min(jobs, 32)


def test_a_restart_keeps_off_the_server_that_failed_unless_it_cannot_do_without() -> None:
    driver = Driver(one_spine(1, 3))
    driver.adopt("old", (2,), None)
    for size in (1, 8):
        driver.tell(queued(Request("again", size, avoid=(0,))))
        assert driver.placements["again"].servers == (1,)
        driver.end("again")
    assert driver.tell(queued(Request("pair", 16, avoid=(0,)))) == []
    driver.end("old")
    assert set(driver.placements["pair"].servers) == {1, 2}
    driver.tell(queued(Request("all", 24, avoid=(0,))))
    assert [decision.job for decision in driver.end("pair")] == ["all"]


def test_a_clock_that_steps_back_holds_no_job_up() -> None:
    driver = Driver(one_spine(1, 3))
    driver.adopt("staying", (0,), None, limit_s=60)
    driver.adopt("ending", (1,), None)
    driver.tell(queued(Request("new", 16, 50)), after_s=50)
    assert [decision.job for decision in driver.end("ending", after_s=-40)] == ["new"]


def test_a_job_keeps_its_turn_when_its_timing_is_switched() -> None:
    driver = waiting_for_a_better_hole()
    before = driver.planner.explain("new")
    driver.tell(driver.view("new", timing=False), after_s=60)
    after = driver.planner.explain("new")
    assert isinstance(before, Waiting) and isinstance(after, Waiting)
    assert after.until_s == before.until_s


def test_a_job_that_could_only_run_across_a_dead_link_waits_for_it_and_holds_up_nobody() -> None:
    driver = Driver(one_spine(2, 2))
    link = driver.cluster.uplink(0, 0)
    driver.tell(link_at(link, 0.0), queued(Request("wide", 32, priority=1)))
    driver.tell(queued(Request("local", 16)), after_s=HOUR_S)
    assert set(driver.placements) == {"local"}
    assert driver.end("local", after_s=900 * HOUR_S) == []
    assert driver.planner.explain("wide") == Waiting("slots")
    assert [decision.job for decision in driver.tell(link_at(link, LINK_GBPS))] == ["wide"]


def test_a_job_that_avoids_the_idle_server_does_not_keep_a_flood_going() -> None:
    driver = Driver(one_spine(18, 3))
    jobs = [Request("wide", 32, declared=loop(500)), *(Request(str(n), 8) for n in range(49))]
    probe = Driver(driver.cluster)
    probe.tell(*map(queued, jobs))
    (idle,) = set(range(54)).difference(*(p.servers for p in probe.placements.values()))
    driver.tell(*map(queued, [*jobs, Request("shy", 8, avoid=(idle,))]))


def test_a_small_job_behind_a_thousand_others_takes_a_slot_that_none_of_them_can() -> None:
    driver = Driver(one_spine(1, 4))
    driver.adopt("a", (0, 1, 2), None, limit_s=HOUR_S)
    driver.tell(queued(Request("b", 1, time_limit_s=100 * HOUR_S)))
    driver.tell(*(queued(Request(str(n), 24)) for n in range(1000)))
    driver.tell(queued(Request("small", 1, user="other")))
    driver.tell(after_s=600)
    assert "small" in driver.placements


def test_a_higher_priority_waits_only_a_little_for_a_better_hole() -> None:
    driver = Driver(Cluster.regular(3, 2, oversubscription=8, hash_known=False))
    for server in (0, 2, 4, 5):
        driver.adopt(f"old{server}", (server,), None)
    urgent = Request("urgent", 16, declared=loop(200), time_limit_s=HOUR_S, priority=10)
    assert driver.tell(queued(urgent), queued(Request("low", 8))) == []
    assert [decision.job for decision in driver.tell(after_s=0.03 * HOUR_S)] == ["urgent"]


def test_with_room_for_all_a_job_does_not_wait_out_a_neighbour_that_is_just_like_it() -> None:
    driver = Driver(one_spine(3, 2))
    for number in range(6):  # after these, jobs are expected to end within minutes
        driver.tell(queued(Request(str(number), 8)))
        driver.end(str(number), after_s=1)
    for name, loop_ms in (("first", 400), ("second", 410)):
        request = Request(name, 24, driver.now_s, declared=loop(loop_ms, 0.4))
        assert driver.tell(queued(request), after_s=1)


def test_a_job_far_back_is_not_said_to_wait_for_a_quota_that_it_is_within() -> None:
    driver = full_of_single_servers(1, 4)
    driver.tell(quota_of("default", 10_000), queued(Request("high", 16, priority=1)))
    driver.tell(*(queued(Request(str(number), 8)) for number in range(40)))
    driver.end("old0")
    assert driver.planner.explain("39") == Waiting("behind", behind="high")

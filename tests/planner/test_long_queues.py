"""A round's work follows the front of the queue and the change. It is counted, and never timed."""

import builtins
import random
import tracemalloc

import pytest
from msgspec.structs import replace

from hocket.model import fit
from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.model.planning import JobView, ServerView, SiteView, Standing, Start, UsageCounted
from hocket.planner.cpu import pool as cpu
from hocket.planner.cpu.room import Room
from hocket.planner.policies import make_planner, phased
from hocket.planner.policies.phased import Phased
from hocket.planner.queueing import kinds, queue
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import Round
from tests.planner.views import adopted, queued, quota_of
from tests.planner.work import counting, steps_of_rounds

HOUR = 3600.0
SOON = SiteView(calendar=(Reservation("soon", HOUR, 2 * HOUR, maintenance=True),))


@pytest.fixture(autouse=True)
def small_budgets(monkeypatch):
    monkeypatch.setattr(kinds, "KINDS_A_ROUND", 50)
    monkeypatch.setattr(kinds, "JOBS_A_ROUND", 200)
    monkeypatch.setattr(queue, "JOBS_A_ROUND", 200)


def site_with(jobs, policy="hocket", racks=4):
    host = PlannerHost(policy)
    facts = [ServerView(tuple(range(25 * racks)), cores=64, memory_gib=512.0), quota_of("busy", 8)]
    facts.append(adopted(Request("0", 8, tenant="busy"), Placement((0,), tuple(range(8))), 0.0))
    host.play(Round(Cluster.regular(racks, 25), [*facts, *map(queued, jobs)]))
    steps_of_rounds(host._planner, 0.0)
    return host._planner


def busy(number, **fields):
    usual = {"accelerators": 8, "tenant": "busy", "time_limit_s": 48 * HOUR}
    return Request(str(number + 1), number=number + 1, **usual | fields)


def short(name="short", **fields):
    return queued(Request(name, 8, 1.0, time_limit_s=60.0, number=10**6, **fields))


def started(decisions):
    return [each.job for each in decisions if isinstance(each, Start)]


JOBS = {
    "alike": busy,
    "each with its own limit": lambda n: busy(n, time_limit_s=48 * HOUR + n),
    "each with its own memory": lambda n: busy(n, cores=4, memory_gib=16 + n / 1000),
    "borrowers": lambda n: busy(n, accelerators=8000, borrow=True, time_limit_s=HOUR + n),
    "CPU jobs": lambda n: busy(n, accelerators=0, servers=1000, time_limit_s=48 * HOUR + n),
}
CHANGES = {
    "calendar": SOON,
    "equipment": ServerView((3,), cores=1, memory_gib=1.0),
    "fair share": SiteView(usage=UsageCounted(True, HOUR, HOUR, {}, {})),
    "another quota": quota_of("other", 8),
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("kind", JOBS)
def test_no_change_makes_a_round_grow_with_the_queue(kind, change):
    longest = []
    for count in 300, 3000:
        planner = site_with(map(JOBS[kind], range(count)))
        steps, decisions = steps_of_rounds(planner, 1.0, CHANGES[change], short())
        assert started(decisions) == ["short"]
        longest.append(max(steps))
    assert longest[1] < 1.5 * longest[0]


@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
def test_a_job_behind_thousands_that_are_shut_out_starts_once_they_have_moved(policy):
    never_fits = Request("first", 8 * 100, time_limit_s=60.0)
    planner = site_with([], policy)
    for request in never_fits, *(busy(n, tenant="default") for n in range(3000)):
        planner.tell(queued(request))
    planner.tell(short())
    assert "short" in started(steps_of_rounds(planner, 1.0, SOON, JobView("first"))[1])
    assert set(planner.trainings.running) == {"0", "short"}


def test_changes_that_keep_coming_do_not_begin_the_work_anew():
    planner = site_with([])
    for number in range(1000):
        planner.tell(queued(busy(number, tenant="default", time_limit_s=48 * HOUR + number)))
    planner.tell(short())
    decisions = []
    for second in range(40):
        planner.tell(SOON)
        decisions += planner.decide(float(second))
    assert started(decisions) == ["short"]


def test_a_hall_that_goes_dark_is_not_compared_with_every_job(monkeypatch):
    planner, scanned = site_with(busy(n, cores=4) for n in range(1000)), []

    def counted_any(values, honest=any):
        return honest(scanned.append(None) or value for value in values)

    monkeypatch.setattr(builtins, "any", counted_any)
    with counting() as work:
        planner.tell(ServerView(tuple(range(1, 100)), False, 1.0, 64, 512.0, is_silent=True))
    assert len(scanned) < 1000 and work.steps < 100 * 100


@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
def test_exclusions_are_not_joined_with_the_servers_that_are_closed_or_silent(policy):
    cluster = Cluster.regular(200, 25)
    jobs = (busy(n, user=str(n), exclude=cluster.server_name(n)) for n in range(200))
    planner = site_with(jobs, policy, racks=200)
    silence = ServerView(tuple(range(2500, 5000)), False, 1.0, 64, 512.0, is_silent=True)
    tracemalloc.start()
    try:
        decisions = steps_of_rounds(planner, 1.0, SOON, silence, short())[1]
        most_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert started(decisions) == ["short"]
    assert most_bytes < 200 * 5000 * 8, "a number for each job and server"


@pytest.mark.parametrize("seed", range(20))
def test_a_kind_has_the_marks_that_each_of_its_jobs_would_have(seed):
    draw, now_s, jobs = random.Random(seed), 0.0, {}
    planner = make_planner("hocket", Cluster.regular(4, 5))
    for number in range(150):
        now_s += draw.choice((0, 1, 600))
        if number % 15 == 0:
            entries = tuple(_entry(draw, name, now_s, number) for name in draw.sample("abcde", 4))
            planner.tell(SiteView(calendar=entries))
        planner.tell(ServerView((draw.randrange(20),), cores=draw.choice((0, 2, 8))))
        name = str(number)
        jobs[name] = Request(
            name,
            8,
            number=number,
            time_limit_s=draw.choice((None, 60.0, 1800.0, 7200.0)),
            tenant=draw.choice("xy"),
            reservation=draw.choice((None, "a", "b")),
            cores=draw.choice((0, 4)),
        )
        planner.tell(queued(jobs[name]))
        planner.catch_up(now_s)
        for job in draw.sample(list(jobs.values()), min(10, len(jobs))):
            stay_s, marked = planner.calendar.lead_s(job), planner.queue.get(job.name)
            scene = planner._scene._replace(calendar=entries, now_s=now_s, stay_s=stay_s)
            assert set(marked.closed) == fit.barred(job, scene, "calendar")
            assert set(marked.too_small) == fit.barred(job, scene, "equipment")


def _entry(draw, name, now_s, first_job):
    start_s, first = now_s + draw.randrange(-600, 6000), draw.randrange(15)
    return Reservation(
        name,
        start_s,
        start_s + draw.randrange(600, 3000),
        draw.choice((None, f"{first}-{first + 4}", f"{first}")),
        maintenance=draw.random() < 0.3,
        tenants=("x",),
        clocks_s=draw.choice(((0.0,), (0.0, 90.0), (-200.0, 0.0))),
        first_job=first_job,
    )


def shared_site(users):
    """Two pools, whose teams are all at their quotas. Each user waits with jobs of four sizes."""
    cluster = Cluster.regular(4, 25)
    other = replace(cluster.pools[0], name="other")
    cluster = cluster.with_pools([cluster.pools[0], other], (0,) * 75 + (1,) * 25)
    host, tenants = PlannerHost("hocket"), [f"team{n}" for n in range(users // 5)]
    facts = [SiteView(quotas=dict.fromkeys(tenants, 8), usage=CHANGES["fair share"].usage)]
    for n, tenant in enumerate(tenants):
        holding = Request(tenant, 8, tenant=tenant)
        facts.append(adopted(holding, Placement((n,), tuple(range(8))), 0.0))
    for n in range(4 * users):
        fields = {"tenant": tenants[n // 20], "user": str(n // 4), "accelerators": 1 << n % 4}
        facts.append(queued(busy(n, **fields)))
    host.play(Round(cluster, facts))
    for _ in range(3):
        steps_of_rounds(host._planner, 0.0)
    return host._planner


def test_the_owners_are_not_put_in_order_again_for_a_borrower(monkeypatch):
    planner, looks = shared_site(50), []
    monkeypatch.setattr(Phased, "in_order", lambda *given: looks.append(given) or [])
    assert started(steps_of_rounds(planner, 0.1, short(borrow=True))[1]) == ["short"]
    assert not looks


def test_only_the_turns_of_a_tenant_that_has_changed_are_worked_out_again(monkeypatch):
    planner, placed = shared_site(50), []
    honest = queue.Queue.place
    monkeypatch.setattr(queue.Queue, "place", lambda *given: placed.append(0) or honest(*given))
    steps_of_rounds(planner, 5.0, queued(busy(1000, tenant="team0", user="0")))
    assert len(placed) <= 21


def test_pools_take_turns_when_one_has_used_up_a_round(monkeypatch):
    monkeypatch.setattr(phased, "WEIGHED_PER_CALL", 1)
    planner = shared_site(5)
    for n in range(4):
        planner.tell(short(f"default{n}"))
        planner.tell(short(f"other{n}", pool="other"))
    rounds = [started(planner.decide(1.0)) for _ in range(6)]
    assert rounds == [[f"{pool}{n}"] for n in range(3) for pool in ("default", "other")]


def test_a_planner_that_is_told_the_time_files_its_jobs_before_it_decides():
    planner = make_planner("hocket", Cluster.regular(4, 25))
    planner.tell(replace(SOON, uptime_s=1.0))
    for number in range(1000):
        planner.tell(queued(busy(number)))
    planner.tell(short())
    assert started(planner.decide(2.0)) == ["short"] and not planner.busy


def test_only_an_entry_whose_servers_have_changed_is_numbered_anew(monkeypatch):
    planner, numbered, honest = shared_site(5), [], Reservation.within
    entries = [Reservation(str(n), HOUR, 2 * HOUR, f"{n}-80") for n in range(10)]
    planner.tell(SiteView(calendar=tuple(entries)))
    monkeypatch.setattr(
        Reservation, "within", lambda *given: numbered.append(given[0].name) or honest(*given)
    )
    entries[3:5] = replace(entries[3], end_s=3 * HOUR), replace(entries[4], servers="90")
    planner.tell(SiteView(calendar=tuple(entries)))
    assert set(numbered) == {"4"}


def test_of_jobs_that_wait_for_a_quota_only_each_users_first_is_looked_at():
    pool = next(iter(shared_site(50).trainings._pools.values())).planner
    assert sorted(int(job.user) for job in pool.in_order(1.0)) == list(range(50))


def test_a_rolling_maintenance_does_not_multiply_the_front():
    limits_s = random.Random(0).sample(range(2, 62), 60)
    planner = site_with(busy(n, time_limit_s=it * HOUR) for n, it in enumerate(limits_s))
    entries = (Reservation(str(n), n * HOUR, 99 * HOUR, str(n)) for n in range(1, 64))
    steps_of_rounds(planner, 1.0, SiteView(calendar=tuple(entries)))
    front = [job.time_limit_s / HOUR for job in planner.trainings.queue.front(30)]
    assert len(front) < 12 and front[:4] == limits_s[:4]
    assert all(min(limits_s[:count]) in front for count in range(1, 60))


def test_cpu_jobs_that_fit_nowhere_are_tried_a_few_in_each_round(monkeypatch):
    monkeypatch.setattr(cpu, "EFFORT", 10)
    planner, tried, honest = site_with([]), [], Room.find
    monkeypatch.setattr(Room, "find", lambda *given: tried.append(0) or honest(*given))
    name = planner.trainings.cluster.server_name
    for n in range(100):
        excluding = {"exclude": f"{name(n)},{name((n + 1) % 100)}", "user": str(n)}
        planner.tell(queued(busy(n, accelerators=0, servers=99, **excluding)))
    planner.tell(queued(busy(100, accelerators=0)))
    rounds = []
    while not rounds or planner.busy:
        tried.clear()
        rounds.append(started(planner.decide(1.0)))
        assert len(tried) <= 12 and len(rounds) < 50
    assert [job for own in rounds for job in own] == ["101"]


def test_a_higher_priority_is_not_hidden_by_its_users_overdue_job():
    planner = shared_site(5)
    steps_of_rounds(planner, 2 * HOUR)
    urgent = busy(99, tenant="team0", user="0", priority=1)
    decisions = steps_of_rounds(planner, 2 * HOUR + 1, queued(urgent))[1]
    assert decisions == [Standing(urgent.name, next_s=2 * HOUR + 1)]


def test_a_quota_that_is_nearly_used_costs_no_step_for_each_running_job():
    steps = []
    for running in 100, 1000:
        planner = make_planner("hocket", Cluster.regular(50, 25))
        planner.tell(quota_of("busy", 8 * running + 1))
        for n in range(running):
            planner.tell(adopted(busy(n), Placement((n,), tuple(range(8))), float(n)))
        steps_of_rounds(planner, 1000.0, queued(busy(running)))
        steps.append(sum(steps_of_rounds(planner, 1001.0, queued(busy(running + 1)))[0]))
    assert steps[1] < 1.5 * steps[0]


def test_no_priority_is_passed_while_the_queue_leaves_fair_share():
    planner = site_with([])
    planner.tell(CHANGES["fair share"])
    for number in range(1000):
        planner.tell(queued(busy(number, tenant="default")))
    planner.tell(queued(busy(1000, tenant="default", user="late", priority=1)))
    planner.tell(SiteView(usage=UsageCounted(False, HOUR, HOUR, {}, {})))
    assert started(planner.decide(1.0))[0] == "1001"


def hidden_by_a_change(policy, *others, **fields):
    """The job `hidden` is behind 1,000 that a maintenance has just shut out for days."""
    planner = PlannerHost(policy)._new_planner(Cluster.regular(4, 25), policy == "hocket-untimed")
    planner.tell(adopted(busy(0, time_limit_s=60.0), Placement((0,), tuple(range(8))), 0.0))
    planner.decide(0.0)
    for number in range(1, 1000):
        planner.tell(queued(busy(number, **fields)))
    for request in replace(busy(1000, time_limit_s=60.0, **fields), name="hidden"), *others:
        planner.tell(queued(request))
    days = Reservation("days", HOUR, 72 * HOUR, maintenance=True)
    return steps_of_rounds(planner, 1.0, SiteView(calendar=(days,)))[1]


@pytest.mark.parametrize("policy", ["hocket", "hocket-untimed"], ids=["hocket", "stand-in"])
def test_a_lower_priority_does_not_take_the_room_of_a_job_that_has_yet_to_move(policy):
    lower = busy(2000, accelerators=8 * 50, time_limit_s=60.0)
    assert started(hidden_by_a_change(policy, lower, accelerators=8 * 60, priority=1)) == ["hidden"]


@pytest.mark.parametrize("policy", ["hocket", "hocket-untimed"], ids=["hocket", "stand-in"])
def test_a_later_job_does_not_become_first_in_place_of_one_that_has_yet_to_move(policy):
    later = busy(2000, accelerators=800, time_limit_s=60.0, exclude="elsewhere")
    decisions = hidden_by_a_change(policy, later, accelerators=800)
    assert {it.job for it in decisions if isinstance(it, Standing) and it.first_s} == {"hidden"}


def test_nor_does_a_cpu_job_of_a_lower_priority():
    cpu_job = {"accelerators": 0, "servers": 100, "priority": 1}
    lower = busy(2000, accelerators=0, time_limit_s=60.0)
    assert started(hidden_by_a_change("hocket", lower, **cpu_job)) == ["hidden", lower.name]


def test_changes_that_never_cease_hold_lower_priorities_back_for_a_minute_only():
    planner = site_with([])
    for number in range(1000):
        planner.tell(queued(busy(number, tenant="default", priority=1, time_limit_s=1e5 + number)))
    planner.tell(short())
    for second in range(100):
        planner.tell(SOON)
        if started(planner.decide(float(second))):
            break
    assert second == queue.UNSURE_S

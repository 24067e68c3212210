"""Backfill and latest starts around the calendar, in cases and in random streams."""

import math
from random import Random
from typing import Any

import pytest
from msgspec.structs import replace

from hocket.model.api import Acknowledgement, Done
from hocket.model.calendar import Reservation
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.model.cluster import Cluster
from hocket.model.job import LOAN_S
from hocket.model.job_control import JobUpdate
from hocket.model.plan import Placement
from hocket.model.planning import Decision, Start
from hocket.model.pool import Pool
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import JobSpec
from hocket.planner.cpu.planner import WithCpuJobs
from hocket.planner.queueing.calendar import Calendar
from hocket.scheduler.core.calendar.changes import in_the_way
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.job import Job
from tests.scheduler.queueing.site import DAY_S, HOUR_S, START_S, TICK_S, Conduct, Site
from tests.scheduler.queueing.test_pools import PoolsAdversary
from tests.scheduler.sure_room import killed_s, pool_of

FOR_EVER = Conduct(1e9)


class SiteWithCpuJobs(Site):
    def _new_planner(self) -> Any:
        return WithCpuJobs(super()._new_planner(), self.state.ledger.cluster)


@pytest.fixture(params=[False, True], ids=["planner", "stand-in"])
def site(request: pytest.FixtureRequest) -> Site:
    pool = Pool("default", 8, 400.0, cores_per_server=64, memory_gib=512)
    site = SiteWithCpuJobs(Cluster.regular(1, 4).with_pools([pool], ()))
    site.has_true_clock, site.stands_in = True, request.param
    site.elect()
    return site


def submit(site: Site, servers: int, hours: float | None, **more: Any) -> str:
    spec = JobSpec(("train",), 8 * servers, time_limit_s=hours and hours * HOUR_S, **more)
    job = site.submit(spec, FOR_EVER)
    site.settle()
    return job


def reserve(site: Site, name: str, in_h: float, hours: float, **more: Any) -> None:
    new = NewReservation(name, site.now_s + in_h * HOUR_S, duration_s=hours * HOUR_S, **more)
    assert isinstance(site.do(commands.Reserve(new)), Done)


def started_h(site: Site, job: str) -> float:
    return round((site.started_s[job] - START_S) / HOUR_S, 1)


def test_in_a_reservation_a_job_passes_on_servers_that_a_later_entry_closes_to_the_first(site):
    own = {"reservation": "paper"}
    reserve(site, "paper", 0, 8, servers="server[0-3]", users=("alice",))
    submit(site, 1, 1, exclude="server[1-3]", **own)
    reserve(site, "fans", 9, 8, servers="server[2-3]", maintenance=True)
    first, passing = submit(site, 2, 12, **own), submit(site, 2, 4, **own)
    assert site.state.jobs[first].state == "queued"
    assert sorted(site.state.jobs[passing].placement.servers) == [2, 3]


def test_short_jobs_pass_any_number_of_long_ones_which_start_after_the_window(site: Site) -> None:
    reserve(site, "tuesday", 1, 2, maintenance=True)
    site.do(commands.SetQuota("default", 32), commands.SetMaxDelay(0))
    long = [submit(site, 4, 4) for _ in range(40)]
    short = submit(site, 4, 0.5)
    site.run(0.6 * HOUR_S)
    assert site.first() == (long[0], START_S + 3 * HOUR_S)
    site.elect()
    site.run(3 * HOUR_S)
    assert (started_h(site, short), started_h(site, long[0])) == (0, 3)


def test_a_job_with_no_sure_room_in_time_is_promised_the_windows_end(site: Site) -> None:
    site.do(commands.SetMaxDelay(0))
    submit(site, 2, 3)
    reserve(site, "tuesday", 4, 1, maintenance=True)
    wide = submit(site, 4, 2)
    assert site.first() == (wide, START_S + 5 * HOUR_S)
    site.run(6 * HOUR_S)
    assert started_h(site, wide) == 5


def test_a_job_that_can_start_before_the_window_is_not_delayed_past_it(site: Site) -> None:
    submit(site, 2, 1)
    reserve(site, "tuesday", 4, 1, maintenance=True)
    wide = submit(site, 4, 2)
    submit(site, 2, 3.5)
    site.run(2 * HOUR_S)
    assert started_h(site, wide) == 1


@pytest.mark.parametrize("which", [{"pool": "other"}, {"servers": "server3"}])
def test_an_entry_of_another_pool_puts_off_no_latest_start(which: dict[str, str]) -> None:
    pools = [Pool("default", 8, 400.0), Pool("other", 8, 400.0)]
    site = Site(Cluster.regular(1, 4).with_pools(pools, (0, 0, 1, 1)))
    site.has_true_clock = True
    site.elect()
    site.do(commands.SetMaxDelay(0))
    submit(site, 1, 1, grace_s=0)
    wide = submit(site, 2, 2, grace_s=0)
    reserve(site, "tuesday", 3 + 1 / 60, 1, maintenance=True, **which)
    site.settle()
    assert site.state.jobs[wide].standing.latest_start_s == START_S + HOUR_S


@pytest.mark.parametrize("is_extended", [False, True])
def test_an_operator_puts_off_a_latest_start_and_the_job_is_told(
    site: Site, is_extended: bool
) -> None:
    site.do(commands.SetMaxDelay(0))
    running, wide = submit(site, 2, 1, grace_s=0), submit(site, 4, 2)
    site.run(60)
    if is_extended:
        site.do(commands.Update(running, "root", JobUpdate(time_limit_s=3 * HOUR_S)))
    else:
        reserve(site, "tuesday", 2 - 1 / 60, 1, maintenance=True)
    site.settle()
    job = site.state.jobs[wide]
    assert job.standing and job.standing.latest_start_s == START_S + 3 * HOUR_S
    assert "latest start put off" in job.history[-1].what
    site.run(4 * HOUR_S)
    assert started_h(site, wide) == 3


def test_a_job_that_can_save_runs_up_to_the_window_and_goes_on_after_it(site: Site) -> None:
    reserve(site, "tuesday", 1, 1, maintenance=True)
    job = submit(site, 4, None, stoppable=True, checkpoint="/run")
    site.run(HOUR_S)
    assert site.state.jobs[job].state == "queued" and site.state.jobs[job].ran_s > 0.9 * HOUR_S
    site.run(1.1 * HOUR_S)
    assert (site.state.jobs[job].state, site.state.jobs[job].attempt) == ("running", 2)


def test_a_reservation_has_its_own_queue_in_which_no_large_job_starves(site: Site) -> None:
    reserve(site, "paper", 0, 10, count=2, tenants=("vision",))
    ours = {"tenant": "vision", "reservation": "paper"}
    urgent = submit(site, 4, 1, priority=5)
    shapes = (1, 1), (2, None), (1, 2), (1, 0.5)
    first, large, passing, brief = (submit(site, *shape, **ours) for shape in shapes)
    site.run(2 * HOUR_S)
    assert [started_h(site, job) for job in (first, brief, large)] == [0, 0, 1]
    assert passing not in site.started_s
    site.do(commands.Unreserve("paper"), commands.Cancel(urgent, "alice"))
    site.run(60)
    assert site.state.jobs[large].state == site.state.jobs[passing].state == "running"


def test_a_job_that_a_long_reservation_shuts_out_holds_up_nobody(site: Site) -> None:
    reserve(site, "paper", 0, 30 * 24, count=1, tenants=("vision",))
    submit(site, 4, 1)
    assert started_h(site, submit(site, 3, None)) == 0


def test_a_job_that_was_shut_out_for_days_does_not_displace_the_first(site: Site) -> None:
    submit(site, 2, 30)
    submit(site, 4, 100)
    reserve(site, "tuesday", 40, 1, maintenance=True)
    wide = submit(site, 4, 1)
    promised = site.first()
    site.run(18 * HOUR_S)
    assert promised and promised[0] == wide and site.first() == promised


def test_a_job_that_is_shut_out_for_days_hides_none_of_its_size(site: Site) -> None:
    site.do(commands.SetMaxDelay(0))
    reserve(site, "today", 0, 1, maintenance=True)
    reserve(site, "friday", 72, 1, maintenance=True)
    submit(site, 4, None)
    assert (submit(site, 4, 1), START_S + HOUR_S) == site.first()


def test_a_job_that_joins_a_reservation_gives_up_the_first_place(site: Site) -> None:
    terms: dict[str, Any] = {"count": 1, "tenants": ("vision",)}
    submit(site, 4, 5)
    reserve(site, "paper", 1, 1, **terms)
    submit(site, 1, 1, tenant="vision", reservation="paper")
    wide = submit(site, 4, 1)
    site.do(commands.ChangeReservation("paper", ReservationChange(tenants=("default",))))
    site.do(commands.Update(wide, "alice", JobUpdate(time_limit_s=2 * HOUR_S)))
    site.run(60)
    site.do(commands.ChangeReservation("paper", ReservationChange(tenants=("vision",))))
    site.run(60)
    promised = site.first()
    site.run(3 * HOUR_S)
    assert promised and promised[0] == wide and site.first() == promised


def test_jobs_without_accelerators_keep_to_the_calendar(site: Site) -> None:
    reserve(site, "paper", 0, 10, servers="server0", tenants=("vision",))
    reserve(site, "tuesday", 1, 1, maintenance=True)
    long = [submit(site, 0, 2) for _ in range(40)]
    short = submit(site, 0, 0.5, tenant="vision", reservation="paper")
    assert site.state.jobs[short].placement.servers == (0,)
    site.run(2.1 * HOUR_S)
    assert started_h(site, long[0]) == 2
    assert not site.state.servers[0].tasks


def test_a_range_starts_at_a_size_that_ends_in_time(site: Site) -> None:
    reserve(site, "tuesday", 1.5, 1, maintenance=True)
    assert started_h(site, submit(site, 4, 1, min_accelerators=8)) == 0


def test_a_job_is_let_in_once_its_recipe_is_known_to_save_again(site: Site) -> None:
    saving = JobSpec(("train",), 8, stoppable=True, checkpoint="/run", save_limit_s=60)
    stubborn, willing = (site.submit(saving, Conduct(1e9, it)) for it in (True, False))
    site.run(60)
    reserve(site, "tuesday", 24, 1, maintenance=True)
    for job, state in (stubborn, "queued"), (willing, "running"):
        site.do(commands.Requeue(job, "alice"))
        site.run(300)
        assert site.state.jobs[stubborn].state == state


def whose_recipe_failed_to_save(site: Site, **whose) -> str:
    reserve(site, "tuesday", 1, 1, **whose)
    saving = JobSpec(("train",), 8, stoppable=True, checkpoint="/run", save_limit_s=60)
    stubborn, willing = (site.submit(saving, Conduct(1e9, it)) for it in (True, False))
    site.run(60)
    site.do(commands.Requeue(stubborn, "alice"))
    site.run(HOUR_S)
    return willing


def test_a_job_leaves_for_a_maintenance_though_its_recipe_has_failed_to_save(site: Site) -> None:
    willing = whose_recipe_failed_to_save(site, maintenance=True)
    assert site.state.jobs[willing].state == "queued"
    [stop] = site.state.jobs[willing].stops
    assert stop.outcome == "saved" and site.state.ledger.calendar[0].start_s - stop.at_s < 180


def test_such_a_job_loses_no_work_and_is_named_so_that_an_operator_can_ask_it(site: Site) -> None:
    willing = whose_recipe_failed_to_save(site, users=("bob",))  # which switches nothing off
    assert (site.state.jobs[willing].state, site.state.jobs[willing].attempt) == ("running", 1)
    assert in_the_way(site.state, site.state.ledger.calendar[0]) == [willing]
    site.do(commands.Requeue(willing, "root"))
    site.run(300)
    assert site.state.jobs[willing].stops[-1].outcome == "saved"


def test_no_reservation_is_made_for_a_tenant_that_cannot_submit(site: Site) -> None:
    site.do(commands.SetFairShare(FairShareSettings(True)))
    new = NewReservation("paper", duration_s=HOUR_S, tenants=("vision",))
    assert not isinstance(site.do(commands.Reserve(new)), Done)


@pytest.mark.parametrize("site", [False], indirect=True)
@pytest.mark.parametrize("is_fair", [False, True])
def test_estimated_starts_go_by_the_calendar(site: Site, is_fair: bool) -> None:
    site.do(commands.SetShares("vision", 1), commands.SetFairShare(FairShareSettings(is_fair)))
    submit(site, 2, 0.5)
    reserve(site, "paper", 0, 2, count=2, tenants=("vision",))
    reserve(site, "tuesday", 5, 1, maintenance=True)
    reserve(site, "thesis", 50, 9, count=1, tenants=("vision",))
    long, wide, short = submit(site, 1, 10), submit(site, 4, 1), submit(site, 1, 0.1)
    reserved = submit(site, 1, 1, tenant="vision", reservation="thesis")
    estimated_s = site.planner.forecast({}).starts_s
    site.run(51 * HOUR_S)
    assert START_S < estimated_s[short] <= site.started_s[short] + TICK_S
    for job in long, wide, reserved:
        assert estimated_s[job] == pytest.approx(site.started_s[job], abs=TICK_S)


class WithCalendar(PoolsAdversary):
    """Pools, exclusions, stops and elections, and on odd seeds priorities, quotas and fair share.

    It has a referee of its own, which shares no code with the calendar's rule.
    """

    def __init__(self, seed: int) -> None:
        super().__init__(Random(seed), max_delay_s=[0.0, 300.0, 12 * HOUR_S][seed % 3])
        self.site.has_true_clock, self._is_calm = True, seed % 2 == 0
        self._urgent *= not self._is_calm
        self._promised: dict[str, tuple[str, float]] = {}  # by pool: a job, and its latest start
        self._facts: object = None  # a replaced server or a failed save may put a promise off
        self._strangers: dict[str, set[str]] = {}  # by name: the jobs that are older than the entry
        self.site.do(commands.SetShares("vision", 2))
        self.site.do(commands.SetFairShare(FairShareSettings(seed % 4 == 1)))

    def play(self, events: int = 80) -> None:
        random, site = self._random, self.site
        for _ in range(events // 10):
            random.choice([self._reserve, self._reserve, self._change, self._extend])()
            self._promised.clear()
            super().play(10)
        self._promised.clear()
        site.do(commands.SetQuota("vision", None), *(commands.Drain(n, None) for n in range(3)))
        site.run(5 * DAY_S, until=lambda: not site.state.by_state["queued"])
        assert not site.state.by_state["queued"], "P1: a job never starts"

    def _reserve(self) -> None:
        random = self._random
        where: dict[str, Any] = random.choice(
            [{"maintenance": True}, {"maintenance": True, "servers": "server[2-5]"}, {"count": 2}]
        )
        start_s = self.site.now_s + random.choice([0, 500, 2000, 6000])
        where |= {"duration_s": random.choice([600, 4000]), "tenants": ("vision",)}
        name = random.choice("abc")
        if isinstance(self.site.do(commands.Reserve(NewReservation(name, start_s, **where))), Done):
            self._strangers[name] = set(self.site.state.jobs)

    def _change(self) -> None:
        random, moved = self._random, ReservationChange(self.site.now_s + 1000)
        for entry in self.site.state.ledger.calendar[:1]:
            some = commands.Unreserve(entry.name), commands.ChangeReservation(entry.name, moved)
            self.site.do(random.choice(some))

    def _extend(self) -> None:
        for job in list(self.site.state.placed())[:3]:
            self.site.do(commands.Update(job.id, "root", JobUpdate(time_limit_s=5000)))

    def _submit(self) -> None:
        random, site = self._random, self.site
        spec = replace(self._spec(), tenant="vision", reservation=random.choice("abc"))
        answer = site.offer(spec, Conduct(random.choice([200, 4000])))
        if not isinstance(answer, Acknowledgement):
            super()._submit()

    def _set_quota(self) -> None:
        if not self._is_calm:
            super()._set_quota()

    def _drain(self) -> None:
        super()._drain()
        self._promised.clear()

    def _switch_stops(self) -> None:
        """That changes how near to a reservation a job may start."""
        super()._switch_stops()
        self._promised.clear()

    def _before_commit(self, decision: Decision) -> None:
        state = self.site.state
        if not isinstance(decision, Start):
            return
        job = state.jobs[decision.job]
        own = self._judge_start(job, decision.placement)
        name, _ = self._promised.get(pool := pool_of(state, job), (job.id, 0))
        if own or name == job.id or job.spec.priority > state.jobs[name].spec.priority:
            self._promised.pop(pool, None)

    def _judge_start(self, job: Job, placement: Placement) -> Reservation | None:
        servers = set(placement.servers)
        ledger, spec, now_s = self.site.state.ledger, job.spec, self.site.now_s
        own = next((each for each in ledger.calendar if each.name == spec.reservation), None)
        if job.id.partition("_")[0] in self._strangers.get(spec.reservation or "", ()):
            own = None
        assert not own or (own.start_s <= now_s and servers <= self._servers(own)), "P18: outside"
        gone_s = killed_s(job, now_s, placement)
        if ledger.stops and spec.stoppable:
            gone_s = min(gone_s, now_s + ledger.cluster.min_run_s + spec.save_limit_s)
        elif spec.restarts and not spec.time_limit_s:
            gone_s = now_s + LOAN_S
        for each in ledger.calendar:
            is_exempt = each is own or (own and own.maintenance and not each.maintenance)
            assert is_exempt or gone_s <= each.start_s or not servers & self._servers(each), "P18"
        return own

    def _servers(self, entry: Reservation) -> set[int]:
        spans = (entry.servers or "0-99").split(",")
        ends = [[int(end) for end in span.split("-")] for span in spans]
        return {number for each in ends for number in range(each[0], each[-1] + 1)}

    def _after_round(self) -> None:
        site = self.site
        ledger = site.state.ledger
        if (
            facts := (
                {it.servers for it in ledger.calendar + ledger.past_calendar},
                repr(ledger.failed_saves),
            )
        ) != self._facts:
            self._facts, self._promised = facts, {}
        for pool in self.referees if site.is_at_rest else ():
            name, latest_s = site.first(pool) or ("", None)
            was, due_s = self._promised.pop(pool, (name, math.inf))
            if was != name:
                is_gone = was not in site.state.by_state["queued"]
                assert is_gone or not self._is_calm, "P14: the first job lost its place"
                due_s = math.inf
            assert (latest_s or math.inf) <= max(due_s, site.now_s), "P14: it was put off"
            assert site.now_s <= due_s + TICK_S + 1, "P14: a job waits past its latest start"
            if latest_s:
                self._promised[pool] = name, min(due_s, latest_s)


@pytest.mark.parametrize("seed", range(12))
def test_the_calendar_and_latest_starts_are_kept_in_a_random_stream(seed: int) -> None:
    WithCalendar(seed).play()


@pytest.mark.parametrize(
    ("method", "answer", "promise"),
    [("next_turn_s", float("inf"), "P18|P14|P1:"), ("phases", (), "P14")],
    ids=["stale", "blind"],
)
def test_a_planner_that_neglects_the_calendar_is_caught(
    method: str, answer: object, promise: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Calendar, method, lambda *given: answer)
    with pytest.raises(AssertionError, match=promise):
        for seed in range(0, 40, 2):
            WithCalendar(seed).play()


def test_a_latest_start_follows_the_extension_of_a_job_with_a_finished_task(site: Site) -> None:
    job = site.submit(JobSpec(("train",), 32, time_limit_s=HOUR_S), Conduct(1e9, uneven=True))
    site.run(60)
    first = submit(site, 4, 1)
    site.run(60)
    assert site.state.jobs[job].latest.partly_released
    site.do(commands.Update(job, "root", JobUpdate(time_limit_s=DAY_S)))
    site.run(60)
    assert site.state.jobs[first].standing.latest_start_s >= START_S + DAY_S

"""What every policy shares: the facts it has been told, and the way it is driven."""

import math
from abc import ABC, abstractmethod
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Hashable, Iterable, Iterator, Mapping
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from hocket.model import fit
from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.model.planning import (
    Decision,
    Ended,
    Explanation,
    Fact,
    Forecast,
    JobView,
    Placed,
    Running,
    RunningJobs,
    ServerView,
    SiteView,
    Waiting,
    WaitingJobs,
)
from hocket.model.server_set import NONE
from hocket.planner.island_search import Want
from hocket.planner.job import Job
from hocket.planner.lending.lender import Lender
from hocket.planner.lending.recall import Recall
from hocket.planner.name_order import NameOrder
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.queueing.contenders import contenders
from hocket.planner.queueing.kinds import Kinds
from hocket.planner.queueing.promise import Promises
from hocket.planner.queueing.queue import LONGEST_FRONT, Queue, User
from hocket.planner.queueing.quotas import End, InLine, QuotaLine, counted_on_s, end_of
from hocket.planner.slots import Slots, whole_segments
from hocket.planner.stops.brake import Brake

__all__ = ["ENDING_S", "TICK_S", "Job", "Planner"]

TICK_S = 60.0
ENDING_S = 30.0  # for so long a task that outlasts its peers is taken to be ending too
CLAIMS_FRESH_S = 1.0  # for so long other pools go by this one's claims, while nothing changes
SEEKING_DEPTH = 30  # jobs of each line, for which islands are searched


class _Lingering(NamedTuple):
    """The last tasks of a job that is otherwise gone. They keep servers, and part of a quota."""

    tenant: str = ""
    servers: frozenset[int] = frozenset()
    time_limit_s: float | None = None
    killed_s: float = math.inf  # by then, because of that


class Planner(ABC):
    """`tell` it how things stand, then call `decide` until `busy` is false, and every `TICK_S`.

    A planner takes its own decisions as done until it is told their jobs' views. So once its
    decisions are in the log, tell it those: each confirms a decision or undoes it.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.slots = Slots(cluster)
        self._scene = fit.Scene(cluster.pool(None), self.slots.fleet)
        self.calendar = Calendar(self._scene, cluster.min_run_s)
        self.queue = Queue(Kinds(self.calendar, self._scene))
        self._running_kinds = Kinds(self.calendar, self._scene)
        self._promises = Promises(self.slots, cluster.max_delay_s, self.calendar)
        self.running: dict[str, Job] = {}  # but for borrowers, which only the lender knows
        self._running_of = defaultdict[str, dict[str, Job]](dict)  # the same, by tenant
        self._ends = defaultdict[str, dict[str, End]](dict)  # likewise
        self._lend_with(Lender(self.slots, self.calendar, self._scene))
        self.brake = Brake()
        self.timing_on = True
        self.busy = False  # the last `decide` used up its budget and left work to do
        self.is_spent = False  # and that was as much as a whole round may take
        self._has_news = True  # since a policy last looked for jobs to start
        self._leads = False  # it has begun to decide, so the plans in the log are its own
        self._max_wait_s = math.inf  # of fair share
        self._quotas: dict[str, int] = {}
        # Where pools share a quota, `_quotas` has this pool's part for now. Their owner sets these.
        self.site_quotas: Mapping[str, int] = self._quotas
        self.short_of_quota: Container[str] = ()  # tenants whose jobs in all pools want more
        self.with_other_pools: Callable[[list[InLine]], Iterable[InLine]] = iter  # a tenant's line
        self._pools = [self]
        self._quota_lines: dict[str, list[InLine]] = {}  # as of the last `_claim_quotas`
        self.held: Counter[str] = Counter()  # accelerators, by tenant
        self._lingering: dict[str, _Lingering] = {}  # by job
        self._ending: dict[int, tuple[str, float]] = {}  # by such a server: the tenant, until when
        self._launches_s: dict[str, float] = {}  # of running jobs, those that took long
        self._in_backoff: dict[str, Request] = {}  # jobs that keep servers, and so their quota
        self._order_names()
        # Since the last round, whether servers have other equipment, and have come or gone.
        self._is_resized = self._has_other_servers = False
        self._heard = 0  # facts that bear on the owners' order
        self._claims: tuple[object, float, dict[str, list[Request]]] = None, -math.inf, {}
        self._was_behind = False  # the queue, so its front may have lacked some jobs

    @abstractmethod
    def decide(self, now_s: float) -> list[Decision]:
        """Do a bounded amount of work."""

    def _lend_with(self, lender: Lender) -> None:
        self.lender = lender
        self.queue.kinds.recall = Recall(self.slots, lender.borrowers, lender.graces, self.calendar)

    def share_quotas_with(self, others: Iterable["Planner"]) -> None:
        """The planners of the site's other pools."""
        self._pools = [self, *others]
        for pool in self._pools:
            pool.brake = self.brake

    def stand_by(self) -> None:
        """In place of `decide`, while another planner decides. Drops the work that facts left."""
        self._follow_marks()

    @property
    def is_behind(self) -> bool:
        """Whether some jobs have yet to follow a change of the calendar or of the servers."""
        return self.queue.is_behind or self.lender.queue.is_behind or self._running_kinds.is_behind

    def catch_up(self, now_s: float) -> None:
        """Works out where jobs could go, once for many facts. `decide` begins with this."""
        self._promises.evicting_s = self.lender.longest_grace_s
        self._promises.graces = self.lender.graces
        self._ending = {
            server: (tenant, min(until_s, now_s + ENDING_S))
            for server, (tenant, until_s) in self._ending.items()
            if until_s > now_s
        }
        self.calendar.now_s = now_s
        self._follow_marks()
        self._promises.is_unsure = self.queue.judge_its_front(now_s)
        islands = self.slots.islands
        if islands and not islands.are_all_listed and self.slots.seek_islands(self._wants(now_s)):
            self._found_an_island()

    def _all_kinds(self) -> tuple[Kinds, ...]:
        return self.queue.kinds, self.lender.queue.kinds, self._running_kinds

    def _follow_marks(self) -> None:
        for kinds in self._all_kinds() if self._is_resized or self._has_other_servers else ():
            kinds.doubt_needs(self._is_resized)
        self._is_resized = self._has_other_servers = False
        self._has_news |= self._was_behind
        self.lender.catch_up()
        self.queue.kinds.follow_loans()
        kinds = self._running_kinds
        for name in (*self._watched(), *kinds.take_changed()) if kinds.is_behind else ():
            if job := self.running.get(name):
                old, job.request = job.request, kinds.marks(name).on(job.request)
                if job.request is not old:
                    self._remarked(name)
        for name in self.queue.catch_up(self._watched()):
            self._remarked(name)
        self._was_behind = self.queue.is_behind

    def _watched(self) -> Iterable[str]:
        """Jobs whose new marks must be noticed at once, however many others have some too."""
        return ()

    def _remarked(self, name: str) -> None:
        """Other servers are now barred to a job that runs or waits."""
        self._has_news = True

    def _order_names(self) -> None:
        order = NameOrder(self.cluster, self.slots)
        self.queue.kinds.name_order = self._running_kinds.name_order = order

    def _note_calendar(self, entries: tuple[Reservation, ...]) -> None:
        if entries or self.calendar.entries:
            self.calendar.note(entries)
            for kinds in self._all_kinds():
                kinds.doubt_all()

    def tell(self, fact: Fact) -> None:
        match fact:
            case JobView():
                self._route(fact)
            case RunningJobs():
                for request, at in fact:
                    if request.borrow:
                        self.lender.follow(JobView(request.name, request, at), self._leads)
                    else:
                        self._note_launch(request.name, at)
                        self._adopt(Job(request, at.placement, at.started_s, at.plan, at.profile))
            case WaitingJobs():
                for request in fact.requests:
                    self._enqueue(request)
            case ServerView():
                self._follow_servers(fact)
            case SiteView():
                self._follow_site(fact)

    def _route(self, view: JobView) -> None:
        """A job that has begun or ceased to borrow is gone from the other side."""
        name = view.job
        borrows = view.request.borrow if view.request else name in self.lender
        if borrows and (name in self.queue.names or name in self._in_backoff):
            self._follow_job(JobView(name))
        if borrows or name in self.lender:
            self.lender.follow(view if borrows else JobView(name), self._leads)
        if not borrows:
            self._follow_job(view)

    def _follow_job(self, view: JobView) -> None:
        self._heard += 1
        self.brake.follow(view, self.calendar.now_s)
        name, request, placed = view.job, view.request, view.placed
        whole = placed if placed and not placed.still_on else None
        if (job := self.running.get(name)) and not (whole and job.is_at(whole, self._leads)):
            self._end(job, view.ended)
        self._follow_last_tasks(name, request, placed)
        self._follow_backoff(view)
        if request and whole:
            self._follow_running(request, whole)
        elif waiting := view.waiting:
            if not self.queue.has(waiting := self.brake.on(waiting)):
                self._enqueue(waiting)
            self._has_news |= self._promises.follow(name, view.standing)
        else:
            self._forget(name)

    def _follow_running(self, request: Request, placed: Placed) -> None:
        self._note_launch(request.name, placed)
        if (job := self.running.get(request.name)) is None:
            self._promises.forget(request.name)
            self._adopt(
                Job(request, placed.placement, placed.started_s, placed.plan, placed.profile)
            )
            return
        request = self._running_kinds.add(request).on(request)
        if (job.request, job.started_s) != (request, placed.started_s):
            self._revise(job, request, placed.started_s)

    def _note_launch(self, name: str, placed: Placed) -> None:
        if placed.launch_s:
            self._launches_s[name] = placed.launch_s

    def _follow_backoff(self, view: JobView) -> None:
        if known := self._in_backoff.pop(view.job, None):
            self.held[known.tenant] -= known.accelerators
        if view.request and view.keeping and view.in_backoff:
            self._in_backoff[view.job] = view.request.at_size(view.keeping.accelerators)
            self.held[view.request.tenant] += view.keeping.accelerators
        self._has_news |= known != self._in_backoff.get(view.job)

    def _follow_last_tasks(self, name: str, request: Request | None, placed: Placed | None) -> None:
        slots, old, new = self.slots, self._lingering.pop(name, _Lingering()), _Lingering()
        if request and placed and placed.still_on:
            killed_s = request.killed_s(placed.started_s)
            new = _Lingering(
                request.tenant, frozenset(placed.still_on), request.time_limit_s, killed_s
            )
            self._lingering[name] = new
        for server in old.servers - new.servers:
            self._ending.pop(server, None)
            slots.release(slots.whole(server))
            self._promises.release(slots.whole(server))
            self.held[old.tenant] -= slots.width
        for server in old.servers & new.servers if old.killed_s != new.killed_s else ():
            if _is_longer(new.time_limit_s, old.time_limit_s):
                self._promises.reopen(slots.whole(server))
            self._promises.take(slots.whole(server), new.killed_s)
        for server in new.servers - old.servers:
            self._ending[server] = new.tenant, math.inf
            slots.take(slots.whole(server))
            self._promises.take(slots.whole(server), new.killed_s)
            self.held[new.tenant] += slots.width
        self._has_news |= old != new

    def _follow_servers(self, view: ServerView) -> None:
        self._has_news, self._heard, silent = True, self._heard + 1, self.slots.silent
        equipment = view.cores, view.memory_gib, view.has_runtime
        for server in view.servers:
            self._is_resized |= self.slots.fleet.equip(server, *equipment)
            (silent.add if view.is_silent else silent.discard)(server)
            self._promises.note_silence(server, view.silent_s)
            self._promises.hooks.note(server, view.hooks_s)
            if view.usable == (server in self.slots.unusable):
                self.slots.set_usable(server, view.usable)
                self._has_other_servers = True

    def _follow_site(self, view: SiteView) -> None:
        self._has_news, self._heard = True, self._heard + 1
        if view.cluster:
            self._grow(view.cluster)
        for link, gbps in view.link_gbps.items():
            self.slots.set_link(link, gbps)
        if view.uptime_s is not None and not self._leads:
            self.calendar.now_s = view.uptime_s
        if view.calendar is not None:
            self._promises.reopen()
            self._note_calendar(view.calendar)
        if view.max_delay_s is not None:
            self._promises.max_delay_s = view.max_delay_s
        if view.timing is not None:
            self.timing_on = view.timing
        if usage := view.usage:
            self._max_wait_s = usage.max_wait_s if usage.on else math.inf
        self._set_quotas(view.quotas)
        if view.borrow_limits:
            self.lender.set_limits(view.borrow_limits)
        if view.unlent is not None:
            self.lender.unlent = frozenset(view.unlent)

    def _set_quotas(self, quotas: Mapping[str, int | None]) -> None:
        are_others = any((most is None) == (it in self._quotas) for it, most in quotas.items())
        for tenant, accelerators in quotas.items():
            if accelerators is None:
                self._quotas.pop(tenant, None)
            else:
                self._quotas[tenant] = accelerators
        if are_others:
            self.queue.set_apart(set(self._quotas))

    def _enqueue(self, request: Request) -> None:
        """Or changes a waiting job's request."""
        self.queue.add(request)
        self._has_news = True

    def _adopt(self, job: Job) -> None:
        """A job that another planner started."""
        self._run(job)
        self._has_news = True

    def _revise(self, job: Job, request: Request, started_s: float) -> None:
        """Most often the log has only dated a start a moment later than its decision."""
        old, (job.request, job.started_s) = job.request, (request, started_s)
        if _is_longer(request.time_limit_s, old.time_limit_s):
            self._promises.reopen(job.placement)
        if not math.isclose(old.time_limit_s or math.inf, request.time_limit_s or math.inf):
            self._has_news = True
        self._note_its_end(job)

    def _note_its_end(self, job: Job) -> None:
        request = job.request
        hooks_s = max(0.0, self._promises.hooks.longest_s - self._launches_s.get(request.name, 0.0))
        self._promises.take(job.placement, request.killed_s(job.started_s + hooks_s))
        self._ends[request.tenant][request.name] = end_of(request, job.started_s)

    def _end(self, job: Job, ended: Ended | None) -> None:
        """With no word of how it ended, its start was refused, or it is to be adopted afresh."""
        del self.running[name := job.request.name]
        del self._running_of[job.request.tenant][name]
        del self._ends[job.request.tenant][name]
        if not self._running_of[job.request.tenant]:
            del self._running_of[job.request.tenant], self._ends[job.request.tenant]
        self._running_kinds.discard(name)
        self._launches_s.pop(name, None)
        self.lender.borrowers.unclaim(name)
        self.slots.release(job.placement)
        self._promises.release(job.placement)
        self.held[job.request.tenant] -= job.request.accelerators
        self._has_news = True

    def _forget(self, name: str) -> None:
        """A job that neither runs nor waits."""
        self._has_news |= name in self.queue.names
        self.queue.discard(name)
        self._promises.forget(name)

    def _grow(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.slots.grow(cluster)
        self._order_names()
        self._promises.grow(cluster.servers)
        self.lender.grow()
        self._note_calendar(self.calendar.entries)
        self._is_resized = True

    def explain(self, name: str) -> Explanation | None:
        if job := self._placed(name):
            return self._why_running(job)
        if (request := self.queue.get(name)) is None:
            return self.lender.explain(name)
        if not self.within_quota(request):
            return Waiting("quota")
        has_room = self.slots.has_room_for(request := request.least)
        why = self._why_waiting(request) if has_room else self._why_no_room(request)
        return replace(why, too_small=len(request.too_small), closed=len(request.closed))

    def _placed(self, name: str) -> Job | None:
        """A job whose traffic is planned for."""
        is_whole = name not in self.lender.last_tasks
        return (
            self.running.get(name) or self.lender.borrowers.running.get(name) if is_whole else None
        )

    def _lend(self, now_s: float) -> list[Job]:
        """Once no owner can start."""
        if not self.lender.queue:
            self.lender.busy = False
            return []
        return list(self.lender.starts(now_s, self._promises.slack(self.queue, now_s)))

    def forecast(self, backlogs: Mapping[str, int]) -> Forecast:
        """`backlogs` says how many jobs like a waiting one will be queued right behind it."""
        return Forecast({})

    def in_order(self, now_s: float) -> Iterable[Request]:
        """The foremost waiting jobs that could fit, in the order in which they claim quotas."""
        return filter(self._could_fit, self.queue.front(1))

    def claims(self, now_s: float) -> dict[str, list[Request]]:
        """By tenant, the foremost waiting jobs that claim its quota, in order."""
        scenery, (known, known_s, claims) = self._scenery(now_s), self._claims
        if scenery != known or not 0 <= now_s - known_s < CLAIMS_FRESH_S:
            lines = self.quota_lines(self.in_order(now_s))
            found = {name: [it.request for it in own if it.claims] for name, own in lines.items()}
            claims = {tenant: own for tenant, own in found.items() if own}
            self._claims = scenery, now_s, claims
        return claims

    def _scenery(self, now_s: float) -> object:
        """It changes with all that `in_order` goes by, but for the time."""
        changes = self.slots.changes, self.queue.changes, self._promises.changes
        return self._heard, changes, self._promises.returning(now_s), self._promises.is_unsure

    def claims_quota(self, request: Request) -> bool:
        """A job that excludes most servers could wait for ever, so it claims only with room."""
        may_wait = self.slots.is_choosy(request) or self.slots.is_shut_out(request)
        return not may_wait or self.slots.has_room_for(request)

    def within_quota(self, request: Request, claimed: float = 0) -> bool:
        """`claimed` is how much of the quota is kept for the tenant's other waiting jobs."""
        return claimed + request.fewest <= self._quota_left(request.tenant)

    def _quota_left(self, tenant: str) -> float:
        return self._quotas.get(tenant, math.inf) - self.held[tenant]

    def _site_quotas_left(self) -> dict[str, int]:
        held = [pool.held for pool in self._pools]
        return {it: most - sum(own[it] for own in held) for it, most in self.site_quotas.items()}

    def _within_reach(self, front: Iterable[Request], lowest: float) -> Iterator[Request]:
        """Without the jobs that are too large for what is left of a quota, and bear on no other.

        Each user's first such job stays, since it holds back later ones and has a maximum wait. So
        do those that could take quota from running jobs of the `lowest` priority.
        """
        left, slots = self._site_quotas_left(), self.slots
        waiting: dict[User, int] = {}  # that job's priority; those that are overdue come early
        for job in front:
            is_over = job.fewest > left.get(job.tenant, math.inf)
            if not is_over or job.priority > lowest or job.reserved:
                yield job
            elif job.priority > waiting.get(user := (job.tenant, job.user), -math.inf):
                yield job
                if (
                    self._quota_could_hold(job)
                    and self._could_fit(job)
                    and not slots.is_choosy(job)
                ):
                    waiting[user] = job.priority

    def _surely_next(self, front: Iterable[Request]) -> Iterable[Request]:
        least = self.queue.least_priority(filter(self.within_quota, jobs := list(front)))
        return (job for job in jobs if job.priority >= least)

    def _after_the_promised(self, front: Iterable[Request], now_s: float) -> list[Request]:
        """Those that could fit. Within a priority, one that has been first stays ahead."""
        slots, returning = self.slots, self._promises.returning(now_s)
        most = (slots.largest + len(returning)) * slots.width
        if self.calendar.entries:
            front = map(self._in_time, front)

        def at_its_largest(job: Request) -> Request:
            if _has_constraints(job):
                return slots.at_its_largest(job, returning)
            return job.up_to(most)

        fitting = {
            each.name: at_its_largest(each) if each.min_accelerators else each
            for each in (*self._promises.promised(self.queue), *front)
            if (
                each.fewest
                <= (slots.most_ever(each, returning) if _has_constraints(each) else most)
                or slots.is_shut_out(each)
            )
        }
        jobs = sorted(fitting.values(), key=lambda each: (-each.priority, slots.is_choosy(each)))
        if not self.calendar.entries:
            return jobs
        jobs.sort(key=lambda each: not each.reserved)
        return list(
            contenders(
                jobs,
                slots,
                self._promises,
                self.calendar,
                self.within_quota,
                self._quota_could_hold,
                self._is_served,
                now_s,
            )
        )

    def _is_served(self, request: Request) -> bool:
        """Whether other jobs are being stopped for it."""
        return False

    def _in_time(self, request: Request) -> Request:
        """Smaller sizes take longer, so the calendar may leave room only for the larger."""
        if not (request.min_accelerators and request.closed):
            return request
        larger = request.up_to(self._quota_left(request.tenant))
        while (narrowed := self.calendar.narrowed(larger)).fewest > request.fewest:
            if self.slots.has_room_for(narrowed.least):
                return replace(request, min_accelerators=narrowed.fewest, closed=narrowed.closed)
            larger = request.up_to(narrowed.fewest - 1)
        return request

    def _withdraw_promises(self, eligible: Mapping[str, Request]) -> None:
        """A job that its quota holds back loses its promise, so that it cannot break the next.

        So does one that the calendar shuts out for long, or takes into a reservation.
        """
        in_turn = {name for name, request in eligible.items() if not request.passes}
        for request in self._promises.promised(self.queue):
            is_aside = request.reserved or request.name not in in_turn
            if is_aside and (self._could_fit(request) or self._is_far(request)):
                self._promises.change(request.name, first_s=None, latest_start_s=None)

    def _is_far(self, request: Request) -> bool:
        """Whether only the calendar keeps a job from being first."""
        if request.reserved:
            return True
        would_fit = bool(request.closed) and self._could_fit(replace(request, closed=NONE))
        return would_fit and not self._promises.is_let_in_soon(request, self.calendar.now_s)

    def _may_start(self, request: Request) -> bool:
        """Once there is room. One that could not must hold up nobody."""
        return self._could_fit(request) and self.within_quota(request)

    def _could_fit(self, request: Request) -> bool:
        if _has_constraints(request):
            return self.slots.could_hold(request)
        return self._is_small_enough(request)

    def _quota_could_hold(self, request: Request) -> bool:
        return request.fewest <= self.site_quotas.get(request.tenant, request.fewest)

    def _is_small_enough(self, request: Request) -> bool:
        """Its exclusions aside, which are too slow to read for every job in the queue."""
        return request.fewest <= self.slots.largest * self.slots.width

    def _wants(self, now_s: float) -> dict[Hashable, Want]:
        """The servers that would keep a promise, start a job now, or let it be first."""
        slots, queue, wants = self.slots, self.queue, dict[Hashable, Want]()
        for job in self._promises.promised(queue):
            in_time = whole_segments(self._promises.free_in_time(job, now_s), job.segment)
            wants[job.name] = Want(in_time, slots.servers_for(job.fewest))
        for user in queue.users:
            for job in queue.front(SEEKING_DEPTH, LONGEST_FRONT // len(queue.users), user):
                servers, barred = slots.servers_for(job.fewest), slots.barred(job)
                if servers > 1 and ("idle", kind := (servers, barred, job.segment)) not in wants:
                    idle = whole_segments(slots.idle_counts_but(barred), job.segment)
                    usable = whole_segments(slots.usable_counts_but(barred), job.segment)
                    wants["idle", kind] = Want(idle.copy(), servers)
                    wants["usable", kind] = Want(usable.copy(), servers)
        return wants

    def _found_an_island(self) -> None:
        self._has_news, self._heard = True, self._heard + 1

    def quota_lines(self, requests: Iterable[Request]) -> dict[str, list[InLine]]:
        """By tenant, those of these jobs that its quota could hold. They are given in order.

        A reservation's jobs go first only within their priority. Its first job that lacks room
        claims too, and its later ones do not, so that its queue ties up only one job's worth.
        """
        lines, awaited = defaultdict[str, list[InLine]](list), set[tuple[str, str | None]]()
        limited = (
            it for it in requests if it.tenant in self._quotas and self._quota_could_hold(it)
        )
        for job in sorted(limited, key=lambda each: -each.priority):
            claims = self.claims_quota(job.least)
            if job.reserved and not (claims or self.slots.is_shut_out(job)):
                claims = (job.tenant, job.reservation) not in awaited
                awaited.add((job.tenant, job.reservation))
            lines[job.tenant].append(InLine(job, claims))
        return lines

    def _claim_quotas(self, requests: Iterable[Request]) -> list[Request]:
        """Those that their quotas let start, in the same order: see `quotas`."""
        self._quota_lines = self.quota_lines(requests := list(requests))
        granted = {job.name: job for own in self._quota_lines.values() for job in self._grant(own)}
        allowed = (granted.get(it.name) if it.tenant in self._quotas else it for it in requests)
        return list(filter(None, allowed))

    def _grant(self, jobs: list[InLine]) -> Iterator[Request]:
        """Of one tenant's line. A job passes only if it has room now."""
        left = self._quota_left(tenant := jobs[0].request.tenant)
        line = QuotaLine(left, partial(self._ends_of, tenant), self.calendar.now_s)
        for request, claims, _ in jobs:
            capped = request.up_to(line.left)
            if line.is_blocked:
                if line.lets_pass(capped) and self.slots.has_room_for(capped):
                    line.claim(capped)
                    yield replace(capped, passes=True, min_accelerators=0)
            elif self.within_quota(capped, left - line.left):
                if not self._awaits_quota(request, line.left):
                    yield capped
                if claims:
                    line.claim(capped)
            elif claims:
                line.reserve(capped)
                if self._awaits_stops(request):
                    line.close()
            if line.is_blocked and self._is_owed(request):
                line.close()

    def _awaits_stops(self, request: Request) -> bool:
        """Whether lower priorities are giving back quota, which no other job may then take."""
        return False

    def _is_owed(self, request: Request) -> bool:
        """Whether fair share has passed it over for the maximum wait."""
        next_s = self._promises.standing(request.name).next_s
        return next_s is not None and next_s <= self.calendar.now_s - self._max_wait_s

    def _awaits_quota(self, request: Request, left: float) -> bool:
        """Whether a job that is promised nothing would be larger, once ending tasks have gone."""
        if (
            not request.min_accelerators
            or self._promises.standing(request.name).first_s is not None
        ):
            return False
        ending = sum(tenant == request.tenant for tenant, _ in self._ending.values())
        later = request.up_to(left + ending * self.slots.width)
        return later.accelerators > request.up_to(left).accelerators

    def _ends_of(self, tenant: str) -> list[End]:
        """Of all that holds its quota, in any pool."""
        now_s, ends = self.calendar.now_s, list[End]()
        for pool in self._pools:
            ends += pool._ends.get(tenant, {}).values()
            ends += (end_of(it, now_s) for it in pool._in_backoff.values() if it.tenant == tenant)
            for last in (it for it in pool._lingering.values() if it.tenant == tenant):
                ends += [(counted_on_s(last.killed_s, now_s), len(last.servers) * pool.slots.width)]
        return ends

    def _why_no_room(self, request: Request) -> Waiting:
        return Waiting("slots")

    def _why_waiting(self, request: Request) -> Waiting:
        """It has room, and is within its quota."""
        first = next(filter(self._may_start, self.queue.front(1)), request)
        return Waiting("new") if first is request else Waiting("behind", behind=first.name)

    def _why_running(self, job: Job) -> Running:
        return Running({})

    def _claim(self, name: str, placement: Placement, now_s: float) -> float:
        """When a job that is started there will run at the latest, since borrowers must leave."""
        grace_s = self.lender.borrowers.claim(name, placement)
        if self.lender.borrowers.are_claimed_by(name):
            self.brake.note_evictions(name)
        return now_s + grace_s

    def _run(self, job: Job) -> None:
        self.queue.discard(job.request.name)
        job.request = self._running_kinds.add(job.request).on(job.request)
        self.slots.take(job.placement)
        self._running_of[job.request.tenant][job.request.name] = job
        if job.request.reserved:  # it may outlast its reservation
            self._promises.reopen(job.placement)
        self._note_its_end(job)
        self.running[job.request.name] = job
        self.held[job.request.tenant] += job.request.accelerators


def _is_longer(limit_s: float | None, former_s: float | None) -> bool:
    """Only a longer limit may put off a promise. A shorter one or a late launch may not."""
    limit_s, former_s = limit_s or math.inf, former_s or math.inf
    return limit_s > former_s and not math.isclose(limit_s, former_s)


def _has_constraints(request: Request) -> bool:
    """Whether it matters to a job which servers there are, and not only how many."""
    return request.is_restricted or request.segment > 1 or bool(request.avoid)

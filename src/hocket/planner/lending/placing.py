"""Where the policy that Hocket runs puts borrowers: by the placer's prices, like any job.

A place costs what the borrower would lose there and what it would inflict on its neighbours' links.
Idle servers make nothing, so a borrower accepts more of that the longer they have stood idle.
Borrowers that can save start first: owners come and go, and those are the cheapest to evict.
More of them wait than can run, so one that would waste its servers is passed by one that would not.
journal/placing-borrowers.md has what each rule gains, and those that gained nothing.
"""

import heapq
import itertools
import math
from collections.abc import Callable, Hashable, Iterator

import numpy as np
from msgspec.structs import replace

from hocket.model import fit
from hocket.model.job import Request
from hocket.model.plan import Plan
from hocket.model.planning import Ended, JobView
from hocket.planner.arrays import lengthened
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.estimation.run_times import Departures
from hocket.planner.job import Job
from hocket.planner.lending.by_rack import ByRack
from hocket.planner.lending.clearing import Clearer
from hocket.planner.lending.foremost import Foremost, Rank
from hocket.planner.lending.graces import Slack
from hocket.planner.lending.lender import STARTS_PER_CALL, Lender
from hocket.planner.lending.vacancies import Vacancies, Vacant
from hocket.planner.network.features import Features
from hocket.planner.packing.window import Entry, Window, key_of
from hocket.planner.placement.drafts import Draft
from hocket.planner.placement.placer import CANDIDATES, Candidate, Placer
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.slots import Slots
from hocket.planner.tracking import Tracker

PRICED = 12  # borrowers whose places are priced for one start
WEIGHED = 48  # likewise, whose least loss is worked out
HANDICAP = 0.03  # of its time: a borrower of half the size must lose so much less to go first
SLIGHT = 0.005  # a loss that is no reason to look at other borrowers
TOLERANCE = 0.05  # of its time: what a borrower accepts to lose and inflict, beyond its least
SHARPNESS = 4.0  # one expected to need half its grace to save fails to once in 2**this times
SLACK_S = 0.5  # a save that ends so near its limit was cut short
SAVER = 4.0  # times its size, in the order of starts: one that can save is cheap to evict
REST_S = 240.0  # for which nothing is tried again while nothing changes
IN_BULK = 128  # borrowers: if so many wait, with room for them, a call starts more than a few
BULK_EFFORT = 1024  # of such a call, in starts within a rack, each of which takes 0.1 ms
READING_EFFORT = 4  # likewise, of going over all servers for some that are closed
PRICING_EFFORT = 24  # and of a place across racks, beside one for each of its servers

_Steps = Iterator[float | Job]


class PlacingLender(Lender):
    def __init__(
        self,
        slots: Slots,
        calendar: Calendar,
        scene: fit.Scene,
        estimator: Estimator,
        placer: Placer,
        tracker: Tracker,
    ) -> None:
        super().__init__(slots, calendar, scene)
        self._estimator, self._placer, self._tracker = estimator, placer, tracker
        self.window = Window(self.queue, slots, estimator, placer)
        self.departures = placer.borrowed = Departures(len(slots.rack_of), slots.width)
        self._vacant_since_s = np.zeros(0)  # by server; infinite unless it is vacant
        self._has_saved: dict[str, bool] = {}  # by job, whether its last save was in time
        self.clearer = Clearer(slots, self.borrowers, self._open_to, self._risk, self._lost_on)
        self._priced: dict[
            Hashable, list[Draft]
        ] = {}  # for one start; jobs that are alike share them
        self._weighed = self._told = self._effort = 0
        self._tried: tuple[object, float] = None, -math.inf  # where and when nobody could start

    def follow(self, view: JobView, leads: bool) -> None:
        super().follow(view, leads)
        self._told += 1
        self.window.forget(view.job)
        if not view.request:
            self._estimator.forget(view.job)
            self._has_saved.pop(view.job, None)

    def grow(self) -> None:
        super().grow()
        self.departures.grow(len(self._slots.rack_of))
        self.window.forget_shapes()
        self.window.reconsider()

    def starts(self, now_s: float, slack: Slack) -> Iterator[Job]:
        (tried, tried_s), self.busy = self._tried, False
        is_due = tried != self._scenery(slack) or abs(now_s - tried_s) >= REST_S
        if not (self.queue and is_due) or self.clearer.is_under_way(now_s):
            return
        since_s = lengthened(self._vacant_since_s, len(self._slots.rack_of), np.inf)
        self._vacant_since_s = np.where(self.borrowers.vacant(), np.minimum(since_s, now_s), np.inf)
        yield from self._starts(now_s, slack)
        self._tried, self.clearer.for_job = (
            (None if self.busy else self._scenery(slack), now_s),
            None,
        )
        if not self.busy and self.clearer.is_due(self._vacant_since_s, now_s):
            waiting = self._allowed(self._slots.idle_servers * self._slots.width, slack)
            self.clearer.clear(waiting, self._vacant_since_s, now_s)
        if not self.busy:
            self.clearer.gather(self._allowed(self._slots.width, slack), now_s)

    def _starts(self, now_s: float, slack: Slack) -> Iterator[Job]:
        """In bulk, one that has refused its place is not offered another until the next call."""
        self._now_s, self._effort, vacancies = now_s, 0, self._vacancies()
        is_bulk = min(len(self.queue), vacancies.slots // self._slots.width) >= IN_BULK
        foremost = Foremost(self.queue, self._rank, self.borrowers.held)

        def sized(request: Request) -> Request | None:
            return self._sized(request, vacancies.most, slack)

        def hold() -> None:
            self.window.hold(self._allowed(vacancies.most, slack), now_s)

        def steps(request: Request) -> _Steps:
            yield from self._steps(request, vacancies)
            if is_bulk or not self._fitted(request, vacancies.but(self._closed_to(request))):
                foremost.leave_out(request.name)

        hold()
        for count in itertools.count(1):
            if not (job := self._start_the_best(foremost.in_order(sized), steps)):
                break
            vacancies.take(job.placement)
            foremost.started(job.request.name)
            self.window.forget(job.request.name)
            yield job
            effort = count + self._effort + READING_EFFORT * vacancies.readings
            if count >= STARTS_PER_CALL and not (is_bulk and effort < BULK_EFFORT):
                self.busy = True
                return
        if count > 1:
            hold()

    def _lost_on(self, request: Request, offered: ByRack) -> float:
        """In servers' worth of time."""
        entry = Entry(request, self._slots.servers_for(request.accelerators))
        if entry.servers <= offered.counts.max():
            return 0.0
        shape = self.window.shape(entry)
        drafts = self._placer.drafts(shape, self._placer.holes(offered.counts), 2)
        return drafts[0].lost if drafts else math.inf

    def _scenery(self, slack: Slack) -> object:
        others = dict(self.limits), dict(self.lent_elsewhere), self._calendar.entries, self.unlent
        return (
            self._slots.changes,
            self._told,
            others,
            min(slack.most_grace_s, self.longest_grace_s),
        )

    def _rank(self, request: Request) -> Rank:
        size = request.accelerators * (SAVER if request.save_limit_s else 1.0)
        return -request.priority, request.name != self.clearer.for_job, -HANDICAP * math.log2(size)

    def _start_the_best(
        self, jobs: Iterator[tuple[Rank, Request]], steps_of: Callable[[Request], _Steps]
    ) -> Job | None:
        """The one whose handicap and loss are least. Only the foremost so far is worked on."""
        self._weighed, self._priced = 0, {}
        unseen = ((rank, at, rank, steps_of(job)) for at, (rank, job) in enumerate(jobs))
        heap, seen = list(itertools.islice(unseen, 1)), 0
        while heap:
            _, at, rank, steps = heapq.heappop(heap)
            if isinstance(step := next(steps, None), Job):
                return step
            if step is not None:
                *above, handicap = rank
                heapq.heappush(
                    heap, ((*above, handicap + max(0.0, step - SLIGHT)), at, rank, steps)
                )
            if at == seen and (following := next(unseen, None)):
                heapq.heappush(heap, following)
                seen += 1
        return None

    def _steps(self, request: Request, vacancies: Vacancies) -> _Steps:
        """Ever closer bounds on the share of its time that it would lose and inflict.

        The step after the last bound starts it, if it can start.
        """
        window, placer, slots = self.window, self._placer, self._slots
        if window.spans_racks(whole := window.hold_too(request)):
            self._weighed += not window.is_weighed(whole)
            if window.is_weighed(whole) or self._weighed <= WEIGHED:
                yield window.fair(whole).sure_loss
        if job := self._join(request, offered := vacancies.but(self._closed_to(request))):
            yield job
            return
        if not (fitted := self._fitted(request, offered)):
            return
        in_a_rack, most = int(offered.counts.max()), slots.servers_for(fitted.accelerators)
        if (entry := window.up_to(whole, most)).servers > in_a_rack:
            yield from self._spread(entry, offered)
        if (entry := window.up_to(whole, in_a_rack)).servers <= in_a_rack:
            features = window.features(entry)
            candidate = placer.within_a_rack(features, placer.holes(offered.counts), offered)
            yield self._start_as(entry.request, features, candidate)

    def _spread(self, entry: Entry, offered: Vacant) -> _Steps:
        """The last steps of one that no rack holds."""
        if len(self._priced) >= PRICED:
            return
        placer, shape = self._placer, self.window.shape(entry)
        if (key := (shape.job, shape.belief, key_of(offered.counts))) not in self._priced:
            self._priced[key] = placer.drafts(shape, placer.holes(offered.counts), CANDIDATES)
            self._effort += PRICING_EFFORT + entry.servers
        if (drafts := self._priced[key]) and self._accepts(entry, offered, drafts[0].lost):
            yield drafts[0].lost / entry.servers
            best = placer.best(shape, drafts, offered)
            candidate = placer.sortable(shape, best, offered.counts, offered)
            yield self._start_as(entry.request, shape.job, candidate)

    def _accepts(self, entry: Entry, offered: Vacant, lost: float) -> bool:
        request, half = entry.request, entry.servers // 2
        excess = lost / entry.servers - self.window.fair(entry).sure_loss
        if excess <= TOLERANCE or request.name == self.clearer.for_job:
            return True
        since_s = self._vacant_since_s[offered.is_offered]
        stood_s = self._now_s - np.partition(since_s, half)[half]
        is_all_vacant = len(since_s) == np.count_nonzero(offered.is_open & self._slots.usable())
        return is_all_vacant or bool(excess <= TOLERANCE + stood_s / self.window.run_s(entry))

    def _start(self, request: Request, servers: list[int]) -> Job:
        features = self._estimator.features(request)
        return self._start_as(request, features, Candidate.on_one_server(servers[0]))

    def _start_as(self, request: Request, features: Features, candidate: Candidate) -> Job:
        placement = self._placement(request, candidate.servers.tolist())
        placement = replace(placement, flows=self._placer.flows_of(candidate))
        job = Job(request, placement, self._now_s, Plan(), self._estimator.own_profile(request))
        self._run(job)
        self._price(job, job.started_s)
        self._vacant_since_s[candidate.servers] = np.inf
        self._tracker.started(job, features, candidate.paths)
        return job

    def _adopt(self, job: Job) -> None:
        super()._adopt(job)
        if job.request.name not in self.last_tasks:
            self._tracker.adopted(job, self._now_s)

    def _run(self, job: Job) -> None:
        super()._run(job)
        samples_s = self._estimator.samples_s(job.request)
        self.departures.started(job.request, job.placement, samples_s, job.started_s)

    def _price(self, job: Job, saved_s: float) -> None:
        request, save_s = job.request, self._estimator.save_s(job.request)
        self.borrowers.note(
            request.name,
            leave_s=min(save_s, request.grace_s) if request.save_limit_s else request.grace_s,
            load_s=self._estimator.stop_s(request) - save_s,
            saved_s=saved_s,
            risk=self._risk(request),
        )

    def _risk(self, request: Request) -> float:
        """The chance that it would not save in time. That is a guess until it has been evicted."""
        if not request.save_limit_s:
            return 1.0
        if request.name in self._has_saved:
            return 0.0 if self._has_saved[request.name] else 1.0
        needed = self._estimator.save_s(request) / request.save_limit_s
        return float(1 / (1 + needed**-SHARPNESS))

    def _end(self, job: Job, ended: Ended | None) -> None:
        super()._end(job, ended)
        self._tracker.gone(job.request.name)
        self.departures.ended(job.placement, ended.at_s if ended else self._now_s)
        if ended and ended.how == "saved":
            is_in_time = ended.at_s - ended.stopping_s < job.request.save_limit_s - SLACK_S
            self._has_saved[job.request.name] = is_in_time
            ended = ended if is_in_time else None  # which says only that it needs longer
        self._estimator.learn_end(job.request, job.started_s, ended)

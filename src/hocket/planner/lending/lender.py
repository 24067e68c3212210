"""The borrowers' queue, and their starts on what owners have left. Every policy has a lender.

They go by priority and then the largest first, since those fit fewest holes. Of equals, the team
that has borrowed least goes first. None waits for another, and none is promised anything.
"""

import math
from collections.abc import Iterator, Mapping

import numpy as np
from msgspec.structs import replace

from hocket.model import fit
from hocket.model.job import Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Ended, JobView, Placed, Waiting
from hocket.model.server_set import ServerSet
from hocket.planner.compiled import Flags
from hocket.planner.job import Job
from hocket.planner.lending.borrowers import Borrowers
from hocket.planner.lending.foremost import DEPTH, BorrowersQueue, Rank
from hocket.planner.lending.graces import Graces, Slack
from hocket.planner.lending.vacancies import Vacancies, Vacant, open_but
from hocket.planner.placement.choosing import in_whole_segments, tightest_racks
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.queueing.kinds import Kinds
from hocket.planner.slots import Slots

STARTS_PER_CALL = 8


class Lender:
    """This one takes the tightest racks, as the plain policies do."""

    def __init__(self, slots: Slots, calendar: Calendar, scene: fit.Scene) -> None:
        self._slots, self._calendar = slots, calendar
        self.borrowers, self.queue = Borrowers(slots), BorrowersQueue(Kinds(calendar, scene))
        self.busy = False
        self.limits: dict[str, int] = {}  # by tenant, the most accelerators that it may borrow
        self.lent_elsewhere: Mapping[str, int] = {}  # likewise, what it has in other pools
        self.unlent = frozenset[int]()  # servers that reservations' CPU jobs need
        self.graces, self._all_graces = Graces(), Graces()  # of those that run, and that wait too
        self.last_tasks: set[str] = set()  # of these only some are left, which are only slots
        self._now_s = -math.inf

    def __contains__(self, name: str) -> bool:
        return name in self._all_graces

    @property
    def longest_grace_s(self) -> float:
        """The most that a start can be put off, by any borrower that there is now."""
        return self._all_graces.longest_s

    def follow(self, view: JobView, leads: bool) -> None:
        """A planner that leads goes by its own plans."""
        name, request, placed = view.job, view.request, view.placed
        self.last_tasks.discard(name)
        if request and placed and placed.still_on:
            self.last_tasks.add(name)
            request = request.at_size(len(placed.still_on) * self._slots.width)
            placed = replace(placed, placement=replace(placed.placement, servers=placed.still_on))
        if (job := self.borrowers.running.get(name)) and not (placed and job.is_at(placed, leads)):
            self._end(job, view.ended if leads else None)
        if request:
            self._all_graces.note(request)
        else:
            self._all_graces.forget(name)
        self.queue.discard(name)
        if request and placed:
            self._follow_running(request, placed)
        elif view.waiting:
            self.queue.add(view.waiting)

    def catch_up(self) -> None:
        """See `Queue.catch_up`."""
        self.queue.catch_up()

    def _follow_running(self, request: Request, placed: Placed) -> None:
        if job := self.borrowers.running.get(request.name):
            job.request, job.started_s = request, placed.started_s
            self.graces.note(request, placed.started_s)
        else:
            job = Job(request, placed.placement, placed.started_s, placed.plan, placed.profile)
            self._adopt(job)
        self._price(job, max(placed.started_s, placed.saved_s or -math.inf))
        self.borrowers.note(request.name, is_leaving=placed.stopping_s is not None)

    def set_limits(self, limits: Mapping[str, int | None]) -> None:
        self.limits = {
            it: most for it, most in {**self.limits, **limits}.items() if most is not None
        }
        self.queue.set_apart(set(self.limits))

    def grow(self) -> None:
        self.borrowers.grow()

    def starts(self, now_s: float, slack: Slack) -> Iterator[Job]:
        self._now_s, self.busy = now_s, False
        vacancies = self._vacancies()
        for _ in range(STARTS_PER_CALL):
            if not (job := self._start_one(self._allowed(vacancies.most, slack), vacancies)):
                return
            vacancies.take(job.placement)
            yield job
        self.busy = True

    def wants_all_vacant_servers(self, now_s: float, slack: Slack) -> bool:
        """Whether borrowers of whole servers wait, and could take all those at once."""
        self._now_s, width, vacant = now_s, self._slots.width, self.borrowers.vacant()
        left = int(vacant.sum()) * width
        for request in self._allowed(max(left, width), slack):
            if request.fewest >= width and self._open_to(request)[vacant].all():
                left -= request.accelerators
                if left <= 0:
                    return True
        return False

    def explain(self, name: str) -> Waiting | None:
        if (request := self.queue.get(name)) is None:
            return None
        return Waiting("loan limit" if request.fewest > self._allowance(request) else "loan")

    def _vacancies(self) -> Vacancies:
        return Vacancies(self._slots, self.borrowers, ServerSet(few=self.unlent))

    def _allowed(self, most: int, slack: Slack) -> list[Request]:
        """In order, the foremost that may start on so many accelerators."""
        sized = (self._sized(it, most, slack) for it in (self._front() if most else ()))
        return sorted(filter(None, sized), key=self._order)

    def _sized(self, request: Request, most: int, slack: Slack) -> Request | None:
        """At its largest size that is allowed, if any is."""
        if request.fewest > (allowed := min(most, self._allowance(request))):
            return None
        sized = request.up_to(allowed)
        return sized if slack.allows(sized, self._now_s) else None

    def _front(self) -> list[Request]:
        return self.queue.front(DEPTH)

    def _order(self, request: Request) -> Rank:
        return *self._rank(request), self.borrowers.held[request.tenant]

    def _rank(self, request: Request) -> Rank:
        return -request.priority, -request.accelerators

    def _allowance(self, request: Request) -> float:
        held = self.borrowers.held[request.tenant] + self.lent_elsewhere.get(request.tenant, 0)
        return self.limits.get(request.tenant, math.inf) - held

    def _start_one(self, jobs: list[Request], vacancies: Vacancies) -> Job | None:
        for request in jobs:
            if job := self._join(request, offered := vacancies.but(self._closed_to(request))):
                return job
            if (fitted := self._fitted(request, offered)) and (job := self._try(fitted, offered)):
                return job
        return None

    def _fitted(self, request: Request, offered: Vacant) -> Request | None:
        most = self._slots.most_for(request, offered.counts) * self._slots.width
        return request.up_to(most) if request.fewest <= most else None

    def _closed_to(self, request: Request) -> ServerSet:
        """To one that waits, beside those that are lent to nobody."""
        closed, _, too_small = self.queue.kinds.marks(request.name)
        if not (request.exclude or request.avoid):
            return too_small | closed
        return self._slots.avoided(replace(request, too_small=too_small)) | closed

    def _open_to(self, request: Request) -> Flags:
        """By server."""
        return open_but(self._slots, self._closed_to(request), ServerSet(few=self.unlent))

    def _join(self, request: Request, offered: Vacant) -> Job | None:
        server = offered.fullest(request.accelerators)
        return None if server is None else self._start(request, [server])

    def _try(self, request: Request, offered: Vacant) -> Job | None:
        slots, wanted = self._slots, self._slots.servers_for(request.accelerators)
        idle = in_whole_segments(list(offered), request.segment)
        if slots.is_split and wanted > offered.counts.max():
            island = slots.roomiest_island(np.array([len(own) for own in idle]))
            idle = [own if is_in else [] for own, is_in in zip(idle, island, strict=True)]
        if sum(map(len, idle)) < wanted:
            return None
        return self._start(request, tightest_racks(idle, wanted))

    def _placement(self, request: Request, servers: list[int]) -> Placement:
        holders = self.borrowers.holder[servers[0]].tolist()
        vacant = sorted(slot for slot in self._slots.free_slots(servers[0]) if not holders[slot])
        return Placement(tuple(servers), tuple(vacant[: request.accelerators]))

    def _start(self, request: Request, servers: list[int]) -> Job:
        placement = self._placement(request, servers)
        self._run(job := Job(request, placement, self._now_s, Plan(), request.profile))
        return job

    def _adopt(self, job: Job) -> None:
        self._run(job)

    def _run(self, job: Job) -> None:
        self.queue.discard(job.request.name)
        self.borrowers.add(job)
        self.graces.note(job.request, job.started_s)

    def _price(self, job: Job, saved_s: float) -> None:
        self.borrowers.note(job.request.name, saved_s=saved_s)

    def _end(self, job: Job, ended: Ended | None) -> None:
        self.borrowers.remove(job)
        self.graces.forget(job.request.name)

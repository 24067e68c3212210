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
from hocket.planner.compiled import Flags, Ints
from hocket.planner.job import Job
from hocket.planner.lending.borrowers import Borrowers
from hocket.planner.lending.by_rack import ByRack
from hocket.planner.lending.graces import Graces, Slack
from hocket.planner.masks import all_of
from hocket.planner.placement.choosing import in_whole_segments, tightest_racks
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.queueing.kinds import Kinds, Marks
from hocket.planner.queueing.queue import Line, Queue
from hocket.planner.slots import Slots, as_array

DEPTH = 30  # borrowers of each line that are considered
STARTS_PER_CALL = 8


class _Queue(Queue):
    """Borrowers that are barred in different ways have different lines, so that none is hidden."""

    def _with(self, marks: Marks, request: Request) -> Request:
        return request

    def _line_by(self, marks: Marks, request: Request) -> Line:
        priority, size, rest = self.line_of(request)
        bars = marks.closed, len(marks.too_small), int(request.grace_s).bit_length()
        return priority, size, (rest, bars)


class Lender:
    """This one takes the tightest racks, as the plain policies do."""

    def __init__(self, slots: Slots, calendar: Calendar, scene: fit.Scene) -> None:
        self._slots, self._calendar, self._scene = slots, calendar, scene
        self.borrowers, self.queue = Borrowers(slots), _Queue(Kinds(calendar, scene))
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
        self._all_graces.forget(name)
        if request:
            self._all_graces.note(request)
        self.queue.discard(name)
        if request and placed:
            self._follow_running(request, placed)
        elif view.waiting:
            self.queue.add(view.waiting)

    def catch_up(self) -> None:
        """See `Queue.catch_up`."""
        self.queue.catch_up()

    def _follow_running(self, request: Request, placed: Placed) -> None:
        if (job := self.borrowers.running.get(request.name)) is None:
            job = Job(request, placed.placement, placed.started_s, placed.plan, placed.profile)
            self._adopt(job)
        job.request, job.started_s = request, placed.started_s
        self.graces.note(request, placed.started_s)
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
        for _ in range(STARTS_PER_CALL):
            if not (self.queue and (job := self._next(slack))):
                return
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

    def _next(self, slack: Slack) -> Job | None:
        slots, vacant = self._slots, self.borrowers.vacant()
        vacant_slots = self.borrowers.vacant_slots()
        most = max(int(vacant.sum()) * slots.width, int(vacant_slots.max()))
        return self._start_one(self._allowed(most, slack), vacant, vacant_slots)

    def _allowed(self, most: int, slack: Slack) -> list[Request]:
        """In order, the foremost that may start on so many accelerators."""
        front = self._front() if most else []
        sized = (it.up_to(min(most, self._allowance(it))) for it in front if it.fewest <= most)
        allowed = [
            each
            for each in sized
            if each.accelerators <= self._allowance(each) and slack.allows(each, self._now_s)
        ]
        return sorted(allowed, key=self._rank)

    def _front(self) -> list[Request]:
        return self.queue.front(DEPTH)

    def _rank(self, request: Request) -> tuple[float, ...]:
        return -request.priority, -request.accelerators, self.borrowers.held[request.tenant]

    def _allowance(self, request: Request) -> float:
        held = self.borrowers.held[request.tenant] + self.lent_elsewhere.get(request.tenant, 0)
        return self.limits.get(request.tenant, math.inf) - held

    def _start_one(self, jobs: list[Request], vacant: Flags, vacant_slots: Ints) -> Job | None:
        for request in jobs:
            is_open = self._open_to(request)
            if job := self._join(request, vacant_slots * (is_open & ~vacant)):
                return job
            offered = ByRack(self._slots, vacant & is_open)
            if (fitted := self._fitted(request, offered)) and (job := self._try(fitted, offered)):
                return job
        return None

    def _fitted(self, request: Request, offered: ByRack) -> Request | None:
        most = self._slots.most_for(request, offered.counts) * self._slots.width
        return request.up_to(most) if request.fewest <= most else None

    def _open_to(self, request: Request) -> Flags:
        """By server."""
        is_open = np.ones(len(self._slots.rack_of), np.bool_)
        closed = all_of(fit.bars(request, self._scene, "equipment"))
        is_open[as_array(self._slots.avoided(replace(request, too_small=closed)))] = False
        is_open[as_array(self.unlent)] = False
        if self._calendar.entries:
            is_open[as_array(self._calendar.closed_to(request, self._now_s))] = False
        return is_open

    def _join(self, request: Request, vacant_slots: Ints) -> Job | None:
        """The fullest of the part-used servers that has room."""
        if request.accelerators >= self._slots.width:
            return None
        if not len(roomy := np.flatnonzero(vacant_slots >= request.accelerators)):
            return None
        return self._start(request, [int(roomy[vacant_slots[roomy].argmin()])])

    def _try(self, request: Request, offered: ByRack) -> Job | None:
        slots, wanted = self._slots, self._slots.servers_for(request.accelerators)
        idle = in_whole_segments(list(offered), request.segment)
        if slots.is_split and wanted > offered.counts.max():
            island = slots.roomiest_island(np.array([len(own) for own in idle]))
            idle = [own if is_in else [] for own, is_in in zip(idle, island, strict=True)]
        if sum(map(len, idle)) < wanted:
            return None
        return self._start(request, tightest_racks(idle, wanted))

    def _placement(self, request: Request, servers: list[int]) -> Placement:
        holders = self.borrowers.holder[servers[0]]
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
        self._price(job, job.started_s)

    def _price(self, job: Job, saved_s: float) -> None:
        self.borrowers.note(job.request.name, saved_s=saved_s)

    def _end(self, job: Job, ended: Ended | None) -> None:
        self.borrowers.remove(job)
        self.graces.forget(job.request.name)

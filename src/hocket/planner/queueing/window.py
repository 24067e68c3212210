"""The waiting jobs that are considered: the first few of each size, near the front of the queue."""

import math
from collections import Counter
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from itertools import islice

from hocket.model.job import Request
from hocket.model.planning import Waiting
from hocket.planner.compiled import Floats, Ints
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.network.features import Features
from hocket.planner.placement.placer import Placer, Shape
from hocket.planner.queueing.fairness import Fairness, Ticket
from hocket.planner.slots import Slots

SCANNED = 1000  # jobs at the front of the queue
SEARCH_S = 5.0  # how often the rest is searched for jobs that fit in one server
OF_ONE_SIZE = 100
FLOOD = 50  # waiting jobs that all have room, and are started in order with little search
STALE_S = 900.0  # what is believed of a waiting job is worked out again this often


@dataclass(eq=False, slots=True)
class Entry:
    request: Request
    ticket: Ticket
    servers: int
    seen_s: float  # when it came into the window
    has_room: bool = False  # other jobs are leaving for it
    why: Waiting | None = None
    retry: tuple[object, float] = (None, 0.0)  # while holes are as they were, not before then
    reserving_since_s: float = math.inf
    lent: set[int] = field(default_factory=set)  # servers kept for it that others borrowed
    stops_tried_s: float = -math.inf
    believed_s: float = -math.inf  # when the following were worked out
    job: Features | None = None
    shape: Shape | None = None
    run_times_s: Floats | None = None

    @property
    def is_due(self) -> bool:
        return self.ticket.urgency > 1


class Window:
    def __init__(
        self, slots: Slots, estimator: Estimator, placer: Placer, fairness: Fairness
    ) -> None:
        self.slots, self.placer, self._estimator = slots, placer, estimator
        self._fairness = fairness
        self._by_name: dict[str, Entry] = {}
        self.entries: list[Entry] = []  # in the order of the queue
        self.now_s, self._searched_s = 0.0, -math.inf
        self._found: set[str] = set()  # by the last search
        self.room_for_all = False
        self.flooded = False
        self.effort = 0  # spent on the present choice, as the selector counts it

    def look(self, waiting: Iterable[Request], rooms: Container[str], now_s: float) -> None:
        """Choose the jobs to consider, and find which of them are due."""
        self.now_s, self.entries = now_s, []
        sizes: Counter[tuple[int, int]] = Counter()
        slots, waiting = self.slots, iter(waiting)
        front = list(islice(waiting, SCANNED))
        for request in front + self._small_enough(waiting):
            sizes[request.priority, request.accelerators] += 1
            if sizes[request.priority, request.accelerators] <= OF_ONE_SIZE:
                self.entries.append(entry := self._entry(request))
                entry.has_room = request.name in rooms
        self.room_for_all = sum(each.accelerators for each in front) <= slots.room * slots.width
        self.flooded = self.room_for_all and len(front) >= (1 if self.flooded else FLOOD)
        if not self.flooded:
            oldest_first = sorted(self.entries, key=lambda entry: entry.ticket.since_s)
            self._fairness.review((entry.request.name, entry.ticket) for entry in oldest_first)

    def get(self, name: str) -> Entry | None:
        return self._by_name.get(name)

    def forget(self, name: str) -> None:
        if (entry := self._by_name.pop(name, None)) in self.entries:
            self.entries.remove(entry)
            if name in self._found:  # there may be more where it came from
                self._searched_s = -math.inf

    def reconsider(self) -> None:
        for entry in self._by_name.values():
            entry.job, entry.retry = None, (None, 0.0)

    def features(self, entry: Entry) -> Features:
        if entry.job is None or abs(self.now_s - entry.believed_s) > STALE_S:
            entry.job, entry.believed_s = self._estimator.features(entry.request), self.now_s
            entry.shape = entry.run_times_s = None
            self.effort += 120
        return entry.job

    def shape(self, entry: Entry) -> Shape:
        job = self.features(entry)
        if entry.shape is None:
            self.effort += 20 if self.placer.knows_shape(job) else 300 + 2 * job.servers
            entry.shape = self.placer.shape(job)
        return entry.shape

    def run_times_s(self, entry: Entry) -> Floats:
        """Times that the job may well still run for."""
        if entry.run_times_s is None:
            left_s = self._estimator.samples_s(entry.request) - entry.request.ran_s
            entry.run_times_s = left_s[left_s > 0]
        return entry.run_times_s

    def avoided(self, entry: Entry) -> set[int]:
        """The servers that a job must keep off. None, if it could not run without them."""
        avoid = entry.request.avoid
        return set(avoid) if avoid and entry.servers + len(avoid) <= self.slots.largest else set()

    def offered(self, entry: Entry, idle: Ints) -> Ints:
        """By rack, how many of so many idle servers a job may take."""
        if avoided := self.avoided(entry):
            return idle.clip(max=[len(servers) for servers in self.slots.idle_but(avoided)])
        return idle

    def _small_enough(self, behind: Iterable[Request]) -> list[Request]:
        """Jobs from further back that one server has room for now. They are looked for seldom."""
        slots = self.slots
        if slots.free_accelerators == 0 or abs(self.now_s - self._searched_s) < SEARCH_S:
            return []
        fitting = (
            r for r in behind if r.accelerators <= slots.width and slots.fits(r.accelerators)
        )
        found = list(islice(fitting, OF_ONE_SIZE))
        self._searched_s, self._found = self.now_s, {request.name for request in found}
        return found

    def _entry(self, request: Request) -> Entry:
        if (entry := self._by_name.get(request.name)) is None:
            servers = -(-request.accelerators // self.slots.width)
            ticket = self._fairness.tickets[request.name]
            entry = self._by_name[request.name] = Entry(request, ticket, servers, self.now_s)
        elif entry.request is not request:
            entry.request, entry.job = request, None
        return entry

"""What bars servers to jobs, worked out once for each kind of job.

A job's *marks* follow from the calendar, the time, the servers' equipment and loans. Jobs of one
*kind* always have the same. So a change only puts kinds in doubt. Whoever reads a job gets its
marks as they are now, and `take_changed` names the other jobs, a bounded number in each round.
"""

import heapq
import math
from dataclasses import dataclass, field
from itertools import count, islice
from typing import NamedTuple

from msgspec.structs import replace

from hocket.model import fit
from hocket.model.job import Request
from hocket.model.server_set import NONE, ServerSet
from hocket.planner.lending.recall import Recall, Spared
from hocket.planner.masks import all_of
from hocket.planner.name_order import NameOrder
from hocket.planner.queueing.calendar import Calendar

KINDS_A_ROUND = 2_000  # this and the next take about 0.05 s each
JOBS_A_ROUND = 6_000
OUTDATED_KEPT = 256  # looks


class Marks(NamedTuple):
    """The fields of a request that a planner fills in."""

    closed: ServerSet = NONE
    reserved: bool = False
    too_small: ServerSet = NONE

    def on(self, request: Request) -> Request:
        if (request.closed, request.reserved, request.too_small) == self:
            return request
        return replace(
            request, closed=self.closed, reserved=self.reserved, too_small=self.too_small
        )


UNMARKED = Marks()


@dataclass(eq=False, slots=True)
class _Kind:
    key: object
    example: Request
    jobs: dict[str, None] = field(default_factory=dict)
    marks: Marks = UNMARKED
    until_s: float = -math.inf  # when its phase ends


class Kinds:
    """With no `scene`, equipment bars nothing."""

    def __init__(self, calendar: Calendar, scene: fit.Scene | None = None) -> None:
        self._calendar, self._scene = calendar, scene
        self.name_order: NameOrder | None = None  # its owner sets this
        self.recall: Recall | None = None  # likewise, if the jobs are owners that wait
        self._kinds: dict[object, _Kind] = {}
        self._kind_of: dict[str, _Kind] = {}
        self._all: dict[_Kind, None] = {}
        self._with_needs: dict[_Kind, None] = {}  # to which equipment matters
        self._sorting: dict[_Kind, None] = {}  # to which it matters which servers are usable
        self._sparing: dict[_Kind, None] = {}  # likewise, which are lent
        self._doubted: dict[_Kind, None] = {}
        self._changed: dict[_Kind, None] = {}  # whose jobs have yet to be named
        self._naming: list[str] = []  # the rest of one such kind's, the last first
        self._looks: list[tuple[float, int, _Kind]] = []  # a heap of `until_s`, some outdated
        self._look_numbers = count()

    @property
    def is_behind(self) -> bool:
        """Whether `take_changed` has more to do."""
        return bool(self._doubted or self._changed or self._naming or self._has_a_look_due())

    def add(self, request: Request) -> Marks:
        """Or changes a job's request."""
        key, name = self._key(request), request.name
        if (kind := self._kinds.get(key)) is None or name not in kind.jobs:
            self.discard(name)
            kind = self._kind_of[name] = kind or self._new_kind(key, request)
            kind.jobs[name] = None
        return self.marks(name)

    def discard(self, name: str) -> None:
        if (kind := self._kind_of.pop(name, None)) is None:
            return
        del kind.jobs[name]
        if not kind.jobs:
            del self._kinds[kind.key]
            for each in self._all, self._with_needs, self._sorting, self._doubted, self._changed:
                each.pop(kind, None)
            self._sparing.pop(kind, None)
            kind.until_s = math.inf

    def marks(self, name: str) -> Marks:
        kind = self._kind_of[name]
        if kind in self._doubted or kind.until_s <= self._calendar.now_s:
            self._review(kind)
        return kind.marks

    def doubt_all(self) -> None:
        """The calendar has changed. Kinds that were in doubt keep their turn."""
        self._doubted.update(self._all)

    def doubt_needs(self, are_resized: bool) -> None:
        """Servers have come or gone, or else `are_resized`."""
        self._doubted.update(self._sorting)
        self._doubted.update(self._with_needs if are_resized else {})

    def follow_loans(self) -> None:
        are_some, are_all = self.recall.catch_up() if self.recall else (False, False)
        self._doubted.update(self._all if are_all else self._sparing if are_some else {})

    def take_changed(self) -> list[str]:
        """Some of the jobs whose marks have changed since they were added or last named."""
        for _ in range(KINDS_A_ROUND):
            if not self._has_a_look_due():
                break
            until_s, _, kind = heapq.heappop(self._looks)
            if kind.until_s == until_s:
                self._doubted[kind] = None
        for kind in list(islice(self._doubted, KINDS_A_ROUND)):
            self._review(kind)
        for kind in list(islice(self._changed, JOBS_A_ROUND)):
            if len(self._naming) >= JOBS_A_ROUND:
                break
            self._naming += reversed(kind.jobs)
            del self._changed[kind]
        names = self._naming[: -JOBS_A_ROUND - 1 : -1]
        del self._naming[-JOBS_A_ROUND:]
        return list(filter(self._kind_of.__contains__, names))

    def _has_a_look_due(self) -> bool:
        return bool(self._looks) and self._looks[0][0] <= self._calendar.now_s

    def _key(self, job: Request) -> object:
        needs = job.cores, job.memory_gib, job.needs_runtime
        shape = job.sorted_ranks and (job.accelerators, job.fewest, job.segment, job.exclude)
        loans = self.recall and self.recall.kind_of(job)
        return self._calendar.kind_of(job), self._scene and needs, shape, loans

    def _new_kind(self, key: object, request: Request) -> _Kind:
        kind = self._kinds[key] = _Kind(key, request)
        self._all[kind] = None
        if self._scene and fit.depends_on(request, "equipment"):
            self._with_needs[kind] = None
        if self.name_order and self.name_order.bears_on(request):
            self._sorting[kind] = None
        self._review(kind)
        return kind

    def _review(self, kind: _Kind) -> None:
        calendar, job = self._calendar, kind.example
        self._doubted.pop(kind, None)
        turn_s = calendar.next_turn_s(job)
        spared = self.recall.spared_by(job, turn_s) if self.recall else Spared()
        if spared.is_fickle:
            self._sparing[kind] = None
        else:
            self._sparing.pop(kind, None)
        closed = calendar.closed_to(job, calendar.now_s) | spared.closed
        marks = Marks(closed, calendar.is_reserved(job), self._unfit(kind) | spared.unfit)
        if marks != kind.marks:
            kind.marks = marks
            if kind.jobs:
                self._changed[kind] = None
        if (until_s := min(turn_s, spared.until_s)) != kind.until_s:
            kind.until_s = until_s
            self._look_again(kind)

    def _unfit(self, kind: _Kind) -> ServerSet:
        unfit = NONE
        if self._scene and kind in self._with_needs:
            unfit = all_of(fit.bars(kind.example, self._scene, "equipment"))
        if self.name_order and kind in self._sorting:
            unfit = self.name_order.with_strays(kind.example, unfit)
        return unfit

    def _look_again(self, kind: _Kind) -> None:
        if kind.until_s < math.inf:
            heapq.heappush(self._looks, (kind.until_s, next(self._look_numbers), kind))
        if len(self._looks) > 2 * len(self._kinds) + OUTDATED_KEPT:
            live = {look[2]: look for look in self._looks if look[0] == look[2].until_s}
            self._looks = list(live.values())
            heapq.heapify(self._looks)

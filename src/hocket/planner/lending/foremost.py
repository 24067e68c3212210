"""The borrowers' queue, and its front as one call's starts change it."""

import heapq
from bisect import insort
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from itertools import groupby
from operator import itemgetter

from hocket.model.job import Request
from hocket.planner.queueing.kinds import Marks
from hocket.planner.queueing.queue import Line, Queue, UsersLine

DEPTH = 30  # borrowers of each line that are considered

Rank = tuple[float, ...]
_Ranked = tuple[Rank, object, Request]  # with its place in the queue


class BorrowersQueue(Queue):
    """Borrowers that are barred in different ways have different lines, so that none is hidden."""

    def _with(self, marks: Marks, request: Request) -> Request:
        return request

    def _line_by(self, marks: Marks, request: Request) -> Line:
        priority, size, rest, _ = self.line_of(request)
        bars = marks.closed, len(marks.too_small), int(request.grace_s).bit_length()
        return priority, size, (rest, bars), b""


class Foremost:
    """Starts only use room up. So a borrower that cannot start is left out for the whole call."""

    def __init__(
        self,
        queue: BorrowersQueue,
        rank: Callable[[Request], Rank],
        held: Mapping[str, int],
    ) -> None:
        self._queue, self._rank, self._held = queue, rank, held
        self._ranked: list[_Ranked] = []  # in order
        self._ranged: list[Request] = []  # whose rank depends on the room that is left
        self._line_of: dict[str, UsersLine] = {}
        self._out: set[str] = set()  # that have yet to be taken from those lists
        for request in queue.front(DEPTH):
            self._add(request)
        self._depths = Counter(self._line_of.values())

    def in_order(
        self, sized: Callable[[Request], Request | None]
    ) -> Iterator[tuple[Rank, Request]]:
        """By rank, and then by what their tenants hold. `sized` gives none that may not start."""
        if out := self._out:
            self._ranked = [it for it in self._ranked if it[-1].name not in out]
            self._ranged, self._out = [it for it in self._ranged if it.name not in out], set()
        ranged = sorted(map(self._with_rank, filter(None, map(sized, self._ranged))))
        ranked = heapq.merge(self._ranked, ranged) if ranged else self._ranked
        for rank, alike in groupby(ranked, itemgetter(0)):
            for *_, request in sorted(alike, key=lambda it: self._held[it[-1].tenant]):
                if sized(request):
                    yield rank, request
                else:
                    self.leave_out(request.name)

    def leave_out(self, name: str) -> None:
        self._out.add(name)

    def started(self, name: str) -> None:
        """It has left the queue, so the next of its line moves up."""
        line = self._line_of.pop(name)
        self.leave_out(name)
        if behind := self._queue.in_line(line, self._depths[line] - 1):
            self._add(behind)
        else:
            self._depths[line] -= 1

    def _add(self, request: Request) -> None:
        self._line_of[request.name] = self._queue.line_with(request)
        if request.min_accelerators:
            self._ranged.append(request)
        else:
            insort(self._ranked, self._with_rank(request))

    def _with_rank(self, request: Request) -> _Ranked:
        return self._rank(request), self._queue.place(request), request

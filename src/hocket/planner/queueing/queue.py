"""The jobs that wait, in order: by priority, then by submission.

They are kept in *lines* of jobs that differ only in their place, so that the few at the front of
each line stand for a queue of any length.
"""

import heapq
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Container, Iterator
from itertools import count

from hocket.model.job import Request

LONGEST_FRONT = 4096  # jobs

_Place = tuple[int, float, int, int, str]  # -priority, submit time, number, arrival, and name
_Line = tuple[int, int, str]  # a priority, a size, and a tenant if it has a quota


class Queue:
    def __init__(self) -> None:
        self._jobs: dict[str, tuple[_Place, Request]] = {}
        self._lines: dict[_Line, list[_Place]] = {}
        self._apart: Container[str] = ()
        self._arrivals = count()
        self.accelerators = 0  # that all of them ask for

    def __len__(self) -> int:
        return len(self._jobs)

    def __iter__(self) -> Iterator[Request]:
        return (self._jobs[place[-1]][1] for place in heapq.merge(*self._lines.values()))

    def front(self, depth: int) -> list[Request]:
        """The first jobs of every line, in order.

        Any user can open thousands of lines. Where the front would then be too long, lines that
        differ only in priority count as one, and each has an equal part of it.
        """
        lines = list(self._lines.values())
        if sum(min(depth, len(line)) for line in lines) > LONGEST_FRONT:
            alike = defaultdict[tuple[int, str], list[_Place]](list)
            for (_, size, tenant), line in self._lines.items():
                alike[size, tenant] += line[:depth]
            depth = max(1, LONGEST_FRONT // len(alike))
            lines = [heapq.nsmallest(depth, places) for places in alike.values()]
        places = sorted(place for line in lines for place in line[:depth])
        return [self._jobs[place[-1]][1] for place in places]

    def get(self, name: str) -> Request | None:
        return self._jobs[name][1] if name in self._jobs else None

    def add(self, request: Request) -> None:
        """Or change a waiting job's request."""
        name = request.name
        arrival = self._jobs[name][0][3] if name in self._jobs else next(self._arrivals)
        self.discard(name)
        place = -request.priority, request.submit_s, request.number, arrival, name
        self._jobs[name] = place, request
        self.accelerators += request.accelerators
        insort(self._lines.setdefault(self._line_of(request), []), place)

    def discard(self, name: str) -> None:
        if name in self._jobs:
            place, request = self._jobs.pop(name)
            self.accelerators -= request.accelerators
            line = self._lines[key := self._line_of(request)]
            del line[bisect_left(line, place)]
            if not line:
                del self._lines[key]

    def set_apart(self, tenants: Container[str]) -> None:
        """Give these lines of their own, so that jobs that wait for a quota hide no others."""
        self._apart, self._lines = tenants, {}
        for place, request in sorted(self._jobs.values(), key=lambda job: job[0]):
            self._lines.setdefault(self._line_of(request), []).append(place)

    def _line_of(self, request: Request) -> _Line:
        tenant = request.tenant if request.tenant in self._apart else ""
        if request.exclude:  # it may wait while there is room, so it must hide only its user's like
            return 0, request.accelerators.bit_length(), f"{tenant} {request.owner}"
        return request.priority, request.accelerators, tenant

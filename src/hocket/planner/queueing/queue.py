"""The jobs that wait, in order: by priority, then by submission.

They are kept in *lines* of jobs that differ only in their place, so that the few at the front of
each line stand for a queue of any length. Under fair share each user has lines of their own.
"""

import heapq
from bisect import bisect_left, insort
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterator
from itertools import count

from hocket.model.job import Request

LONGEST_FRONT = 4096  # jobs

_Place = tuple[int, float, int, int, str]  # -priority, submit time, number, arrival, and name
_Line = tuple[int, int, str]  # a priority, a size, and any segment and tenant with a quota
User = tuple[str, str]  # a tenant, and a user's name
EVERYBODY: User = "", ""


def user_of(request: Request) -> User:
    return request.tenant, request.user


class Queue:
    def __init__(self) -> None:
        self._jobs: dict[str, tuple[_Place, Request]] = {}
        self._lines: dict[User, dict[_Line, list[_Place]]] = {}
        self._fronts: dict[User, tuple[int, int, list[Request]]] = {}  # until the lines change
        self._is_split = False
        self._apart: Container[str] = ()
        self._arrivals = count()
        self.accelerators = 0  # that all of them ask for
        self.by_tenant = Counter[str]()  # the same

    def __len__(self) -> int:
        return len(self._jobs)

    def __iter__(self) -> Iterator[Request]:
        lines = (line for own in self._lines.values() for line in own.values())
        return (self._jobs[place[-1]][1] for place in heapq.merge(*lines))

    @property
    def users(self) -> Collection[User]:
        return self._lines.keys()

    @property
    def names(self) -> Collection[str]:
        return self._jobs.keys()

    def place(self, request: Request) -> _Place:
        return self._jobs[request.name][0]

    def front(self, depth: int, most: int = LONGEST_FRONT, user: User = EVERYBODY) -> list[Request]:
        if self._fronts.get(user, ())[:2] != (depth, most):
            self._fronts[user] = depth, most, self._front(depth, most, self._lines.get(user, {}))
        return self._fronts[user][2]

    def _front(self, depth: int, most: int, own: dict[_Line, list[_Place]]) -> list[Request]:
        """The first jobs of every line, in order.

        Any user can open thousands of lines. Where the front would then be too long, lines that
        differ only in priority count as one, and each has an equal part of it.
        """
        lines = list(own.values())
        if sum(min(depth, len(line)) for line in lines) > most:
            alike = defaultdict[tuple[int, str], list[_Place]](list)
            for (_, size, tenant), line in own.items():
                alike[size, tenant] += line[:depth]
            depth = max(1, most // len(alike))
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
        self.by_tenant[request.tenant] += request.accelerators
        self._enter(place, request)

    def discard(self, name: str) -> None:
        if name in self._jobs:
            place, request = self._jobs.pop(name)
            self.accelerators -= request.accelerators
            self.by_tenant[request.tenant] -= request.accelerators
            own = self._lines[user := self._changed(request)]
            line = own[key := self.line_of(request)]
            del line[bisect_left(line, place)]
            if not line:
                del own[key]
            if not own:
                del self._lines[user]

    def set_apart(self, tenants: Container[str]) -> None:
        """Give these lines of their own, so that jobs that wait for a quota hide no others."""
        self._apart = tenants
        self.split_by_user(self._is_split)

    def split_by_user(self, is_split: bool) -> None:
        self._is_split, self._lines, self._fronts = is_split, {}, {}
        for place, request in sorted(self._jobs.values(), key=lambda job: job[0]):
            self._enter(place, request)

    def _enter(self, place: _Place, request: Request) -> None:
        own = self._lines.setdefault(self._changed(request), {})
        insort(own.setdefault(self.line_of(request), []), place)

    def _changed(self, request: Request) -> User:
        """Whose lines a job is in, whose front is now out of date."""
        self._fronts.pop(user := user_of(request) if self._is_split else EVERYBODY, None)
        return user

    def line_of(self, request: Request) -> _Line:
        tenant = request.tenant if request.tenant in self._apart else ""
        if request.segment > 1:
            tenant += f" {request.segment}"
        if request.closed or request.reserved:
            tenant += f" {hash(request.closed)} {request.reserved}"
        if request.min_accelerators:  # its least size says whether it could fit
            tenant += f" to {request.accelerators.bit_length()}"
        if request.exclude or request.too_small:
            # It may wait beside room, so it must hide only its user's like.
            whose = f"{tenant} {request.owner} {len(request.too_small)}"
            size = -request.fewest.bit_length() if request.exclude else request.fewest
            return 0, size, whose
        return request.priority, request.fewest, tenant

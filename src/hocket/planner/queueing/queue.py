"""The jobs that wait, in order: by priority, then by submission.

They are kept in *lines* of jobs that differ only in their place, so that the few at the front of
each line stand for a queue of any length. Under fair share each user has lines of their own.

A job's line depends on its marks: see `kinds`. When many change at once, a bounded number of jobs
move in each round. A job that is read has its present marks, whichever line it is still in.
"""

import heapq
import math
from bisect import bisect_left, insort
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import count, islice

from hocket.model.job import Request
from hocket.model.server_set import count_of
from hocket.planner.queueing.kinds import JOBS_A_ROUND, Kinds, Marks

LONGEST_FRONT = 4096  # jobs
UNSURE_S = 60.0  # for so long at most, jobs that have yet to move hold others back
VARIANTS = 4  # see `_worth_a_look`
FRONTS_KEPT = 4  # of one user, by their depth and length
EDITS_IN_PLACE = 64  # of a line between two readings; after more it is sorted anew

Place = tuple[int, float, int, int, str]  # -priority, submit time, number, arrival, and name
# A priority, a size, whatever else sets its jobs apart, and the mask of their closed servers.
# Of two lines that differ only in that mask, one has all the servers closed that the other has.
Line = tuple[int, int, object, bytes]
User = tuple[str, str]  # a tenant, and a user's name
EVERYBODY: User = "", ""
UsersLine = tuple[User, Line]


def user_of(request: Request) -> User:
    return request.tenant, request.user


@dataclass(eq=False, slots=True)
class _Line:
    user: User
    key: Line
    places: dict[str, Place] = field(default_factory=dict)
    _sorted: list[Place] | None = None
    _edits: int = 0

    def in_order(self) -> list[Place]:
        if self._sorted is None:
            self._sorted = sorted(self.places.values())
        self._edits = 0
        return self._sorted

    def add(self, place: Place) -> None:
        self.places[place[-1]] = place
        if (places := self._edited()) is not None:
            insort(places, place)

    def remove(self, place: Place) -> None:
        del self.places[place[-1]]
        if (places := self._edited()) is not None:
            del places[bisect_left(places, place)]

    def _edited(self) -> list[Place] | None:
        """An edit in place moves the rest of the line."""
        self._edits += 1
        if self._edits > EDITS_IN_PLACE:
            self._sorted = None
        return self._sorted


@dataclass(eq=False, slots=True)
class _Waiting:
    place: Place
    request: Request
    marks: Marks
    line: _Line


class Queue:
    def __init__(self, kinds: Kinds) -> None:
        self.kinds = kinds
        self._jobs: dict[str, _Waiting] = {}
        self._lines: dict[User, dict[Line, _Line]] = {}
        self._fronts: dict[User, dict[tuple[int, int], list[Request]]] = {}  # until lines change
        self._is_split = False
        self._apart: Container[str] = ()
        self._arrivals = count()
        self._astray: dict[str, None] = {}  # jobs that may belong in another line
        self._behind_since_s, self._is_unsure = math.inf, False
        self._remarked: dict[str, None] = {}  # since the last `catch_up`
        self.changes = 0  # that may alter a front
        self.with_reservations = 0  # jobs that name one
        self.accelerators = 0  # that all of them ask for
        self.by_tenant = Counter[str]()  # the same

    def __len__(self) -> int:
        return len(self._jobs)

    def __iter__(self) -> Iterator[Request]:
        lines = (line.in_order() for own in self._lines.values() for line in own.values())
        return (self._read(place[-1]) for place in heapq.merge(*lines))

    @property
    def is_behind(self) -> bool:
        """Whether `catch_up` has more to do."""
        return bool(self._astray) or self.kinds.is_behind

    @property
    def users(self) -> Collection[User]:
        return self._lines.keys()

    @property
    def names(self) -> Collection[str]:
        return self._jobs.keys()

    def place(self, request: Request) -> Place:
        return self._jobs[request.name].place

    def judge_its_front(self, now_s: float) -> bool:
        """After `catch_up`, in a round that decides. Returns whether a job may be hidden."""
        self._behind_since_s = min(self._behind_since_s, now_s) if self.is_behind else math.inf
        self._is_unsure = self._behind_since_s <= now_s < self._behind_since_s + UNSURE_S
        return self._is_unsure

    def least_priority(self, front: Iterable[Request]) -> float:
        """That may start, since none goes before a higher one that may be hidden behind these."""
        jobs = (self._jobs[job.name] for job in front) if self._is_unsure else ()
        return max(
            (it.request.priority for it in jobs if len(it.line.places) > 1), default=-math.inf
        )

    def line_with(self, request: Request) -> UsersLine:
        line = self._jobs[request.name].line
        return line.user, line.key

    def in_line(self, line: UsersLine, place: int) -> Request | None:
        """The job that has so many before it."""
        own = self._lines.get(line[0], {}).get(line[1])
        return self._read(own.in_order()[place][-1]) if own and place < len(own.places) else None

    def front(self, depth: int, most: int = LONGEST_FRONT, user: User = EVERYBODY) -> list[Request]:
        """It is the very same list until the user's lines change."""
        if (front := self._fronts.get(user, {}).get((depth, most))) is None:
            front = self._front(depth, most, self._lines.get(user, {}))
            if len(known := self._fronts.setdefault(user, {})) >= FRONTS_KEPT:
                del known[next(iter(known))]
            known[depth, most] = front
        return front

    def _front(self, depth: int, most: int, own: dict[Line, _Line]) -> list[Request]:
        """The first jobs of every line, in order.

        Any user can open thousands of lines. Where the front would then be too long, lines that
        differ only in priority count as one, and each has an equal part of it.
        """
        keys = _worth_a_look(own)
        lines = [own[key].in_order() for key in keys]
        if sum(min(depth, len(line)) for line in lines) > most:
            alike = defaultdict[object, list[Place]](list)
            for key, line in zip(keys, lines, strict=True):
                alike[key[1:]] += line[:depth]
            depth = max(1, most // len(alike))
            lines = list(map(sorted, alike.values()))
        places = sorted(place for line in lines for place in line[:depth])
        return [self._read(place[-1]) for place in places]

    def get(self, name: str) -> Request | None:
        return self._read(name) if name in self._jobs else None

    def has(self, request: Request) -> bool:
        """Whether a job waits with this request, whatever its marks."""
        job = self._jobs.get(request.name)
        return job is not None and self._with(job.marks, request) == job.request

    def add(self, request: Request) -> None:
        """Or change a waiting job's request."""
        name = request.name
        arrival = self._jobs[name].place[3] if name in self._jobs else next(self._arrivals)
        self.discard(name)
        place = -request.priority, request.submit_s, request.number, arrival, name
        request = self._with(marks := self.kinds.add(request), request)
        self._jobs[name] = _Waiting(place, request, marks, line := self._line_for(request, marks))
        self.with_reservations += bool(request.reservation)
        self.accelerators += request.accelerators
        self.by_tenant[request.tenant] += request.accelerators
        line.add(place)

    def discard(self, name: str) -> None:
        if job := self._jobs.pop(name, None):
            self.kinds.discard(name)
            self.with_reservations -= bool(job.request.reservation)
            self.accelerators -= job.request.accelerators
            self.by_tenant[job.request.tenant] -= job.request.accelerators
            self._leave(job.line, job.place)

    def catch_up(self, watched: Iterable[str] = ()) -> list[str]:
        """Moves some jobs to their lines. Returns those that have new marks, with any of these."""
        if is_stale := self.kinds.is_behind:
            self._astray.update(dict.fromkeys(self.kinds.take_changed()))
            for name in watched:
                self.get(name)
        self._move_some()
        if is_stale and self.is_behind:  # a front may have jobs that it has not come to
            self._fronts.clear()
            self.changes += 1
        remarked, self._remarked = self._remarked, {}
        return list(filter(self._jobs.__contains__, remarked))

    def set_apart(self, tenants: Container[str]) -> None:
        """Give these lines of their own, so that jobs that wait for a quota hide no others."""
        self._apart = tenants
        self.split_by_user(self._is_split)

    def split_by_user(self, is_split: bool) -> None:
        self._is_split = is_split
        self._astray.update(dict.fromkeys(self._jobs))
        self._move_some()

    def _move_some(self) -> None:
        for name in list(islice(self._astray, JOBS_A_ROUND)):
            del self._astray[name]
            if job := self._jobs.get(name):
                old, job.line = job.line, self._line_for(self._read(name), job.marks)
                if job.line is not old:
                    job.line.add(job.place)
                    self._leave(old, job.place)

    def _read(self, name: str) -> Request:
        job, marks = self._jobs[name], self.kinds.marks(name)
        if marks is not job.marks:
            job.request, job.marks = self._with(marks, job.request), marks
            self._remarked[name] = None
            self._outdate(job.line.user)
        return job.request

    def _line_for(self, request: Request, marks: Marks) -> _Line:
        self._outdate(user := user_of(request) if self._is_split else EVERYBODY)
        own, key = self._lines.setdefault(user, {}), self._line_by(marks, request)
        return own.get(key) or own.setdefault(key, _Line(user, key))

    def _leave(self, line: _Line, place: Place) -> None:
        self._outdate(line.user)
        line.remove(place)
        if not line.places:
            del self._lines[line.user][line.key]
            if not self._lines[line.user]:
                del self._lines[line.user]

    def _outdate(self, user: User) -> None:
        self._fronts.pop(user, None)
        self.changes += 1

    def _with(self, marks: Marks, request: Request) -> Request:
        return marks.on(request)

    def _line_by(self, marks: Marks, request: Request) -> Line:
        return self.line_of(request)

    def line_of(self, request: Request) -> Line:
        tenant = request.tenant if request.tenant in self._apart else ""
        # The least size of a job with a range says whether it could fit.
        largest = request.min_accelerators and request.accelerators.bit_length()
        closed, within = own_masks(request)
        rest = tenant, request.segment, within, largest
        if request.exclude or request.too_small.mask:
            # It may wait beside room, so it must hide only its user's like.
            size = -request.fewest.bit_length() if request.exclude else request.fewest
            return 0, size, (rest, request.owner, len(request.too_small)), closed
        return request.priority, request.fewest, rest, closed


def own_masks(request: Request) -> tuple[bytes, bytes | None]:
    """For the end of a `Line`, and for its rest: a reservation closes quite other servers."""
    return (b"", request.closed.mask) if request.reserved else (request.closed.mask, None)


def _worth_a_look(lines: dict[Line, _Line]) -> Collection[Line]:
    """A long calendar may close other servers to each time limit, and so split a line 64 times.

    After the first few, one of those counts only if it has more servers open than all before it.
    """
    alike = defaultdict[object, list[Line]](list)
    for key in lines:
        alike[key[:3]].append(key)
    kept = []
    for variants in alike.values():
        if len(variants) <= VARIANTS:
            kept += variants
            continue
        fewest = math.inf
        for number, key in enumerate(sorted(variants, key=lambda it: lines[it].in_order()[0])):
            closed = count_of(key[3])
            if number < VARIANTS or closed < fewest:
                kept.append(key)
                fewest = min(fewest, closed)
    return kept

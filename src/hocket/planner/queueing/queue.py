"""The jobs that wait, in the order they are owed: by priority, then by arrival."""

from collections import OrderedDict
from collections.abc import Iterator
from itertools import chain, islice, takewhile

from hocket.model.job import Request

_Level = int  # twice the priority, and one more for a job that has come back


class Queue:
    def __init__(self) -> None:
        self._levels: dict[_Level, OrderedDict[str, Request]] = {}
        self._level_of: dict[str, _Level] = {}

    def __len__(self) -> int:
        return len(self._level_of)

    def __iter__(self) -> Iterator[Request]:
        levels = sorted(self._levels, reverse=True)
        return chain.from_iterable(self._levels[level].values() for level in levels)

    def get(self, name: str) -> Request | None:
        level = self._level_of.get(name)
        return None if level is None else self._levels[level][name]

    def add(self, request: Request) -> None:
        """Add a job behind its equals, or change a waiting job's request in place.

        A job older than all of its equals has had its turn and come back, and goes before them.
        """
        equals = self._levels.get(2 * request.priority)
        returning = equals is not None and request.submit_s < next(iter(equals.values())).submit_s
        level = self._level_of.setdefault(request.name, 2 * request.priority + returning)
        jobs = self._levels.setdefault(level, OrderedDict())
        is_new, jobs[request.name] = request.name not in jobs, request
        if is_new and request.ran_s:  # it was stopped, and keeps its place
            behind = islice(reversed(jobs.values()), 1, None)
            for other in [*takewhile(lambda each: each.submit_s > request.submit_s, behind)][::-1]:
                jobs.move_to_end(other.name)

    def discard(self, name: str) -> None:
        if (level := self._level_of.pop(name, None)) is not None:
            del self._levels[level][name]
            if not self._levels[level]:
                del self._levels[level]

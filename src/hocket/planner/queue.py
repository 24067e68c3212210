"""The jobs that wait, in the order they are owed: by priority, then by arrival."""

from collections.abc import Iterator
from itertools import chain

from hocket.model.job import Request


class Queue:
    def __init__(self) -> None:
        self._by_priority: dict[int, dict[str, Request]] = {}
        self._priority_of: dict[str, int] = {}

    def __len__(self) -> int:
        return len(self._priority_of)

    def __iter__(self) -> Iterator[Request]:
        priorities = sorted(self._by_priority, reverse=True)
        return chain.from_iterable(self._by_priority[level].values() for level in priorities)

    def get(self, name: str) -> Request | None:
        level = self._priority_of.get(name)
        return None if level is None else self._by_priority[level][name]

    def add(self, request: Request) -> None:
        """Add a job behind its equals, or change a waiting job's request in place."""
        self._by_priority.setdefault(request.priority, {})[request.name] = request
        self._priority_of[request.name] = request.priority

    def discard(self, name: str) -> None:
        if (level := self._priority_of.pop(name, None)) is not None:
            del self._by_priority[level][name]
            if not self._by_priority[level]:
                del self._by_priority[level]

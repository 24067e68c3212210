"""Each task's start and end by its server's record, and what its job's user had asked for."""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from bench.scale.records import Began, Ended, Observer
from bench.scale.users import Call
from hocket.model import api
from hocket.model.spec import JobSpec


@dataclass(slots=True)
class Task:
    began: Began
    ended_s: float = math.inf
    code: int | None = None


class Asked(NamedTuple):
    spec: JobSpec
    sent_s: float  # its first try


class Submissions(dict[str, Asked]):
    """By job. An element has its array's."""

    def __init__(self, calls: Iterable[Call[Any]]) -> None:
        first_s: dict[str, float] = {}
        for call in calls:
            if isinstance(call.given, api.Submission):
                sent_s = first_s.setdefault(call.given.key, call.sent_s)
                specs = (call.given.spec, *call.given.parts) if call.succeeded else ()
                for index, spec in enumerate(specs):
                    self[str(int(call.result.job) + index)] = Asked(spec, sent_s)

    def of(self, job: str) -> Asked | None:
        """None if its submission was never acknowledged."""
        return self.get(job.partition("_")[0])

    def borrows(self, job: str) -> bool:
        return bool((asked := self.of(job)) and asked.spec.borrow)


class Tasks:
    def __init__(self, observer: Observer) -> None:
        self._observer, self._read = observer, 0
        self._tasks: dict[tuple[int, str, int], Task] = {}

    def __iter__(self) -> Iterator[Task]:
        self.catch_up()
        return iter(self._tasks.values())

    def catch_up(self) -> None:
        self._observer.catch_up()
        for one in self._observer.records[self._read :]:
            if isinstance(one, Began):
                self._tasks[one.server, one.job, one.attempt] = Task(one)
            elif isinstance(one, Ended):
                task = self._tasks[one.server, one.job, one.attempt]
                task.ended_s, task.code = one.at_s, one.code
        self._read = len(self._observer.records)

    def alive(self, at_s: float) -> Iterator[Task]:
        return (task for task in self if task.began.at_s <= at_s < task.ended_s)

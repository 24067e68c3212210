"""Jobs by state and number, so that a page costs only what it shows."""

from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain, product
from typing import Any, Literal, TypeVar

from hocket.model.api import FINISHED, STATES_NAMED, JobState, StateFilter
from hocket.model.arrays import split_id
from hocket.scheduler.api.indexes.index import Index
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import Changes

Kind = JobState | Literal["array", "finished array"]  # an array is in its elements' states too
ARRAYS: tuple[Kind, ...] = ("array", "finished array")

_Key = TypeVar("_Key")


def kinds_in(wanted: StateFilter | None) -> list[Kind]:
    """Those that may be in this state."""
    states = STATES_NAMED[wanted]
    return [*states, *(ARRAYS[:1] if FINISHED.isdisjoint(states) else ARRAYS)]


class Jobs(Index[str]):
    def newest(
        self, users: Iterable[str | None], kinds: Iterable[Kind], before: int | None, most: int
    ) -> list[int]:
        """The highest numbers below this one. Elements are left out."""
        found: list[int] = []
        for shelf in product(users, kinds):
            numbers = self._numbers.get(shelf, [])
            end = len(numbers) if before is None else bisect_left(numbers, before)
            found += numbers[max(0, end - most) : end]
        return sorted(found, reverse=True)[:most]

    def arrays(self, user: str | None) -> list[Job]:
        numbers = chain.from_iterable(self._numbers.get((user, kind), ()) for kind in ARRAYS)
        return [self.state.jobs[str(number)] for number in numbers]

    def renamed_elements(self, user: str | None, name: str) -> Iterator[Job]:
        """Those that have this name while their array has another."""
        for array_id, own in self._elements.get(name, {}).items():
            array = self.state.jobs.get(array_id)
            if array and user in (None, array.user) and array.spec.name != name:
                yield from map(self.state.jobs.__getitem__, own)

    def _begin(self) -> Iterable[str]:
        self._numbers: dict[tuple[str | None, Kind], list[int]] = {}  # by user, or of all
        self._elements = defaultdict[str, dict[str, set[str]]](dict)  # by name, then array
        self._entered: dict[str, Job] = {}  # the records as they were when they were entered
        return self.state.jobs

    def _touched(self, changes: Changes) -> Iterable[str]:
        return chain(changes.replaced, changes.forgotten)

    def _renew(self, part: str) -> None:
        old, job = self._entered.pop(part, None), self.state.jobs.get(part)
        if job:
            self._entered[part] = job
        if old and job and old.state == job.state and not job.is_element:
            return
        for record, sign in (old, -1), (job, +1):
            if record:
                (self._name if record.is_element else self._shelve)(record, sign)

    def _shelve(self, job: Job, sign: int) -> None:
        kind, number = ARRAYS[job.is_finished] if job.array else job.state, int(job.id)
        for user in job.user, None:
            put(self._numbers, (user, kind), number, sign)

    def _name(self, element: Job, sign: int) -> None:
        arrays, array = self._elements[element.spec.name], split_id(element.id)[0]
        own = arrays.setdefault(array, set())
        (own.add if sign > 0 else own.remove)(element.id)
        if not own:
            del arrays[array]
        if not arrays:
            del self._elements[element.spec.name]


def put(lists: dict[_Key, list[Any]], key: _Key, item: Any, sign: int) -> None:
    """Into a sorted list, or out of it."""
    if sign > 0:
        insort(lists.setdefault(key, []), item)
        return
    del (own := lists[key])[bisect_left(own, item)]
    if not own:
        del lists[key]

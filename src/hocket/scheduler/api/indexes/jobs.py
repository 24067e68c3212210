"""Jobs by number and by their place in the queue, so that a page costs only what it shows."""

from bisect import bisect_left, insort
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from typing import Literal, NamedTuple, TypeVar

from hocket.model.api import FINISHED, STATES_NAMED, JobState, StateFilter
from hocket.model.arrays import split_id
from hocket.scheduler.api.indexes.index import Index
from hocket.scheduler.core.state.array_index import unmade_state
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import Changes

Kind = JobState | Literal["array", "finished array"]  # an array is in its elements' states too
ARRAYS: tuple[Kind, ...] = ("array", "finished array")

_Key = TypeVar("_Key")
_Item = TypeVar("_Item", int, "Place")


class Place(NamedTuple):
    """In the queue. An array has one while it has queued elements with no records."""

    is_array: bool
    since_s: float
    number: int
    element: int
    job: str
    user: str
    tenant: str
    jobs: int
    accelerators: int


def kinds_in(wanted: StateFilter | None) -> list[Kind]:
    """Those that may be in this state."""
    states = STATES_NAMED[wanted]
    return [*states, *(ARRAYS[:1] if FINISHED.isdisjoint(states) else ARRAYS)]


class Jobs(Index[str]):
    def newest(
        self, user: str | None, kinds: Iterable[Kind], before: int | None, most: int
    ) -> list[int]:
        """The highest numbers below this one. Elements are left out."""
        found: list[int] = []
        for kind in kinds:
            numbers = self._numbers.get((user, kind), [])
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

    def queue(self, user: str | None) -> Sequence[Place]:
        """The longest queued first, and arrays last."""
        return self._queues.get(user, ())

    def oldest_by_tenant(self) -> dict[str, float]:
        """The uptime since when the tenant's longest queued job has waited."""
        return {
            tenant: min(it.since_s for it in (own[0], *own[bisect_left(own, (True,)) :][:1]))
            for tenant, own in self._tenants_queues.items()
        }

    def _begin(self) -> Iterable[str]:
        self._numbers: dict[tuple[str | None, Kind], list[int]] = {}  # by user, or of all
        self._queues: dict[str | None, list[Place]] = {}  # likewise
        self._tenants_queues: dict[str, list[Place]] = {}
        self._elements = defaultdict[str, dict[str, set[str]]](dict)  # by name, then array
        self._shelf_of: dict[str, tuple[str, Kind]] = {}
        self._name_of: dict[str, str] = {}
        self._place_of: dict[str, Place] = {}
        self.queued_jobs, self.queued_accelerators = Counter[str](), Counter[str]()  # by tenant
        return self.state.jobs

    def _touched(self, changes: Changes) -> Iterable[str]:
        return chain(changes.replaced, changes.forgotten)

    def _renew(self, part: str) -> None:
        job = self.state.jobs.get(part)
        if "_" in part:
            self._name(part, job)
        else:
            self._shelve(part, job)
        if (place := _place(job) if job else None) or part in self._place_of:
            self._line_up(part, place)

    def _shelve(self, job_id: str, job: Job | None) -> None:
        shelf = job and (job.user, ARRAYS[job.is_finished] if job.array else job.state)
        if (old := self._shelf_of.pop(job_id, None)) != shelf:
            number = int(job_id)
            for key in (old, (None, old[1])) if old else ():
                _take(self._numbers, key, number)
            for key in (shelf, (None, shelf[1])) if shelf else ():
                insort(self._numbers.setdefault(key, []), number)
        if shelf:
            self._shelf_of[job_id] = shelf

    def _name(self, job_id: str, element: Job | None) -> None:
        array = split_id(job_id)[0]
        if (old := self._name_of.pop(job_id, None)) is not None:
            (arrays := self._elements[old])[array].remove(job_id)
            if not arrays[array]:
                del arrays[array]
            if not arrays:
                del self._elements[old]
        if element:
            name = self._name_of[job_id] = element.spec.name
            self._elements[name].setdefault(array, set()).add(job_id)

    def _line_up(self, job_id: str, place: Place | None) -> None:
        if old := self._place_of.pop(job_id, None):
            for user in None, old.user:
                _take(self._queues, user, old)
            _take(self._tenants_queues, old.tenant, old)
            self.queued_jobs[old.tenant] -= old.jobs
            self.queued_accelerators[old.tenant] -= old.accelerators
        if place:
            self._place_of[job_id] = place
            for user in None, place.user:
                insort(self._queues.setdefault(user, []), place)
            insort(self._tenants_queues.setdefault(place.tenant, []), place)
            self.queued_jobs[place.tenant] += place.jobs
            self.queued_accelerators[place.tenant] += place.accelerators


def _place(job: Job) -> Place | None:
    state, count = (unmade_state(job), job.array.unmade.count) if job.array else (job.state, 1)
    if state != "queued" or not count:
        return None
    number, element = split_id(job.id)
    order = bool(job.array), job.queued_uptime_s, int(number), -1 if element is None else element
    return Place(*order, job.id, job.user, job.spec.tenant, count, count * job.accelerators)


def _take(lists: dict[_Key, list[_Item]], key: _Key, item: _Item) -> None:
    del (own := lists[key])[bisect_left(own, item)]
    if not own:
        del lists[key]

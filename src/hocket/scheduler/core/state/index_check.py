"""Checks a state's indexes against those that its records give, a little at a time.

A digest covers only the records. Every index follows from those, so no other replica is needed.
"""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.snapshot import Image
from hocket.scheduler.core.state.state import Changes, State

INDEXED_A_STEP = 10  # records, which take about as long as a step of a digest

# By name in `State`. The first kind has only values that never change, and so is quick to copy.
FLAT = """server_numbers unmade dropped held_by_restore partly_gone with_lost_peers hung
    asked_to_stop set_aside found_slow unheard silent fenced with_power_orders orphans held_by
    queued_for active_bytes active_bytes_of finished_bytes finished_bytes_of borrowed_by
    evicting starting_tasks on_loan timed"""
GROUPED = """by_state by_key finished_of dependents sick_and_busy attached awaiting claims_on
    orphaned spared"""

Indexes = dict[tuple[object, ...], object]  # by name, and then by the part of it


class IndexCheck:
    def __init__(self, state: State) -> None:
        self.image, self._found = Image(state), _indexes(state)
        self._alarms = state.alarms.copy()
        self.wrong = ""  # the name of an index, once `steps` has ended

    def steps(self) -> Iterator[None]:
        image = self.image
        fresh = _Rebuilt(replace(msgpack.decode(image.ledger, type=Ledger), cluster=image.cluster))
        fresh.logins.pieces.update(image.logins)
        fresh.scripts.texts.update(image.scripts)
        for count, _ in enumerate(fresh.fill(image), 1):
            if count % INDEXED_A_STEP == 0:
                fresh.changes = Changes()
                yield
        expected = _indexes(fresh)
        for count, name in enumerate(expected | self._found, 1):
            if expected.get(name) != self._found.get(name):
                self.wrong = str(name[0])
            if count % INDEXED_A_STEP == 0:
                yield
        if set(fresh.alarms).difference(self._alarms):  # of which some are outdated
            self.wrong = "alarms"


class _Rebuilt(State):
    def fill(self, image: Image) -> Iterator[object]:
        yield from map(self.put_server, range(len(image.servers)), image.servers)
        yield from map(self.put_job, image.jobs)

    def _admit(self, job: Job) -> Job:
        """Shares the record, since a copy of each would double the replica's memory."""
        super()._admit(job)
        return job


def _indexes(state: State) -> Indexes:
    """A copy, without the zeros and empty parts that a state's past leaves in it."""
    found: Indexes = {}

    def add(parts: Mapping[Any, object], *above: object) -> None:
        for name, part in parts.items():
            if copy := _copy(part):
                found[(*above, name)] = copy

    add({name: getattr(state, name) for name in FLAT.split()})
    for name in GROUPED.split():
        add(getattr(state, name), name)
    add(vars(state.counters) | {"of_pool": None}, "counters")
    for name, pool in state.counters.of_pool.items():
        add(vars(pool), "counters", name)
    for name, array in state.arrays.items():
        add({**array.by_state, "queued_at": array.queued_at, "ready": array.ready}, "arrays", name)
    add(vars(state.logins), "logins")
    add(vars(state.scripts) | {"_outlines": None}, "scripts")  # which are made on demand
    return found


def _copy(part: object) -> object:
    if isinstance(part, Counter):
        return {key: count for key, count in part.items() if count}
    if isinstance(part, dict):
        return dict(part)
    return part.copy() if isinstance(part, set | list) else part

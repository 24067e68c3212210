"""The jobs that are in the way of each entry of the calendar. See `calendar.changes.in_the_way`."""

import math
from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from hocket.model import hostlist
from hocket.model.arrays import id_order
from hocket.model.calendar import Reservation, numbers_in
from hocket.scheduler.api.indexes.index import Index
from hocket.scheduler.core.calendar.changes import forgotten_on, is_in_the_way
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.job import PLACED
from hocket.scheduler.core.state.state import Changes

_Order = tuple[tuple[int, str, int], str]


class _Judged(NamedTuple):
    entries: tuple[str, ...]  # in whose way it is
    until_s: float  # the date at which that may change by itself
    group: tuple[str, str]  # its user and recipe


class InTheWay(Index[str]):
    def of(self, entry: Reservation, most: int) -> tuple[list[str], int]:
        """The first few, and how many there are."""
        known = self._jobs.get(entry.name, [])
        forgotten = sorted(
            job
            for job in forgotten_on(self.state, entry)
            if job not in self._judged or entry.name not in self._judged[job].entries
        )
        return [*(job for _, job in known[:most]), *forgotten][:most], len(known) + len(forgotten)

    def names_in(self, entry: Reservation) -> str:
        """Of its servers, as a host list."""
        state, listed = self.state, entry.servers or ""
        if listed not in self._names:
            numbers = sorted(n for n in numbers_in(listed) if not state.servers[n].removed)
            self._names[listed] = hostlist.compress(map(state.server_name, numbers))
        return self._names[listed]

    def _begin(self) -> Iterable[str]:
        self._names: dict[str, str] = {}  # by the numbers that an entry lists
        self._jobs = defaultdict[str, list[_Order]](list)  # by entry
        self._judged: dict[str, _Judged] = {}  # those on any entry's servers
        self._due: list[tuple[float, str]] = []
        self._of_group = defaultdict[tuple[str, str], set[str]](set)
        self._reserving: set[str] = set()  # those that name a reservation
        self._terms, self._entries = self._present_terms(), self._present_entries()
        return {job: None for entry, _ in self._entries for job in self._jobs_on(entry)}

    def _present_terms(self) -> tuple[object, ...]:
        return self.state.ledger.origin_s, self.state.ledger.stops

    def _present_entries(self) -> list[tuple[Reservation, bool]]:
        ledger = self.state.ledger
        return [(entry, ledger.date_s < entry.end_s) for entry in ledger.calendar]

    def _jobs_on(self, entry: Reservation) -> Iterator[str]:
        state = self.state
        if entry.servers is None:
            return (job for name in PLACED for job in state.by_state[name])
        return (task.job for n in numbers_in(entry.servers) for task in state.servers[n].tasks)

    def _touched(self, changes: Changes) -> Iterable[str] | None:
        if self._terms != self._present_terms():
            return None
        before, self._entries = self._entries, self._present_entries()
        if not (before or self._entries):
            return ()
        parts = set(changes.replaced)
        if before != self._entries:
            self._names.clear()
            changed = (
                it for it in before + self._entries if (it in before) != (it in self._entries)
            )
            parts.update(self._reserving, *(self._jobs_on(entry) for entry, _ in changed))
        for number in changes.replaced_servers:
            if self.state.servers[number].removed:
                self._names.clear()
            tasks = self.state.servers[number].tasks
            parts.update(task.job for task in tasks if task.job in self.state.by_state["stopping"])
        parts.update(*(self._of_group.get(group, ()) for group in changes.saves))
        due = bisect_right(self._due, self.state.ledger.date_s, key=lambda it: it[0])
        return parts.union(job for _, job in self._due[:due])

    def _renew(self, part: str) -> None:
        state, order = self.state, (id_order(part), part)
        if old := self._judged.pop(part, None):
            for name in old.entries:
                del self._jobs[name][bisect_left(self._jobs[name], order)]
                if not self._jobs[name]:
                    del self._jobs[name]
            if old.until_s < math.inf:
                del self._due[bisect_left(self._due, (old.until_s, part))]
            self._of_group[old.group].remove(part)
            if not self._of_group[old.group]:
                del self._of_group[old.group]
            self._reserving.discard(part)
        if not ((job := state.jobs.get(part)) and job.is_placed):
            return
        servers = job.latest.live_servers
        if not (there := [it for it, _ in self._entries if calendar.has_any(state, it, servers)]):
            return
        free_s = calendar.free_s(state, job)
        has_an_end = any(entry.ends_allocation for entry in there)
        dates_s = free_s, calendar.killed_s(state, job) if has_an_end else free_s
        judged = self._judged[part] = _Judged(
            tuple(entry.name for entry in there if is_in_the_way(state, entry, job, free_s)),
            min((it for it in dates_s if it >= state.ledger.date_s), default=math.inf),
            (job.user, job.recipe),
        )
        for name in judged.entries:
            insort(self._jobs[name], order)
        if judged.until_s < math.inf:
            insort(self._due, (judged.until_s, part))
        self._of_group[judged.group].add(part)
        if job.spec.reservation:
            self._reserving.add(part)
        self._spend(3 + len(servers) // 16)

"""Which slots are lent to whom, and what evicting each borrower would cost."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain

import numpy as np

from hocket.model.plan import Placement
from hocket.planner.arrays import lengthened
from hocket.planner.compiled import Flags, Floats, Ints
from hocket.planner.job import Job
from hocket.planner.slots import Slots

NOBODY = 0  # the row of a slot that is not lent, which costs nothing
FEW = 8  # servers of a job, for which a loop is quicker than building an index
_ROW = np.dtype(
    [
        ("size", float),  # the servers' worth of accelerators that it holds
        ("servers", np.int64),
        ("first", np.int64),  # of those
        ("grace_s", float),
        ("leave_s", float),  # that it is expected to take to leave
        ("load_s", float),  # and to load at its next start
        ("saved_s", float),  # it loses its work since then,
        ("risk", float),  # with this chance, which is 1 unless it may save when it is evicted
        ("is_leaving", np.bool_),  # by the log
        ("claims", np.int64),  # owners that have been started on its slots
    ]
)


class Borrowers:
    """The running ones. Each has a row, so that prices are worked out for a whole site at once."""

    def __init__(self, slots: Slots) -> None:
        self._slots = slots
        self.changes = 0  # borrowers that have come or gone
        self.running: dict[str, Job] = {}
        self.lent = np.zeros(0, np.int64)  # by server, how many slots
        self.holder = np.zeros((0, slots.width), np.int64)  # by server and slot, a row
        self.rows = np.zeros(1, _ROW)
        self._row_of: dict[str, int] = {}
        self._job_in: dict[int, Job] = {}
        self._spare_rows: list[int] = []
        self._claimed: dict[str, list[Job]] = {}  # by owner
        self.held: Counter[str] = Counter()  # accelerators, by tenant
        self._costs_s, self._costed_s = np.zeros(1), math.nan  # see `costs_s`
        self.grow()

    def grow(self) -> None:
        self.lent = lengthened(self.lent, len(self._slots.rack_of), 0)
        self.holder = lengthened(self.holder, len(self.lent), NOBODY)

    def add(self, job: Job) -> None:
        if not self._spare_rows:
            self._spare_rows += range(len(self.rows), 2 * len(self.rows))
            self.rows = np.append(self.rows, np.zeros_like(self.rows))
        request, at, row = job.request, job.placement, self._spare_rows.pop()
        self.running[request.name], self._row_of[request.name], self._job_in[row] = job, row, job
        size = request.accelerators / self._slots.width
        place = size, len(at.servers), at.servers[0]
        self.rows[row] = *place, request.grace_s, request.grace_s, 0.0, job.started_s, 1.0, False, 0
        self._costed_s = math.nan
        self._hold(job, row, +1)

    def remove(self, job: Job) -> None:
        del self.running[job.request.name]
        self._spare_rows.append(row := self._row_of.pop(job.request.name))
        del self._job_in[row]
        self._hold(job, row, -1)

    def _hold(self, job: Job, row: int, sign: int) -> None:
        """Views come one at a time, so the next borrower may be there before the last has gone."""
        at, self.changes = job.placement, self.changes + 1
        if len(at.servers) > FEW:
            where = np.ix_(at.servers, at.slots)
            self.holder[where] = (
                row if sign > 0 else self.holder[where] * (self.holder[where] != row)
            )
            self.lent[list(at.servers)] += sign * len(at.slots)
        for server in at.servers if len(at.servers) <= FEW else ():
            own = self.holder[server]
            for slot in at.slots:
                if sign > 0 or own.item(slot) == row:
                    own[slot] = row * (sign > 0)
            self.lent[server] += sign * len(at.slots)
        self.held[job.request.tenant] += sign * job.request.accelerators

    def note(self, name: str, **columns: float) -> None:
        self._costed_s = math.nan
        for column, value in columns.items():
            self.rows[column][self._row_of[name]] = value

    def claim(self, owner: str, placement: Placement) -> float:
        """An owner has been started there. Returns how long it may have to wait."""
        if not self.running or not len(rows := self.rows_at(placement)):
            return 0.0
        evicted = self._claimed[owner] = self.jobs_in(rows.tolist())
        self.rows["claims"][rows] += 1
        if not math.isnan(self._costed_s):
            self._costs_s[rows] = 0.0
        return max(job.request.grace_s for job in evicted)

    def are_claimed_by(self, owner: str) -> bool:
        return owner in self._claimed

    def unclaim(self, owner: str) -> None:
        """Its start may have been refused, so those that the log does not show leaving stay."""
        for job in self._claimed.pop(owner, ()):
            if self.running.get(job.request.name) is job:
                self.rows["claims"][self._row_of[job.request.name]] -= 1
                self._costed_s = math.nan

    def is_leaving(self, name: str) -> bool:
        row = self.rows[self._row_of[name]]
        return bool(row["is_leaving"] or row["claims"])

    def rows_at(self, placement: Placement) -> Ints:
        return self._distinct(self.holder.take(placement.servers, 0).take(placement.slots, 1))

    def rows_on(self, servers: Sequence[int] | Ints) -> Ints:
        return self._distinct(self.holder[np.asarray(servers, np.int64)])

    def _distinct(self, rows: Ints) -> Ints:
        if rows.size <= FEW**2:
            return np.array(sorted({*rows.ravel().tolist()} - {NOBODY}), np.int64)
        is_there = np.zeros(len(self.rows), np.bool_)
        is_there[rows] = True
        is_there[NOBODY] = False
        return np.flatnonzero(is_there)

    def servers_of(self, rows: Ints) -> Ints:
        wide = self.jobs_in(rows[self.rows["servers"][rows] > 1].tolist())
        others = np.fromiter(chain.from_iterable(job.placement.servers for job in wide), np.int64)
        return np.append(self.rows["first"][rows], others)

    def jobs_in(self, rows: Iterable[int]) -> list[Job]:
        return [self._job_in[row] for row in rows]

    def costs_s(self, now_s: float) -> Floats:
        """By row, in server-seconds: its time to leave and to load again, and its lost work.

        They are kept from one owner's start to the next, so nothing may write to them.
        """
        if self._costed_s != now_s:
            rows = self.rows
            unsaved_s = np.maximum(now_s - rows["saved_s"], 0.0)
            lost_s = rows["risk"] * unsaved_s + rows["leave_s"] + rows["load_s"]
            stays = ~rows["is_leaving"] & (rows["claims"] == 0)
            self._costs_s, self._costed_s = rows["size"] * lost_s * stays, now_s
        return self._costs_s

    def lent_for_at_least(self, grace_s: float) -> Ints:
        """By server, the slots of the borrowers that have such a grace."""
        is_slow = self.rows["grace_s"] >= grace_s
        is_slow[NOBODY] = False
        return np.asarray(is_slow[self.holder].sum(axis=1))

    def vacant(self) -> Flags:
        """By server: nobody holds any of it."""
        return np.asarray(self._slots.is_idle & (self.lent == 0))

    def vacant_slots(self) -> Ints:
        """By server, at least so many. An owner's slot that is still lent counts twice."""
        return np.asarray(np.maximum(self._slots.free_counts - self.lent, 0))

    def cheapest_slots(self, server: int, count: int, costs_s: Floats) -> tuple[float, list[int]]:
        """Of the slots that no owner holds, with what evicting their borrowers costs."""
        by_row: dict[int, list[int]] = {}
        for slot in sorted(self._slots.free_slots(server)):
            by_row.setdefault(int(self.holder[server, slot]), []).append(slot)
        best = [(math.inf if wanted else 0.0, list[int]()) for wanted in range(count + 1)]
        for row, own in sorted(by_row.items()):
            cost_s = float(costs_s[row]) + (row != NOBODY)  # even one that leaves takes a while
            for wanted in range(count, 0, -1):
                rest_s, rest = best[max(0, wanted - len(own))]
                if rest_s + cost_s < best[wanted][0]:
                    best[wanted] = rest_s + cost_s, rest + own
        return best[count][0], sorted(best[count][1][:count])

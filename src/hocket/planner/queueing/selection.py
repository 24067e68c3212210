"""Which waiting job goes next, and where.

Within a priority, jobs that are due go first, and then the largest, since small ones can fill what
is left. A job that fits in one rack loses nothing, and may always start. One that would have to be
spread further than on an empty cluster is subject to one rule:

    Servers wait for something better only until they have lost as much as the placement would.

So waiting never costs more than it could save, and where the network hardly matters nothing waits.
The first job that is due and cannot start has servers kept for it. It counts part of the time that
it is overdue as if they had stood idle, so its turn always comes.
"""

import math
from itertools import groupby
from typing import NamedTuple

import numpy as np

from hocket.model.planning import Waiting
from hocket.planner.compiled import Floats, Ints
from hocket.planner.estimation.run_times import Departures
from hocket.planner.network.features import Features
from hocket.planner.placement.pieces import Holes
from hocket.planner.placement.placer import CANDIDATES, Candidate, Draft, Placer
from hocket.planner.queueing.reservation import Reservation
from hocket.planner.queueing.window import STALE_S, Entry, Window
from hocket.planner.slots import Slots

TOLERANCE = 0.001  # a loss, as a share of the job's time, that is never worth waiting out
SLIGHT_LOSS = 0.03  # the same, when there is room for every waiting job
OVERDUE, LATE, KEEP, CREDIT = 0.03, 0.5, 0.3, 0.33

HOLD, SIZE = 1.25, 0.05
EFFORT = 6000  # pieces priced for one start
IN_FULL = 3  # jobs of one size whose placements are worked out in full

_NOWHERE = Draft(np.zeros(0, np.int64), np.zeros(0, np.int64), 0.0, 0.0)


class Choice(NamedTuple):
    entry: Entry
    candidate: Candidate


class Selector:
    def __init__(
        self, slots: Slots, window: Window, placer: Placer, departures: Departures, rack_of: Ints
    ) -> None:
        self._slots, self._window, self._placer = slots, window, placer
        self._departures, self._rack_of = departures, rack_of
        self._freed_s = np.full(len(rack_of), -math.inf)  # by server
        self._frees = 0
        self.reservation: Reservation | None = None  # as of the last `next`
        self._idle_since_s = np.zeros(len(slots.idle))  # by rack, the mean of its idle servers
        self._effort = 0
        self._holder: Entry | None = None

    def freed(self, servers: list[int], at_s: float) -> None:
        self._freed_s[servers] = at_s
        self._frees += 1

    def next(self) -> Choice | None:
        if self.reservation:
            self._holder = self.reservation.entry
        self.reservation, self._effort = None, 0
        entries, slots = self._window.entries, self._slots
        if not entries:
            return None
        idle = slots.is_idle
        since_s = np.bincount(self._rack_of[idle], self._freed_s[idle], len(slots.idle))
        self._idle_since_s = since_s / np.maximum(1, slots.idle_counts)
        if self._window.flooded and (choice := self._best(entries[:1])):
            return choice
        levels = [list(level) for _, level in groupby(entries, lambda e: e.request.priority)]
        for level in levels:
            due = [entry for entry in level if self._is_due(entry)]
            for entry in sorted(due, key=self._most_urgent_first):
                if choice := self._best([entry]):
                    return choice
                self.reservation = self.reservation or self._reserve(entry, everything=False)
            others = sorted(
                (entry for entry in level if not self._is_due(entry)), key=_largest_first
            )
            for _, equals in groupby(others, _largest_first):
                if choice := self._best(list(equals)):
                    return choice
            if level is levels[0] and len(levels) > 1:
                first = self.reservation.entry if self.reservation else level[0]
                self.reservation = self._reserve(first, everything=True)
        return None

    def idle_s(self, entry: Entry, racks: Ints) -> Floats:
        """For how long the idle servers of these racks have stood idle while the job waited."""
        return CREDIT * self._since(entry, self._idle_since_s[racks])

    def unused_s(self, entry: Entry, servers: list[int]) -> Floats:
        """The same of the free slots of these servers."""
        return self._since(entry, self._freed_s[servers])

    def overdue_s(self, entry: Entry) -> float:
        """What a job that is due counts as if each of its servers had stood idle."""
        now_s, ticket = self._window.now_s, entry.ticket
        return OVERDUE * max(0.0, now_s - ticket.due_s) + LATE * max(0.0, now_s - ticket.late_s)

    def _is_due(self, entry: Entry) -> bool:
        return entry.ticket.urgency * (HOLD if entry is self._holder else 1) > 1

    def _most_urgent_first(self, entry: Entry) -> float:
        """A large hole does not last, and servers that were kept should not have waited in vain."""
        held = HOLD if entry is self._holder else 1
        return -entry.ticket.urgency * held * math.pow(entry.servers, SIZE)

    def _since(self, entry: Entry, freed_s: Floats) -> Floats:
        since_s: Floats = np.maximum(0.0, self._window.now_s - np.maximum(freed_s, entry.seen_s))
        return since_s

    def _reserve(self, entry: Entry, everything: bool) -> Reservation:
        """`everything` keeps any pieces at all, as against jobs of a lower priority."""
        window = self._window
        entry.reserving_since_s = min(entry.reserving_since_s, window.now_s)
        waited_s = self.overdue_s(entry) + KEEP * (window.now_s - entry.reserving_since_s)
        tolerance = math.inf if everything else TOLERANCE + waited_s / window.features(entry).run_s
        return Reservation(entry, tolerance, window, self._placer, self._slots, self._departures)

    def _best(self, equals: list[Entry]) -> Choice | None:
        """Of jobs of one size, the one that suits the holes best, if any may start."""
        slots, servers = self._slots, equals[0].servers
        if equals[0].request.accelerators < slots.width and (choice := self._join(equals)):
            return choice
        if servers > slots.room:
            return None
        offers = [(entry, holes) for entry, holes in self._offers(equals) if len(holes.idle)]
        choice = self._within_a_rack(offers) or (
            self._across_racks(offers) if servers > 1 else None
        )
        if choice and self.reservation and self.reservation.lends_to(choice.entry):
            self.reservation.entry.lent.update(choice.candidate.servers.tolist())
        return choice

    def _offers(self, equals: list[Entry]) -> list[tuple[Entry, Holes]]:
        idle, reservation = self._slots.idle_counts, self.reservation
        unkept = idle - reservation.kept if reservation and reservation.kept.any() else idle
        shared: dict[int, Holes] = {}
        offers = []
        for entry in equals:
            borrows = unkept is not idle and reservation and reservation.lends_to(entry)
            counts = self._window.offered(entry, idle if borrows else unkept)
            if counts.sum() < entry.servers:
                entry.why = self._behind()
            elif counts is idle or counts is unkept:
                if id(counts) not in shared:
                    shared[id(counts)] = self._placer.holes(counts)
                offers.append((entry, shared[id(counts)]))
            else:
                offers.append((entry, self._placer.holes(counts)))
        return offers

    def _behind(self) -> Waiting:
        first = self.reservation.entry.request.name if self.reservation else None
        return Waiting("behind", behind=first) if first else Waiting("slots")

    def _join(self, equals: list[Entry]) -> Choice | None:
        """The fullest server that small jobs already share."""
        reservation = self.reservation
        for entry in equals:
            avoided = self._window.avoided(entry)
            for server in self._slots.shared_with_room(entry.request.accelerators):
                if reservation and server in reservation.closed and not reservation.lends_to(entry):
                    entry.why = self._behind()
                elif server not in avoided:
                    if reservation and server in reservation.closed:
                        reservation.entry.lent.add(server)
                    return Choice(entry, Candidate(_NOWHERE, np.array([server]), None))
        return None

    def _within_a_rack(self, offers: list[tuple[Entry, Holes]]) -> Choice | None:
        window = self._window
        drafts = [
            (entry, draft)
            for entry, holes in offers
            if holes.idle.max() >= entry.servers
            and (draft := self._placer.within_a_rack(window.features(entry), holes))
        ]
        if not drafts:
            return None
        entry, draft = min(drafts, key=lambda each: each[1].cost)
        return Choice(entry, self._work_out(entry, window.features(entry), [draft]))

    def _across_racks(self, offers: list[tuple[Entry, Holes]]) -> Choice | None:
        """Estimate each job's cost, then work out the most hopeful in full."""
        hopeful: list[tuple[float, Entry, Holes]] = []
        for entry, holes in offers:
            if draft := self._estimate(entry, holes):
                hopeful.append((draft.cost - self._window.shape(entry).ideal, entry, holes))
        for _, entry, holes in sorted(hopeful, key=lambda each: each[0])[:IN_FULL]:
            shape = self._window.shape(entry)
            drafts = self._placer.drafts(shape, holes, 1 if self._window.flooded else CANDIDATES)
            candidate = self._work_out(entry, shape.job, drafts)
            if self._may_take(entry, holes, candidate.draft):
                return Choice(entry, candidate)
        return None

    def _work_out(self, entry: Entry, job: Features, drafts: list[Draft]) -> Candidate:
        return self._placer.best(job, drafts, self._slots.idle_but(self._window.avoided(entry)))

    def _estimate(self, entry: Entry, holes: Holes) -> Draft | None:
        """A draft that the job may take, if it is worth looking for one and there is one."""
        state, now_s = entry.retry[0], self._window.now_s
        if state == self._state(entry, holes) and now_s < entry.retry[1]:
            return None
        if self._effort > EFFORT and self._slots.held.any():
            return None
        shape = self._window.shape(entry)
        oldest_s = float(self.idle_s(entry, holes.rack).max())
        wait_s = self._wait_s(entry, self._placer.least_cost(shape, holes), oldest_s)
        if wait_s > 0 and entry.why and entry.why.loss is not None:
            self._defer(entry, holes, entry.why.loss, wait_s)
            return None
        self._effort += int(holes.idle.clip(max=entry.servers).sum()) * len(shape.job.patterns) + 50
        drafts = self._placer.drafts(shape, holes, 2)
        return drafts[0] if drafts and self._may_take(entry, holes, drafts[0]) else None

    def _may_take(self, entry: Entry, holes: Holes, draft: Draft) -> bool:
        idle_s = float(draft.pieces @ self.idle_s(entry, draft.racks)) / entry.servers
        if (wait_s := self._wait_s(entry, draft.cost, idle_s)) > 0:
            self._defer(entry, holes, draft.lost / entry.servers, wait_s)
        return wait_s <= 0

    def _wait_s(self, entry: Entry, cost: float, idle_s: float) -> float:
        """How much longer servers must stand idle before a job may take them at this cost."""
        window, shape = self._window, self._window.shape(entry)
        excess = (cost - shape.ideal) / entry.servers
        wait_s = (excess - TOLERANCE) * shape.job.run_s - idle_s - self.overdue_s(entry)
        if wait_s <= 0 or window.flooded:
            return 0.0
        next_departure_s = self._departures.next_s(self._slots.held)
        if window.room_for_all and (excess < SLIGHT_LOSS or wait_s < next_departure_s):
            return 0.0
        return wait_s if math.isfinite(next_departure_s) else 0.0  # or no better hole can come

    def _defer(self, entry: Entry, holes: Holes, loss: float, wait_s: float) -> None:
        now_s = self._window.now_s
        entry.retry = (self._state(entry, holes), now_s + min(wait_s / 2 + 1, STALE_S))
        entry.why = Waiting("fit", loss=float(loss), until_s=float(now_s + wait_s))

    def _state(self, entry: Entry, holes: Holes) -> object:
        """Holes get better for a job only when servers are freed, or are no longer kept."""
        kept = self._slots.idle_servers - int(holes.idle.sum())
        return self._frees, kept, entry.is_due, self._window.room_for_all


def _largest_first(entry: Entry) -> int:
    return -entry.request.accelerators

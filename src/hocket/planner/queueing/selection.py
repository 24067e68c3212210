"""Which waiting job goes next, and where.

Within a priority, jobs that are due go first, and then the largest, since small ones can fill what
is left. A job that fits in one rack loses nothing, and may always start. One that would cost more
than is fair for its size is subject to one rule:

    Servers wait for something better only until they have lost a few times the excess.

So what waiting costs is bounded by what it could save, and where the network hardly matters nothing
waits. The most urgent job that cannot start has servers kept for it. It counts part of the time for
which it is overdue as if they had stood idle, so its turn always comes.
"""

import math
from collections.abc import Iterator
from itertools import groupby
from typing import NamedTuple

import numpy as np

from hocket.model.planning import Waiting
from hocket.planner.compiled import Floats, Ints
from hocket.planner.estimation.run_times import Departures
from hocket.planner.network.features import Features
from hocket.planner.placement.pieces import Holes
from hocket.planner.placement.placer import CANDIDATES, NEGLIGIBLE, Candidate, Draft, Placer
from hocket.planner.queueing.reservation import Reservation
from hocket.planner.queueing.window import STALE_S, Entry, Window
from hocket.planner.slots import Slots

PATIENCE = 3.0  # idle servers may lose this many times what a placement's excess would
OVERDUE, LATE = 0.1, 1.5  # how much of the time for which a job has been so counts as idle time
SLIGHT = 0.03  # of a job's time: not worth a wait where there is room for all, or for a priority
LONGEST_S = 1500.0  # that a job waits for a better hole where there is room for all
HOLD = 1.35  # how much more urgent a job must be to take the reservation from another
LARGE_FIRST = 0.05  # the power of its size that a due job's urgency counts: large holes do not last

EFFORT = 6000  # for one start, in about microseconds; the jobs left over are tried in the next call
COMPARED = 32  # jobs of one size, for a hole that holds any of them
IN_FULL = 3  # jobs of one size whose placements are worked out in full


class Choice(NamedTuple):
    entry: Entry
    candidate: Candidate


class Selector:
    def __init__(
        self, slots: Slots, window: Window, placer: Placer, departures: Departures
    ) -> None:
        self.slots, self.window, self.placer, self._departures = slots, window, placer, departures
        self.reservation: Reservation | None = None  # as of the last `next`
        self._holder: Entry | None = None  # of the last reservation
        self._freed_s = np.full(len(slots.rack_of), -math.inf)  # by server
        self._idle_since_s = np.zeros(len(slots.idle))  # by rack, the mean of its idle servers
        self._frees = 0
        self._wasteful: list[Entry] | None = None  # put off until nothing else can start

    def freed(self, servers: list[int], at_s: float) -> None:
        self._freed_s[servers] = at_s
        self._frees += bool(servers)

    def next(self) -> Choice | None:
        window, slots = self.window, self.slots
        self._holder = self.reservation.entry if self.reservation else self._holder
        self.reservation, self._wasteful, window.effort = None, None, 0
        since_s = np.bincount(
            slots.rack_of[slots.is_idle], self._freed_s[slots.is_idle], len(slots.idle)
        )
        self._idle_since_s = since_s / np.maximum(1, slots.idle_counts)
        if window.flooded and window.entries and (choice := self._best(window.entries[:1])):
            return choice
        levels = [list(level) for _, level in groupby(window.entries, _priority)]
        for level in levels:
            if choice := next(filter(None, map(self._best, self._in_order(level))), None):
                return choice
            if level is levels[0] and len(levels) > 1:  # lower priorities get only what is left
                first = self.reservation.entry if self.reservation else level[0]
                self._reserve(first, any_pieces=True)
        return None

    def unused_s(self, entry: Entry, servers: list[int]) -> Floats:
        """For how long the free slots of these servers have stood idle while the job waited."""
        return self._since(entry, self._freed_s[servers])

    def overdue_s(self, entry: Entry) -> float:
        """What a job that is due counts as lost, for each of its servers."""
        now_s, ticket = self.window.now_s, entry.ticket
        due_s, late_s = max(0.0, now_s - ticket.due_s), max(0.0, now_s - ticket.late_s)
        return (OVERDUE * due_s + LATE * late_s) / PATIENCE

    def _in_order(self, level: list[Entry]) -> Iterator[list[Entry]]:
        """Jobs to try, those of one size together. Each is given only if the last could not start.

        A job that would waste much wherever it ran goes last, unless it is due.
        """
        self._wasteful = None
        urgency = {entry: self._urgency(entry) for entry in level}
        due = [entry for entry in level if urgency[entry] > 1]
        for entry in sorted(due, key=lambda e: -urgency[e] * math.pow(e.servers, LARGE_FIRST)):
            yield [entry]
            if self.reservation is None and not entry.has_room:
                self._reserve(entry, any_pieces=False)
        wasteful: list[Entry] = []
        self._wasteful = wasteful
        others = sorted((entry for entry in level if urgency[entry] <= 1), key=_largest_first)
        yield from (list(equals) for _, equals in groupby(others, _largest_first))
        self._wasteful = None
        yield from (list(equals) for _, equals in groupby(wasteful, _largest_first))

    def _urgency(self, entry: Entry) -> float:
        return entry.ticket.urgency * (HOLD if entry is self._holder else 1)

    def _reserve(self, entry: Entry, any_pieces: bool) -> None:
        window = self.window
        entry.reserving_since_s = min(entry.reserving_since_s, window.now_s)
        lost_s = self.overdue_s(entry) + (window.now_s - entry.reserving_since_s) / PATIENCE
        tolerance = math.inf if any_pieces else NEGLIGIBLE + lost_s / window.features(entry).run_s
        self.reservation = Reservation(entry, tolerance, window, self._departures)

    def _best(self, equals: list[Entry]) -> Choice | None:
        """Of jobs of one size, the one that suits the holes best, if any may start."""
        slots, servers = self.slots, equals[0].servers
        choice = self._join(equals) if equals[0].request.accelerators < slots.width else None
        if choice is None and servers <= slots.room:
            offers = list(self._offers(equals))
            choice = self._within_a_rack(offers) or self._across_racks(offers)
        if choice and self.reservation and self.reservation.lends_to(choice.entry):
            self.reservation.entry.lent.update(choice.candidate.servers.tolist())
        return choice

    def _offers(self, equals: list[Entry]) -> Iterator[tuple[Entry, Holes]]:
        """The holes that each job may use, if they are enough for it."""
        idle, reservation = self.slots.idle_counts, self.reservation
        kept = reservation.kept if reservation and reservation.kept.any() else None
        known: dict[bytes, Holes] = {}
        for entry in equals:
            keeps_off = reservation and kept is not None and not reservation.lends_to(entry)
            counts = self.window.offered(entry, idle - kept if keeps_off else idle)
            if counts.sum() < entry.servers:
                entry.why = self._behind()
                continue
            if (key := counts.tobytes()) not in known:
                known[key] = self.placer.holes(counts)
            yield entry, known[key]

    def _behind(self) -> Waiting:
        first = self.reservation.entry.request.name if self.reservation else None
        return Waiting("behind", behind=first) if first else Waiting("slots")

    def _join(self, equals: list[Entry]) -> Choice | None:
        """The fullest server that small jobs already share."""
        reservation = self.reservation
        for entry in equals:
            avoided = self.window.avoided(entry)
            for server in self.slots.shared_with_room(entry.request.accelerators):
                if reservation and server in reservation.closed and not reservation.lends_to(entry):
                    entry.why = self._behind()
                elif server not in avoided:
                    return Choice(entry, Candidate.on_one_server(server))
        return None

    def _within_a_rack(self, offers: list[tuple[Entry, Holes]]) -> Choice | None:
        fitting = [(entry, holes) for entry, holes in offers if holes.idle.max() >= entry.servers]
        drafts: list[tuple[Draft, Entry]] = []
        for entry, holes in fitting[:COMPARED]:
            if not drafts or self.window.effort < EFFORT:
                drafts.append(
                    (self.placer.within_a_rack(self.window.features(entry), holes), entry)
                )
        if not drafts:
            return None
        draft, entry = min(drafts, key=lambda each: each[0].cost)
        return Choice(entry, self._work_out(entry, self.window.features(entry), [draft]))

    def _across_racks(self, offers: list[tuple[Entry, Holes]]) -> Choice | None:
        """Estimate each job's cost, then work out the most hopeful in full."""
        window = self.window
        hopeful = [
            (draft.cost - window.shape(entry).fair_cost, entry, holes)
            for entry, holes in offers
            if (draft := self._estimate(entry, holes))
        ]
        for _, entry, holes in sorted(hopeful, key=lambda each: each[0])[:IN_FULL]:
            shape = window.shape(entry)
            drafts = self.placer.drafts(shape, holes, 1 if window.flooded else CANDIDATES)
            candidate = self._work_out(entry, shape.job, drafts)
            if self._may_take(entry, holes, candidate.draft):
                return Choice(entry, candidate)
        return None

    def _work_out(self, entry: Entry, job: Features, drafts: list[Draft]) -> Candidate:
        return self.placer.best(job, drafts, self.slots.idle_but(self.window.avoided(entry)))

    def _estimate(self, entry: Entry, holes: Holes) -> Draft | None:
        """A draft that the job may take, if it is worth looking for one and there is one."""
        window, (state, retry_s) = self.window, entry.retry
        if window.effort > EFFORT or (
            state == self._state(entry, holes) and window.now_s < retry_s
        ):
            return None
        shape = window.shape(entry)
        if shape.is_wasteful and self._wasteful is not None:
            self._wasteful.append(entry)
            return None
        window.effort += 40
        longest_s = float(self._idle_s(entry, holes.rack).max())
        wait_s = self._wait_s(entry, self.placer.least_cost(shape, holes), 0.0, longest_s)
        if wait_s > 0 and entry.why and entry.why.loss is not None:
            self._defer(entry, holes, entry.why.loss, wait_s)
            return None
        window.effort += 80 + int(holes.idle.clip(max=entry.servers).sum()) * len(
            shape.job.patterns
        )
        drafts = self.placer.drafts(shape, holes, 2)
        if not drafts:
            entry.retry = (self._state(entry, holes), window.now_s + STALE_S)
        return drafts[0] if drafts and self._may_take(entry, holes, drafts[0]) else None

    def _may_take(self, entry: Entry, holes: Holes, draft: Draft) -> bool:
        idle_s = float(draft.pieces @ self._idle_s(entry, draft.racks)) / entry.servers
        cost = draft.cost - draft.fear * entry.request.stoppable  # bad luck can then be undone
        if (wait_s := self._wait_s(entry, cost, draft.lost, idle_s)) > 0:
            self._defer(entry, holes, draft.lost / entry.servers, wait_s)
        return wait_s <= 0

    def _wait_s(self, entry: Entry, cost: float, lost: float, idle_s: float) -> float:
        """How much longer servers must stand idle before a job may take them at this cost."""
        window, shape = self.window, self.window.shape(entry)
        excess, run_s = (cost - shape.fair_cost) / entry.servers, shape.job.run_s
        wait_s = PATIENCE * ((excess - NEGLIGIBLE) * run_s - self.overdue_s(entry)) - idle_s
        if entry.request.priority > window.entries[-1].request.priority:
            wait_s = min(wait_s, entry.seen_s + SLIGHT * run_s - window.now_s)
        if window.room_for_all:  # idle servers cost nothing, so only the job's own time counts
            loss = min(excess, lost / entry.servers)
            worth_s = min(LONGEST_S, loss * run_s) if loss >= SLIGHT else 0.0
            wait_s = min(wait_s, entry.seen_s + worth_s - window.now_s)
        if wait_s <= 0 or window.flooded:
            return 0.0
        next_departure_s = self._departures.next_s(self.slots.held)
        if window.room_for_all and wait_s < next_departure_s:
            return 0.0
        return wait_s if math.isfinite(next_departure_s) else 0.0  # or no better hole can come

    def _defer(self, entry: Entry, holes: Holes, loss: float, wait_s: float) -> None:
        now_s = self.window.now_s
        entry.retry = (self._state(entry, holes), now_s + min(wait_s / 4 + 1, STALE_S))
        entry.why = Waiting("fit", loss=float(loss), until_s=float(now_s + wait_s))

    def _state(self, entry: Entry, holes: Holes) -> object:
        """What must change before a job could start sooner than it was told."""
        window, kept = self.window, self.slots.idle_servers - int(holes.idle.sum())
        lowest = window.entries[-1].request.priority
        return self._frees, kept, entry.is_due, window.room_for_all, lowest

    def _idle_s(self, entry: Entry, racks: Ints) -> Floats:
        return self._since(entry, self._idle_since_s[racks])

    def _since(self, entry: Entry, freed_s: Floats) -> Floats:
        since_s: Floats = np.maximum(0.0, self.window.now_s - np.maximum(freed_s, entry.seen_s))
        return since_s


def _priority(entry: Entry) -> int:
    return entry.request.priority


def _largest_first(entry: Entry) -> int:
    return -entry.request.accelerators

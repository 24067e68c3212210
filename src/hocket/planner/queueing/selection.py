"""Which waiting job goes next, and where.

Jobs that are due go first, and then the largest, since small ones can fill what is left. A job
that fits in one rack costs nothing and always may start. One that must be spread further than it
would be on an empty cluster is subject to one rule:

    Servers wait for something better only until they have lost as much as the placement would.

So waiting never costs more than it could save, and where the network hardly matters nothing waits.
A job that is due counts the time that it is overdue as well, so its turn always comes.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import groupby, islice

import numpy as np

from hocket.model.job import Request
from hocket.model.planning import Waiting
from hocket.planner.compiled import Floats, Ints
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.estimation.run_times import Departures
from hocket.planner.knobs import K
from hocket.planner.network.features import Features
from hocket.planner.placement.pieces import Holes
from hocket.planner.placement.placer import CANDIDATES, Candidate, Draft, Placer, Shape
from hocket.planner.queueing.fairness import Fairness, Ticket
from hocket.planner.slots import Slots

SCANNED = 2000  # jobs at the front of the queue
OF_ONE_SIZE = 32  # of which this many are considered
SPREAD = 40  # jobs priced across racks for one start
FLOOD = 50  # waiting jobs that all have room, and are started in order with little search
STALE_S = 600.0  # what is believed of a waiting job is worked out again this often
STRICT_S = 3600.0


@dataclass(eq=False, slots=True)
class Entry:
    """A job near enough to the front of the queue to be considered."""

    request: Request
    ticket: Ticket
    servers: int
    queued_s: float  # when this attempt began to wait
    job: Features | None = None
    believed_s: float = -math.inf
    shape: Shape | None = None
    samples_s: Floats | None = None
    why: Waiting | None = None
    gathering_since_s: float = math.inf
    lent: set[int] = field(default_factory=set)
    retry: tuple[object, float] = (None, 0.0)  # it cannot start in these holes before then


@dataclass(slots=True)
class Gathering:
    """Idle servers that are kept for the first job in line, until it has enough."""

    entry: Entry
    kept: Ints  # by rack
    closed: set[int]  # shared servers that are to empty
    ready_s: float  # how long until it is expected to have enough
    sure: bool = False


_NOWHERE = np.zeros(0, np.int64)


class Selector:
    def __init__(
        self,
        slots: Slots,
        placer: Placer,
        estimator: Estimator,
        departures: Departures,
        fairness: Fairness,
        rack_of: Ints,
    ) -> None:
        self._slots, self._placer, self._estimator = slots, placer, estimator
        self._departures, self._fairness, self._rack_of = departures, fairness, rack_of
        self._entries: dict[str, Entry] = {}
        self.window: list[Entry] = []  # by priority, then oldest first
        self.freed_s = np.full(len(rack_of), -math.inf)  # by server
        self.gatherings: list[Gathering] = []
        self._unkept = slots.idle_counts.copy()
        self.hurrying = False
        self._room_for_all = False
        self._spread = 0
        self._now_s = 0.0
        self._usual: dict[int, float] = {}
        self.stop_hook = None

    def forget(self, name: str) -> None:
        if (entry := self._entries.pop(name, None)) in self.window:
            self.window.remove(entry)

    def reconsider(self) -> None:
        for entry in self._entries.values():
            entry.believed_s, entry.retry = -math.inf, (None, 0.0)

    def look(self, waiting: Iterable[Request], now_s: float) -> None:
        """Choose the jobs to consider, and find which of them are due."""
        self._now_s, self.window = now_s, []
        sizes: Counter[int] = Counter()
        wanted = scanned = 0
        for request in islice(waiting, SCANNED):
            wanted, scanned = wanted + request.accelerators, scanned + 1
            sizes[request.accelerators] += 1
            if sizes[request.accelerators] <= OF_ONE_SIZE:
                self.window.append(self._entry(request))
            if scanned == FLOOD and wanted <= self._slots.room * self._slots.width:
                self.hurrying = True
        self._room_for_all = wanted <= self._slots.room * self._slots.width
        self.hurrying &= bool(self.window) and self._room_for_all
        oldest_first = sorted(self.window, key=lambda entry: entry.ticket.since_s)
        self._fairness.mark_due((entry.request.name for entry in oldest_first), now_s)

    def next(self) -> tuple[Entry, Candidate] | None:
        self.gatherings, self._spread = [], 0
        self._unkept = self._slots.idle_counts.copy()
        if self._slots.free_accelerators == 0:
            return None
        if self.hurrying and self.window and (chosen := self._best(self.window[:1], math.inf)):
            return chosen
        levels = [list(level) for _, level in groupby(self.window, lambda e: e.request.priority)]
        for level in levels:
            due = sorted(filter(self._is_due, level), key=lambda entry: (entry.ticket.late_s, entry.ticket.due_s))
            for entry in due:
                if chosen := self._best([entry]):
                    return chosen
                if len(self.gatherings) < K.gatherers:
                    self._gather(entry)
            others = sorted((e for e in level if not self._is_due(e)), key=_largest_first)
            best, most = None, -math.inf
            for _, group in groupby(others, _largest_first):
                equals = list(group)
                n = equals[0].request.accelerators / self._slots.width
                if chosen := self._best(equals):
                    entry, candidate = chosen
                    ideal = self.shape(entry).ideal if candidate.paths else 0.0
                    score = K.size * n * math.log2(8 * n + 1) - candidate.draft.cost + ideal
                    if K.per: score = score / max(1, n) ** K.per
                    if score > most:
                        best, most = chosen, score
                    if K.size >= 10:
                        break
            if best:
                return best
            if level is not levels[-1]:
                self._gather(level[0], everything=True)
        return None

    def why(self, request: Request) -> Waiting | None:
        entry = self._entries.get(request.name)
        return entry.why if entry else None

    def features(self, entry: Entry) -> Features:
        if entry.job is None or abs(self._now_s - entry.believed_s) > STALE_S:
            entry.job, entry.believed_s = self._estimator.features(entry.request), self._now_s
            entry.shape = entry.samples_s = None
        return entry.job

    def shape(self, entry: Entry) -> Shape:
        job = self.features(entry)
        entry.shape = entry.shape or self._placer.shape(job)
        return entry.shape

    def overdue_s(self, entry: Entry) -> float:
        return K.overdue * max(0.0, self._now_s - entry.ticket.due_s) + K.late * max(0.0, self._now_s - entry.ticket.late_s)

    def idle_s(self, entry: Entry, servers: Iterable[int] | Ints) -> Floats:
        """For how long each of these servers has stood idle while the job waited."""
        since_s = np.maximum(self.freed_s[servers], entry.queued_s)
        return K.credit * np.maximum(0.0, self._now_s - since_s)

    def _is_due(self, entry: Entry) -> bool:
        return entry.ticket.due_s < math.inf

    def _entry(self, request: Request) -> Entry:
        if (entry := self._entries.get(request.name)) is None:
            servers = -(-request.accelerators // self._slots.width)
            ticket = self._fairness.tickets[request.name]
            entry = self._entries[request.name] = Entry(request, ticket, servers, self._now_s)
        elif entry.request is not request:
            entry.request, entry.job = request, None
        return entry

    def _best(self, equals: list[Entry], allowed_s: float = 0.0) -> tuple[Entry, Candidate] | None:
        """Of jobs of one size, the one that suits the holes best, if any may start."""
        slots, first = self._slots, equals[0]
        if first.request.accelerators < slots.width and (joined := self._join(equals)):
            return joined
        if first.servers > slots.room:
            return None
        offers, unkept = [], self._placer.holes(self._unkept)
        for entry in equals:
            lenders = [each for each in self.gatherings if each.kept.any() and self._may_borrow(entry, each)]
            holes = self._placer.holes(self._unkept + sum(each.kept for each in lenders)) if lenders else unkept
            if holes.idle.sum() >= entry.servers:
                offers.append((entry, holes))
            elif self.gatherings:
                entry.why = Waiting("behind", behind=self.gatherings[0].entry.request.name)
        if any(holes.idle.max() >= first.servers for _, holes in offers):
            chosen = self._within_a_rack(offers, allowed_s)
        else:
            chosen = self._across_racks(offers, allowed_s)
        for each in self.gatherings if chosen else ():
            if self._may_borrow(chosen[0], each):
                each.entry.lent.update(chosen[1].servers.tolist())
        return chosen

    def _join(self, equals: list[Entry]) -> tuple[Entry, Candidate] | None:
        """A server that small jobs already share."""
        for entry in equals:
            for server in self._slots.shared_with_room(entry.request.accelerators):
                closers = (each for each in self.gatherings if server in each.closed)
                if closer := next((c for c in closers if not self._may_borrow(entry, c)), None):
                    entry.why = Waiting("behind", behind=closer.entry.request.name)
                elif server not in entry.request.avoid:
                    return entry, Candidate(Draft(_NOWHERE, _NOWHERE, 0, 0), np.array([server]), None)
        return None

    def _within_a_rack(self, offers: list[tuple[Entry, Holes]], allowed_s: float) -> tuple[Entry, Candidate] | None:
        drafts = [
            (draft.cost, index, draft)
            for index, (entry, holes) in enumerate(offers)
            if holes.idle.max() >= entry.servers
            and (draft := self._placer.within_a_rack(self.features(entry), holes))
        ]
        if not drafts:
            return None
        _, index, draft = min(drafts, key=lambda each: each[:2])
        entry = offers[index][0]
        if K.local and entry.servers > 1 and not (allowed_s or self._room_for_all or self._is_due(entry)):
            idle_s = self.idle_s(entry, self._slots.idle[draft.racks[0]])
            if K.local * draft.cost * self.features(entry).run_s > 60 + (idle_s.sum() if K.whole else idle_s.mean() * entry.servers):
                return None
        return entry, self._placer.best(self.features(entry), [draft], self._slots.idle)

    def _across_racks(
        self, offers: list[tuple[Entry, Holes]], allowed_s: float
    ) -> tuple[Entry, Candidate] | None:
        placer, hopeful = self._placer, []
        for entry, holes in offers:
            state = (self._slots.changes, int(holes.idle.sum()), self._is_due(entry))
            if entry.retry[0] == state and self._now_s < entry.retry[1]:
                continue
            if self._spread >= K.spread:
                break
            self._spread += 1
            for draft in placer.drafts(self.shape(entry), holes, 2)[:1]:
                if (short_s := self._shortfall_s(entry, draft) - allowed_s) <= 0:
                    hopeful.append((draft.cost - self.shape(entry).ideal, entry, holes, state))
                else:
                    self._defer(entry, draft, state, short_s)
        for _, entry, holes, state in sorted(hopeful, key=lambda each: each[0])[:3]:
            shape = self.shape(entry)
            drafts = placer.drafts(shape, holes, 1 if self.hurrying else CANDIDATES)
            candidate = placer.best(shape.job, drafts, self._slots.idle)
            if (short_s := self._shortfall_s(entry, candidate.draft) - allowed_s) <= 0:
                self._note(entry, candidate.draft)
                return entry, candidate
            self._defer(entry, candidate.draft, state, short_s)
        return None

    def _note(self, entry: Entry, draft: Draft) -> None:
        size, shape = entry.servers.bit_length(), self.shape(entry)
        share = max(0.0, draft.cost - shape.ideal) / entry.servers
        self._usual[size] = self._usual.get(size, 0.0) * 0.9 + 0.1 * share

    def _defer(self, entry: Entry, draft: Draft, state: object, short_s: float) -> None:
        until_s = self._now_s + short_s / (K.credit + K.overdue * self._is_due(entry))
        entry.retry = (state, min(until_s, self._now_s + STALE_S))
        entry.why = Waiting("fit", loss=draft.lost / entry.servers, until_s=until_s)

    def _shortfall_s(self, entry: Entry, draft: Draft) -> float:
        """How much longer these servers must stand idle before the job may take them."""
        shape = self.shape(entry)
        excess = (draft.lost + draft.footprint + K.frag * (draft.later - draft.footprint) - K.ideal * shape.ideal) / entry.servers
        excess -= K.usual * self._usual.get(entry.servers.bit_length(), 0.0) + K.bar
        idle_s = sum(
            taken * self.idle_s(entry, self._slots.idle[rack]).mean()
            for rack, taken in zip(draft.racks.tolist(), draft.pieces.tolist(), strict=True)
        )
        short_s = excess * shape.job.run_s - idle_s / entry.servers - self.overdue_s(entry)
        next_departure_s = self._departures.left_s[self._slots.held].min(initial=math.inf)
        if math.isinf(next_departure_s):
            return 0.0  # nothing is running, so no better hole can come
        if self._room_for_all and (excess < K.slight or short_s < next_departure_s):
            return 0.0
        return float(short_s)

    def _gather(self, entry: Entry, everything: bool = False) -> None:
        slots = self._slots
        entry.gathering_since_s = min(entry.gathering_since_s, self._now_s)
        allowed_s = self.overdue_s(entry) + K.keep * (self._now_s - entry.gathering_since_s) * self._is_due(entry)
        kept = self._worth_keeping(entry, math.inf if everything else allowed_s)
        room = int(self._unkept.sum())
        missing = entry.servers - (int(kept.sum()) if K.miss else room)
        left_s = np.where(slots.held, self._departures.left_s, np.inf)
        lent = list(entry.lent)
        left_s[lent] = np.where(slots.held[lent], 0.0, np.inf)
        for earlier in self.gatherings:
            left_s[list(earlier.closed)] = np.inf
        ready_s, freed = 0.0, _NOWHERE
        if missing > 0:
            ready_s = float(np.partition(left_s, missing - 1)[missing - 1])
            if math.isinf(ready_s):
                ready_s = 0.0
            freed = np.flatnonzero(left_s <= ready_s)
            spare = len(freed) - missing if K.spare else 0
            over = int(kept.sum()) - max(0, room - spare)
            for rack in np.argsort(kept, kind="stable").tolist():  # the smallest pieces are given up
                if over <= 0:
                    break
                given = min(over, int(kept[rack]))
                kept[rack], over = kept[rack] - given, over - given
        self._unkept -= kept
        self.gatherings.append(Gathering(entry, kept, set(freed.tolist()), ready_s))

    def _worth_keeping(self, entry: Entry, allowed_s: float) -> Ints:
        """By rack, the idle servers that the job would take by now if it had enough such."""
        idle, kept = self._unkept, np.zeros_like(self._unkept)
        if not idle.any():
            return kept
        holes, shape = self._placer.holes(idle), self.shape(entry)
        costs, _ = self._placer.piece_costs(shape, holes)
        taken = np.arange(costs.shape[1])
        price = shape.ideal_piece * K.ideal + min(allowed_s, 1e12) / shape.job.run_s + K.bar
        gains = np.where(taken <= holes.idle[:, None], price * taken - costs, -np.inf)
        best, missing = gains.argmax(axis=1), entry.servers
        for hole in np.argsort(-gains.max(axis=1) / np.maximum(1, best), kind="stable").tolist():
            kept[holes.rack[hole]] = min(missing, best[hole])
            missing -= kept[holes.rack[hole]]
        return kept

    def _may_borrow(self, entry: Entry, gathering: Gathering) -> bool:
        """Whether a job is likely to do more on kept servers than it delays their job."""
        ready_s = gathering.ready_s
        if ready_s == 0:
            return False
        if entry.samples_s is None:
            samples_s = self._estimator.samples_s(entry.request) - entry.request.ran_s
            entry.samples_s = samples_s[samples_s > 0]
        if len(entry.samples_s) == 0:
            return False
        gained = entry.request.accelerators / self._slots.width * np.minimum(entry.samples_s, ready_s).mean()
        delay_s = np.maximum(0.0, entry.samples_s - ready_s).mean()
        return bool(gained > K.backfill * delay_s * gathering.entry.servers)


def _largest_first(entry: Entry) -> int:
    return -entry.request.accelerators

"""Which waiting job goes next.

On a full cluster the holes come a few at a time, and some waiting job suits each far better than
the first in line does. So every job near the front is priced for the holes that there are, and
those under a bar may start, the largest and oldest first. The bar rises with the idle servers and
with the job's wait. A job that is due, or outranks the rest, has idle servers gathered for it.
"""

import math
from collections.abc import Iterable
from itertools import islice

from hocket.model.job import Request
from hocket.model.planning import Waiting
from hocket.planner.patience import Entry, set_patience, worth_waiting_s
from hocket.planner.placement import Candidate, Placer
from hocket.planner.prices import Prices
from hocket.planner.twin import Twin

WINDOW = 200  # jobs at the front of the queue that are considered
FLOOD = 50  # waiting jobs that all have room, and are started in order with little search
ESTIMATES = 4000  # pairs of a job and a rack priced for one start
PLACEMENTS = 6  # jobs placed in full for one start
REVIEW_S = 60.0  # patience is worked out this often, even while there is nothing to choose
OVERDUE_S = 3600.0  # after this, a job no longer counts on servers that are held whole


class Line:
    def __init__(self, placer: Placer, twin: Twin, prices: Prices) -> None:
        self._placer, self._slots, self._twin, self._prices = placer, placer.slots, twin, prices
        self.hurrying = False  # whether the job that it gave last was part of a flood
        self._entries: dict[str, Entry] = {}
        self._gathering: Entry | None = None
        self._reviewed_s = -math.inf
        self._passed = 0  # servers taken by others while these are being gathered

    def forget(self, name: str) -> None:
        self._entries.pop(name, None)

    def reconsider(self) -> None:
        for entry in self._entries.values():
            entry.job = self._placer.applicant(entry.request, entry.request.declared)
            entry.cost = entry.candidate = None

    def next(self, waiting: Iterable[Request], now_s: float) -> tuple[Request, Candidate] | None:
        self.hurrying = False
        if self._slots.free_accelerators == 0:
            return None
        if self._slots.idle_servers == 0 and abs(now_s - self._reviewed_s) >= REVIEW_S:
            waiting = list(islice(waiting, WINDOW))
            self._review([self._entry(request, now_s) for request in waiting], now_s)
        window: list[Entry] = []
        for request in islice(waiting, WINDOW):
            shared = self._placer.shared(request)
            if shared and not any(self._needs_shared(entry, request, now_s) for entry in window):
                return request, shared
            window.append(self._entry(request, now_s))
        if not window or self._slots.idle_servers == 0:
            return None
        if self._placer.survey(now_s):
            for entry in self._entries.values():
                entry.cost = entry.candidate = None
        chosen = self._choose(window, now_s)
        return (chosen.request, self._place(chosen)) if chosen else None

    def why(self, request: Request) -> Waiting | None:
        entry = self._entries.get(request.name)
        first = self._gathering
        if first and first is not entry and first is self._entries.get(first.request.name):
            return Waiting("behind", behind=first.request.name)
        if entry is None or entry.cost is None:
            return None
        lost = entry.candidate.lost if entry.candidate else None
        return Waiting("fit", loss=lost and lost / entry.job.servers, until_s=entry.due_s)

    def _needs_shared(self, entry: Entry, joiner: Request, now_s: float) -> bool:
        """Whether a job that goes before the joiner must have shared servers empty for it."""
        if now_s > entry.due_s + OVERDUE_S:
            return entry.job.servers > self._slots.room
        goes_first = entry.due_s <= now_s or entry.request.priority > joiner.priority
        return goes_first and entry.job.servers > self._slots.unshared_servers

    def _review(self, window: list[Entry], now_s: float) -> None:
        self._reviewed_s = now_s
        if window:
            set_patience(window, self._slots, self._twin, self._prices)

    def _entry(self, request: Request, now_s: float) -> Entry:
        entry = self._entries.get(request.name)
        if entry is None or entry.request is not request:
            job = self._placer.applicant(request, request.declared)
            seen_s = entry.seen_s if entry else now_s
            entry = self._entries[request.name] = Entry(request, job, seen_s)
        return entry

    def _choose(self, window: list[Entry], now_s: float) -> Entry | None:
        room = self._slots.room
        room_for_all = sum(entry.job.servers for entry in window) <= room
        if room_for_all and len(window) >= FLOOD:
            for entry in window:
                entry.hurried = True
        if window[0].hurried and window[0].job.servers <= room:
            self.hurrying = True
            return window[0]
        self._review(window, now_s)
        priority = window[0].request.priority
        first = min((e for e in window if e.request.priority == priority), key=lambda e: e.due_s)
        if room_for_all:
            first.patience_s = worth_waiting_s(first, self._place(first), self._prices)
            if first.patience_s == 0 or first.due_s <= now_s + self._placer.next_departure_s:
                return first
        outranks = window[-1].request.priority < priority
        self._gather_for(first if outranks or first.due_s <= now_s else None)
        chosen = self._best(self._allowed(window, now_s), now_s)
        if chosen is None and not self._slots.held.any():
            return first  # nothing is running, so no better hole can come
        self._passed += chosen.job.servers if chosen else 0
        return chosen

    def _gather_for(self, first: Entry | None) -> None:
        if first is not self._gathering:
            self._gathering, self._passed = first, 0

    def _allowed(self, window: list[Entry], now_s: float) -> list[Entry]:
        """The jobs that have room, and would hardly delay the one that servers are gathered for."""
        first, idle = self._gathering, self._slots.room
        fitting = [entry for entry in window if entry.job.servers <= idle]
        if first is None:
            return fitting
        spare = idle - 2 * first.job.servers
        share = 1 + self._prices.passing * (idle + self._passed) - self._passed
        gone_by_s = self._placer.sure_to_fit_s(first.job.servers) - now_s
        return [
            entry
            for entry in sorted(fitting, key=lambda entry: entry is not first)
            if entry is first
            or entry.job.servers <= spare
            or (entry.job.servers <= share and entry.request.priority == first.request.priority)
            or (entry.request.time_limit_s or math.inf) < gone_by_s
        ]

    def _best(self, entries: list[Entry], now_s: float) -> Entry | None:
        """Place the jobs whose estimates are best in full, until one still is the best."""
        most = max(4, ESTIMATES // len(self._placer.holes.rack))
        merits = {entry: self._merit(entry, now_s) for entry in entries[:most]}
        for _ in range(PLACEMENTS):
            best = max(merits, key=merits.__getitem__, default=None)
            if best is None or best.candidate or not merits[best][0]:
                break
            self._place(best)
            merits[best] = self._merit(best, now_s)
        placed = (entry for entry in merits if entry.candidate and merits[entry][0])
        return max(placed, key=merits.__getitem__, default=None)

    def _merit(self, entry: Entry, now_s: float) -> tuple[bool, int, bool, bool, float]:
        """Whether the job is under the bar, and then what orders those that are."""
        prices, job, age = self._prices, entry.job, entry.age(now_s)
        if entry.cost is None:
            entry.cost = self._placer.estimate(job)
        if entry.unavoidable is None:
            entry.unavoidable = self._placer.unavoidable(job)
        bar = (
            prices.bar * job.scarcity
            + prices.bar_idle * self._slots.idle_servers / self._slots.usable_servers
            + prices.bar_age * min(age, 1)
            + prices.bar_overdue * max(0, age - 1)
            - prices.unshared * (1 - entry.request.accelerators / job.servers / self._slots.width)
        )
        margin = bar - (entry.cost - prices.forgiven * entry.unavoidable) / job.servers
        weight = math.pow(job.servers, prices.size_power) * math.exp(prices.age_power * min(age, 2))
        gathering = entry is self._gathering
        return margin >= 0, entry.request.priority, gathering, age >= 1, margin * weight

    def _place(self, entry: Entry) -> Candidate:
        if entry.candidate is None:
            entry.candidate = self._placer.best(entry.request, entry.job, entry.hurried)
            entry.cost = entry.candidate.cost
        return entry.candidate

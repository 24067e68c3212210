"""Which waiting job goes next."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice, takewhile

from hocket.model.job import Request
from hocket.model.planning import Waiting
from hocket.planner.placement import Candidate, Placer
from hocket.planner.prices import Prices
from hocket.planner.traffic import Applicant
from hocket.planner.twin import Twin

WINDOW = 200
ESTIMATES = 4000  # pairs of a job and a rack priced in one round
PLACEMENTS = 6  # jobs placed in full in one round


@dataclass(eq=False, slots=True)
class Entry:
    request: Request
    job: Applicant
    seen_s: float  # when it came into the window
    patience_s: float = math.inf
    floor: float | None = None
    cost: float | None = None
    candidate: Candidate | None = None

    @property
    def due_s(self) -> float:
        return self.seen_s + self.patience_s


class Line:
    def __init__(self, placer: Placer, prices: Prices, twin: Twin) -> None:
        self._twin = twin
        self._placer, self._prices = placer, prices
        self._entries: dict[str, Entry] = {}
        self._reserved: Entry | None = None
        self._passed: tuple[Entry | None, int] = (None, 0)

    def forget(self, name: str) -> None:
        self._entries.pop(name, None)

    def reconsider(self) -> None:
        for entry in self._entries.values():
            entry.job = self._placer.applicant(entry.request, entry.request.declared)
            entry.cost = entry.candidate = None

    def next(self, waiting: Iterable[Request], now_s: float) -> tuple[Request, Candidate] | None:  # noqa: C901
        placer, slots = self._placer, self._placer.slots
        self._reserved = None
        if slots.free_accelerators == 0:
            return None
        window = [self._entry(request, now_s) for request in islice(waiting, WINDOW)]
        if not window:
            return None
        if placer.survey(now_s, [entry.job.servers for entry in window]):
            for entry in self._entries.values():
                entry.cost = entry.candidate = None
        for entry in window:
            if shared := placer.shared(entry.request):
                return entry.request, shared
        if slots.idle_servers == 0:
            return None
        crowded = self._set_patience(window)
        foremost = list(
            takewhile(lambda e: e.request.priority == window[0].request.priority, window)
        )
        first = min(foremost, key=lambda entry: entry.due_s)
        if not crowded:
            loss = self._place(first).lost / first.job.servers
            first.patience_s += min(1500, self._prices.rent * loss * first.job.lifetime_s)
            if first.due_s <= now_s + placer.next_departure_s:
                return first.request, self._place(first)
        allowed = [entry for entry in window if entry.job.servers <= slots.idle_servers]
        if first.due_s <= now_s or len(foremost) < len(window):
            self._reserved = first
            if self._passed[0] is not first:
                self._passed = (first, 0)
            allowed = self._harmless(first, allowed, now_s)
        chosen = self._choose(allowed[: max(4, ESTIMATES // len(placer.holes.rack))], window, now_s)
        if chosen and self._reserved:
            self._passed = (first, self._passed[1] + chosen.job.servers)
        return (chosen.request, self._place(chosen)) if chosen else None

    def why(self, request: Request) -> Waiting | None:
        entry = self._entries.get(request.name)
        if self._reserved and self._reserved is not entry:
            return Waiting("behind", behind=self._reserved.request.name)
        if entry is None or entry.cost is None:
            return None
        return Waiting("fit", loss=max(0.0, entry.cost / entry.job.servers), until_s=entry.due_s)

    def _entry(self, request: Request, now_s: float) -> Entry:
        entry = self._entries.get(request.name)
        if entry is None or entry.request is not request:
            job = self._placer.applicant(request, request.declared)
            entry = self._entries[request.name] = Entry(request, job, now_s)
            self._placer.note(job)
        return entry

    def _set_patience(self, window: list[Entry]) -> bool:
        slots, prices = self._placer.slots, self._prices
        wanted = sum(entry.job.servers for entry in window)
        work = sum(entry.job.servers * entry.job.lifetime_s for entry in window)
        backlog_s = work * max(0, 1 - slots.idle_servers / wanted) / slots.usable_servers
        for entry in window:
            size = entry.request.accelerators / 8
            bulk = (
                1
                + (size / prices.bulk) ** prices.patience_size
                + (prices.small / min(size, 1e9)) ** 3 * 3
            )
            entry.patience_s = min(prices.base_s, 0.05 * entry.job.lifetime_s)
            entry.patience_s += (
                (prices.patience + prices.patience_need * entry.job.need) * backlog_s / bulk
            )
            if (fair_s := self._twin.fair_wait_s(entry.request)) is not None:
                due_s = entry.request.submit_s + prices.fair * fair_s + prices.fair_s
                due_s += prices.fair_age * self._twin.usual_wait_s(entry.request)
                entry.patience_s = max(60.0, min(entry.patience_s, due_s - entry.seen_s))
        return wanted > slots.idle_servers

    def _harmless(self, first: Entry, entries: list[Entry], now_s: float) -> list[Entry]:
        """Those that cannot delay `first`: they leave it room, or their limits end in time."""
        idle = self._placer.slots.idle_servers
        passed = self._passed[1]
        sure_s = self._placer.sure_to_fit_s(first.job.servers)
        return [
            entry
            for entry in entries
            if entry is first
            or idle - entry.job.servers >= 2 * first.job.servers
            or (
                entry.request.priority == first.request.priority
                and passed + entry.job.servers <= 1 + self._prices.passing * (idle + passed)
            )
            or now_s + (entry.request.time_limit_s or math.inf) < sure_s
        ]

    def _choose(self, entries: list[Entry], window: list[Entry], now_s: float) -> Entry | None:
        slots, prices = self._placer.slots, self._prices
        bar = prices.bar_flat + prices.bar_idle * slots.idle_servers / slots.usable_servers
        typical_s = sum(entry.job.lifetime_s for entry in window) / len(window)
        typical = self._placer.typical_servers

        def merit(entry: Entry) -> tuple[bool, int, float]:
            if entry.cost is None:
                entry.cost = self._placer.estimate(entry.job)
            if entry.floor is None:
                entry.floor = self._placer.unavoidable(entry.job)
            servers = entry.job.servers
            age = (now_s - entry.seen_s) / entry.patience_s
            surplus = (
                bar
                + prices.bar * entry.job.need
                + prices.bar_age * min(age, 1)
                + prices.overdue * max(0, age - 1)
                - (entry.cost - prices.floor * entry.floor) / servers
            )
            surplus += prices.size_bonus * math.log(servers / typical)
            surplus += prices.short_bonus * math.log(typical_s / entry.job.lifetime_s)
            surplus -= prices.part * (1 - entry.request.accelerators / servers / 8)
            weight = math.pow(servers, prices.size_power) * math.exp(prices.age_order * min(age, 2))
            urgency = 3 * entry.request.priority + (entry is self._reserved) + (age >= 1)
            return surplus >= 0, urgency, surplus * weight

        merits = {entry: merit(entry) for entry in entries}
        for _ in range(PLACEMENTS):
            best = max(merits, key=merits.__getitem__, default=None)
            if best is None or best.candidate or not merits[best][0]:
                break
            self._place(best)
            merits[best] = merit(best)
        placed = (entry for entry in merits if entry.candidate and merits[entry][0])
        return max(placed, key=merits.__getitem__, default=None)

    def _place(self, entry: Entry) -> Candidate:
        if entry.candidate is None:
            entry.candidate = self._placer.best(entry.request, entry.job)
            entry.cost = entry.candidate.cost
        return entry.candidate

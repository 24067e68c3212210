"""Idle servers that are kept for the first job in line, until it has enough.

Only pieces that the job would accept are kept, so the rest go on being used. Other jobs may borrow
kept servers when they are likely to do more there than they delay the job. A borrowed server counts
as free, so borrowing cannot put off the moment by which borrowers must be gone, and nobody starves.
"""

import math

import numpy as np

from hocket.planner.compiled import Ints
from hocket.planner.estimation.run_times import Departures
from hocket.planner.placement.placer import Placer
from hocket.planner.queueing.window import Entry, Window
from hocket.planner.slots import Slots

BORROW = 0.5


class Reservation:
    def __init__(
        self,
        entry: Entry,
        tolerance: float,
        window: Window,
        placer: Placer,
        slots: Slots,
        departures: Departures,
    ) -> None:
        """The job accepts pieces that cost `tolerance` more, for each server, than ideal ones."""
        self.entry, self._window, self._width = entry, window, slots.width
        idle = window.offered(entry, slots.idle_counts)
        self.kept = _worth_keeping(entry, tolerance, idle, window, placer)  # by rack
        self.closed: set[int] = set()  # servers that it waits for, which nobody else may join
        self.ready_s = 0.0  # how long that is expected to take
        self.sure_s = 0.0
        room = slots.most_connected(idle)
        if (missing := entry.servers - room) <= 0:
            return
        left_s = departures.left_s.copy()
        limits_s = np.where(slots.held, departures.limits_left_s(window.now_s), math.inf)
        self.sure_s = float(np.partition(limits_s, missing - 1)[missing - 1])
        if math.isinf(self.sure_s):
            self.sure_s = 0.0
        left_s[list(entry.lent) if entry.ticket.late_s < math.inf else []] = 0
        left_s[~slots.held | (slots.is_cut_off() & (entry.servers > 1))] = math.inf
        left_s[[*window.avoided(entry), *slots.kept]] = math.inf
        ready_s = float(np.partition(left_s, missing - 1)[missing - 1])
        if math.isfinite(ready_s):
            self.ready_s, self.closed = ready_s, set(np.flatnonzero(left_s <= ready_s).tolist())

    def lends_to(self, borrower: Entry) -> bool:
        if (borrower.request.time_limit_s or math.inf) <= self.sure_s:
            return True
        if self.ready_s == 0:
            return False
        if (borrower.request.time_limit_s or math.inf) <= self.ready_s:
            return True
        run_s = self._window.run_times_s(borrower)
        if len(run_s) == 0 or borrower.request.priority < self.entry.request.priority:
            return False
        done = borrower.request.accelerators / self._width * np.minimum(run_s, self.ready_s).sum()
        return bool(
            done > BORROW * self.entry.servers * np.maximum(0.0, run_s - self.ready_s).sum()
        )


def _worth_keeping(
    entry: Entry, tolerance: float, idle: Ints, window: Window, placer: Placer
) -> Ints:
    kept = np.zeros_like(idle)
    if not idle.any():
        return kept
    holes, shape = placer.holes(idle), window.shape(entry)
    costs, _ = placer.piece_costs(shape, holes)
    taken = np.arange(costs.shape[1])
    gains = (shape.ideal_per_server + min(tolerance, 1e6)) * taken - costs
    gains[taken > holes.idle[:, None]] = -math.inf
    best, missing = gains.argmax(axis=1), entry.servers
    for hole in np.argsort(-gains.max(axis=1) / np.maximum(1, best), kind="stable").tolist():
        kept[holes.rack[hole]] = min(missing, best[hole])
        missing -= kept[holes.rack[hole]]
    return kept

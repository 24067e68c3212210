"""Idle servers that are kept for the most urgent job, until it has enough.

Only pieces that the job would accept are kept, so the rest go on being used. Another job may borrow
kept servers (*backfill*) if time limits promise that it will not be in the way, or if it is likely
to do more there than it delays the job. Once the job is late, borrowed servers count as free. So
borrowers cannot keep putting off the moment by which they must be gone, and nobody starves.
"""

import math

import numpy as np

from hocket.planner.compiled import Floats, Ints
from hocket.planner.estimation.run_times import Departures
from hocket.planner.queueing.window import Entry, Window

DELAY = 0.3  # the share of the job's servers taken to stand idle while a borrower overstays
_ANY = 1e6  # a tolerance that accepts every piece, and can still be reckoned with


class Reservation:
    def __init__(
        self, entry: Entry, tolerance: float, window: Window, departures: Departures
    ) -> None:
        """The job accepts pieces that cost `tolerance` more, for each server, than fair ones."""
        self.entry, self._window, slots = entry, window, window.slots
        idle = window.offered(entry, slots.idle_counts)
        self.kept = _worth_keeping(entry, min(tolerance, _ANY), idle, window)  # by rack
        self.closed: set[int] = set()  # servers that it waits for, which nobody else may join
        self._likely_s = self._sure_s = 0.0  # until those are free: as expected, and by limits
        if (missing := entry.servers - slots.most_connected(idle)) <= 0:
            return
        useless = ~slots.held | (slots.is_cut_off() & (entry.servers > 1))
        useless[[*window.avoided(entry), *slots.kept]] = True
        left_s = departures.left_s.copy()
        left_s[list(entry.lent) if entry.ticket.is_late else []] = 0
        left_s[useless] = math.inf
        self._likely_s = _until(left_s, missing)
        self.closed = set(np.flatnonzero(left_s <= self._likely_s).tolist())
        limits_s = departures.limits_left_s(window.now_s)
        self._sure_s = _until(np.where(useless, math.inf, limits_s), missing)

    def lends_to(self, borrower: Entry) -> bool:
        request = borrower.request
        if (request.time_limit_s or math.inf) - request.ran_s <= self._sure_s:
            return True
        if self._likely_s == 0 or request.priority < self.entry.request.priority:
            return False
        run_s = self._window.run_times_s(borrower)
        servers = request.accelerators / self._window.slots.width
        done_s = servers * np.minimum(run_s, self._likely_s).sum()
        delay_s = np.maximum(0.0, run_s - self._likely_s).sum()
        return bool(done_s > DELAY * self.entry.servers * delay_s)


def _until(left_s: Floats, servers: int) -> float:
    """Until so many servers are free. No time, if they never will be."""
    until_s = float(np.partition(left_s, servers - 1)[servers - 1])
    return until_s if math.isfinite(until_s) else 0.0


def _worth_keeping(entry: Entry, tolerance: float, idle: Ints, window: Window) -> Ints:
    kept = np.zeros_like(idle)
    if not idle.any():
        return kept
    holes, shape = window.placer.holes(idle), window.shape(entry)
    costs, _ = window.placer.piece_costs(shape, holes)
    taken = np.arange(costs.shape[1])
    gains = (shape.fair_per_server + tolerance) * taken - costs
    gains[taken > holes.idle[:, None]] = -math.inf
    best, missing = gains.argmax(axis=1), entry.servers
    for hole in np.argsort(-gains.max(axis=1) / np.maximum(1, best), kind="stable").tolist():
        kept[holes.rack[hole]] = min(missing, best[hole])
        missing -= kept[holes.rack[hole]]
    return kept

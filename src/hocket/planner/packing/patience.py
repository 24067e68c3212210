"""How poor a place a job will accept.

Any job accepts a slight excess over what is fair for it. One that has servers held for it accepts
more as time passes, so that it waits about as long as the poorer place would have cost it. The
first job accepts anything once it is overdue. Every job also accepts more of servers that nobody
has taken for long, or else all could refuse the same leftovers for ever. A job within a quota
that is a guarantee waits for nothing.
"""

import math
from typing import NamedTuple

from hocket.planner.packing.window import Entry, Window
from hocket.planner.queueing.promise import Promise, waiting_since_s

SLIGHT = 0.01  # of a job's time
PATIENCE = 1.0  # a job waits this many times what a place would cost it
LONGEST_RUN_S = 12 * 3600.0  # that counts for this
BRIEFLY = 0.02  # of its run: the most that a job waits if there is room for all, or it has priority
BRIEFLY_S = 900.0  # and never longer than this
A_WHILE = 0.25  # in place of those if it is larger than a rack, and has no priority
POOREST_LEFTOVERS = 0.5  # the most excess that is accepted because servers have stood idle


class Patience(NamedTuple):
    since_s: float
    scale_s: float  # the wait that is worth losing all of the job's time to avoid
    until_s: float  # from when it accepts anything

    def tolerance(self, now_s: float) -> float:
        """The excess that it accepts, as a share of its time."""
        waited_s = max(0.0, now_s - self.since_s)
        return math.inf if now_s >= self.until_s else SLIGHT + waited_s / self.scale_s

    def accepts_s(self, excess: float) -> float:
        return min(self.until_s, self.since_s + (excess - SLIGHT) * self.scale_s)


def tolerance_for_leftovers(entry: Entry, window: Window) -> float:
    return SLIGHT + min(POOREST_LEFTOVERS, window.stood_idle_s(entry) / window.run_s(entry))


def patience_of(entry: Entry, held_s: float | None, window: Window, promise: Promise) -> Patience:
    request, run_s = entry.request, min(window.run_s(entry), LONGEST_RUN_S)
    since_s = window.now_s if held_s is None else held_s
    until_s = promise.overdue_s if request.name == promise.first.name else math.inf
    if request.tenant in window.guaranteed:
        return Patience(since_s, run_s, -math.inf)
    outranks = request.priority > window.entries[-1].request.priority
    if outranks or window.room_for_all:
        since_s, briefly_s = min(since_s, waiting_since_s(request)), min(BRIEFLY_S, BRIEFLY * run_s)
        is_hurried = outranks or not window.spans_racks(entry)
        until_s = min(until_s, since_s + (briefly_s if is_hurried else A_WHILE * run_s))
    return Patience(since_s, PATIENCE * run_s, until_s)

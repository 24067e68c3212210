"""A few servers that large jobs leave to small ones.

Where a few large jobs fill a site, servers seldom come free, and small jobs run in what the large
ones leave over. Packing would take that from them, by shrinking a large job into it, or by stopping
them for its room. So the *lane* is as many servers as small jobs have lately held or waited for. A
job that shrinks leaves it, and small jobs are not stopped for a larger one of their priority.

The lane is an estimate, which a new planner works out afresh. journal/a-lane-for-small-jobs.md has
the rules that were tried.
"""

import math
from collections.abc import Sequence

from hocket.model.job import Request
from hocket.planner.packing.window import Entry
from hocket.planner.slots import Slots

SMALL = 1, 8  # servers: the jobs of up to each of these sizes have a lane
MEMORY_S = 86_400.0
NARROWEST = 0.02  # servers
# Small jobs that want more than either of these end often enough to make room for each other.
WIDEST, WIDEST_SHARE = 32, 0.2  # servers, and of the site


class Lane:
    def __init__(self, slots: Slots) -> None:
        self._slots = slots
        self._held = dict.fromkeys(SMALL, 0)  # accelerators
        self._looked_s: float | None = None
        self._weight = 0.0  # of all the time so far, which fades
        self._wanted = dict.fromkeys(SMALL, 0.0)  # servers, at the last look
        self._sums = dict.fromkeys(SMALL, 0.0)  # of those, over that time
        self._widths: dict[int, int] = {}  # in servers, by the size of job that has one

    def hold(self, request: Request, sign: int) -> None:
        for size in SMALL:
            self._held[size] += sign * request.accelerators * (self._size_of(request) <= size)

    def look(self, waiting: Sequence[Entry], now_s: float) -> None:
        slots, since_s = self._slots, now_s if self._looked_s is None else self._looked_s
        kept = math.exp(min(0.0, since_s - now_s) / MEMORY_S)
        self._looked_s, self._weight, self._widths = now_s, kept * self._weight + 1 - kept, {}
        jobs = [each.request for each in waiting if each.servers <= SMALL[-1]]
        for size in SMALL:
            self._sums[size] = kept * self._sums[size] + (1 - kept) * self._wanted[size]
            asked = sum(job.accelerators for job in jobs if self._size_of(job) <= size)
            self._wanted[size] = (self._held[size] + asked) / slots.width
        means = {size: total / self._weight for size, total in self._sums.items() if total}
        if max(means.values(), default=0.0) < min(WIDEST, WIDEST_SHARE * slots.usable_servers):
            self._widths = {size: math.ceil(it) for size, it in means.items() if it > NARROWEST}

    def left_by(self, entry: Entry) -> int:
        """The idle servers that a job leaves if it shrinks."""
        if entry.servers <= SMALL[-1]:
            return 0
        unused = (n - self._held[size] / self._slots.width for size, n in self._widths.items())
        return math.ceil(max([0, *unused]))

    def shelters(self, request: Request) -> bool:
        return self._size_of(request) <= max(self._widths, default=0)

    def _size_of(self, request: Request) -> int:
        """As it was asked for: a large job that has shrunk is not a small one."""
        return self._slots.servers_for(request.asked or request.accelerators)

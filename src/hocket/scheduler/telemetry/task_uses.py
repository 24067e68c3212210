"""What one attempt's tasks use, in a collector. With running sums, width costs nothing."""

import math
from operator import add, sub

from msgspec.structs import astuple

from hocket.model.use import MOST_AMOUNT, USE_REPEATED_S, TaskUse
from hocket.scheduler.telemetry.parcels import UseSummary

REPORTS_MISSED = 2.5  # after which nothing is known of a task
TOLERANCE = 0.1  # by which a figure in a list of jobs may be off
_LEAST = TaskUse(gpu_percent=5, gpu_memory_mib=64, millicores=100, memory_mib=64)

_NOTHING = TaskUse()


class TaskUses:
    __slots__ = ("_at_rest", "_idle_since_s", "_oldest_s", "_told", "_total", "by_rank")

    def __init__(self) -> None:
        self.by_rank: dict[int, tuple[TaskUse, float]] = {}  # each with when it was heard
        self._total, self._at_rest = _NOTHING, 0
        self._idle_since_s = math.inf
        self._oldest_s = math.inf  # none was heard earlier
        self._told: UseSummary | None = None

    def note(self, node_rank: int, use: TaskUse, heard_s: float) -> None:
        old, old_s = self.by_rank.get(node_rank, (_NOTHING, -math.inf))
        if heard_s >= old_s:
            self.by_rank[node_rank], self._oldest_s = (use, heard_s), min(self._oldest_s, heard_s)
            if use.unused:
                self._idle_since_s = min(self._idle_since_s, heard_s - use.quiet_s)
            self._recount(old, use)

    def drop(self, node_ranks: list[int]) -> None:
        for old, _ in filter(None, (self.by_rank.pop(rank, None) for rank in node_ranks)):
            self._recount(old, _NOTHING)

    def expire(self, now_s: float) -> bool:
        """Returns whether any may have."""
        if self._oldest_s >= (since_s := now_s - REPORTS_MISSED * USE_REPEATED_S):
            return False
        self.drop([rank for rank, (_, heard_s) in self.by_rank.items() if heard_s < since_s])
        self._oldest_s = min((heard_s for _, heard_s in self.by_rank.values()), default=math.inf)
        return True

    def summary(self, now_s: float) -> UseSummary | None:
        if not self.by_rank:
            return None
        quiet_s = max(0.0, now_s - self._idle_since_s)
        total = TaskUse(*(min(each, MOST_AMOUNT) for each in astuple(self._total)))
        return UseSummary(len(self.by_rank), total, self._at_rest, quiet_s)

    def told(self, summary: UseSummary | None) -> None:
        self._told = summary

    def is_news(self) -> bool:
        if (told := self._told) is None:
            return bool(self.by_rank)
        old, new = told.total, self._total
        before = told.servers, told.at_rest, old.unused, old.unread, old.sampled, not old.working
        now = len(self.by_rank), self._at_rest, new.unused, new.unread, new.sampled, not new.working
        figures = zip(astuple(old), astuple(new), astuple(_LEAST), strict=True)
        return before != now or any(
            least and abs(a - b) > max(least, TOLERANCE * b) for a, b, least in figures
        )

    def _recount(self, old: TaskUse, new: TaskUse) -> None:
        changes = map(sub, astuple(new), astuple(old))
        self._total = TaskUse(*map(add, astuple(self._total), changes))
        self._at_rest += _at_rest(new) - _at_rest(old)
        if not self._total.unused:
            self._idle_since_s = math.inf


def _at_rest(use: TaskUse) -> int:
    """The unused accelerators, and any unread ones beside them: that server is not loading."""
    return use.unused + use.unread if use.unused else 0

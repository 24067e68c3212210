"""The lent servers that a waiting owner may not take back, since it would evict there in vain.

Borrowers have their grace, so an owner must still be in time for the calendar once that is over.
An owner that may evict nobody for a while has no use for any lent server. But if it keeps crashing
and could not run without those, it stays in the queue for them, since a promise ends its pause.
"""

import math
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from hocket.model.job import EVICTING_SLACK_S, Request
from hocket.model.server_set import NONE, ServerSet, joined
from hocket.planner.lending.borrowers import Borrowers
from hocket.planner.lending.graces import Graces
from hocket.planner.masks import flags_of, where
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.slots import Slots


class Spared(NamedTuple):
    closed: ServerSet = NONE  # for the calendar's sake
    unfit: ServerSet = NONE  # for the owner's own
    until_s: float = math.inf  # when time alone changes that
    is_fickle: bool = False  # a borrower that comes or goes may change it


class Recall:
    def __init__(
        self, slots: Slots, borrowers: Borrowers, graces: Graces, calendar: Calendar
    ) -> None:
        self._slots = slots
        self._borrowers, self._graces, self._calendar = borrowers, graces, calendar
        self._horizon_s = -math.inf  # the longest that an eviction could ever have taken
        self._changes = borrowers.changes
        self._blocked: dict[tuple[float, int], ServerSet] = {}

    def kind_of(self, request: Request) -> object:
        """Beside `Calendar.kind_of`."""
        if request.spares_until_s:
            shape = request.fewest, request.exclude, request.segment
            return request.spares_until_s, request.is_braked, shape
        return min(request.fewest, self._slots.width)

    def catch_up(self) -> tuple[bool, bool]:
        """Says whether the fickle answers are now in doubt, and whether all are."""
        if self._changes == self._borrowers.changes:
            return False, False
        self._changes, self._blocked = self._borrowers.changes, {}
        old_s = self._horizon_s
        self._horizon_s = max(old_s, self._graces.longest_s + EVICTING_SLACK_S)
        return True, self._horizon_s > old_s and bool(self._calendar.entries)

    def spared_by(self, job: Request, turn_s: float) -> Spared:
        """`turn_s` is when its present phase ends."""
        now_s = self._calendar.now_s
        if now_s < turn_s - self._horizon_s:
            spared = Spared(until_s=turn_s - self._horizon_s if turn_s < math.inf else turn_s)
        else:
            spared = self._before_a_turn(job, now_s)
        if job.spares_until_s <= max(0.0, now_s):
            return spared
        until_s = min(spared.until_s, job.spares_until_s)
        lent, closed = self._blocked_to(job, 0.0), self._calendar.closed_to(job, now_s)
        is_barred = job.is_braked or self._slots.could_hold(replace(job, closed=closed | lent))
        return Spared(spared.closed, lent if is_barred else NONE, until_s, True)

    def _before_a_turn(self, job: Request, now_s: float) -> Spared:
        masks, until_s, servers = [], math.inf, len(self._borrowers.lent)
        for phase in islice(self._calendar.phases(job, now_s), 1, None):
            if now_s < (near_s := phase.since_s - self._horizon_s):
                until_s = min(until_s, near_s)
                break
            late_s = {it: phase.since_s - EVICTING_SLACK_S - it for it in self._graces.distinct_s}
            until_s = min([until_s, *(it for it in late_s.values() if it > now_s)])
            if too_long := [grace_s for grace_s, at_s in late_s.items() if at_s <= now_s]:
                blocked = flags_of(self._blocked_to(job, min(too_long)), servers)
                masks.append(where(blocked & flags_of(phase.closed, servers)).mask)
        return Spared(ServerSet(joined(*masks)), NONE, until_s, True)

    def _blocked_to(self, job: Request, grace_s: float) -> ServerSet:
        """Where borrowers with at least that grace leave it too few slots."""
        key = grace_s, min(job.fewest, self._slots.width)
        if key not in self._blocked:
            left = self._slots.width - self._borrowers.lent_for_at_least(grace_s)
            self._blocked[key] = where(left < key[1])
        return self._blocked[key]

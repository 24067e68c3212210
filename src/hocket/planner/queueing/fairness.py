"""When a job has been overtaken enough. It is then *due*, and servers are gathered for it.

No group of jobs, by size or by pattern, should wait much longer than under a conventional
scheduler, which the shadow stands for. Two rules see to that:

- **The mean.** By Little's law a group's mean wait is in proportion to the length of its queue. So
  when more of a group are waiting than in the shadow, the oldest of them are due. A group that has
  lately been ahead may fall behind by as much, and one that has been behind must make it up.
- **The tail.** A job is due when it has waited a little longer than it did in the shadow, and than
  any recent job of its groups did.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from hocket.model.job import Request
from hocket.planner.queueing.shadow import Group, Shadow

MEAN = 1.1  # times the shadow's
TAIL = 1.1
GRACE_S, TAIL_GRACE_S = 120.0, 600.0
MEMORY_S = 6 * 3600.0  # how long "lately" is
SIZES = (1, 8, 32)  # servers: the largest of each group but the last


@dataclass(slots=True)
class Ticket:
    groups: tuple[Group, ...]
    since_s: float  # it has waited for as long as if it had come then
    due_s: float = math.inf  # when it became due
    late_s: float = math.inf


class Fairness:
    def __init__(self, shadow: Shadow) -> None:
        self._shadow = shadow
        self.tickets: dict[str, Ticket] = {}
        self._waiting: Counter[Group] = Counter()
        self._ahead: dict[Group, float] = defaultdict(float)  # jobs, on average, lately
        self._now_s = -math.inf

    def queued(self, request: Request, servers: int, pattern: int, since_s: float) -> None:
        groups = ("size", sum(servers > most for most in SIZES)), ("pattern", min(pattern, 2))
        self.left(request.name)
        self.tickets[request.name] = Ticket(groups, since_s)
        self._waiting.update(groups)
        self._shadow.queued(request, groups, since_s)

    def left(self, name: str) -> None:
        if ticket := self.tickets.pop(name, None):
            self._waiting.subtract(ticket.groups)

    def advance(self, now_s: float) -> None:
        """Call this before the queues change, here or in the shadow."""
        weight = -math.expm1(-max(0.0, now_s - self._now_s) / MEMORY_S)
        if math.isfinite(self._now_s):
            for group, waiting in self._waiting.items():
                ahead = MEAN * self._shadow.waiting[group] - waiting
                self._ahead[group] += weight * (ahead - self._ahead[group])
        self._now_s = now_s

    def mark_due(self, names: Iterable[str], now_s: float) -> None:
        """Among these waiting jobs."""
        shadow = self._shadow
        excess = {
            group: waiting - MEAN * shadow.waiting[group] - self._ahead[group]
            for group, waiting in self._waiting.items()
        }
        longest_s = {group: shadow.longest_wait_s(group) for group in excess}
        for name in sorted(names, key=lambda name: self.tickets[name].since_s):
            ticket = self.tickets[name]
            waited_s = now_s - ticket.since_s
            usual_s = min(longest_s[group] for group in ticket.groups)
            late = waited_s >= TAIL * max(shadow.wait_s(name), usual_s) + TAIL_GRACE_S
            if late:
                ticket.late_s = min(ticket.late_s, now_s)
            if late or (waited_s >= GRACE_S and any(excess[g] > 0 for g in ticket.groups)):
                ticket.due_s = min(ticket.due_s, now_s)
            if ticket.due_s <= now_s:
                for group in ticket.groups:
                    excess[group] -= 1

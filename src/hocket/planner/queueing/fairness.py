"""When a job has been overtaken enough. It is then *due*, and servers are kept for it.

No group of jobs, by size or by pattern, should wait much longer than under a conventional
scheduler, which the shadow stands for. A job's *urgency* says how far it is from breaking either
of two rules, and it is due from 1 up:

- **The mean.** By Little's law a group's mean wait is in proportion to the length of its queue. So
  when more of a group are waiting than in the shadow, enough of them are due, the oldest first. A
  group that has lately been ahead may fall behind by as much, and one that was behind makes it up.
- **The tail.** A job is due when it has waited a little longer than it did in the shadow, and than
  any recent job of its groups did.

Urgency is a ratio, so if the shadow is too fast for every group, they all fall behind it alike.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache

from hocket.planner.queueing.shadow import Group, Shadow

MEAN = 1.15  # times the shadow's
TAIL = 1.15
SMALLER = 0.7  # of that, while larger jobs wait too: the shadow backfills less than the real thing
STOPPED = 0.1  # of the shadow's queue
GRACE_S, TAIL_GRACE_S = 120.0, 600.0
MEMORY_S = 3 * 3600.0  # how long "lately" is
SIZES = (0.99, 1, 8, 32)  # servers: the most in each group, the first being parts of one


@dataclass(slots=True)
class Ticket:
    groups: tuple[Group, ...]
    since_s: float  # it has waited for as long as if it had come then
    urgency: float = 0.0
    due_s: float = math.inf  # since when it has been due
    late_s: float = math.inf  # and since when by the rule for the tail

    @property
    def is_late(self) -> bool:
        return self.late_s < math.inf


def size_group(servers: float) -> Group:
    return "size", sum(servers > most for most in SIZES)


@lru_cache(1024)  # so that a long queue shares a few of them
def groups_of(servers: float, pattern: int) -> tuple[Group, ...]:
    return size_group(servers), ("pattern", min(pattern, 2))


class Fairness:
    def __init__(self, shadow: Shadow) -> None:
        self._shadow = shadow
        self.tickets: dict[str, Ticket] = {}
        self._waiting: Counter[Group] = Counter()
        self._ahead: dict[Group, float] = defaultdict(float)  # jobs, on average, lately
        self._now_s = -math.inf

    def queued(self, name: str, groups: tuple[Group, ...], since_s: float) -> None:
        self.left(name)
        self.tickets[name] = Ticket(groups, since_s)
        self._waiting.update(groups)

    def left(self, name: str) -> None:
        if ticket := self.tickets.pop(name, None):
            self._waiting.subtract(ticket.groups)

    def advance(self, now_s: float) -> None:
        if math.isfinite(self._now_s):
            weight = -math.expm1(-max(0.0, now_s - self._now_s) / MEMORY_S)
            for group, waiting in list(self._waiting.items()):
                ahead = self._share(group) * self._shadow.waiting[group] - waiting
                self._ahead[group] += weight * (ahead - self._ahead[group])
        self._now_s = now_s

    def slack(self, group: Group) -> float:
        """How many more of a group may wait."""
        return (
            self._share(group) * self._shadow.waiting[group]
            + self._ahead[group]
            - self._waiting[group]
        )

    def may_be_stopped(self, group: Group) -> float:
        """How many of a group may be sent back to the queue, which they soon leave again."""
        return self.slack(group) + STOPPED * self._shadow.waiting[group] + 0.5

    def _share(self, group: Group) -> float:
        kind, size = group
        sizes = [(kind, larger) for larger in range(size + 1, len(SIZES) + 1) if kind == "size"]
        larger = any(self._waiting[each] or self._shadow.waiting[each] for each in sizes)
        return MEAN * SMALLER if larger else MEAN

    def review(self, tickets: Iterable[tuple[str, Ticket]]) -> None:
        """Work out the urgency of these waiting jobs, which come oldest first."""
        shadow, now_s = self._shadow, self._now_s
        waiting = {group: float(count) for group, count in self._waiting.items()}
        allowed = {group: count + self.slack(group) for group, count in waiting.items()}
        longest_s = {group: shadow.longest_wait_s(group) for group in waiting}
        for name, ticket in tickets:
            waited_s, groups = now_s - ticket.since_s, ticket.groups
            usual_s = min(longest_s[group] for group in groups)
            tail = waited_s / (TAIL * max(shadow.wait_s(name), usual_s) + TAIL_GRACE_S)
            mean = max((waiting[group] + 1) / (max(0.0, allowed[group]) + 1) for group in groups)
            # A queue can be several times too long, but a wait only a little.
            ticket.urgency = max(tail**3, mean if waited_s >= GRACE_S else 0.0)
            ticket.late_s = min(ticket.late_s, now_s) if tail > 1 else math.inf
            ticket.due_s = min(ticket.due_s, now_s) if ticket.urgency > 1 else math.inf
            if ticket.urgency > 1:
                for group in groups:
                    waiting[group] -= 1

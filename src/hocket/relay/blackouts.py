"""Notices within a second that a hall has lost its power or its network.

One silent agent is given `AGENT_SILENT_S`. If thousands were, every job that the planner put there
meanwhile would wait for a fence. Neighbouring servers have neighbouring numbers. So if many in a
row are late with their pings, and none between them has been heard since, the relay *doubts* the
whole row, with those whose pings are not due yet. The log marks them silent, and their connections
stay. It is a guess, which a server's next ping undoes.
"""

import math
from collections.abc import Collection, Iterator
from itertools import groupby
from operator import attrgetter
from statistics import median
from typing import Protocol, TypeVar

from hocket.model.messages import PING_EVERY_S
from hocket.scheduler.timeouts import now_s

LATE_PING_S = 0.3
LOOK_EVERY_S = 0.2
LEAST_LATE = 32  # in a row. A rack has fewer at one relay


class Pinging(Protocol):
    server: int
    heard_s: float


Agent = TypeVar("Agent", bound=Pinging)


class Blackouts:
    def __init__(self) -> None:
        self._ticked_s = self._due_s = -math.inf
        self._doubted_s: dict[int, float] = {}  # by server, when it had last been heard

    def newly_doubted(self, agents: Collection[Agent]) -> list[Agent]:
        """Call it often. A relay that is late itself may have pings to read, and doubts none."""
        if now_s() - self._ticked_s > LATE_PING_S / 2:
            self._due_s = now_s() + LATE_PING_S
        self._ticked_s = now_s()
        if now_s() < self._due_s:
            return []
        self._due_s, known = now_s() + LOOK_EVERY_S, self._doubted_s
        doubted = list(_in_dark_rows(agents))
        self._doubted_s = {agent.server: agent.heard_s for agent in doubted}
        return [agent for agent in doubted if known.get(agent.server) != agent.heard_s]


def _in_dark_rows(agents: Collection[Agent]) -> Iterator[Agent]:
    late_s = now_s() - PING_EVERY_S - LATE_PING_S
    if len(last_s := [agent.heard_s for agent in agents if agent.heard_s < late_s]) < LEAST_LATE:
        return
    dark_s = median(last_s) + PING_EVERY_S  # by when they were off, since they missed that ping
    in_order = sorted(agents, key=attrgetter("server"))
    for _, neighbours in groupby(in_order, lambda agent: agent.heard_s < dark_s):
        row = list(neighbours)
        if sum(agent.heard_s < late_s for agent in row) >= LEAST_LATE:
            yield from row

"""Which server has each rank of a job's communicators. A tap knows its peers only by those ranks.

No shim could hear of all ranks of a wide job. So each block of a communicator's ranks has a *home*,
a server that follows from its name. A shim tells the homes of its own ranks, and asks those of its
peers. It asks until it knows, ever more rarely, and is then silent.
"""

import time
from collections import defaultdict
from collections.abc import Iterable

from hocket.agent.shim.orders import Json
from hocket.agent.shim.peers import Call

Rank = tuple[int, int]  # a communicator's name, and a rank of it

MOST_RANKS = 65_536  # in each of the tables
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.5, 60.0

_BLOCK = 64
_AT_ONCE = 1024  # ranks of each kind in one request
_HOMES_AT_ONCE = 32


class RankDirectory:
    """The follower's thread uses `add_own` and `server_of`, and another calls the homes."""

    def __init__(self, node_rank: int, servers: int) -> None:
        self._node_rank, self._servers = node_rank, servers
        self._known: dict[Rank, int] = {}
        self._at_home: dict[Rank, int] = {}
        self._untold, self._wanted = set[Rank](), set[Rank]()
        self._ask_at_s, self._pause_s = 0.0, FIRST_PAUSE_S

    def add_own(self, ranks: Iterable[Rank]) -> None:
        for rank in ranks:
            if rank not in self._known and len(self._known) < MOST_RANKS:
                self._known[rank] = self._node_rank
                self._add(self._untold, rank)

    def server_of(self, rank: Rank) -> int | None:
        """None until it is known. Asking is what has it looked up."""
        server = self._known.get(rank)
        if server is None and len(self._known) + len(self._wanted) < MOST_RANKS:
            self._add(self._wanted, rank)
        return server

    @property
    def is_due(self) -> bool:
        return bool(self._untold or self._wanted) and time.monotonic() >= self._ask_at_s

    def hear(self, body: Json) -> Json:
        if (node_rank := int(body["node_rank"])) not in range(self._servers):
            raise ValueError("the node rank is out of bounds")
        for rank in _ranks(body["own"]):
            if self._home(rank) == self._node_rank:
                if len(self._at_home) >= MOST_RANKS:
                    del self._at_home[next(iter(self._at_home))]
                self._at_home[rank] = node_rank
        found = (rank for rank in _ranks(body["wanted"]) if rank in self._at_home)
        return {"found": [[*rank, self._at_home[rank]] for rank in found]}

    def exchange(self, call: Call) -> None:
        self._ask_at_s = time.monotonic() + self._pause_s
        self._pause_s = min(2 * self._pause_s, LONGEST_PAUSE_S)
        self._wanted.difference_update(self._known.copy())
        untold, wanted = self._by_home(self._untold), self._by_home(self._wanted)
        homes = sorted({*untold, *wanted})
        for at in range(0, len(homes), _HOMES_AT_ONCE):
            some = homes[at : at + _HOMES_AT_ONCE]
            told = [rank for home in some for rank in untold[home]][:_AT_ONCE]
            asked = [rank for home in some for rank in wanted[home]][:_AT_ONCE]
            body = {"node_rank": self._node_rank, "own": told, "wanted": asked}
            answers = {home: self.hear(body) for home in some if home == self._node_rank}
            if others := [home for home in some if home != self._node_rank]:
                answers |= call(others, {"ranks": body})
            self._untold.difference_update(rank for rank in told if self._home(rank) in answers)
            for answer in answers.values():
                self._learn(answer)

    def _learn(self, answer: Json) -> None:
        for name, place, server in answer["found"]:
            if (name, place) in self._wanted and server in range(self._servers):
                self._known.setdefault((name, place), server)
                self._wanted.discard((name, place))

    def _add(self, pending: set[Rank], rank: Rank) -> None:
        if rank not in pending:
            pending.add(rank)
            self._ask_at_s = min(self._ask_at_s, time.monotonic() + FIRST_PAUSE_S)
            self._pause_s = FIRST_PAUSE_S

    def _home(self, rank: Rank) -> int:
        return (rank[0] + rank[1] // _BLOCK) % self._servers

    def _by_home(self, ranks: set[Rank]) -> dict[int, list[Rank]]:
        by_home = defaultdict(list)
        for rank in ranks.copy():
            by_home[self._home(rank)].append(rank)
        return by_home


def _ranks(pairs: Iterable[tuple[int, int]]) -> list[Rank]:
    return [(int(name), int(place)) for name, place in pairs]

"""Which server has each rank of a job's communicators. A tap knows its peers only by those ranks.

No shim could hear of all ranks of a wide job. So each block of a communicator's ranks has a *home*,
a server that follows from its name. A shim tells the homes of its own ranks, and asks those of its
peers. It asks until it knows, ever more rarely, and is then silent.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

from hocket.agent.shim.orders import Json
from hocket.agent.timeouts import ASK_PEERS_S, RAREST_ASK_PEERS_S

Rank = tuple[int, int]  # a communicator's name, and a rank of it
Row = tuple[int, ...]  # which begins with those two
Lists = Mapping[str, Sequence[Row]]
Requests = Mapping[int, Json]  # by node rank
Ask = Callable[[Lists, Callable[[Json], Json]], Iterator[tuple[Lists, Json]]]  # see `ask_homes`

MOST_RANKS = 65_536  # in each of the tables

BLOCK = 64

_AT_ONCE = 192  # rows of each list, for one home


class RankDirectory:
    """The follower's thread uses `add_own` and `server_of`, and another calls the homes."""

    def __init__(self, node_rank: int, servers: int) -> None:
        self._node_rank, self._servers = node_rank, servers
        self._known: dict[Rank, int] = {}
        self._at_home: dict[Rank, int] = {}
        self._untold, self._wanted = set[Rank](), set[Rank]()
        self._ask_at_s, self._pause_s = 0.0, ASK_PEERS_S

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
        for name, place, node_rank in (map(int, each) for each in body["own"]):
            if len(self._at_home) >= MOST_RANKS:
                del self._at_home[next(iter(self._at_home))]
            self._at_home[name, place] = node_rank
        found = (rank for rank in map(tuple, body["wanted"]) if rank in self._at_home)
        return {"found": [[*rank, self._at_home[rank]] for rank in found]}

    def exchange(self, ask: Ask) -> None:
        self._ask_at_s = time.monotonic() + self._pause_s
        self._pause_s = min(2 * self._pause_s, RAREST_ASK_PEERS_S)
        self._wanted.difference_update(self._known.copy())
        own = [(*rank, self._node_rank) for rank in self._untold.copy()]
        for asked, answer in ask({"own": own, "wanted": list(self._wanted.copy())}, self.hear):
            self._untold.difference_update(each[:2] for each in asked["own"])
            self._learn(answer)

    def _learn(self, answer: Json) -> None:
        for name, place, server in answer["found"]:
            if (name, place) in self._wanted and server in range(self._servers):
                self._known.setdefault((name, place), server)
                self._wanted.discard((name, place))

    def _add(self, pending: set[Rank], rank: Rank) -> None:
        if rank not in pending:
            pending.add(rank)
            self._ask_at_s = min(self._ask_at_s, time.monotonic() + ASK_PEERS_S)
            self._pause_s = ASK_PEERS_S


def ask_homes(
    call: Callable[[Requests], dict[int, Json]],
    node_rank: int,
    servers: int,
    lists: Lists,
    hear: Callable[[Json], Json],
) -> Iterator[tuple[Lists, Json]]:
    """Gives each home its share of the lists. Yields those shares that were answered, and how."""
    shares: dict[int, dict[str, list[Row]]] = defaultdict(lambda: {name: [] for name in lists})
    for name, rows in lists.items():
        for row in rows:
            if len(share := shares[(row[0] + row[1] // BLOCK) % servers][name]) < _AT_ONCE:
                share.append(row)
    if own := shares.pop(node_rank, None):
        yield own, hear(own)
    for home, answer in call(shares).items():
        yield shares[home], answer

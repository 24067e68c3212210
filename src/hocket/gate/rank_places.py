"""Which of a job's servers each rank runs on, in whatever order its launcher numbered them.

Each rank writes its own server to PyTorch's store, and reads those of the ranks that it sends to.
It never waits for one, since that rank may not report at all. Only if ranks are *dealt* among the
servers, and not given in equal blocks, does it need those of a whole group.
"""

from collections.abc import Iterable, Sequence
from typing import Any

from hocket.gate.channel import SENT_RECORDS

_DEALT = "hocket/dealt"


class RankPlaces:
    def __init__(self, store: Any, rank: int, ranks: int, node_rank: int, servers: int) -> None:
        self.node_rank = node_rank
        self._store, self._rank = store, rank
        self._per_server = -(-ranks // servers)
        self._is_as_planned = rank // self._per_server == node_rank
        self._known = {rank: node_rank}
        self._misses: dict[int, int] = {}  # by rank, how often it was wanted and not known
        store.set(_key(rank), str(node_rank))
        block = f"hocket/block/{rank // self._per_server}"
        if int(store.compare_set(block, "", str(node_rank))) != node_rank:
            store.set(_DEALT, "")

    def are_dealt(self) -> bool:
        """As far as the ranks that have reported show. It asks the store."""
        return bool(self._store.check([_DEALT]))

    def look_up(self, ranks: Iterable[int]) -> bool:
        """True if all are now known. A missing one is asked for ever more rarely."""
        if not (missing := [rank for rank in ranks if rank not in self._known]):
            return True
        misses = self._misses[missing[0]] = self._misses.get(missing[0], 0) + 1
        if misses.bit_count() > 1 or not self._store.check(keys := list(map(_key, missing))):
            return False
        self._known.update(zip(missing, map(int, self._store.multi_get(keys)), strict=True))
        return True

    def are_on_one_server(self, ranks: Sequence[int]) -> bool | None:
        """None until it is known."""
        if len(ranks) > SENT_RECORDS:
            return False
        return len(set(map(self.node_rank_of, ranks))) == 1 if self.look_up(ranks) else None

    def node_rank_of(self, rank: int) -> int:
        """An unknown one is where it was planned, if this rank is, or else counts as here."""
        guess = rank // self._per_server if self._is_as_planned else self.node_rank
        return self._known.get(rank, guess)

    def claim_record(self) -> int | None:
        """A record in the server's gate file that no other rank has. None if all are taken."""
        for step in range(SENT_RECORDS):
            record = (self._rank % self._per_server + step) % SENT_RECORDS
            key = f"hocket/record/{self.node_rank}/{record}"
            if int(self._store.compare_set(key, "", str(self._rank))) == self._rank:
                return record
        return None


def _key(rank: int) -> str:
    return f"hocket/server/{rank}"

"""Reads all of a task's taps, and adds up what it sends to each of the job's other servers."""

import heapq
import math
import os
import time
from collections import Counter
from contextlib import suppress
from operator import itemgetter
from pathlib import Path

from hocket.agent.shim.as_the_job import as_the_job
from hocket.agent.shim.rank_directory import MOST_RANKS, Rank, RankDirectory
from hocket.agent.timeouts import PEERS_AWAITED_S
from hocket.gate.channel import SENT_DESTINATIONS, Sent
from hocket.gate.tap_file import FILE_PREFIX, Communicator, Order, TapReader, Transfer

MOST_TAPS = 64  # at once

_MOST_FILES = 4096


class TappedTraffic:
    def __init__(self, folder: Path, owner: int, node_rank: int, directory: RankDirectory) -> None:
        self.transfers = 0  # ever read
        self.hides_holds = False
        self.communicators: dict[int, list[Communicator]] = {}  # by sender, of those that run
        self._folder, self._owner, self._node_rank = folder, owner, node_rank
        self._directory = directory
        self._readers: dict[Path, TapReader] = {}
        self._orders: dict[TapReader, Order] = {}
        self._by_node_rank, self._unplaced = Counter[int](), Counter[Rank]()
        self._unplaced_s = math.inf  # since when there have been some

    def look_for_taps(self) -> None:
        """Also lets go of those whose processes have ended. Call it after `read`."""
        for path, reader in list(self._readers.items()):
            if reader.has_ended():
                self._orders.pop(self._readers.pop(path), None)
                reader.close()
                with suppress(OSError), as_the_job():
                    path.unlink()
        with suppress(OSError), as_the_job(), os.scandir(self._folder) as entries:
            for entry, _ in zip(entries, range(_MOST_FILES), strict=False):
                is_new = entry.name.startswith(FILE_PREFIX) and Path(entry) not in self._readers
                if is_new and len(self._readers) < MOST_TAPS:
                    with suppress(OSError, ValueError):
                        self._readers[Path(entry)] = TapReader(Path(entry), self._owner)
        readers = self._readers.values()
        self.hides_holds |= any(reader.hides_holds for reader in readers)
        self.communicators = {id(reader): reader.communicators() for reader in readers}
        self._directory.add_own(it[:2] for each in self.communicators.values() for it in each)

    def read(self) -> list[tuple[int, Transfer]]:
        """The new transfers with other servers, each with a number for its process."""
        found, places = [], dict[Rank, int | None]()
        for reader in self._readers.values():
            self.transfers += len(transfers := reader.new_transfers())
            for it in transfers:
                if it.sent_bytes <= 0:
                    found.append((id(reader), it))
                    continue
                if (peer := (it.communicator, it.peer)) not in places:
                    places[peer] = self._directory.server_of(peer)
                if places[peer] != self._node_rank:
                    found.append((id(reader), it))
                    if len(self._unplaced) < MOST_RANKS:
                        self._unplaced[peer] += it.sent_bytes
        return found

    def give(self, order: Order) -> None:
        for reader in self._readers.values():
            if self._orders.get(reader) != order:
                with suppress(OSError):
                    reader.give(order)
                    self._orders[reader] = order

    def sent(self, loop_bytes: float) -> Sent | None:
        """None while there is nothing to say, or a new peer's server is being looked up."""
        for peer in list(self._unplaced):
            if (node_rank := self._directory.server_of(peer)) is not None:
                self._by_node_rank[node_rank] += self._unplaced.pop(peer)
        del self._by_node_rank[self._node_rank]
        now_s = time.monotonic()
        self._unplaced_s = min(self._unplaced_s, now_s) if self._unplaced else math.inf
        all_bytes = self._by_node_rank.total() + self._unplaced.total()
        if not all_bytes or 0 <= now_s - self._unplaced_s < PEERS_AWAITED_S:
            return None
        most = heapq.nlargest(SENT_DESTINATIONS, self._by_node_rank.items(), key=itemgetter(1))
        return Sent(all_bytes, loop_bytes, dict(most))

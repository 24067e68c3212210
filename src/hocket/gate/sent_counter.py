"""Counts what this process sends to each of the job's other servers, and tells the agent."""

import heapq
import mmap
import time
from collections import defaultdict
from collections.abc import Iterable
from operator import itemgetter
from typing import ClassVar

from hocket.gate.channel import SENT_DESTINATIONS, Sent, pack_sent, sent_place

WRITE_EVERY_S = 0.25
LOOPS_AVERAGED = 8


class SentCounter:
    current: ClassVar["SentCounter | None"] = None  # the process's, which its gate tells of loops

    def __init__(self, channel: mmap.mmap | bytearray, local_rank: int) -> None:
        self._channel, self._place = channel, sent_place(local_rank)
        self._by_node_rank: dict[int, float] = defaultdict(float)
        self._all_bytes = self._loop_bytes = self._bytes_before_loop = 0.0
        self._loops = 0
        self._write_at_s = 0.0

    def add(self, sends: Iterable[tuple[int, float]], scale: float = 1.0) -> None:
        """Each send is a node rank and a number of bytes, which is multiplied by `scale`."""
        for node_rank, size_bytes in sends:
            self._by_node_rank[node_rank] += size_bytes * scale
            self._all_bytes += size_bytes * scale
        if time.monotonic() >= self._write_at_s:
            self.write()

    def end_loop(self) -> None:
        if self._loops:  # the first includes the job's start-up
            latest_bytes = self._all_bytes - self._bytes_before_loop
            self._loop_bytes += (latest_bytes - self._loop_bytes) / min(self._loops, LOOPS_AVERAGED)
        self._loops += 1
        self._bytes_before_loop = self._all_bytes

    def write(self) -> None:
        self._write_at_s = time.monotonic() + WRITE_EVERY_S
        counts = self._by_node_rank.copy()  # another thread may be adding to it
        most = dict(heapq.nlargest(SENT_DESTINATIONS, counts.items(), key=itemgetter(1)))
        self._channel[self._place] = pack_sent(Sent(self._all_bytes, self._loop_bytes, most))

"""Names the rank for which a job waits, once its transfers have stood still for a while.

Each rank counts the collectives that it has begun on each communicator. The shims compare those
counts at the ranks' homes: see `rank_directory`. A rank that is behind in one communicator and
ahead in another is itself waiting, so only one that is ahead nowhere is named. It only warns.
"""

import math
import time
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from hocket.agent.shim.orders import Json
from hocket.agent.shim.rank_directory import BLOCK, Ask, Rank
from hocket.agent.shim.signals import wake_main_thread
from hocket.agent.timeouts import COMPARE_RANKS_S, STANDSTILL_S
from hocket.gate.tap_file import Communicator

STILL_LOOPS = 4

_FRESH_S = 15.0  # an older count may be from an earlier pause
_MOST_COUNTS = 65_536

Processes = Mapping[int, Sequence[Communicator]]


class _Span(NamedTuple):
    least: int
    most: int
    heard: int  # ranks


class AbsentRanks:
    def __init__(self, host: str) -> None:
        self.warning: str | None = None  # until it has had one
        self._host = host
        self._counts: dict[Rank, dict[int, tuple[int, float]]] = {}  # by block, then by rank
        self._processes: Processes = {}
        self._transfers, self._moved_s = 0, 0.0
        self._due_s: list[float] = []

    @property
    def is_due(self) -> bool:
        return time.monotonic() >= min(self._due_s, default=math.inf)

    def look(self, transfers: int, loop_s: float, processes: Processes) -> None:
        self._processes = processes
        if transfers != self._transfers:
            from_s = time.monotonic() + max(STANDSTILL_S, STILL_LOOPS * loop_s)
            self._transfers, self._due_s = transfers, [from_s + s for s in COMPARE_RANKS_S]
            self._warn("")

    def hear(self, body: Json) -> Json:
        """Answers with a `_Span` for each of those ranks' blocks."""
        now_s, spans = time.monotonic(), []
        if len(self._counts) * BLOCK > _MOST_COUNTS:
            self._counts.clear()
        for name, rank, issued in (map(int, each) for each in body["counts"]):
            block = self._counts.setdefault((name, rank // BLOCK), {})
            block[rank] = issued, now_s
            fresh = [count for count, at_s in block.copy().values() if now_s - at_s < _FRESH_S]
            spans.append([name, rank, min(fresh), max(fresh), len(fresh)])
        return {"spans": spans}

    def compare(self, ask: Ask) -> None:
        transfers, processes = self._transfers, self._processes
        self._due_s = self._due_s[1:]
        counts = [(it.name, it.rank, it.issued) for each in processes.values() for it in each]
        spans = {
            (name, rank): _Span(*span)
            for _, answer in ask({"counts": counts}, self.hear)
            for name, rank, *span in answer["spans"]
        }
        absent = [each for each in processes.values() if _is_absent(each, spans)]
        if transfers != self._transfers:
            return
        widest = max(absent[0], key=lambda it: it.ranks) if absent else None
        who = f"rank {widest.rank} of {widest.ranks}, on {self._host}," if widest else ""
        self._warn(who and f"{who} has not begun a collective in which other ranks wait")

    def _warn(self, warning: str) -> None:
        if warning != (self.warning or ""):
            self.warning = warning
            wake_main_thread()


def _is_absent(process: Sequence[Communicator], spans: Mapping[Rank, _Span]) -> bool:
    """It may be waiting for a rank that has not been heard."""
    is_behind = False
    for it in process:
        span, block = spans.get(it[:2]), min(BLOCK, it.ranks - it.rank // BLOCK * BLOCK)
        if span is None or span.heard < block or it.issued == span.most > span.least:
            return False
        is_behind |= it.issued < span.most
    return is_behind

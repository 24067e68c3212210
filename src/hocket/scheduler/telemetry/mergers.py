"""Merges the measurements of the jobs that fall to this collector."""

from collections.abc import Iterator

from hocket.scheduler.telemetry.parcels import Merged, Part
from hocket.scheduler.telemetry.slowest import Merger
from hocket.scheduler.timeouts import MERGER_IDLE_S

_Attempt = tuple[str, int, int]  # with its number of servers


class Mergers:
    """Nobody tells it when a job ends, so it forgets those that have long reported nothing."""

    def __init__(self) -> None:
        self._recent: dict[_Attempt, Merger] = {}
        self._idle: dict[_Attempt, Merger] = {}
        self._turned_s = 0.0

    def add(self, part: Part) -> Iterator[Merged]:
        one = part.measurement
        if (merger := self._recent.get(key := (one.job, one.attempt, part.servers))) is None:
            merger = self._idle.pop(key, None) or Merger(part.servers)
            self._recent[key] = merger
        for merged in merger.add(one):
            yield Merged(merged.without_single_loops(), part.servers, bytes(merger.take_loops()))

    def forget_idle(self, now_s: float) -> None:
        if now_s - self._turned_s > MERGER_IDLE_S:
            self._recent, self._idle, self._turned_s = {}, self._recent, now_s

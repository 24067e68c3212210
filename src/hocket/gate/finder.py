"""Finds a job's loop in its transfers, with no knowledge of its framework.

A *marker* is one kind of transfer, taken only after a silence of that kind. So it survives
evaluations and extra collectives, and it works where every bucket of gradients is alike. A silence
counts from the end of a transfer, or a peer's hold would make the next bucket look like a loop.

A training job sends the same bytes in every loop. So the loop is the shortest that any marker cuts
into like parts. Of its markers, the one that follows a long silence and is soon followed by most of
the bytes begins the burst. The latest traffic counts most: where all of it shows no loop, its later
part is tried, and so on. See journal/finding-the-loop.md.
"""

from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from operator import attrgetter
from statistics import median
from typing import NamedTuple

from hocket.gate.tap_file import Transfer

RUNS_KEPT = 32_768
LEAST_LOOPS = 7
LEAST_LOOP_US = 50_000
LEAST_WATCHED_US = 4_000_000  # or the buckets of the first burst would pass for loops
SAME_BYTES = 0.15
SAME_LOOP = 1.3  # a ratio
LEAST_QUIET = 0.04  # of the loop

_JOINED_US = 1000  # a shorter silence does not end a run
_LIGHT = 0.01  # of all bytes; a kind that has less cannot be the marker
_LONGER = 1.5  # silences that differ by this ratio, with none between, are of different kinds
_REGULAR = 0.85  # of the time and of the bytes must lie in like loops
_LONG_LOOP = 1.6  # of the usual one
_LOOPS_A_STALL, _US_A_STALL = 24, 30_000_000  # a rarer pause, such as a checkpoint, is no loop
_MOST_BYTES = 0.8  # of a loop's belong to its burst
_BURST_ENDS = 0.1  # a silence of this much of the loop ends it
_LEAST_COMPUTE = 0.15  # of the loop, for a job to have a burst at all
_LEAST_CONTRAST = 8  # and it must send so many times as fast within the burst as outside it
_CANDIDATES = 64  # kinds, the heaviest first


@dataclass(slots=True)
class Run:
    """Transfers of one kind that overlap, over all channels, peers and processes."""

    key: int
    ready_us: int
    done_us: int
    sent_bytes: int


class Marker(NamedTuple):
    key: int
    quiet_us: int
    loop_us: int
    loop_bytes: float
    burst_share: float  # of those bytes
    has_burst: bool  # false if the job sends all the time


class Runs:
    """A server's latest runs."""

    def __init__(self) -> None:
        self._runs = deque[Run](maxlen=RUNS_KEPT)
        self._latest: dict[int, Run] = {}  # by key
        self._sends: dict[tuple[int, int], tuple[int, Run]] = {}  # the latest, with its number

    def add(self, transfers: Iterable[Transfer]) -> list[Run]:
        """Returns the runs that these have begun. Earlier ones may have grown."""
        new = []
        if len(self._sends) > RUNS_KEPT:
            self._latest, self._sends = {}, {}
        for it in sorted(transfers, key=lambda it: it.ready_us or it.done_us):
            if it.sent_bytes <= 0 or not 0 < it.ready_us <= it.done_us:
                self._receive(it)
                continue
            run = self._latest.get(it.key)
            if run and it.ready_us < run.done_us + _JOINED_US:
                run.ready_us = min(run.ready_us, it.ready_us)
                run.done_us = max(run.done_us, it.done_us)
                run.sent_bytes += it.sent_bytes
            else:
                run = self._latest[it.key] = Run(it.key, it.ready_us, it.done_us, it.sent_bytes)
                new.append(run)
            self._sends[it.key, it.communicator] = it.number, run
        self._runs += new
        return new

    def _receive(self, it: Transfer) -> None:
        """A collective lasts until its last bytes arrive. A send to a socket ends much sooner."""
        number, run = self._sends.get((it.key, it.communicator), (None, None))
        if run and number == it.number:
            run.done_us = max(run.done_us, it.done_us)

    def in_order(self) -> list[Run]:
        return sorted(self._runs, key=attrgetter("ready_us"))


def joined(transfers: Iterable[Transfer]) -> list[Run]:
    return Runs().add(transfers)


def find_marker(runs: Sequence[Run], kept: Marker | None = None) -> Marker | None:
    """The runs are in order. `kept` is not replaced while it still cuts them into like loops."""
    for traffic in _ever_later(runs):
        if marker := (kept and traffic.confirm(kept.key, kept.quiet_us)) or traffic.best_marker():
            return marker
    return None


def confirm_marker(runs: Sequence[Run], key: int, quiet_us: int) -> Marker | None:
    """What a marker that another server has chosen shows here, if it shows a loop."""
    return next(filter(None, (it.confirm(key, quiet_us) for it in _ever_later(runs))), None)


def burst_end_us(loop: Iterable[Run], burst_bytes: float) -> int:
    """When a loop's first runs have sent about so much, or else when its last one ended."""
    end_us = sent_bytes = 0
    for run in loop:
        end_us, sent_bytes = max(end_us, run.done_us), sent_bytes + run.sent_bytes
        if sent_bytes >= (1 - _LIGHT) * burst_bytes:
            break
    return end_us


def _ever_later(runs: Sequence[Run]) -> Iterator["_Traffic"]:
    while len(runs) > LEAST_LOOPS and runs[-1].ready_us - runs[0].ready_us >= LEAST_WATCHED_US:
        yield _Traffic(runs)
        runs = runs[len(runs) // 3 :]


class _Loop(NamedTuple):
    first: int  # its runs, as a slice
    stop: int
    length_us: int
    sent_bytes: int


class _Traffic:
    def __init__(self, runs: Sequence[Run]) -> None:
        self._runs = runs
        self._bytes_before = [0, *accumulate(run.sent_bytes for run in runs)]
        self._places: dict[int, list[int]] = defaultdict(list)
        self._bytes: dict[int, int] = defaultdict(int)
        for place, run in enumerate(runs):
            self._places[run.key].append(place)
            self._bytes[run.key] += run.sent_bytes
        # Where a loop has hundreds of kinds, each has a small share.
        self._light_bytes = _LIGHT * min(self._bytes_before[-1], 4 * max(self._bytes.values()))
        heavy_ends = (run.done_us * (self._bytes[run.key] >= self._light_bytes) for run in runs)
        self._ended_us = list(accumulate(heavy_ends, max))

    def confirm(self, key: int, quiet_us: int) -> Marker | None:
        loops = self._like_loops(key, quiet_us, stalls=1)
        return self._marker(key, quiet_us, loops) if loops else None

    def best_marker(self) -> Marker | None:
        # A loop fewer will do for a candidate, or the choice would depend on the moment.
        found = [
            (*each, loops) for each in self._candidates() if (loops := self._like_loops(*each))
        ]
        most_us = SAME_LOOP * min((_usual_us(loops) for _, _, loops in found), default=0)
        found = [each for each in found if _usual_us(each[2]) < most_us]
        if not any(len(loops) >= LEAST_LOOPS for _, _, loops in found):
            return None
        return self._marker(*min(found, key=lambda each: (self._spread_us(each[2]), -each[1])))

    def _candidates(self) -> Iterator[tuple[int, int]]:
        """Each heavy kind, with each length of silence that divides its silences in two."""
        heavy = [key for key, size in self._bytes.items() if size >= self._light_bytes]
        recurring = [key for key in heavy if len(self._places[key]) >= LEAST_LOOPS]
        for key in sorted(recurring, key=self._bytes.__getitem__, reverse=True)[:_CANDIDATES]:
            silences_us = sorted((silence for _, silence in self._silences(key)), reverse=True)
            for longer_us, shorter_us in pairwise([*silences_us[LEAST_LOOPS - 1 :], 0]):
                if longer_us > max(_LONGER * shorter_us, LEAST_QUIET * LEAST_LOOP_US):
                    yield key, int(max(longer_us / 3, (longer_us * shorter_us) ** 0.5))

    def _silences(self, key: int) -> Iterator[tuple[int, int]]:
        runs = self._runs
        for before, place in pairwise(self._places.get(key, ())):
            yield place, max(0, runs[place].ready_us - runs[before].done_us)

    def _like_loops(self, key: int, quiet_us: int, stalls: int = 0) -> list[_Loop]:
        """Empty unless they are nearly all of this traffic."""
        runs, before = self._runs, self._bytes_before
        marks = [place for place, silence_us in self._silences(key) if silence_us >= quiet_us]
        if len(marks) < LEAST_LOOPS:
            return []
        loops = [
            _Loop(a, b, runs[b].ready_us - runs[a].ready_us, before[b] - before[a])
            for a, b in pairwise(marks)
        ]
        usual_us, usual_bytes = _usual_us(loops), median(loop.sent_bytes for loop in loops)
        covered_us = sum(loop.length_us for loop in loops)
        is_current = runs[-1].ready_us - runs[marks[-1]].ready_us <= 2 * usual_us
        is_most = 2 * covered_us >= runs[-1].ready_us - runs[0].ready_us
        if not (is_current and is_most and LEAST_LOOP_US <= usual_us <= quiet_us / LEAST_QUIET):
            return []
        like, odd = list[_Loop](), list[_Loop]()
        for loop in loops:
            is_like = abs(loop.sent_bytes - usual_bytes) <= SAME_BYTES * usual_bytes
            (like if is_like and loop.length_us < _LONG_LOOP * usual_us else odd).append(loop)
        stalls += min(len(loops) // _LOOPS_A_STALL, covered_us // _US_A_STALL)
        odd = sorted(odd, key=attrgetter("length_us"), reverse=True)[stalls:]
        for part in attrgetter("length_us"), attrgetter("sent_bytes"):
            if sum(map(part, like)) < _REGULAR * sum(map(part, like + odd)):
                return []
        return like

    def _most_sent(self, loop: _Loop) -> int:
        """The place of the run with which most of a loop's bytes have gone."""
        sent_bytes = self._bytes_before[loop.first] + _MOST_BYTES * loop.sent_bytes
        return bisect_left(self._bytes_before, sent_bytes) - 1

    def _spread_us(self, loops: list[_Loop]) -> float:
        """The time from a mark to most of the bytes, less the silence before it."""
        runs, ended_us = self._runs, self._ended_us
        return median(
            ended_us[self._most_sent(loop)]
            - runs[loop.first].ready_us
            - max(0, runs[loop.first].ready_us - ended_us[loop.first - 1])
            for loop in loops
        )

    def _marker(self, key: int, quiet_us: int, loops: list[_Loop]) -> Marker:
        bursts = [self._burst(loop) for loop in loops]
        of_bytes, of_time = (median(each) for each in zip(*bursts, strict=True))
        stands_out = of_bytes * (1 - of_time) >= _LEAST_CONTRAST * (1 - of_bytes) * of_time
        has_burst = stands_out and of_time <= 1 - _LEAST_COMPUTE
        loop_bytes = median(loop.sent_bytes for loop in loops)
        return Marker(key, quiet_us, _usual_us(loops), loop_bytes, of_bytes, has_burst)

    def _burst(self, loop: _Loop) -> tuple[float, float]:
        """Its shares of the loop's bytes and time. It ends at a silence, once most has gone."""
        runs, last = self._runs, self._most_sent(loop)
        for place in range(last + 1, loop.stop):
            if runs[place].ready_us - self._ended_us[last] >= _BURST_ENDS * loop.length_us:
                break
            last = place
        sent_bytes = self._bytes_before[last + 1] - self._bytes_before[loop.first]
        took_us = self._ended_us[last] - runs[loop.first].ready_us
        return sent_bytes / loop.sent_bytes, took_us / max(1, loop.length_us)


def _usual_us(loops: list[_Loop]) -> int:
    return int(median(loop.length_us for loop in loops))

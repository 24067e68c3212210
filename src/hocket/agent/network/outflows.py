"""What a server tells the scheduler of its flows, and when that is worth telling again."""

import math
from collections import defaultdict
from collections.abc import Hashable, Mapping
from typing import Generic, TypeVar

from hocket.model.flows import MOST_DESTINATIONS, MOST_ENTRIES
from hocket.model.job import Outflows

LEAST_BYTES = 256 * 1024  # less may be no more than the processes' rendezvous
LEAST_WINDOW_S = 8.0  # until it is this long, it holds all that the job has sent
NEGLIGIBLE = 0.01  # of the most that is sent to one peer, or of all that is sent to the same one
UNLISTED = -1  # in place of a server, for bytes whose destination is not known

_DIFFERENT = 0.1  # of all bytes, moved between flows
_SLIGHTLY = 0.04  # likewise, or more or fewer a second

Key = TypeVar("Key", bound=Hashable)
Flow = tuple[int, int]  # a destination server, and a spine or -1


def since(before: Mapping[Key, float], now: Mapping[Key, float]) -> dict[Key, float]:
    return {key: max(0, count - before.get(key, 0)) for key, count in now.items()}


class Window(Generic[Key]):
    """Turns counts of bytes into rates over the latter half, or more, of a job's time of sending.

    So its start-up is soon forgotten, and the window comes to hold many loops however long they
    are. The window's start moves each time that the job's age doubles.
    """

    def __init__(self, now_s: float, counts: Mapping[Key, float]) -> None:
        self.has_doubled = False  # the job's age, at the latest look
        self._start = self._next_start = now_s, counts
        self._began_s = self._doubles_s = math.inf

    @property
    def start_s(self) -> float:
        return self._start[0]

    def rates(self, now_s: float, counts: Mapping[Key, float]) -> dict[Key, float]:
        """In bytes a second. Empty if next to nothing was sent."""
        self.has_doubled = now_s >= self._doubles_s
        if self.has_doubled:
            self._doubles_s = 2 * now_s - self._began_s
            if now_s - self._next_start[0] >= LEAST_WINDOW_S:
                self._start, self._next_start = self._next_start, (now_s, counts)
        start_s, start_counts = self._start
        sent = since(start_counts, counts)
        if sum(sent.values()) < LEAST_BYTES:
            if self._began_s == math.inf:
                self._start = now_s, start_counts
            return {}
        if self._began_s == math.inf:
            self._began_s, self._doubles_s = start_s, 2 * now_s - start_s
            self._next_start = now_s, counts
        return {key: size_bytes / (now_s - start_s) for key, size_bytes in sent.items()}


def outflows(source: int, rates: Mapping[Flow, float]) -> Outflows:
    """If there are too many entries, each destination gets one, with no spine."""
    totals: dict[int, float] = defaultdict(float)
    for (server, _), rate in rates.items():
        totals[server] += rate
    sent = sum(totals.values())
    totals.pop(UNLISTED, None)
    least = NEGLIGIBLE * max(totals.values(), default=0)
    busiest = sorted(totals, key=totals.__getitem__, reverse=True)[:MOST_DESTINATIONS]
    listed = {server: totals[server] for server in busiest if totals[server] > least}
    entries = {
        flow: rate
        for flow, rate in rates.items()
        if rate > NEGLIGIBLE * listed.get(flow[0], math.inf)
    }
    if len(entries) > MOST_ENTRIES:
        entries = {(server, -1): total for server, total in listed.items()}
    shares = {flow: share for flow in sorted(entries) if (share := round(entries[flow] / sent, 5))}
    servers, spines = (tuple(flow[part] for flow in shares) for part in (0, 1))
    return Outflows(source, servers, tuple(shares.values()), spines, round(sent, 0))


def is_news(new: Outflows, old: Outflows, *, closely: bool = False) -> bool:
    """Whether the flows have changed enough to report.

    Small changes of shares do not count, nor flows that come and go at the end of a full list.

    Rates and shares swing as a window takes in one burst after another. So they are compared
    `closely` only when the job's age has doubled, which happens 16 times in its first day.
    """
    if closely and abs(new.sent - old.sent) > _SLIGHTLY * old.sent:
        return True
    now, before = (
        dict(zip(zip(one.destinations, one.spines, strict=True), one.shares, strict=True))
        for one in (new, old)
    )
    peers, peers_before = set(new.destinations), set(old.destinations)
    if any(server in peers and server in peers_before for server, _ in now.keys() ^ before.keys()):
        return True
    moved = sum(abs(now[flow] - before[flow]) for flow in now.keys() & before.keys()) / 2
    if len(peers) == len(peers_before) == MOST_DESTINATIONS:
        return moved + abs(sum(new.shares) - sum(old.shares)) > _DIFFERENT
    return peers != peers_before or moved > (_SLIGHTLY if closely else _DIFFERENT)

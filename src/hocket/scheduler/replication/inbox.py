"""The proposals that wait at the leader, and which of them go into the next entry.

Bulk work must not hold up everything else. So three *parties* share each entry equally: people, the
leader's own decisions, and the agents' reports with all the rest. Within a party, *lanes* get equal
bytes: one for each person, and one each for the planner and the calendar. A lane keeps its order.

Nothing is answered while an entry is applied, so an entry is bounded by its work as well as by its
bytes. The leader learns from its own entries what a byte of each kind of command costs.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from heapq import heappop, heappush
from typing import NamedTuple

from msgspec import Raw, Struct, msgpack

from hocket.scheduler.core.state.commands import Cancel, Decided, Fence, FenceAll, Once, Proposal
from hocket.scheduler.replication.waiting import Waiting
from hocket.scheduler.timeouts import A_COMMAND_BYTE_S, ENTRY_NOISE_S, LEAST_A_BYTE_S, MOST_A_BYTE_S

PEOPLE, DECISIONS, REPORTS = PARTIES = range(3)
MOST_BYTES_AHEAD = 16_384  # of each busy lane, before an idle one's proposal, however large
CORRECTIONS = 0.5, 8.0  # the least and the most by one entry, which something else may have slowed


class _Head(Struct, array_like=True):
    """How any command begins."""

    kind: str
    first_field: Raw = Raw()


class _Skimmed(Struct, array_like=True):
    """A `Proposal`, most of which is not decoded."""

    ticket: int
    command: _Head


_skim, _decode = msgpack.Decoder(_Skimmed).decode, msgpack.Decoder(Proposal).decode


class _Queued(NamedTuple):
    waiting: Waiting
    ticket: int
    kind: str
    place: int  # in bytes; its party serves the lowest first
    end: int  # from which the next of its lane counts


def _sorted(head: _Head, proposal: Raw) -> tuple[int, str, str]:
    """Its party, its lane, and the kind by which its cost goes."""
    if head.kind == "Submit":
        return PEOPLE, msgpack.decode(head.first_field), head.kind
    if head.kind == "MakeWay":
        return DECISIONS, "calendar", head.kind
    match _decode(proposal).command if head.kind in ("Once", "Cancel", "Decided") else None:
        case Once(command=Fence() | FenceAll()):  # it must not pass its server's last report
            return REPORTS, "", "Fence"
        case Once(by=by, command=command) | (Cancel(by=by) as command):
            return PEOPLE, by, type(command).__name__
        case Decided(decision=decision):
            return DECISIONS, "planner", type(decision).__name__
    return REPORTS, "", head.kind


class _Party:
    """Its lanes get equal bytes, by self-clocked fair queueing."""

    def __init__(self) -> None:
        self._lanes: dict[str, deque[_Queued]] = {}
        self._next: list[tuple[int, str]] = []  # a heap of lanes, by their first proposal's place
        self._skipped: list[tuple[int, str]] = []  # since that did not fit into this entry
        self._served = 0  # the furthest place so far

    def __bool__(self) -> bool:
        return bool(self._lanes)

    def add(self, name: str, waiting: Waiting, ticket: int, kind: str) -> None:
        lane = self._lanes.get(name)
        place = end = max(self._served, lane[-1].end if lane else 0) + len(waiting.proposal)
        if not lane:
            place = min(end, self._served + MOST_BYTES_AHEAD)
            lane = self._lanes[name] = deque()
            heappush(self._next, (place, name))
        lane.append(_Queued(waiting, ticket, kind, place, end))

    def begin_entry(self) -> None:
        while self._skipped:
            heappush(self._next, self._skipped.pop())

    def take(self, most_bytes: float) -> _Queued | None:
        while self._next:
            place, name = heappop(self._next)
            lane = self._lanes[name]
            if len(lane[0].waiting.proposal) > most_bytes:
                self._skipped.append((place, name))
                continue
            self._served, first = max(self._served, place), lane.popleft()
            if lane:
                heappush(self._next, (lane[0].place, name))
            else:
                del self._lanes[name]
            return first
        return None

    def drop(self, is_unwanted: Callable[[_Queued], bool]) -> list[_Queued]:
        """From the front of each lane."""
        dropped = []
        for lane in self._lanes.values():
            while lane and is_unwanted(lane[0]):
                dropped.append(lane.popleft())
        if dropped:
            self._lanes = {name: lane for name, lane in self._lanes.items() if lane}
            self._next = sorted((lane[0].place, name) for name, lane in self._lanes.items())
            self._skipped.clear()
        return dropped


class Inbox:
    def __init__(self) -> None:
        self._parties = [_Party() for _ in PARTIES]
        self._order = deque(self._parties)  # each is first at times, when any proposal fits
        self._byte_s = defaultdict[str, float](lambda: A_COMMAND_BYTE_S)
        self._expected_s = defaultdict[str, float](float)  # of the last batch

    def __bool__(self) -> bool:
        return any(self._parties)

    def extend(self, proposals: Iterable[Waiting]) -> None:
        for waiting in proposals:
            proposal = _skim(waiting.proposal)
            party, name, kind = _sorted(proposal.command, waiting.proposal)
            self._parties[party].add(name, waiting, proposal.ticket, kind)

    def take_all(self) -> list[Waiting]:
        return [each.waiting for party in self._parties for each in party.drop(lambda _: True)]

    def take(self, most_bytes: int, most_s: float, is_strict: bool = False) -> list[Waiting]:
        """The next entry's. Each party gets one, however long the others' take.

        Unless it `is_strict`, the first may have any size.
        """
        self._order.rotate(not is_strict)
        self._expected_s.clear()
        spent_s = dict.fromkeys(filter(None, self._order), 0.0)  # of those that are not done
        for party in spent_s:
            party.begin_entry()
        batch, size_bytes, total_s = list[Waiting](), 0, 0.0
        while spent_s:
            party = min(spent_s, key=spent_s.__getitem__)
            room_bytes = most_bytes - size_bytes if batch or is_strict else math.inf
            if (spent_s[party] and total_s >= most_s) or not (first := party.take(room_bytes)):
                del spent_s[party]
                continue
            own_bytes = len(first.waiting.proposal)
            own_s = own_bytes * self._byte_s[first.kind]
            batch.append(first.waiting)
            size_bytes, total_s = size_bytes + own_bytes, total_s + own_s
            spent_s[party] += own_s
            self._expected_s[first.kind] += own_s
        return batch

    def learn(self, used_s: float) -> None:
        """The last batch took so long. Each kind is corrected by its share in what was expected."""
        expected_s = sum(self._expected_s.values())
        if expected_s and used_s and max(expected_s, used_s) > ENTRY_NOISE_S:
            error = min(max(used_s / expected_s, CORRECTIONS[0]), CORRECTIONS[1])
            for kind, own_s in self._expected_s.items():
                byte_s = self._byte_s[kind] * error ** (own_s / expected_s)
                self._byte_s[kind] = min(max(byte_s, LEAST_A_BYTE_S), MOST_A_BYTE_S)
        self._expected_s.clear()

    def turn_away(self, before_s: float) -> list[int]:
        """Drops the submissions that have waited since then, and returns their tickets."""
        late = self._parties[PEOPLE].drop(
            lambda each: each.kind == "Submit" and each.waiting.since_s < before_s
        )
        return [each.ticket for each in late]

"""The proposals that wait at the leader, and which of them go into the next entry.

Bulk work must not hold up everything else. So three *parties* share each entry equally: people, the
leader's own decisions, and the agents' reports with all the rest. Within a party, *lanes* take
turns: one for each person, and one each for the planner and the calendar. A lane keeps its order.

Nothing is answered while an entry is applied, so an entry is bounded by its work as well as by its
bytes. The leader learns from its own entries what a byte of each kind of command costs.
"""

from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Raw, Struct, msgpack

from hocket.scheduler.core.state.commands import Cancel, Decided, Once, Proposal
from hocket.scheduler.replication.waiting import Waiting
from hocket.scheduler.timeouts import A_COMMAND_BYTE_S, ENTRY_NOISE_S, LEAST_A_BYTE_S, MOST_A_BYTE_S

PEOPLE, DECISIONS, REPORTS = PARTIES = range(3)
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


def _sorted(head: _Head, proposal: Raw) -> tuple[int, str, str]:
    """Its party, its lane, and the kind by which its cost goes."""
    if head.kind == "Submit":
        return PEOPLE, msgpack.decode(head.first_field), head.kind
    if head.kind == "MakeWay":
        return DECISIONS, "calendar", head.kind
    match _decode(proposal).command if head.kind in ("Once", "Cancel", "Decided") else None:
        case Once(by=by, command=command) | (Cancel(by=by) as command):
            return PEOPLE, by, type(command).__name__
        case Decided(decision=decision):
            return DECISIONS, "planner", type(decision).__name__
    return REPORTS, "", head.kind


class Inbox:
    def __init__(self) -> None:
        self._lanes = [OrderedDict[str, deque[_Queued]]() for _ in PARTIES]  # in turn
        self._order = deque(PARTIES)  # each is first at times, when a proposal of any size fits
        self._byte_s = defaultdict[str, float](lambda: A_COMMAND_BYTE_S)
        self._expected_s = defaultdict[str, float](float)  # of the last batch

    def __bool__(self) -> bool:
        return any(self._lanes)

    def extend(self, proposals: Iterable[Waiting]) -> None:
        for waiting in proposals:
            proposal = _skim(waiting.proposal)
            party, name, kind = _sorted(proposal.command, waiting.proposal)
            if (lane := self._lanes[party].get(name)) is None:
                lane = self._lanes[party][name] = deque()
            lane.append(_Queued(waiting, proposal.ticket, kind))

    def take_all(self) -> list[Waiting]:
        lanes = [lane for party in self._lanes for lane in party.values()]
        for party in self._lanes:
            party.clear()
        return [each.waiting for lane in lanes for each in lane]

    def take(self, most_bytes: int, most_s: float) -> list[Waiting]:
        """The next entry's. Each party gets one, however long the others' take."""
        self._order.rotate()
        self._expected_s.clear()
        spent_s = {party: 0.0 for party in self._order if self._lanes[party]}  # of those not done
        batch, size_bytes, total_s = list[Waiting](), 0, 0.0
        while spent_s:
            party = min(spent_s, key=spent_s.__getitem__)
            lanes = self._lanes[party]
            name, lane = next(iter(lanes.items()))
            own_bytes = len(lane[0].waiting.proposal)
            is_full = batch and size_bytes + own_bytes > most_bytes
            if is_full or (spent_s[party] and total_s >= most_s):
                del spent_s[party]
                continue
            waiting, _, kind = lane.popleft()
            own_s = own_bytes * self._byte_s[kind]
            batch.append(waiting)
            size_bytes, total_s = size_bytes + own_bytes, total_s + own_s
            spent_s[party] += own_s
            self._expected_s[kind] += own_s
            if lane:
                lanes.move_to_end(name)
            else:
                del lanes[name]
                if not lanes:
                    del spent_s[party]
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
        tickets, lanes = [], self._lanes[PEOPLE]
        for name, lane in list(lanes.items()):
            while lane and lane[0].kind == "Submit" and lane[0].waiting.since_s < before_s:
                tickets.append(lane.popleft().ticket)
            if not lane:
                del lanes[name]
        return tickets

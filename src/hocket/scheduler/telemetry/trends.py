"""Goodput and the queue over the last day.

Every replica samples them once a second, and keeps sums for each five minutes of uptime. None of
it is in the log, and nothing waits for it. A replica that has been away is sent the others' sums,
so the day is lost only if all of them restart at once.
"""

from msgspec.structs import astuple

from hocket.model.api import Goodput
from hocket.model.trends import Interval, Trends
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.peers import Peers, Sums, TrendsSeen
from hocket.scheduler.telemetry.loops import LoopTelemetry

INTERVAL_S = 300
INTERVALS_KEPT = 288


def goodput(state: State, telemetry: LoopTelemetry) -> Goodput:
    busy, idle = state.counters.busy_slots_of_rack.total(), state.counters.free_slots
    looping, unavailable = telemetry.looping, state.accelerators - busy - idle
    collisions, holds = looping.colliding, looping.holding
    seen = looping.accelerators
    unused = min(looping.unused, max(0, busy - seen))  # a task that is gone counts until a sweep
    unknown = busy - seen - unused
    parts = seen - collisions - holds, collisions, holds, idle, unavailable, unknown, unused
    return Goodput(*(part / max(1, state.accelerators) for part in parts))


class TrendRecorder:
    def __init__(self, log_follower: LogFollower, peers: Peers, telemetry: LoopTelemetry) -> None:
        self._log_follower = log_follower
        self._peers = peers
        self._telemetry = telemetry
        self._sums: dict[int, Sums] = {}  # by interval, counted from uptime 0
        self._listening: set[int] = set()

    def sample(self) -> None:
        state = self._log_follower.state
        jobs = state.count("queued"), state.count("held")
        values = (*astuple(goodput(state, self._telemetry)), *jobs)
        if old := self._sums.get(self._latest):
            totals = tuple(map(sum, zip(old.totals, values, strict=True)))
            self._sums[self._latest] = Sums(old.samples + 1, totals)
        else:
            self._keep({self._latest: Sums(1, values)})

    def catch_up_peers(self) -> None:
        before, self._listening = self._listening, self._peers.listening()
        for peer in sorted(self._listening - before):
            self._peers.send(peer, TrendsSeen(self._sums))

    def from_peer(self, sums: dict[int, Sums]) -> None:
        self._keep(sums)

    def view(self) -> Trends:
        ledger, intervals = self._log_follower.state.ledger, []
        for number, sums in self._sums.items():
            from_s, to_s = number * INTERVAL_S, min((number + 1) * INTERVAL_S, ledger.uptime_s)
            *shares, queued, held = (total / sums.samples for total in sums.totals)
            dates_s = ledger.date_of(from_s), ledger.date_of(to_s)
            intervals.append(Interval(*dates_s, Goodput(*shares), queued, held))
        return Trends(intervals)

    @property
    def _latest(self) -> int:
        return int(self._log_follower.state.ledger.uptime_s // INTERVAL_S)

    def _keep(self, more: dict[int, Sums]) -> None:
        """Keeps, for each interval of the last day, the sums that have seen the most of it."""
        day = range(self._latest - INTERVALS_KEPT + 1, self._latest + 1)
        found = ((n, [each[n] for each in (self._sums, more) if n in each]) for n in day)
        self._sums = {n: max(sums, key=lambda each: each.samples) for n, sums in found if sums}

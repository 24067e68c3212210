"""Where a phase's time went, in a few lines."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from bench.peak.limits import Limits
from bench.peak.meter import Meter
from bench.peak.site import PeakRig, Stream, leader_in
from bench.scale.records import Entered
from bench.scale.rig import percentile, say

NOTED_S = 0.5  # an agent may obey its first orders before it notes that it is in
SHORTEST_S = 0.5  # of a span whose shares are shown
LEADER_NAMED_S = 1.0  # or the one that last led is taken for it

Figure = float | str  # such as "over 60", where a wait was cut short
Figures = dict[str, Figure]


def figure(value: float, is_whole: bool = True) -> Figure:
    return round(value, 2) if is_whole else f"over {value:.0f}"


def spread(values: Sequence[float]) -> str:
    return f"{percentile(values, 0.5):.0f}/{percentile(values, 0.99):.0f} ms" if values else "none"


@dataclass
class Timetable:
    rig: PeakRig
    meter: Meter
    limits: Limits
    lines: list[str] = field(default_factory=list)

    def note(self, line: str) -> None:
        say(line)
        self.lines.append(line)

    def took(self, took_s: float, is_whole: bool, limit_s: float) -> None:
        self.note(f" took {figure(took_s, is_whole)} s; limit {limit_s:.2f} s")

    async def requests(self, stream: Stream) -> None:
        starts_ms = [1000 * (at_s - sent_s) for sent_s, at_s in stream.starts()]
        acks = f"ack {spread(stream.acks_ms())} (limit {1000 * self.limits.ack_s:.1f} ms)"
        self.note(f" p50/p99: {acks}, start {spread(starts_ms)}")
        await self.spent("meanwhile", stream.began_s, time.time())

    async def spent(self, words: str, from_s: float, to_s: float) -> None:
        """The shares are of the replica that leads now."""
        if to_s - from_s > SHORTEST_S:
            leader = leader_in(await self.rig.glance(LEADER_NAMED_S))
            shares, cores = self.meter.shares(leader, from_s, to_s), self.meter.others(from_s, to_s)
            self.note(f"  {words}, leader: {shares}; cores: {cores}")

    async def marks(
        self,
        what: str,
        began_s: float,
        done_s: Iterable[float],
        count: int,
        busy_from_s: float = 0,
        end_s: float = 0,
    ) -> float:
        """Returns when the tail began. Shares count from `busy_from_s`, and may run to `end_s`."""
        cut_s, times_s = time.time(), sorted(done_s)
        counts = (max(1, round(share * count)) for share in (0.5, 0.9, 1))
        marks_s = [times_s[some - 1] if some <= len(times_s) else cut_s for some in counts]
        marks = "/".join(str(figure(round(at_s - began_s, 1), at_s < cut_s)) for at_s in marks_s)
        self.note(f" {what}: {len(times_s)} of {count}; 50%/90%/last {marks} s")
        await self.spent("to 90%", max(began_s, busy_from_s), marks_s[1])
        await self.spent("then", marks_s[1], max(marks_s[2], end_s))
        return marks_s[1]

    async def phase(
        self,
        what: str,
        began_s: float,
        done_s: Mapping[int, float],
        servers: int,
        end_s: float = 0,
        busy_from_s: float = 0,
    ) -> None:
        """As `marks`, where `done_s` is by server."""
        tail_s = await self.marks(what, began_s, done_s.values(), servers, busy_from_s, end_s)
        if last := {server for server, at_s in done_s.items() if at_s > tail_s}:
            self.note(f"  the last: {self._why(last, done_s, began_s)}")
        if view := await self.rig.glance():
            direct, up = sum(it.agents for it in view.replicas), view.servers.get("up", 0)
            self.note(f"  now {direct} agents are at replicas, and {self.rig.present - up} not up")

    def _why(self, last: set[int], done_s: Mapping[int, float], began_s: float) -> str:
        """Where they were, how often they had connected, and how long they waited after that."""
        door, visits = {}, defaultdict[int, list[float]](list)
        for one in self.rig.observer.records:
            if isinstance(one, Entered) and one.at_s <= done_s.get(one.server, 0) + NOTED_S:
                door[one.server] = one.relay or "a replica"
                visits[one.server] += [one.at_s] * (one.at_s > began_s)
        doors = Counter(door.get(server, "nowhere") for server in last)
        where = ", ".join(f"{n / len(last):.0%} at {name}" for name, n in doors.most_common(2))

        def connecting(servers: set[int]) -> str:
            times = sum(len(visits[server]) for server in servers) / max(1, len(servers))
            in_s = [visits[server][-1] - began_s for server in servers if visits[server]]
            return f"{times:.2f} connections" + (
                f", in at {percentile(in_s, 0.5)} s" if in_s else ""
            )

        return f"{where}; {connecting(last)} (the others {connecting(done_s.keys() - last)})"

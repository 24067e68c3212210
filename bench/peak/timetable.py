"""Where a phase's time went, in a few lines."""

import time
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from bench.peak.meter import Meter
from bench.peak.site import PeakRig, Stream, leader_in
from bench.scale.records import Entered
from bench.scale.rig import percentile, say

NOTED_S = 0.5  # an agent may obey its first orders before it notes that it is in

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
    limits_s: Mapping[str, float]
    lines: list[str] = field(default_factory=list)

    def note(self, line: str) -> None:
        say(line)
        self.lines.append(line)

    def requests(self, name: str, stream: Stream) -> None:
        starts_ms = [1000 * (at_s - sent_s) for sent_s, at_s in stream.starts()]
        self.note(f"{name} p50/p99: ack {spread(stream.acks_ms())}, start {spread(starts_ms)}")

    async def phase(
        self, name: str, began_s: float, done_s: Mapping[int, float], servers: int, end_s: float = 0
    ) -> None:
        """`done_s` is by server. The phase may go on after its last server, until `end_s`."""
        cut_s, times_s = time.time(), sorted(done_s.values())
        counts = (max(1, round(share * servers)) for share in (0.5, 0.9, 1))
        marks_s = [times_s[count - 1] if count <= len(times_s) else cut_s for count in counts]
        marks = "/".join(str(figure(round(at_s - began_s, 1), at_s < cut_s)) for at_s in marks_s)
        view = await self.rig.view()
        leader, direct = leader_in(view), sum(replica.agents for replica in view.replicas)
        limit = f"limit {self.limits_s[name]:.1f} s"
        now = f"{direct} at replicas, {self.rig.present - view.servers.get('up', 0)} not up"
        self.note(f"{name}: servers 50%/90%/last {marks} s; {limit}; {now}")
        spans = {"to 90%": (began_s, marks_s[1]), "then": (marks_s[1], max(marks_s[2], end_s))}
        for words, span in spans.items():
            if span[1] - span[0] > 0.5:
                shares, cores = self.meter.shares(leader, *span), self.meter.others(*span)
                self.note(f" {words}, leader: {shares}; cores: {cores}")
        if last := {server for server, at_s in done_s.items() if at_s > marks_s[1]}:
            self.note(f" the last: {self._why(last, done_s, began_s)}")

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

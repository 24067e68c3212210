"""Measures one job that spans servers, from outside.

Such a job has its servers to itself, so whatever this server sends to the others is taken to be the
job's. Nothing needs to be known about its processes.
"""

import asyncio
import heapq
import socket
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NoReturn, TypeVar

from hocket.agent.loops import Progress
from hocket.agent.network.conntrack import Conntrack
from hocket.agent.network.counters import Connection, PortCounters, TcpCounters, read_port
from hocket.agent.network.packets import Ends
from hocket.agent.network.paths import Paths, is_news, outflows
from hocket.agent.network.probes import Prober
from hocket.agent.network.rhythm import Rhythm
from hocket.model.job import Outflows, Report
from hocket.model.messages import Launch, Peer

FIRST_LOOK_S, IDLE_LOOK_S, SETTLED_LOOK_S = 1.0, 2.0, 10.0
LEAST_BYTES = 256 * 1024  # less may be no more than the ranks' meeting
SAMPLES_A_LOOP = 40
FASTEST_SAMPLE_S, SLOWEST_SAMPLE_S = 0.02, 0.05
IDLE_SAMPLE_S = 0.25
COUNTERS_SAMPLED = 2

Counter = Connection | Path
Key = TypeVar("Key", Connection, Path)


class Meter:
    def __init__(
        self,
        launch: Launch,
        peers: Mapping[bytes, Peer],
        tcp: TcpCounters,
        ports: PortCounters,
        prober: Prober | None,
        conntrack: Conntrack | None,
    ) -> None:
        """`peers` are the job's other servers, by address."""
        self.outflows: Outflows | None = None  # replaced only by news
        self.wants_rhythm = True  # until the job proves to have a gate
        self._here, self._spines = launch.peers[launch.rank], launch.spines
        self._servers = {address: peer.server for address, peer in peers.items()}
        self._far = {address for address, peer in peers.items() if peer.rack != self._here.rack}
        self._tcp, self._ports, self._prober, self._conntrack = tcp, ports, prober, conntrack
        self._tcp_before: dict[Connection, int] = {}
        self._rdma_before = ports.survey()
        self._paths = Paths()
        self._rhythm = Rhythm(time.monotonic())
        self._sampled: dict[Counter, int] = {}  # with their latest counts
        self._scale = 1.0
        self._sent_bytes = 0

    async def run(self) -> None:
        self._tcp_before = await self._tcp.survey(self._servers)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_looking())
            tasks.create_task(self._keep_sampling())

    def report(self) -> tuple[Report, float] | None:
        """The loops since the last report, and the Unix time when the last one's burst began."""
        if not (self.wants_rhythm and (seen := self._rhythm.report(self._scale))):
            return None
        report, began_s = seen
        return report, began_s + time.time() - time.monotonic()

    def progress(self) -> Progress:
        """A trickle, such as heartbeats, is no progress."""
        return Progress(self._sent_bytes // LEAST_BYTES, is_habit=self._rhythm.loop_s is not None)

    async def _keep_looking(self) -> NoReturn:
        pause_s = FIRST_LOOK_S
        while True:
            await asyncio.sleep(pause_s)
            known = self.outflows
            sends = await self._look()
            longest_s = SETTLED_LOOK_S if sends else IDLE_LOOK_S
            pause_s = min(2 * pause_s, longest_s) if self.outflows is known else FIRST_LOOK_S

    async def _look(self) -> bool:
        """Whether the job has begun to send."""
        tcp = _since(self._tcp_before, await self._tcp.survey(self._servers))
        rdma = _since(self._rdma_before, self._ports.survey())
        self._sent_bytes = max(sum(tcp.values()), sum(rdma.values()))
        if self._sent_bytes < LEAST_BYTES:
            return False
        if sum(rdma.values()) > sum(tcp.values()):
            self._choose_samples(rdma)
            self.outflows = self.outflows and Outflows(self._here.server, (), (), ())
            return True
        self._choose_samples(tcp)
        sent = {connection.ends: sent_bytes for connection, sent_bytes in tcp.items()}
        crossing = {ends: sent[ends] for ends in sent if ends.destination in self._far}
        seen = outflows(self._here.server, self._servers, sent, await self._find_spines(crossing))
        if self.outflows is None or is_news(seen, self.outflows):
            self.outflows = seen
        return True

    async def _find_spines(self, sent: Mapping[Ends, int]) -> Mapping[Ends, int]:
        prober = self._prober
        if self._spines == 1:
            return dict.fromkeys(sent, 0)
        if not (sent and self._spines and prober):
            return {}
        if not await prober.knows_spines(self._spines, list(self._far)):
            self._paths = Paths()
            return {}
        due = self._paths.due(sent)
        on_the_wire = map(self._conntrack.on_the_wire, due) if self._conntrack else due
        probes = (prober.spine_of(socket.IPPROTO_TCP, ends) for ends in on_the_wire)
        self._paths.note(dict(zip(due, await asyncio.gather(*probes), strict=True)))
        return self._paths.spines

    def _choose_samples(self, sent: Mapping[Connection, int] | Mapping[Path, int]) -> None:
        """The busiest few counters stand for all. They are kept while they stay busy."""
        amounts: dict[Counter, int] = dict(sent.items())
        busiest = heapq.nlargest(COUNTERS_SAMPLED, amounts, key=amounts.__getitem__)

        def total(counters: Iterable[Counter]) -> int:
            return sum(amounts.get(counter, 0) for counter in counters)

        if 2 * total(self._sampled) < total(busiest):
            self._sampled = dict.fromkeys(busiest, -1)
            self._rhythm = Rhythm(time.monotonic())
        self._scale = total(amounts) / total(self._sampled)

    async def _keep_sampling(self) -> None:
        while self.wants_rhythm:
            pause_s = max(FASTEST_SAMPLE_S, (self._rhythm.loop_s or 0) / SAMPLES_A_LOOP)
            await asyncio.sleep(min(pause_s, SLOWEST_SAMPLE_S) if self._sampled else IDLE_SAMPLE_S)
            self._rhythm.sample(time.monotonic(), sum(map(self._sample, list(self._sampled))))

    def _sample(self, counter: Counter) -> int:
        """The bytes since its last sample."""
        before = self._sampled[counter]
        try:
            now = read_port(counter) if isinstance(counter, Path) else self._tcp.read(counter)
        except (OSError, ValueError):
            del self._sampled[counter]
            return 0
        self._sampled[counter] = now
        return now - before if 0 <= before <= now else 0


def _since(before: Mapping[Key, int], now: Mapping[Key, int]) -> dict[Key, int]:
    return {key: max(0, count - before.get(key, 0)) for key, count in now.items()}

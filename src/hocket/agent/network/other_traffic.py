"""Measures what this server sends and receives beside its jobs' own flows.

That may be a checkpoint on its way to storage, a job's UDP, or a program that is no job. It can
fill a link, which `scheduler.telemetry.links` must not then take for a slow one. It is what the
interfaces and RDMA ports have counted, less what meters account for.
"""

import asyncio
import logging
import socket
import time
from collections import deque
from collections.abc import Callable, Collection, Mapping
from contextlib import ExitStack
from operator import add
from pathlib import Path
from typing import Any, NoReturn

from hocket.agent.network import netlink
from hocket.agent.network.counters import PortCounters, TcpCounters, interface_bytes
from hocket.agent.network.namespace import Namespace
from hocket.agent.network.rdma import RDMA_DEVICES, RECEIVED, SENT
from hocket.model.detours import CHECK_S, OTHER_TRAFFIC_RENEWED_S
from hocket.model.messages import OtherTraffic

SAMPLE_S = 4.0
SAMPLES_KEPT = round(2 * CHECK_S / SAMPLE_S)  # a link is judged by two checks
LEAST_GBPS = 0.001
HEADROOM = 1.25  # so that a rate that wavers is not told again
HEADERS, ACKNOWLEDGEMENTS = 0.07, 0.03  # for each byte of TCP's data

BothWays = Mapping[Any, tuple[int, int]]  # by counter, the bytes sent and received

log = logging.getLogger(__name__)


class OtherRdma:
    """What the RDMA ports count, less what jobs report. A job is taken to get as much as it sends.

    A job reports whole collectives, which the end of a sample may cut in two. So what its reports
    leave unused is carried over, up to one sample's worth.
    """

    def __init__(self, devices: Path = RDMA_DEVICES) -> None:
        self._ports = PortCounters(devices, SENT), PortCounters(devices, RECEIVED)
        self._counted: list[Mapping[Any, float]] = [{}, {}]
        self._reported: Mapping[Any, float] = {}
        self._unused = [0.0, 0.0]

    async def since_last_asked(self, reported: Mapping[Any, float], by_tcp: float) -> list[float]:
        """Bytes sent and received. `by_tcp` is what jobs' sockets have sent in that time."""
        of_jobs = max(0.0, _growth(self._reported, reported) - by_tcp)
        self._reported, found = reported, []
        for way, ports in enumerate(self._ports):
            before, self._counted[way] = self._counted[way], await ports.survey()
            allowed = (1 + HEADERS + ACKNOWLEDGEMENTS) * of_jobs + self._unused[way]
            left = allowed - _growth(before, self._counted[way])
            self._unused[way] = min(max(0.0, left), max(of_jobs, self._unused[way]))
            found.append(max(0.0, -left))
        return found


class OtherTrafficMeter:
    def __init__(self) -> None:
        self.unsent: OtherTraffic | None = None
        self._rates = deque[tuple[float, float]](maxlen=SAMPLES_KEPT)
        self._told, self._told_s = OtherTraffic(0.0, 0.0), 0.0

    async def run(
        self,
        namespace: Namespace,
        peers: Callable[[], Collection[bytes]],
        strangers: Callable[[], Collection[int]],
        reported: Callable[[], Mapping[Any, float]],
    ) -> None:
        """`peers` gives the other servers of the jobs here. `strangers` is as in `TcpCounters`.

        `reported` gives the bytes that each job has so far said that it sends.
        """
        await asyncio.sleep(SAMPLE_S)  # the agent's start comes first
        try:
            with ExitStack() as sockets:
                raw = socket.AF_NETLINK, socket.SOCK_RAW
                routes = sockets.enter_context(await namespace.open(*raw, netlink.ROUTE))
                diag = sockets.enter_context(await namespace.open(*raw, netlink.SOCK_DIAG))
                await self._keep_sampling(
                    routes, lambda: TcpCounters(diag, diag, peers(), strangers), reported
                )
        except OSError as error:
            log.warning("Cannot measure the traffic that is no job's: %s.", error)

    async def _keep_sampling(
        self,
        routes: socket.socket,
        of_jobs: Callable[[], TcpCounters],
        reported: Callable[[], Mapping[Any, float]],
    ) -> NoReturn:
        rdma, before = OtherRdma(), None
        while True:
            now = time.monotonic(), interface_bytes(routes), await of_jobs().both_ways()
            by_tcp = _since(before[2] if before else now[2], now[2])
            by_rdma = await rdma.since_last_asked(reported(), by_tcp[0])
            if before:
                sent, received = map(add, by_rdma, _beside(_since(before[1], now[1]), by_tcp))
                gbps_a_byte = 8e-9 / (now[0] - before[0])
                self.note(sent * gbps_a_byte, received * gbps_a_byte, now[0])
            before = now
            await asyncio.sleep(SAMPLE_S)

    def note(self, sent_gbps: float, received_gbps: float, now_s: float) -> None:
        """A rise is told at once, and otherwise the rate is told before it lapses."""
        self._rates.append((sent_gbps, received_gbps))
        sent, received = (it * (it >= LEAST_GBPS) for it in map(max, *self._rates, (0.0, 0.0)))
        has_risen = sent > self._told.sent_gbps or received > self._told.received_gbps
        if has_risen or ((sent or received) and now_s - self._told_s >= OTHER_TRAFFIC_RENEWED_S):
            self.unsent = self._told = OtherTraffic(HEADROOM * sent, HEADROOM * received)
            self._told_s = now_s


def _growth(before: Mapping[Any, float], now: Mapping[Any, float]) -> float:
    return sum(max(0.0, count - before.get(counter, count)) for counter, count in now.items())


def _since(before: BothWays, now: BothWays) -> tuple[int, int]:
    sent = received = 0
    for counter, counts in now.items():
        old = before.get(counter, (0, 0))
        sent, received = sent + max(0, counts[0] - old[0]), received + max(0, counts[1] - old[1])
    return sent, received


def _beside(in_all: tuple[int, int], of_jobs: tuple[int, int]) -> tuple[float, float]:
    sent, received = (
        max(0.0, total - (1 + HEADERS) * data - ACKNOWLEDGEMENTS * back)
        for total, data, back in zip(in_all, of_jobs, reversed(of_jobs), strict=True)
    )
    return sent, received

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
from typing import Any, NoReturn

from hocket.agent.network import netlink
from hocket.agent.network.counters import PortCounters, TcpCounters, interface_bytes
from hocket.agent.network.namespace import Namespace
from hocket.model.detours import CHECK_S, OTHER_TRAFFIC_HOLDS_S
from hocket.model.messages import OtherTraffic

SAMPLE_S = 4.0
SAMPLES_KEPT = round(2 * CHECK_S / SAMPLE_S)  # a link is judged by two checks
RENEWED_S = OTHER_TRAFFIC_HOLDS_S / 2
LEAST_GBPS = 0.001
HEADROOM = 1.25  # so that a rate that wavers is not told again
HEADERS, ACKNOWLEDGEMENTS = 0.07, 0.03  # for each byte of TCP's data

BothWays = Mapping[Any, tuple[int, int]]  # by counter, the bytes sent and received

log = logging.getLogger(__name__)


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
        is_rdma_reported: Callable[[], bool],
    ) -> None:
        """`peers` gives the other servers of the jobs here. `strangers` is as in `TcpCounters`."""
        await asyncio.sleep(SAMPLE_S)  # the agent's start comes first
        try:
            with ExitStack() as sockets:
                raw = socket.AF_NETLINK, socket.SOCK_RAW
                routes = sockets.enter_context(await namespace.open(*raw, netlink.ROUTE))
                diag = sockets.enter_context(await namespace.open(*raw, netlink.SOCK_DIAG))
                await self._keep_sampling(
                    routes, lambda: TcpCounters(diag, diag, peers(), strangers), is_rdma_reported
                )
        except OSError as error:
            log.warning("Cannot measure the traffic that is no job's: %s.", error)

    async def _keep_sampling(
        self,
        routes: socket.socket,
        of_jobs: Callable[[], TcpCounters],
        is_rdma_reported: Callable[[], bool],
    ) -> NoReturn:
        ports, before = PortCounters(), None
        while True:
            rdma = {port: (sent, 0) for port, sent in (await ports.survey()).items()}
            now = time.monotonic(), interface_bytes(routes), await of_jobs().both_ways(), rdma
            if before:
                sent, received = _beside(_since(before[1], now[1]), _since(before[2], now[2]))
                sent += 0 if is_rdma_reported() else _since(before[3], now[3])[0]
                gbps_a_byte = 8e-9 / (now[0] - before[0])
                self.note(sent * gbps_a_byte, received * gbps_a_byte, now[0])
            before = now
            await asyncio.sleep(SAMPLE_S)

    def note(self, sent_gbps: float, received_gbps: float, now_s: float) -> None:
        """A rise is told at once, and otherwise the rate is told before it lapses."""
        self._rates.append((sent_gbps, received_gbps))
        sent, received = (it * (it >= LEAST_GBPS) for it in map(max, *self._rates, (0.0, 0.0)))
        has_risen = sent > self._told.sent_gbps or received > self._told.received_gbps
        if has_risen or ((sent or received) and now_s - self._told_s >= RENEWED_S):
            self.unsent = self._told = OtherTraffic(HEADROOM * sent, HEADROOM * received)
            self._told_s = now_s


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

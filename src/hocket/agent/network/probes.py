"""Asking which switch a flow passes, as traceroute does.

A probe is an empty packet with the flow's own addresses and ports, so switches hash it as they hash
the flow. It may live for a few hops, and the switch where it dies says so by ICMP. Any probe may go
unanswered, and then that switch is simply not known.
"""

import asyncio
import itertools
import random
import socket
import struct
import time
from contextlib import suppress
from typing import NamedTuple, Self

from hocket.agent.network.namespace import Namespace
from hocket.agent.network.packets import ANY_ADDRESS, Ends, payload_of, probe_packet
from hocket.agent.timeouts import PROBE_ANSWER_S

PROBES_A_SECOND = 20  # on average, whatever jobs do
MOST_PROBES_SAVED = 4096
SPINE_HOP = 2

_HOPS_WITHIN_A_POD = 4  # to the server behind a rack, a spine and another rack
_TRACEROUTE_PORT = 33_434
_UNREACHABLE, _TIME_EXCEEDED = 3, 11
_ICMP_BYTES, _IP_BYTES = 8, 20
_SO_TIMESTAMP, _TIMEVAL = 29, struct.Struct("ll")  # so that a busy agent does not delay answers


class Answer(NamedTuple):
    address: bytes
    arrived: bool  # at the destination, so fewer switches lie between
    round_trip_s: float


class Prober:
    def __init__(self, raw: socket.socket, icmp: socket.socket) -> None:
        self._raw = raw
        self._icmp = icmp
        self._awaited: dict[tuple[int, bytes], tuple[asyncio.Future[Answer], float]] = {}
        self._identifications = itertools.count(random.getrandbits(16))
        self._allowance, self._allowance_s = float(MOST_PROBES_SAVED), time.monotonic()
        asyncio.get_running_loop().add_reader(icmp, self._hear)

    @classmethod
    async def open(cls, namespace: Namespace) -> Self:
        raw = await namespace.open(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        icmp = await namespace.open(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
        icmp.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
        return cls(raw, icmp)

    @property
    def has_plenty(self) -> bool:
        """Whether it has probes to spare for checks, after those that steering may need."""
        return self._refill() > MOST_PROBES_SAVED / 4

    async def crossings(self, destination: bytes) -> tuple[bool | None, bool | None]:
        """Whether a spine lies on the way, and whether a core does. None where it is not known."""
        near = await self.probe(socket.IPPROTO_UDP, any_ends(destination))
        if near is None or near.arrived:
            return (None, None) if near is None else (False, False)
        far = await self.probe(socket.IPPROTO_UDP, any_ends(destination), _HOPS_WITHIN_A_POD)
        return True, None if far is None else not far.arrived

    def send(self, packet: bytes, mark: int = 0) -> None:
        self._raw.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, mark)
        self._raw.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))

    async def probe(
        self, protocol: int, ends: Ends, hops: int = SPINE_HOP, within_s: float = PROBE_ANSWER_S
    ) -> Answer | None:
        if not self._may_probe():
            return None
        identification = next(self._identifications) % 0xFFFF + 1
        key = identification, ends.destination
        answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        self._awaited[key] = answer, time.time()
        try:
            with suppress(OSError):
                self.send(probe_packet(protocol, ends, identification, hops))
                await asyncio.wait([answer], timeout=within_s)
            return answer.result() if answer.done() else None
        finally:
            del self._awaited[key]

    def _refill(self) -> float:
        now_s = time.monotonic()
        earned = (now_s - self._allowance_s) * PROBES_A_SECOND
        self._allowance, self._allowance_s = min(MOST_PROBES_SAVED, self._allowance + earned), now_s
        return self._allowance

    def _may_probe(self) -> bool:
        if self._refill() < 1:
            return False
        self._allowance -= 1
        return True

    def _hear(self) -> None:
        """Reads the answers to probes.

        An ICMP error quotes the header of the packet that caused it.
        """
        try:
            packet, stamps, _, _ = self._icmp.recvmsg(1024, socket.CMSG_SPACE(_TIMEVAL.size))
        except OSError:
            return
        sender, message = packet[12:16], payload_of(packet)
        if len(message) < _ICMP_BYTES + _IP_BYTES:
            return
        identification, destination = struct.unpack_from("!4xH10x4s", message, _ICMP_BYTES)
        answer, sent_s = self._awaited.get((identification, destination), (None, 0.0))
        arrived = message[0] == _UNREACHABLE and sender == destination
        if answer and not answer.done() and (arrived or message[0] == _TIME_EXCEEDED):
            whole_s, microseconds = _TIMEVAL.unpack(stamps[0][2]) if stamps else (time.time(), 0)
            answer.set_result(Answer(sender, arrived, whole_s + microseconds / 1e6 - sent_s))


def any_ends(destination: bytes) -> Ends:
    return Ends(ANY_ADDRESS, random.randrange(49_152, 65_536), destination, _TRACEROUTE_PORT)

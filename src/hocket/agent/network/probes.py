"""Finding out which spine a flow takes, as traceroute does.

A probe is an empty packet with the flow's own addresses and ports, so switches hash it as they hash
the flow. It may live for two hops, so it dies at the spine, which says so by ICMP. Any probe may go
unanswered, and then the spine is simply not known.

Spines are numbered in the order of their addresses, once all of them have answered.
"""

import asyncio
import itertools
import logging
import math
import random
import socket
import struct
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple, Self

from hocket.agent.network.namespace import Namespace
from hocket.agent.network.packets import ANY_ADDRESS, Ends, payload_of, probe_packet
from hocket.agent.timeouts import PROBE_ANSWER_S

PROBES_A_SECOND = 20  # on average, whatever jobs do
MOST_PROBES_SAVED = 4096
TRIES_A_SPINE = 10  # with these many, a given spine is missed once in 22,000 times
AT_ONCE = 8
COUNT_AGAIN_S = 60.0

_HOPS_TO_SPINE = 2
_TRACEROUTE_PORT = 33_434
_UNREACHABLE, _TIME_EXCEEDED = 3, 11
_ICMP_BYTES, _IP_BYTES = 8, 20

log = logging.getLogger(__name__)


class Answer(NamedTuple):
    address: bytes
    arrived: bool  # at the destination, so no spine lies between


class Prober:
    def __init__(self, raw: socket.socket, icmp: socket.socket, spines: Sequence[str]) -> None:
        self._raw = raw
        self._icmp = icmp
        self._told = bool(spines)
        self._spines = [socket.inet_aton(address) for address in spines]
        self._counted_s = -math.inf
        self._counting = asyncio.Lock()
        self._awaited: dict[tuple[int, bytes], asyncio.Future[Answer]] = {}
        self._identifications = itertools.count(random.getrandbits(16))
        self._allowance, self._allowance_s = float(MOST_PROBES_SAVED), time.monotonic()
        asyncio.get_running_loop().add_reader(icmp, self._hear)

    @classmethod
    async def open(cls, namespace: Namespace, spines: Sequence[str] = ()) -> Self:
        """`spines` are their addresses in order, if the operator has given them."""
        raw = await namespace.open(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        icmp = await namespace.open(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
        return cls(raw, icmp, spines)

    async def crosses_spine(self, destination: bytes) -> bool | None:
        answer = await self._probe(socket.IPPROTO_UDP, _any_ends(destination))
        return None if answer is None else not answer.arrived

    async def knows_spines(self, count: int, destinations: Sequence[bytes]) -> bool:
        """Whether it can tell the spines apart, after probing towards these racks if need be."""
        async with self._counting:
            due = time.monotonic() > self._counted_s + COUNT_AGAIN_S
            if len(self._spines) != count and not self._told and destinations and due:
                self._counted_s = time.monotonic()
                found = await self._find_spines(count, destinations)
                self._spines = sorted(found) if len(found) == count else []
                names = ", ".join(map(socket.inet_ntoa, sorted(found))) or "none"
                log.info("Probes found %d spines of %d: %s.", len(found), count, names)
        return len(self._spines) == count

    async def spine_of(self, protocol: int, ends: Ends) -> int | None:
        answer = await self._probe(protocol, ends)
        if answer is None or answer.arrived:
            return None
        if answer.address in self._spines:
            return self._spines.index(answer.address)
        if not self._told:  # the fabric has changed
            self._spines = []
        return None

    async def port_for(
        self, spine: int, protocol: int, ends: Ends, ports: Iterable[int]
    ) -> int | None:
        """The first of these source ports with which a flow would take the spine."""
        candidates = itertools.islice(ports, TRIES_A_SPINE * len(self._spines))
        while some := list(itertools.islice(candidates, min(AT_ONCE, len(self._spines)))):
            probes = (self.spine_of(protocol, ends._replace(source_port=port)) for port in some)
            spines = await asyncio.gather(*probes)
            if spine in spines:
                return some[spines.index(spine)]
            if set(spines) == {None}:
                break
        return None

    def send(self, packet: bytes, mark: int = 0) -> None:
        self._raw.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, mark)
        self._raw.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))

    async def _find_spines(self, count: int, destinations: Sequence[bytes]) -> set[bytes]:
        found: set[bytes] = set()
        for _ in range(math.ceil(TRIES_A_SPINE * count / AT_ONCE)):
            ends = map(_any_ends, random.choices(destinations, k=AT_ONCE))
            answers = await asyncio.gather(*(self._probe(socket.IPPROTO_UDP, e) for e in ends))
            if not any(answers):
                break
            found |= {answer.address for answer in answers if answer and not answer.arrived}
        return found

    async def _probe(self, protocol: int, ends: Ends) -> Answer | None:
        if not self._may_probe():
            return None
        identification = next(self._identifications) % 0xFFFF + 1
        key = identification, ends.destination
        answer = self._awaited[key] = asyncio.get_running_loop().create_future()
        try:
            with suppress(OSError):
                self.send(probe_packet(protocol, ends, identification, _HOPS_TO_SPINE))
                await asyncio.wait([answer], timeout=PROBE_ANSWER_S)
            return answer.result() if answer.done() else None
        finally:
            del self._awaited[key]

    def _may_probe(self) -> bool:
        now_s = time.monotonic()
        earned = (now_s - self._allowance_s) * PROBES_A_SECOND
        self._allowance, self._allowance_s = min(MOST_PROBES_SAVED, self._allowance + earned), now_s
        if self._allowance < 1:
            return False
        self._allowance -= 1
        return True

    def _hear(self) -> None:
        """Reads the answers to probes.

        An ICMP error quotes the header of the packet that caused it.
        """
        try:
            packet = self._icmp.recv(1024)
        except OSError:
            return
        sender, message = packet[12:16], payload_of(packet)
        if len(message) < _ICMP_BYTES + _IP_BYTES:
            return
        identification, destination = struct.unpack_from("!4xH10x4s", message, _ICMP_BYTES)
        answer = self._awaited.get((identification, destination))
        arrived = message[0] == _UNREACHABLE and sender == destination
        if answer and not answer.done() and (arrived or message[0] == _TIME_EXCEEDED):
            answer.set_result(Answer(sender, arrived))


def _any_ends(destination: bytes) -> Ends:
    return Ends(ANY_ADDRESS, random.randrange(49_152, 65_536), destination, _TRACEROUTE_PORT)

"""Choosing a source port with which a connection avoids bad links in both directions.

The two directions are hashed apart, and only the other server can probe the one that it sends. So
while a job has detours, its agents ask each other by UDP, on the number of the task's own port. A
question or an answer may itself take a bad link, so each goes from several ports at once.
"""

import asyncio
import itertools
import random
import socket
from collections.abc import Container, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import Annotated, Self

import msgspec
from msgspec import Meta, Struct

from hocket.agent.network.namespace import Namespace
from hocket.agent.network.packets import ANY_ADDRESS, Ends, udp_packet
from hocket.agent.network.switches import Switches
from hocket.agent.timeouts import RETURN_PROBE_S, RETURN_REPLY_S
from hocket.model.messages import Peer

ASKED_AT_ONCE = 12  # ports
MOST_PROBED = 96  # ports, to find those among
COPIES = 8
TRIES = 2
QUESTIONS_KEPT = 1024

Port = Annotated[int, Meta(ge=1, le=65_535)]


class _Question(Struct, frozen=True, tag=True, array_like=True):
    """Which path would you take from this port of yours to each of these of mine?"""

    number: int
    port: Port
    ports: Annotated[tuple[Port, ...], Meta(max_length=ASKED_AT_ONCE)]


class _Reply(Struct, frozen=True, tag=True, array_like=True):
    number: int
    paths: tuple[int | None, ...]


_DECODER = msgspec.msgpack.Decoder[_Question | _Reply](_Question | _Reply)


class ReturnPaths:
    def __init__(
        self, switches: Switches, inbox: socket.socket, peers: Mapping[bytes, Peer]
    ) -> None:
        self._switches, self._inbox, self._peers = switches, inbox, peers
        self._awaited: dict[tuple[bytes, int], asyncio.Future[_Reply]] = {}
        self._heard: dict[tuple[bytes, int], asyncio.Task[None]] = {}
        asyncio.get_running_loop().add_reader(inbox, self._hear)

    @classmethod
    async def open(
        cls, namespace: Namespace, switches: Switches, port: int, peers: Mapping[bytes, Peer]
    ) -> Self:
        inbox = await namespace.open(socket.AF_INET, socket.SOCK_DGRAM, 0)
        try:
            inbox.bind(("", port))
        except OSError:
            inbox.close()
            raise
        return cls(switches, inbox, peers)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._inbox)
        self._inbox.close()

    async def port_for(
        self, ends: Ends, planned: int | None, allowed: Sequence[int], ports: Iterable[int]
    ) -> int | None:
        """One whose connection takes allowed paths, and on the way out the planned one if it can.

        If the peer does not reply, only the way out is known.
        """
        count, ports = ASKED_AT_ONCE, iter(ports)
        if planned in allowed:
            count = min(MOST_PROBED, 4 * (len(allowed) + 1))
        fallback = None
        for _ in range(TRIES):
            some = list(itertools.islice(ports, count))
            out = await self._paths([ends._replace(source_port=port) for port in some])
            ranked = sorted(zip(out, some, strict=True), key=lambda pair: pair[0] != planned)
            good = [port for path, port in ranked if path in allowed][:ASKED_AT_ONCE]
            back = await self._ask(ends, good) if good else ()
            if port := _first_allowed(good, back, allowed):
                return port
            fallback = fallback or next(iter(good), None)
        return fallback

    async def _paths(self, flows: Iterable[Ends]) -> list[int | None]:
        probes = (
            self._switches.path_of(socket.IPPROTO_TCP, ends, RETURN_PROBE_S) for ends in flows
        )
        return await asyncio.gather(*probes)

    async def _ask(self, ends: Ends, ports: Sequence[int]) -> Sequence[int | None]:
        key = ends.destination, random.getrandbits(32)
        reply = self._awaited[key] = asyncio.get_running_loop().create_future()
        try:
            self._send(ends.destination, _Question(key[1], ends.destination_port, tuple(ports)))
            await asyncio.wait([reply], timeout=RETURN_REPLY_S)
            return reply.result().paths if reply.done() else ()
        finally:
            del self._awaited[key]

    async def _answer(self, peer: bytes, question: _Question) -> None:
        flows = (Ends(ANY_ADDRESS, question.port, peer, port) for port in question.ports)
        self._send(peer, _Reply(question.number, tuple(await self._paths(flows))))

    def _send(self, peer: bytes, message: _Question | _Reply) -> None:
        body = msgspec.msgpack.encode(message)
        for port in random.sample(range(49_152, 65_536), COPIES):
            with suppress(OSError):
                ends = Ends(ANY_ADDRESS, port, peer, self._peers[peer].port)
                self._switches.prober.send(udp_packet(ends, body))

    def _hear(self) -> None:
        try:
            body, (host, _) = self._inbox.recvfrom(1024)
            message = _DECODER.decode(body)
        except (OSError, msgspec.DecodeError):
            return
        key = peer, _ = socket.inet_aton(host), message.number
        if isinstance(message, _Reply):
            if (reply := self._awaited.get(key)) and not reply.done():
                reply.set_result(message)
        elif peer in self._peers and key not in self._heard:
            self._heard[key] = asyncio.create_task(self._answer(peer, message))
            if len(self._heard) > QUESTIONS_KEPT:
                self._heard.pop(next(iter(self._heard))).cancel()


def _first_allowed(
    ports: Sequence[int], paths: Sequence[int | None], allowed: Container[int | None]
) -> int | None:
    return next((port for port, path in zip(ports, paths, strict=False) if path in allowed), None)

"""The kernel's counts of bytes sent: by each TCP connection, RDMA port and network interface."""

import asyncio
import logging
import socket
import struct
from collections.abc import Callable, Collection, Container, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from hocket.agent.network import netlink
from hocket.agent.network.packets import Ends
from hocket.agent.network.rdma import RDMA_DEVICES, SENT, PortCounter, find_counters

MOST_CONNECTIONS = 65_536  # that are measured
SOCKETS_A_TURN = 200  # of the event loop

_GET_TCP_SOCKETS = 18  # the older request, which lists IPv4 and IPv6 sockets in one pass
_ESTABLISHED = 1 << 1
_TCP_INFO, _CGROUP_ID = 2, 21
_REQUEST = struct.Struct("=BxxB48sI4x")  # family, attributes wanted, identity, states
_IDENTITY = slice(4, 52)
_INODE_AT, _ATTRIBUTES_AT = 68, 72
_ANY_COOKIE = b"\xff" * 8
_BYTES_ACKED_AT, _BYTES_RECEIVED_AT = 120, 128
_MAPPED_IPV4 = bytes(10) + b"\xff\xff"

_GET_ADDRESSES, _GET_ROUTE, _GET_STATISTICS = 22, 26, 94
_ADDRESS_OF = struct.Struct("=4xI")  # an interface
_LOOPBACK = 1
_ROUTE_TO_ONE_HOST = struct.pack("=BB10x", socket.AF_INET, 32)
_DESTINATION, _INTERFACE = 1, 4  # attributes of a route
_STATISTICS_OF = struct.Struct("=4xII")  # an interface, and which statistics
_LINK_STATISTICS = 1
_RECEIVED_AND_SENT = struct.Struct("=16xQQ")

log = logging.getLogger(__name__)


class Counters(Protocol):
    async def survey(self) -> Mapping[Any, int]:
        """The present count of each counter of this kind."""

    def read(self, counter: Any, /) -> int:
        """One counter's count. Raises `OSError` or `ValueError` once it is gone."""


class TcpConnection(NamedTuple):
    ends: Ends
    request: bytes  # asks the kernel for this one alone


class TcpCounters:
    """Bytes sent by TCP connection. They count once acknowledged, so they show what got through."""

    def __init__(
        self,
        sock_diag: socket.socket,
        for_surveys: socket.socket,
        destinations: Container[bytes],
        strangers: Callable[[], Collection[int]] = frozenset,
    ) -> None:
        """`strangers` gives the ids of the cgroups whose connections do not count."""
        self._strangers = strangers
        self._channel, self._for_surveys, self._destinations = sock_diag, for_surveys, destinations

    async def survey(self) -> dict[TcpConnection, int]:
        return {connection: sent for connection, (sent, _) in (await self.both_ways()).items()}

    async def both_ways(self) -> dict[TcpConnection, tuple[int, int]]:
        """The bytes that each connection has sent and received.

        This walks the kernel's whole table of sockets, which jobs can make very long.
        """
        if not self._destinations:
            return {}
        everything = _request(socket.AF_INET, bytes(48))
        answers = netlink.answers(self._for_surveys, _GET_TCP_SOCKETS, everything, netlink.DUMP)
        sent: dict[TcpConnection, tuple[int, int]] = {}
        strangers = self._strangers()
        for count, answer in enumerate(answers, 1):
            family, identity = answer[0], answer[_IDENTITY]
            ends = _ends(family, identity)
            counts = len(sent) < MOST_CONNECTIONS and not (
                strangers and _cgroup(answer) in strangers
            )
            if ends and ends.destination in self._destinations and counts:
                both = _bytes_acked(answer), _count(answer, _BYTES_RECEIVED_AT)
                sent[TcpConnection(ends, _request(family, identity))] = both
            if count % SOCKETS_A_TURN == 0:
                await asyncio.sleep(0)
        return sent

    def read(self, connection: TcpConnection) -> int:
        """One connection's count. Raises `OSError` once it is closed."""
        (answer,) = netlink.ask(self._channel, _GET_TCP_SOCKETS, connection.request)
        return _bytes_acked(answer)


def inode_of(sock_diag: socket.socket, ends: Ends) -> int:
    """The inode of the TCP socket with these ends. Raises `OSError` if there is none."""
    ports, addresses = (ends.source_port, ends.destination_port), (ends.source, ends.destination)
    identity = struct.pack("!HH16s16s4x8s", *ports, *addresses, _ANY_COOKIE)
    (answer,) = netlink.ask(sock_diag, _GET_TCP_SOCKETS, _request(socket.AF_INET, identity))
    return _inode(answer)


def received_by_socket() -> dict[str, int]:
    """The bytes of each TCP connection, by the name that its socket has among open files."""
    received, everything = {}, _request(socket.AF_INET, bytes(48))
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, netlink.SOCK_DIAG) as sock_diag:
        for answer in netlink.answers(sock_diag, _GET_TCP_SOCKETS, everything, netlink.DUMP):
            with suppress(ConnectionError):
                received[f"socket:[{_inode(answer)}]"] = _count(answer, _BYTES_RECEIVED_AT)
    return received


def _inode(answer: bytes) -> int:
    return int(struct.unpack_from("=I", answer, _INODE_AT)[0])


def _request(family: int, identity: bytes) -> bytes:
    return _REQUEST.pack(family, 1 << (_TCP_INFO - 1), identity, _ESTABLISHED)


def _ends(family: int, identity: bytes) -> Ends | None:
    source_port, destination_port, source, destination = struct.unpack_from("!HH16s16s", identity)
    if family == socket.AF_INET:
        return Ends(source[:4], source_port, destination[:4], destination_port)
    if destination.startswith(_MAPPED_IPV4):
        return Ends(source[12:], source_port, destination[12:], destination_port)
    return None


def _cgroup(answer: bytes) -> int:
    """0 before Linux 5.8."""
    found = netlink.attributes(answer, _ATTRIBUTES_AT).get(_CGROUP_ID, bytes(8))
    return int(struct.unpack("=Q", found)[0])


def _bytes_acked(answer: bytes) -> int:
    return _count(answer, _BYTES_ACKED_AT)


def _count(answer: bytes, at: int) -> int:
    if (info := netlink.attributes(answer, _ATTRIBUTES_AT).get(_TCP_INFO)) is None:
        raise ConnectionError("the connection is closing")
    return int(struct.unpack_from("=Q", info, at)[0])


class PortCounters:
    """Bytes by RDMA port, one way. RDMA bypasses sockets, so this shows when but not to whom."""

    def __init__(self, devices: Path = RDMA_DEVICES, way: int = SENT) -> None:
        self._counters = find_counters(devices, way)
        self._warned: set[str] = set()

    async def survey(self) -> dict[PortCounter, int]:
        sent = {}
        for port, counter in self._counters.items():
            if counter:
                with suppress(OSError, ValueError):
                    sent[counter] = self.read(counter)
            if counter not in sent and port not in self._warned:
                self._warned.add(port)
                log.warning("RDMA port %s is not measured: no counter of it can be read.", port)
        return sent

    def read(self, counter: PortCounter) -> int:
        return counter.counted_bytes()


class InterfaceCounter:
    """Bytes sent by the interface that leads to a peer.

    Like an RDMA port, it does not show to whom.
    """

    def __init__(self, routes: socket.socket, peer: bytes) -> None:
        self._channel, self._peer = routes, peer

    async def survey(self) -> dict[int, int]:
        """The counts, by the interface's number."""
        request = _ROUTE_TO_ONE_HOST + netlink.attribute(_DESTINATION, self._peer)
        try:
            (route,) = netlink.ask(self._channel, _GET_ROUTE, request)
            attributes = netlink.attributes(route, len(_ROUTE_TO_ONE_HOST))
            (interface,) = struct.unpack("=I", attributes[_INTERFACE])
            return {interface: self.read(interface)}
        except OSError:  # there is no route at present
            return {}

    def read(self, interface: int) -> int:
        return _sent_and_received(self._channel, interface)[0]


def interface_bytes(routes: socket.socket) -> dict[int, tuple[int, int]]:
    """Sent and received, by each interface that has an address, and so not by a bond's members."""
    addresses = netlink.ask(routes, _GET_ADDRESSES, bytes(_ADDRESS_OF.size), netlink.DUMP)
    counts = {}
    for interface in {_ADDRESS_OF.unpack_from(it)[0] for it in addresses} - {_LOOPBACK}:
        with suppress(OSError):  # it has just gone
            counts[interface] = _sent_and_received(routes, interface)
    return counts


def _sent_and_received(routes: socket.socket, interface: int) -> tuple[int, int]:
    request = _STATISTICS_OF.pack(interface, 1 << (_LINK_STATISTICS - 1))
    (answer,) = netlink.ask(routes, _GET_STATISTICS, request)
    statistics = netlink.attributes(answer, _STATISTICS_OF.size)[_LINK_STATISTICS]
    received, sent = _RECEIVED_AND_SENT.unpack_from(statistics)
    return sent, received

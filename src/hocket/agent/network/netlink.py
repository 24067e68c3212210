"""The framing of netlink, over which the kernel is asked about sockets and connections."""

import os
import socket
import struct
from collections.abc import Iterator, Mapping

ROUTE, SOCK_DIAG, NETFILTER = 0, 4, 12  # protocols
ACKNOWLEDGE, DUMP = 0x4, 0x300  # flags
NESTED = 0x8000  # in an attribute's type

_REQUEST, _CREATE = 0x1, 0x400
_BATCH_BEGIN, _BATCH_END = 0x10, 0x11
_ERROR, _DONE = 2, 3
_HEADER = struct.Struct("=IHHII")
_ATTRIBUTE = struct.Struct("=HH")
_MOST_BYTES = 32_768


def ask(channel: socket.socket, kind: int, body: bytes, flags: int = 0) -> list[bytes]:
    """The bodies of the answers. The kernel has them ready by the time that they are read."""
    return list(answers(channel, kind, body, flags))


def answers(channel: socket.socket, kind: int, body: bytes, flags: int = 0) -> Iterator[bytes]:
    """Like `ask`, for a long list. The channel can do nothing else until all have been read."""
    channel.send(_message(kind, body, flags))
    return _answers(channel, flags)


def create_together(channel: socket.socket, subsystem: int, bodies: Mapping[int, bytes]) -> None:
    """Has netfilter make all these things, or none."""
    flags, ends = _CREATE | ACKNOWLEDGE, netfilter_header(subsystem)
    batch = (_message(kind, netfilter_header() + body, flags) for kind, body in bodies.items())
    channel.send(b"".join([_message(_BATCH_BEGIN, ends), *batch, _message(_BATCH_END, ends)]))
    for _ in bodies:
        list(_answers(channel, flags))


def _message(kind: int, body: bytes, flags: int = 0) -> bytes:
    return _HEADER.pack(_HEADER.size + len(body), kind, _REQUEST | flags, 0, 0) + body


def _answers(channel: socket.socket, flags: int) -> Iterator[bytes]:
    while True:
        for answer_kind, answer in receive(channel):
            if answer_kind == _ERROR and (code := -struct.unpack_from("=i", answer)[0]):
                raise OSError(code, os.strerror(code))
            if answer_kind in (_ERROR, _DONE):
                return
            yield answer
        if not flags:
            return


def receive(channel: socket.socket) -> Iterator[tuple[int, bytes]]:
    """The kind and body of each message in one datagram."""
    data, at = channel.recv(_MOST_BYTES), 0
    while at < len(data):
        length, kind, *_ = _HEADER.unpack_from(data, at)
        yield kind, data[at + _HEADER.size : at + length]
        at += _aligned(length)


def attribute(kind: int, value: bytes) -> bytes:
    length = _ATTRIBUTE.size + len(value)
    return (_ATTRIBUTE.pack(length, kind) + value).ljust(_aligned(length), b"\0")


def attributes(data: bytes, at: int = 0) -> dict[int, bytes]:
    found = {}
    while at < len(data):
        length, kind = _ATTRIBUTE.unpack_from(data, at)
        found[kind & ~NESTED] = data[at + _ATTRIBUTE.size : at + length]
        at += _aligned(length)
    return found


def netfilter_header(resource: int = 0) -> bytes:
    return struct.pack("!BBH", socket.AF_INET, 0, resource)


def _aligned(length: int) -> int:
    return (length + 3) & ~3

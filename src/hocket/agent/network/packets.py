"""The IPv4 packets that the agent writes itself."""

import socket
import struct
from typing import NamedTuple

ANY_ADDRESS = bytes(4)  # as a source, the kernel fills it in


class Ends(NamedTuple):
    """A flow's addresses and ports. With the protocol, they are all that a switch hashes."""

    source: bytes
    source_port: int
    destination: bytes
    destination_port: int


def probe_packet(protocol: int, ends: Ends, identification: int, hops: int) -> bytes:
    """A probe. It has no flags, data or checksum, so TCP would ignore it even if it arrived."""
    ports = ends.source_port, ends.destination_port
    if protocol == socket.IPPROTO_TCP:
        segment = struct.pack("!HH8xB7x", *ports, 5 << 4)
    else:
        segment = struct.pack("!HHH2x", *ports, 8)
    header = struct.pack("!B3xH2xBB2x", 0x45, identification, hops, protocol)
    return header + ends.source + ends.destination + segment


def udp_packet(ends: Ends, body: bytes) -> bytes:
    header = struct.pack("!B7xBB2x", 0x45, 64, socket.IPPROTO_UDP)
    segment = struct.pack("!HHH2x", ends.source_port, ends.destination_port, 8 + len(body))
    return header + ends.source + ends.destination + segment + body


def payload_of(packet: bytes) -> bytes:
    return packet[4 * (packet[0] & 0xF) :]


def ends_of(packet: bytes) -> Ends:
    source_port, destination_port = struct.unpack_from("!HH", payload_of(packet))
    return Ends(packet[12:16], source_port, packet[16:20], destination_port)


def with_tcp_checksum(packet: bytes) -> bytes:
    """The packet with its TCP checksum, which the network card does not add for a raw socket."""
    segment = payload_of(packet)
    header, before, after = packet[: -len(segment)], segment[:16], segment[18:]
    covered = packet[12:20] + struct.pack("!HH", socket.IPPROTO_TCP, len(segment)) + before + after
    checksum = -int.from_bytes(covered + bytes(len(covered) % 2)) % 0xFFFF
    return header + before + checksum.to_bytes(2) + after

"""The kernel's table of tracked connections, which knows the ports that steering gave them."""

import socket

from hocket.agent.network.netlink import NESTED, ask, attribute, attributes, netfilter_header
from hocket.agent.network.packets import Ends

_GET = 1 << 8 | 1
_ORIGINAL, _REPLY = 1, 2  # a connection's two directions
_ADDRESSES, _PORTS = 1, 2
_SOURCE_ADDRESS, _DESTINATION_ADDRESS = 1, 2
_PROTOCOL, _SOURCE_PORT, _DESTINATION_PORT = 1, 2, 3


class Conntrack:
    def __init__(self, netfilter: socket.socket) -> None:
        self._channel = netfilter

    def on_the_wire(self, ends: Ends) -> Ends:
        """A TCP connection as switches see it, given how its socket sees it."""
        if (ports := self._ports(ends)) and ports[0] == (ends.source_port, ends.destination_port):
            return ends._replace(source_port=ports[1][1])
        return ends

    def is_taken(self, ends: Ends) -> bool:
        """Whether some connection has, or lately had, these ends on the wire."""
        replies = Ends(ends.destination, ends.destination_port, ends.source, ends.source_port)
        return bool(self._ports(replies))

    def _ports(self, ends: Ends) -> list[tuple[int, int]]:
        """For each direction, the source and destination port. Empty if it is not tracked."""
        addresses = attribute(_SOURCE_ADDRESS, ends.source)
        addresses += attribute(_DESTINATION_ADDRESS, ends.destination)
        ports = attribute(_PROTOCOL, bytes([socket.IPPROTO_TCP]))
        ports += attribute(_SOURCE_PORT, ends.source_port.to_bytes(2))
        ports += attribute(_DESTINATION_PORT, ends.destination_port.to_bytes(2))
        wanted = attribute(_ADDRESSES | NESTED, addresses) + attribute(_PORTS | NESTED, ports)
        header = netfilter_header()
        try:
            (answer,) = ask(self._channel, _GET, header + attribute(_ORIGINAL | NESTED, wanted))
        except OSError:
            return []
        directions = attributes(answer, len(header))
        found = (attributes(attributes(directions[way])[_PORTS]) for way in (_ORIGINAL, _REPLY))
        return [
            (int.from_bytes(each[_SOURCE_PORT]), int.from_bytes(each[_DESTINATION_PORT]))
            for each in found
        ]

"""Makes torchrun's c10d rendezvous number servers in the planned order.

It ignores `--node-rank`. It sorts servers by the text of their `--local-addr`, and gives the first
one's to the workers as `MASTER_ADDR`. POSIX lets the parts of an IPv4 address be hexadecimal, with
any number of leading zeros: `0x00a.0.0.7` is 10.0.0.7. So each server gets a spelling of its own
address that sorts at its place, and that works wherever a host name does.
See journal/rank-order.md.
"""

import socket
from collections.abc import Sequence
from itertools import pairwise
from math import ceil

from hocket.model.job_hosts import for_the_agent

_FIRST_BASES = "0X", "0x"  # not octal, which some libraries would read as decimal
_REST_BASES = "0", "0X", "0x"
_MOST_FIRST_PARTS = 120  # since Python allows 63 letters in a part of a host name
_ANY_PORT = 9


class Rendezvous:
    def __init__(self, hosts: Sequence[str]) -> None:
        self._hosts = hosts
        self._is_sorted = all(one <= other for one, other in pairwise(hosts))

    def variables(self, place: int) -> dict[str, str]:
        """Defaults for torchrun on one of the servers.

        It hosts the rendezvous if the endpoint is its host name or loopback, or if it is told to.
        """
        variables, first = {"PET_LOCAL_ADDR": self.local_address(place)}, self._hosts[0]
        if place == 0 and first != socket.gethostname() and not first.startswith("127."):
            variables["PET_RDZV_CONF"] = "is_host=1"
        if variables["PET_LOCAL_ADDR"] != self._hosts[place]:
            variables["GRPC_DNS_RESOLVER"] = "native"  # its own reads only decimal addresses
        return variables

    def local_address(self, place: int) -> str:
        """It may look up a name. A server with no IPv4 address keeps its plain name or address."""
        host = self._hosts[place]
        if self._is_sorted:
            return host
        try:
            address = _ipv4_address(host, neighbour=self._hosts[place - 1])
        except (OSError, UnicodeError):
            return host
        return _spelled(address, place, len(self._hosts))


def _ipv4_address(host: str, neighbour: str) -> str:
    """Many servers know their own name as 127.0.1.1. Their neighbours need another address."""
    address = socket.gethostbyname(for_the_agent(host))
    if address == host or not address.startswith("127."):
        return address
    with socket.socket(type=socket.SOCK_DGRAM) as route:
        route.connect((neighbour, _ANY_PORT))  # which sends nothing
        return str(route.getsockname()[0])


def _spelled(address: str, place: int, servers: int) -> str:
    """In a wide job, neighbours share the spelling of their first byte, which must then be equal.

    The other three bytes, written as one number, order them.
    """
    first, _, rest = address.partition(".")
    if (sharing := ceil(servers / _MOST_FIRST_PARTS)) > 1:
        number = int.from_bytes(socket.inet_aton(address)[1:])
        rest = _part(number, _REST_BASES, place % sharing, sharing)
    return f"{_part(int(first), _FIRST_BASES, place // sharing, ceil(servers / sharing))}.{rest}"


def _part(number: int, bases: Sequence[str], place: int, places: int) -> str:
    """More leading zeros sort earlier, whatever number above 0 follows them."""
    in_a_base = ceil(places / len(bases))
    base, zeros = bases[place // in_a_base], in_a_base - 1 - place % in_a_base
    return base + "0" * zeros + format(number, "o" if base == "0" else "x")

"""Makes torchrun's c10d rendezvous number servers in the planned order.

It ignores `--node-rank`. It sorts servers by the text of their `--local-addr`, and gives the first
one's to the workers as `MASTER_ADDR`. So the first server gets its plain IPv4 address. RFC 4291
also writes 10.0.0.7 as `::ffff:10.0.0.7`, in either case and with optional zeros, and a colon sorts
after any digit. Each other server gets the spelling of its own address that sorts at its place.
See journal/rank-order.md.
"""

import socket
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import pairwise, product
from math import ceil

from hocket.model import patterns
from hocket.model.job_hosts import for_the_agent

_ZERO_GROUPS = "0:", "00:", "000:", "0000:"
_MOST_ZERO_GROUPS = 4  # of five, since `::` stands for one at least
_ANY_PORT = 9
_MEETS_ALONE = patterns.lazy(r"--standalone|--rdzv[-_]endpoint[= ]+[\"']?(localhost|127\.)")


def meets_alone(code: Iterable[str]) -> bool:
    """Whether this shell code has a rendezvous in which each server is its own first."""
    return any(map(_MEETS_ALONE.search, code))


class Rendezvous:
    def __init__(self, hosts: Sequence[str], is_plain: bool = False) -> None:
        """With `is_plain` any server may be first, at the price of the planned order."""
        self._hosts = hosts
        self._is_plain = is_plain or all(one <= other for one, other in pairwise(hosts))

    def variables(self, place: int) -> dict[str, str]:
        """Defaults for torchrun on one of the servers.

        It hosts the rendezvous if the endpoint is its host name or loopback, or if it is told to.
        """
        variables, first = {"PET_LOCAL_ADDR": self.local_address(place)}, self._hosts[0]
        if place == 0 and first != socket.gethostname() and not first.startswith("127."):
            variables["PET_RDZV_CONF"] = "is_host=1"
        return variables

    def local_address(self, place: int) -> str:
        """It may look up a name. A server with no IPv4 address keeps its plain name or address."""
        host = self._hosts[place]
        if self._is_plain:
            return host
        try:
            address = _ipv4_address(host, neighbour=self._hosts[place - 1])
        except (OSError, UnicodeError):
            return host
        return (
            _spelled(address, len(self._hosts) - 1 - place, len(self._hosts)) if place else address
        )


def _ipv4_address(host: str, neighbour: str) -> str:
    """Many servers know their own name as 127.0.1.1. Their neighbours need another address."""
    address = socket.gethostbyname(for_the_agent(host))
    if address == host or not address.startswith("127."):
        return address
    with socket.socket(type=socket.SOCK_DGRAM) as route:
        route.connect((neighbour, _ANY_PORT))  # which sends nothing
        return str(route.getsockname()[0])


def _spelled(address: str, later: int, servers: int) -> str:
    """The spelling that leaves room for so many later servers.

    In a wide job, neighbours share a prefix. The spelling of their first byte, which must then be
    equal, orders them.
    """
    sharing = ceil((servers - 1) / len(prefixes := _prefixes()))
    endings = _endings(address) if sharing > 1 else [address]
    return prefixes[later // sharing] + endings[min(later % sharing, len(endings) - 1)]


@cache
def _prefixes() -> list[str]:
    """Those that map an IPv4 address, from the last in order to the first."""
    counts = range(_MOST_ZERO_GROUPS + 1)
    zeros = ("".join(groups) for count in counts for groups in product(_ZERO_GROUPS, repeat=count))
    return sorted((f"::{it}{mark}:" for it in zeros for mark in _cases("ffff")), reverse=True)


def _endings(address: str) -> list[str]:
    """The last two groups, from the last in order to the first."""
    digits = socket.inet_aton(address).hex()
    firsts = {*_cases(digits[:2]), *_cases(digits[:2].removeprefix("0"))}
    return sorted([address, *(f"{it}{digits[2:4]}:{digits[4:]}" for it in firsts)], reverse=True)


def _cases(text: str) -> Iterable[str]:
    return map("".join, product(*({letter, letter.upper()} for letter in text)))

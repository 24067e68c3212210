"""Makes torchrun's c10d rendezvous number servers in the planned order.

It ignores `--node-rank`. It sorts servers by the text of their `--local-addr`, and gives the first
one's to the workers as `MASTER_ADDR`. An IPv4 address has many standard spellings as IPv6, such as
`::ffff:10.0.0.1` and `::0:FFFF:10.0.0.1`. So each server gets a spelling of its own address that
sorts at its place. Any of them works as `MASTER_ADDR`. See journal/rank-order.md.
"""

import socket
from collections.abc import Sequence
from functools import cache
from itertools import product

_ZERO = "0:", "00:", "000:", "0000:"
_ZERO_GROUPS = 5  # before the ffff
_ANY_PORT = 9


def rendezvous_variables(hosts: Sequence[str], place: int) -> dict[str, str]:
    """Defaults for torchrun on one of these servers.

    It hosts the rendezvous if the endpoint is its host name or loopback, and must else be told to.
    """
    variables = {"PET_LOCAL_ADDR": local_address(hosts, place)}
    if place == 0 and hosts[0] != socket.gethostname() and not hosts[0].startswith("127."):
        variables["PET_RDZV_CONF"] = "is_host=1"
    return variables


def local_address(hosts: Sequence[str], place: int) -> str:
    """The `PET_LOCAL_ADDR` of one of these servers. It may look up a name.

    A server that has no such spelling gets its plain name or address.
    """
    try:
        socket.socket(socket.AF_INET6).close()
        address = _ipv4_address(hosts[place], neighbour=hosts[place - 1])
    except (OSError, UnicodeError):
        return hosts[place]
    prefixes = _prefixes(len(hosts))
    return prefixes[min(place, len(prefixes) - 1)] + address


def _ipv4_address(host: str, neighbour: str) -> str:
    """Many servers know their own name as 127.0.1.1. Their neighbours need another address."""
    address = socket.gethostbyname(host)
    if address == host or not address.startswith("127."):
        return address
    with socket.socket(type=socket.SOCK_DGRAM) as route:
        route.connect((neighbour, _ANY_PORT))  # which sends nothing
        return str(route.getsockname()[0])


@cache
def _prefixes(servers: int) -> Sequence[str]:
    """In order, up to 41,872 of them.

    Up to 5,457 servers the first is empty, since scripts put `MASTER_ADDR` into URLs.
    """
    usual = [""]
    for groups in range(_ZERO_GROUPS):
        usual += _spellings(["::"], *[_ZERO] * groups)
        if len(usual) >= servers:
            return sorted(usual)
    every = usual[1:] + _spellings(*[_ZERO] * _ZERO_GROUPS)
    for before in range(1, _ZERO_GROUPS):
        for after in range(_ZERO_GROUPS - before):
            every += _spellings(*[_ZERO] * before, [":"], *[_ZERO] * after)
    return sorted(every)


def _spellings(*parts: Sequence[str]) -> list[str]:
    return ["".join(each) for each in product(*parts, *["fF"] * 4, ":")]

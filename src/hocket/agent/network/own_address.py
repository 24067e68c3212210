"""The IPv4 address that this server's name has for its peers, so that they need not look it up.

And the interface that has it.
"""

import asyncio
import os
import socket
import struct
from contextlib import suppress

from hocket.agent.network import netlink
from hocket.agent.network.namespace import Namespace
from hocket.agent.timeouts import LOOK_UP_S
from hocket.model.flow_settings import INTERFACES
from hocket.model.job_hosts import for_the_agent

_ANY_PORT = 9
_GET_ADDRESSES, _OF_IPV4 = 22, struct.pack("=B7x", socket.AF_INET)
_LOCAL, _LABEL = 2, 3


async def own_ipv4(name: str, other_host: str) -> str:
    """Empty if the name is an address already, or if that cannot be found out soon."""
    with suppress(OSError, UnicodeError):
        async with asyncio.timeout(LOOK_UP_S):
            return await asyncio.to_thread(_look_up, name, other_host)
    return ""


async def own_interfaces(network: Namespace, ipv4: str) -> str:
    """Those that the site names for Gloo, or else the one with this address.

    Gloo takes an interface's first address, so it is empty if that is another.
    """
    if named := os.environ.get(INTERFACES):
        return named
    first: dict[bytes, bytes] = {}
    kind = socket.AF_NETLINK, socket.SOCK_RAW, netlink.ROUTE
    with suppress(OSError), await network.open(*kind) as routes:
        for message in netlink.ask(routes, _GET_ADDRESSES, _OF_IPV4, netlink.DUMP):
            found = netlink.attributes(message, len(_OF_IPV4))
            first.setdefault(found[_LABEL].rstrip(b"\0"), found[_LOCAL])
    names = (name for name, address in first.items() if socket.inet_ntoa(address) == ipv4)
    return next((name.decode() for name in names if name.isascii()), "")


def _look_up(name: str, other_host: str) -> str:
    address = socket.gethostbyname(for_the_agent(name))
    if address != name and address.startswith("127."):  # as Debian has a server's own name
        address = _source_address(other_host)
        first, aliases, _ = socket.gethostbyaddr(address)
        if not any(f"{each}.".startswith(f"{name}.") for each in (first, *aliases)):
            return ""
    return "" if address == name or address.startswith("127.") else address


def _source_address(destination: str) -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as route:
        route.connect((destination, _ANY_PORT))  # which sends nothing
        return str(route.getsockname()[0])

"""The IPv4 address that this server's name has for its peers, so that they need not look it up."""

import asyncio
import socket
from contextlib import suppress

from hocket.agent.timeouts import LOOK_UP_S

_ANY_PORT = 9


async def own_ipv4(name: str, other_host: str) -> str:
    """Empty if the name is an address already, or if that cannot be found out soon."""
    with suppress(OSError, UnicodeError):
        async with asyncio.timeout(LOOK_UP_S):
            return await asyncio.to_thread(_look_up, name, other_host)
    return ""


def _look_up(name: str, other_host: str) -> str:
    address = socket.gethostbyname(name)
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

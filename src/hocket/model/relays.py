"""Where a site's relays are, and which of them each server's agent uses."""

from collections.abc import Sequence
from typing import Annotated

from msgspec import Meta, Struct

# The log names the *holder* of each agent's connection: a replica by its number, or a relay by
# its number plus this.
FIRST_RELAY = 1000
LAST_SERVER = 10**9


class RelayAddress(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    host: Annotated[str, Meta(pattern=r"^[\w.-]+$")]
    port: Annotated[int, Meta(ge=1, le=65535)] = 7466
    # It speaks only for the servers with these numbers.
    first_server: Annotated[int, Meta(ge=0)] = 0
    last_server: int = LAST_SERVER

    def __post_init__(self) -> None:
        if self.last_server < self.first_server:
            raise ValueError("last_server is below first_server")

    def serves(self, server: int) -> bool:
        return self.first_server <= server <= self.last_server


class Share(Struct, frozen=True, array_like=True, gc=False):
    """A server's part in an attempt. Measurements of no other are taken from it."""

    attempt: int
    node_rank: int
    servers: int
    slots: int


class Parcel(Struct, frozen=True, tag=True, array_like=True, gc=False):
    """Telemetry, which those on its way do not read."""

    to: int  # a relay, or a replica's first proxy, as a holder
    data: bytes
    for_replica: bool = False  # and not for its proxy


def holder_name(holder: int) -> str:
    return f"replica-{holder}" if holder < FIRST_RELAY else f"relay-{holder - FIRST_RELAY}"


def in_order_for(key: int, choices: Sequence[int]) -> list[int]:
    """Consecutive keys have even shares of first choices, and so of each one's second choices."""
    if len(rest := list(choices)) < 2:
        return rest
    turns, place = divmod(key, len(rest))
    first = rest.pop(place)
    turns %= len(rest)
    return [first, *rest[turns:], *rest[:turns]]


def relays_of(server: int, relays: Sequence[RelayAddress]) -> list[int]:
    """Those that its agent tries before a replica. More would delay it when all are cut off."""
    return in_order_for(server, [n for n, relay in enumerate(relays) if relay.serves(server)])[:2]

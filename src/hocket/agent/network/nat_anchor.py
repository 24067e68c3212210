"""An nftables table that keeps a steered job's connections translated, whatever else is flushed.

The kernel translates only while some table has a NAT chain, and some rule asks for connections to
be tracked. This table has one of each, which do nothing. It is *owned* by the socket that made it:
`flush ruleset` spares it, nobody else can delete it, and it goes when that socket is closed. The
task's shim keeps the socket, since it lives as long as the job. `nft` cannot hand over its own, so
the table is written here in netlink.
"""

import secrets
import socket
import struct

from hocket.agent.network import netlink
from hocket.agent.network.netlink import attribute

_NFTABLES = 10
_NEW_TABLE, _NEW_CHAIN, _NEW_RULE = (_NFTABLES << 8 | kind for kind in (0, 3, 6))
_OWNED = 2
_POSTROUTING, _SOURCE_NAT_PRIORITY = 4, 100
_FIRST_REGISTER, _CONNECTION_STATE = 1, 0


def anchor_nat(channel: socket.socket, server: int) -> None:
    table, chain = _text(1, f"hocket_{server}_{secrets.token_hex(4)}"), "keep"
    hook = _nested(4, _number(1, _POSTROUTING), _number(2, _SOURCE_NAT_PRIORITY))
    read_state = _nested(2, _number(1, _FIRST_REGISTER), _number(2, _CONNECTION_STATE))
    changes = {
        _NEW_TABLE: table + _number(2, _OWNED),
        _NEW_CHAIN: table + _text(3, chain) + hook + _text(7, "nat"),
        _NEW_RULE: table + _text(2, chain) + _nested(4, _nested(1, _text(1, "ct"), read_state)),
    }
    netlink.create_together(channel, _NFTABLES, changes)


def _text(kind: int, text: str) -> bytes:
    return attribute(kind, text.encode() + b"\0")


def _number(kind: int, number: int) -> bytes:
    return attribute(kind, struct.pack("!I", number))


def _nested(kind: int, *parts: bytes) -> bytes:
    return attribute(kind | netlink.NESTED, b"".join(parts))

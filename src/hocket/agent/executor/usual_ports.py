"""Gives each job that shares a server its own 29500 and 29400, where PyTorch's launchers meet.

torchrun, Accelerate and deepspeed take those ports unless an option says otherwise, and a script
cannot be given options. So BPF programs on the task's cgroup exchange them for ports that belong
to its slot or seat, in `bind` and in a `connect` to this server. PyTorch checks which port it got,
so `getsockname` and `getpeername` change them back. That needs Linux 5.8.

Nothing outside the job then finds it at those ports. So a job keeps the real ones if it has
several servers, or all of a server's slots, or may meet another job.
"""

import logging
import re
import socket
from collections.abc import Iterable, Sequence
from contextlib import suppress
from ipaddress import IPv4Network, IPv6Address, IPv6Network, ip_network
from pathlib import Path
from typing import NamedTuple

from hocket.agent.executor import bpf
from hocket.agent.executor.bpf import QUESTION, instruction
from hocket.model.messages import Launch
from hocket.model.other_jobs import may_meet_other_jobs

# Above the port that the scheduler names. They lie beyond all other ports of slots and seats.
OFFSETS = {29500: 1400, 29400: 1600}

_ADDRESS_PROGRAM = 18
_BIND, _CONNECT, _GET_PEER_NAME, _GET_SOCK_NAME = (8, 9), (10, 11), (29, 30), (31, 32)  # v4, v6
_ADDRESS_AT, _PORT_AT, _PROTOCOL_AT = (4, 8), 24, 36  # in a `bpf_sock_addr`
_WORD = 2  # a register
_ALL_BITS = -1
_ALWAYS_HERE = "127.0.0.0/8", "0.0.0.0", "::1", "::"
_OWN_IPV4 = re.compile(r"([\d.]+)\n\s+/32 host LOCAL")

Network = IPv4Network | IPv6Network

log = logging.getLogger(__name__)


class _Condition(NamedTuple):
    """On one word of the kernel's question."""

    at: int
    value: int
    mask: int = _ALL_BITS


def own_ports(launch: Launch) -> dict[int, int]:
    """By the usual port that each stands for."""
    has_the_server = launch.slots and len(launch.slots) == launch.size.slots
    if len(launch.peers) > 1 or has_the_server or may_meet_other_jobs(launch.spec):
        return {}
    ports = {usual: launch.peers[0].port + offset for usual, offset in OFFSETS.items()}
    return {usual: own for usual, own in ports.items() if own < 1 << 16}


def translate_ports(cgroup: Path, ports: dict[int, int], here: Sequence[Network]) -> None:
    """Call it before any process joins the cgroup. On an older kernel the real ports stay."""
    back = {own: usual for usual, own in ports.items()}
    anywhere = [ip_network("0.0.0.0/0"), ip_network("::/0")]
    programs = [  # the newest hooks first, since the others do harm without them
        (_GET_SOCK_NAME, back, anywhere),
        (_GET_PEER_NAME, back, here),
        (_CONNECT, ports, here),
        (_BIND, ports, anywhere),
    ]
    for hooks, changes, networks in programs:
        for version, hook, at in zip((4, 6), hooks, _ADDRESS_AT, strict=True):
            code = _program(changes, [it for it in networks if it.version == version], at)
            try:
                bpf.attach(cgroup, _ADDRESS_PROGRAM, hook, code)
            except OSError as error:
                if hooks is not _GET_SOCK_NAME:
                    raise
                log.warning("Jobs on this server share the ports 29500 and 29400: %s.", error)
                return


def own_networks(address: str) -> list[Network]:
    """All that stands for this server, with the address or name that its jobs are given."""
    own_ipv4 = _OWN_IPV4.findall(Path("/proc/net/fib_trie").read_text())
    networks = set(map(ip_network, [*_ALWAYS_HERE, *own_ipv4]))
    with suppress(FileNotFoundError):  # IPv6 may be off
        lines = Path("/proc/net/if_inet6").read_text().splitlines()
        networks |= {ip_network(IPv6Address(bytes.fromhex(line[:32]))) for line in lines}
    with suppress(ValueError):  # jobs may use another network namespace than the agent
        networks.add(ip_network(address))
    mapped = [
        ip_network(f"::ffff:{it.network_address}/{96 + it.prefixlen}")
        for it in networks
        if it.version == 4
    ]
    return [*networks, *mapped]


def _program(changes: dict[int, int], networks: Sequence[Network], address_at: int) -> bytes:
    code = b""
    is_tcp = _Condition(_PROTOCOL_AT, socket.IPPROTO_TCP)
    for old, new in changes.items():
        has_port = _Condition(_PORT_AT, socket.htons(old))
        change = instruction(bpf.SET, _WORD, value=socket.htons(new))
        change += instruction(bpf.WRITE, QUESTION, _WORD, offset=_PORT_AT) + bpf.answer(1)
        for network in networks:
            code += _only_if([has_port, is_tcp, *_is_within(network, address_at)], change)
    return code + bpf.answer(1)


def _is_within(network: Network, at: int) -> Iterable[_Condition]:
    words, masks = (
        memoryview(it.packed).cast("i") for it in (network.network_address, network.netmask)
    )
    return (_Condition(at + 4 * n, words[n], mask) for n, mask in enumerate(masks) if mask)


def _only_if(conditions: Sequence[_Condition], code: bytes) -> bytes:
    for at, value, mask in reversed(conditions):
        code = (
            instruction(bpf.READ, _WORD, QUESTION, offset=at)
            + instruction(bpf.AND, _WORD, value=mask)
            + instruction(bpf.SKIP_UNLESS_WORD_EQUALS, _WORD, offset=len(code) // 8, value=value)
            + code
        )
    return code

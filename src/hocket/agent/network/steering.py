"""`probed` routing: each new TCP connection gets a source port that takes a planned spine.

The connections to one peer take its spines in turn, in the order in which they are opened. For a
peer in another pod, the plan's numbers are those of cores.

The hash covers the destination port, which nobody knows until the job connects. So an nftables rule
drops the first SYN of each of the job's connections to a planned peer, and hands the agent a copy.
The agent probes for a port, and sends the same SYN again with that port as its mark. A second rule
turns the mark into source NAT, which the kernel keeps up for the life of the connection.

The rule drops a SYN only once. If the agent is dead, slow or unanswered, TCP's own retry gets
through a second later, by the hash. The rules must outlive the agent, because NAT ends with them.
"""

import asyncio
import itertools
import os
import random
import shutil
import socket
import struct
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Self

from hocket.agent.network import netlink
from hocket.agent.network.conntrack import Conntrack
from hocket.agent.network.namespace import Namespace
from hocket.agent.network.owners import OpenFiles, cgroup_match
from hocket.agent.network.packets import ANY_ADDRESS, Ends, ends_of, with_tcp_checksum
from hocket.agent.network.return_paths import ReturnPaths
from hocket.agent.network.switches import Switches
from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.timeouts import CHOOSE_WITHIN_S, ROCE_WITHIN_S

PORTS = range(61_000, 62_024)  # just above those that Linux gives out by itself
ROCE_PORT = 4791
MOST_HELD = 256  # SYNs at a time; any more go by the hash

_MARK = 0x484B_0000  # plus the port
_LOG_GROUP = 0x484B
_CONFIGURE_LOG = 4 << 8 | 1
_COMMAND, _COPY_MODE, _QUEUE_LENGTH = 1, 2, 5
_BIND, _WHOLE_PACKET = b"\x01", struct.pack("!IBx", 0xFFFF, 2)
_PACKET = 9

_RULES = """
add table ip {table}
delete table ip {table}
table ip {table} {{
    set held {{
        type ipv4_addr . inet_service . inet_service
        flags dynamic, timeout; timeout 10s; size 16384
    }}
    chain hold {{
        type filter hook output priority raw
        tcp flags & (syn | ack) == syn ip daddr {{ {peers} }} {owner} \
            tcp dport != {{ {shims} }} \
            ip daddr . tcp sport . tcp dport != @held \
            add @held {{ ip daddr . tcp sport . tcp dport }} log group {group} drop
    }}
    chain steer {{
        type nat hook postrouting priority srcnat - 1
        meta l4proto tcp snat to :meta mark map {{ {ports} }}
    }}
}}
"""


class Rules:
    """The nftables rules.

    One table is enough, since a job that spans servers has this one alone.
    """

    def __init__(self, namespace: Namespace, server: int) -> None:
        self._namespace = namespace
        self._table = f"hocket_{server}"

    async def install(
        self, peers: Iterable[bytes], cgroup: Cgroup | None, shims_ports: Iterable[int] = (0,)
    ) -> None:
        """Installs the rules.

        Without a cgroup, the agent is handed every program's SYNs to these peers. Those to their
        shims are spared, or an agent that is away would look like a cut.
        """
        rules = _RULES.format(
            table=self._table,
            group=_LOG_GROUP,
            owner=cgroup_match(cgroup) if cgroup else "",
            peers=", ".join(map(socket.inet_ntoa, peers)),
            shims=", ".join(map(str, sorted(set(shims_ports)))),
            ports=", ".join(f"{_MARK + port} : {port}" for port in PORTS),
        )
        await self._nft(rules)

    async def remove(self) -> None:
        """Removes the rules. Raises `OSError` if that fails, or if there are none."""
        await self._nft(f"delete table ip {self._table}")

    async def _nft(self, script: str) -> None:
        path = f"{os.environ.get('PATH', os.defpath)}:/usr/sbin:/sbin"
        if (nft := shutil.which("nft", path=path)) is None:
            raise FileNotFoundError("nftables is not installed")
        await self._namespace.run([nft, "--file", "-"], script)


class Steering:
    def __init__(self, switches: Switches, held: socket.socket, conntrack: Conntrack) -> None:
        self._spines: Mapping[bytes, Sequence[int]] = {}
        self._next_spines: dict[bytes, Iterator[int]] = {}
        self._open: Mapping[bytes, Sequence[int]] = {}
        self._returns: ReturnPaths | None = None
        self._files: OpenFiles | None = None
        self.conntrack = conntrack
        self._switches = switches
        self._held = held
        self._releases: set[asyncio.Task[None]] = set()
        self._ports = itertools.islice(itertools.cycle(PORTS), random.randrange(len(PORTS)), None)
        self._latest: Ends | None = None  # of the last connection that was steered, on the wire
        asyncio.get_running_loop().add_reader(held, self._hear)

    @classmethod
    async def open(cls, namespace: Namespace, switches: Switches) -> Self:
        kind = socket.AF_NETLINK, socket.SOCK_RAW, netlink.NETFILTER
        conntrack, held = Conntrack(await namespace.open(*kind)), await namespace.open(*kind)
        settings = {_COMMAND: _BIND, _COPY_MODE: _WHOLE_PACKET, _QUEUE_LENGTH: (1).to_bytes(4)}
        body = b"".join(itertools.starmap(netlink.attribute, settings.items()))
        header = netlink.netfilter_header(_LOG_GROUP)
        netlink.ask(held, _CONFIGURE_LOG, header + body, netlink.ACKNOWLEDGE)
        return cls(switches, held, conntrack)

    def follow(self, spines: Mapping[bytes, Sequence[int]], files: OpenFiles | None) -> None:
        """Sets the planned spines, by destination. `files` are the job's, if it has no cgroup."""
        self._spines, self._files, self._latest = spines, files, None
        self._next_spines = {address: itertools.cycle(each) for address, each in spines.items()}

    def detour(self, paths: Mapping[bytes, Sequence[int]], returns: ReturnPaths | None) -> None:
        """Sets the only paths that connections to these destinations may take, either way."""
        if self._returns:
            self._returns.close()
        self._open, self._returns = paths, returns

    async def roce_ports(self) -> dict[bytes, list[int]]:
        """By destination, a UDP source port for each planned spine, for as many as time allows."""
        ports = {}
        with suppress(TimeoutError):
            async with asyncio.timeout(ROCE_WITHIN_S):
                for destination, spines in self._spines.items():
                    flow = socket.IPPROTO_UDP, Ends(ANY_ADDRESS, 0, destination, ROCE_PORT)
                    found = [await self._switches.port_for(n, *flow, self._ports) for n in spines]
                    if all(found):
                        ports[destination] = list(filter(None, found))
        return ports

    def _hear(self) -> None:
        with suppress(OSError):  # copies were lost, and TCP will retry those
            for _, message in netlink.receive(self._held):
                syn = netlink.attributes(message, len(netlink.netfilter_header())).get(_PACKET)
                if syn and len(self._releases) < MOST_HELD:
                    task = asyncio.create_task(self._release(syn))
                    self._releases.add(task)
                    task.add_done_callback(self._releases.discard)

    async def _release(self, syn: bytes) -> None:
        port = None
        with suppress(TimeoutError):
            async with asyncio.timeout(CHOOSE_WITHIN_S):
                port = await self._choose(ends_of(syn))
        with suppress(OSError):
            self._switches.prober.send(with_tcp_checksum(syn), _MARK + port if port else 0)

    async def _choose(self, ends: Ends) -> int | None:
        spines, allowed = self._next_spines.get(ends.destination), self._open.get(ends.destination)
        if not (spines or allowed):
            return None
        if self._files and not await self._files.include(ends):
            return None

        def is_free(port: int) -> bool:
            return not self.conntrack.is_taken(ends._replace(source_port=port))

        port = self._latest.source_port if self._latest else 0
        knocks_again = ends._replace(source_port=port) == self._latest and is_free(port)
        if knocks_again:  # as a job does until its peer listens
            return port
        free = filter(is_free, itertools.islice(self._ports, len(PORTS)))
        planned, chosen = next(spines) if spines else None, None
        if allowed and self._returns:
            chosen = await self._returns.port_for(ends, planned, allowed, free)
        elif planned is not None:
            chosen = await self._switches.port_for(planned, socket.IPPROTO_TCP, ends, free)
        self._latest = ends._replace(source_port=chosen) if chosen else None
        return chosen

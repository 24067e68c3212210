"""Servers in Slurm's words, for `sinfo` and `scontrol show node`."""

import os
import socket
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from hocket.client import Client
from hocket.model import hostlist, routes
from hocket.model.api import ServerView
from hocket.model.calendar_api import ReservationView
from hocket.model.errors import HocketError
from hocket.model.listings import MOST_HOSTS, GroupQuery, ServerGroup
from hocket.model.pool import PoolView

MOST_HOST_LETTERS = 2000  # in a URL, where each may take three
SHORT_STATES = {
    "idle": "idle",
    "mixed": "mix",
    "allocated": "alloc",
    "draining": "drng",
    "drained": "drain",
    "maint": "maint",
    "reserved": "resv",
    "down": "down",
    "unknown": "unk",
}
IN_USE, OUT_OF_USE = {"mixed", "allocated"}, {"draining", "drained", "down", "unknown"}


class Node(NamedTuple):
    """One server, or several that are alike in all that their query names."""

    server: ServerView  # the first
    pool: PoolView
    is_default: bool  # its pool
    set_aside_as: str = ""  # "maint" or "reserved", while the calendar has it
    servers: int = 1
    hosts: str = ""  # if they are several

    @property
    def name(self) -> str:
        """As its jobs know it."""
        return self.server.address or self.server.name

    @property
    def state(self) -> str:
        busy = self.server.busy_slots or self.server.jobs or self.server.orphans
        has_room = self.gpus - self.server.busy_slots if self.gpus else self.cores - self.busy_cores
        match self.server.state:
            case "up" if self.server.orphans:
                return "allocated"
            case "up" if self.set_aside_as and not self.server.jobs:
                return self.set_aside_as
            case "up":
                return "idle" if not busy else "mixed" if has_room else "allocated"
            case "drained" | "unready":
                return "draining" if busy else "drained"
            case "unregistered":
                return "unknown"
        return "down"

    @property
    def state_and_flags(self) -> list[str]:
        drains = {"drained": ["IDLE", "DRAIN"], "draining": ["MIXED", "DRAIN"]}
        words = drains.get(self.state, [self.state.upper()])
        is_set_aside = self.state == self.set_aside_as
        return ["IDLE"] * is_set_aside + words + ["NOT_RESPONDING"] * bool(self.mark)

    @property
    def mark(self) -> str:
        """Slurm puts a star after the state of a node that does not answer."""
        return "*" * (self.server.replica is None)

    @property
    def gpus(self) -> int:
        return self.pool.accelerators_per_server

    @property
    def cores(self) -> int:
        return self.pool.cores_per_server or self.server.machine.cores

    @property
    def busy_cores(self) -> int:
        return self.server.busy_cores

    @property
    def memory_mib(self) -> int:
        return int(1024 * (self.pool.memory_gib or self.server.machine.memory_gib))

    @property
    def busy_memory_mib(self) -> int:
        return int(1024 * self.server.busy_memory_gib)

    @property
    def resources(self) -> str:
        return f"cpu={self.cores},mem={self.memory_mib}M,gres/gpu={self.gpus}"

    @property
    def busy_resources(self) -> str:
        return f"cpu={self.busy_cores},gres/gpu={self.server.busy_slots}" * bool(self.server.jobs)

    @property
    def features(self) -> str:
        """What --constraint can name."""
        return self.pool.accelerator.lower() or "(null)"

    def gres(self, count: int) -> str:
        if not self.gpus:
            return "(null)"
        return ":".join(filter(None, ["gpu", self.pool.accelerator.lower(), str(count)]))


def names_of(nodes: Iterable[Node]) -> str:
    return hostlist.merged(node.hosts or node.name for node in nodes)


def nodes_by_use(nodes: Sequence[Node]) -> list[int]:
    """How many are allocated, idle or neither, and how many there are."""
    uses = IN_USE, {"idle", "reserved", "maint"}, OUT_OF_USE, SHORT_STATES
    return [sum(node.servers for node in nodes if node.state in states) for states in uses]


def cores_by_use(nodes: Sequence[Node]) -> list[int]:
    """As `nodes_by_use`."""
    busy = sum(it.servers * it.busy_cores for it in nodes)
    total = sum(it.servers * it.cores for it in nodes)
    idle = sum(
        it.servers * (it.cores - it.busy_cores) for it in nodes if it.state not in OUT_OF_USE
    )
    return [busy, idle, total - busy - idle, total]


def reservation_flags(entry: ReservationView) -> list[str]:
    return ["MAINT"] * entry.maintenance + ["IGNORE_JOBS"] + ["ALL_NODES"] * entry.has_whole_pools


def nodes_of(
    client: Client, query: GroupQuery, hosts: Collection[str] | None = None
) -> tuple[list[Node], list[PoolView]]:
    """Pool by pool, the default first. With the query's `names`, or with `hosts`, one by one."""
    if hosts is not None:
        listed = hostlist.shortest(hostlist.in_order(hosts))
        is_short = len(hosts) <= MOST_HOSTS and 0 < len(listed) <= MOST_HOST_LETTERS
        query = replace(query, hosts=listed if is_short else None, names=True)
    answer, nodes = client.call(routes.SERVER_GROUPS, query), []
    for pool in answer.pools:
        own, is_default = [], pool is answer.pools[0]
        for it in (group for group in answer.groups if group.first.pool == pool.name):
            if query.names:
                own += [Node(one, pool, is_default, it.set_aside) for one in _members(it, hosts)]
            else:
                own.append(Node(it.first, pool, is_default, it.set_aside, it.count, it.hosts))
        nodes += sorted(own, key=lambda node: node.server.server)
    return nodes, answer.pools


def servers_named(client: Client, hosts: Collection[str]) -> list[ServerView]:
    """Each by its name or address. This machine is also `localhost`, or its host name."""
    whole = socket.gethostname()
    own = [*filter(None, [os.environ.get("SLURMD_NODENAME")]), whole, whole.partition(".")[0]]
    meanings = {it: [it, *own] if it in ("localhost", *own) else [it] for it in hosts}
    nodes = nodes_of(client, GroupQuery(), {*chain.from_iterable(meanings.values())})[0]
    known = {name: it.server for it in nodes for name in (it.server.address, it.server.name)}
    found = {host: next(filter(None, map(known.get, own)), None) for host, own in meanings.items()}
    if unknown := [host for host, server in found.items() if not server]:
        raise HocketError(f"there is no node {min(unknown)}")
    return list({it.server: it for it in found.values() if it}.values())


def _members(group: ServerGroup, hosts: Collection[str] | None) -> Iterator[ServerView]:
    """What the group does not share is as its first server has it."""
    addresses, names = (hostlist.expand(it, group.count) for it in (group.hosts, group.names))
    spans = (span.partition("-") for span in group.numbers.split(","))
    numbers = (n for first, _, last in spans for n in range(int(first), int(last or first) + 1))
    for number, name, address in zip(numbers, names, addresses, strict=True):
        if hosts is None or name in hosts or address in hosts:
            yield replace(group.first, server=number, name=name, address=address)

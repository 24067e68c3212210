"""A server in Slurm's words, for `sinfo` and `scontrol show node`."""

from typing import NamedTuple

from hocket.client import Client
from hocket.model import hostlist
from hocket.model.api import ServerView
from hocket.model.calendar_api import ReservationView
from hocket.model.pool import PoolView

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


class Node(NamedTuple):
    server: ServerView
    pool: PoolView
    is_default: bool  # its pool
    set_aside_as: str = ""  # "maint" or "reserved", while the calendar has it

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
    def features(self) -> str:
        """What --constraint can name."""
        return self.pool.accelerator.lower() or "(null)"

    def gres(self, count: int) -> str:
        if not self.gpus:
            return "(null)"
        return ":".join(filter(None, ["gpu", self.pool.accelerator.lower(), str(count)]))


def nodes_of(client: Client) -> list[Node]:
    """Pool by pool, the default first."""
    servers, pools = client.servers(), client.pools()
    nodes = [
        Node(server, pool, pool is pools[0])
        for pool in pools
        for server in servers
        if server.pool == pool.name
    ]
    active = sorted((it for it in client.calendar() if it.active), key=lambda it: it.maintenance)
    states = {
        node.server.server: "maint" if each.maintenance else "reserved"
        for each in active
        for node in nodes_in(each, nodes)
    }
    return [
        it._replace(set_aside_as=word) if (word := states.get(it.server.server)) else it
        for it in nodes
    ]


def nodes_in(reservation: ReservationView, nodes: list[Node]) -> list[Node]:
    if not reservation.servers:
        return [node for node in nodes if node.pool.name in reservation.sizes]
    names = set(hostlist.expand(reservation.servers, sum(reservation.sizes.values())))
    return [node for node in nodes if node.server.name in names]

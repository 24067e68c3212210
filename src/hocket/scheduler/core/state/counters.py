"""Totals over the servers, kept up with each change so that no view has to count them."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from hocket.model.api import ServerState
from hocket.model.pool import Pool
from hocket.scheduler.core.state.server import Server


@dataclass
class PoolCounters:
    by_state: Counter[ServerState] = field(default_factory=Counter)  # servers
    servers_of_rack: Counter[int] = field(default_factory=Counter)
    busy_slots: int = 0
    free_slots: int = 0  # on usable servers
    idle: int = 0  # usable servers with no job
    usable_of_rack: Counter[int] = field(default_factory=Counter)
    idle_of_rack: Counter[int] = field(default_factory=Counter)
    # Servers by the cores and memory that their agents found, but for those drained or fenced.
    by_size: Counter[tuple[int, float]] = field(default_factory=Counter)
    by_found_size: Counter[tuple[int, float]] = field(default_factory=Counter)  # with those
    with_runtime: int = 0  # servers that can run containers


class ServerCounters:
    """Servers by state, and slots by rack and by pool. Removed servers are left out."""

    def __init__(self) -> None:
        self.by_state: Counter[ServerState] = Counter()
        self.undersized = self.tasks = 0
        self.servers_of_rack: Counter[int] = Counter()
        self.up_of_rack: Counter[int] = Counter()
        self.heard_of_rack: Counter[int] = Counter()
        self.slots_of_rack: Counter[int] = Counter()
        self.busy_slots_of_rack: Counter[int] = Counter()
        self.of_pool: defaultdict[str, PoolCounters] = defaultdict(PoolCounters)

    @property
    def free_slots(self) -> int:
        return sum(pool.free_slots for pool in self.of_pool.values())

    def count(self, server: Server, rack: int, pool: Pool, sign: int) -> None:
        if server.removed:
            return
        state = server.state
        own, width = self.of_pool[pool.name], pool.accelerators_per_server
        self.by_state[state] += sign
        self.undersized += sign * server.undersized
        self.servers_of_rack[rack] += sign
        self.up_of_rack[rack] += sign * (state == "up")
        self.heard_of_rack[rack] += sign * (server.replica is not None)
        self.slots_of_rack[rack] += sign * width
        own.by_state[state] += sign
        own.servers_of_rack[rack] += sign
        if server.usable:
            own.free_slots += sign * width
            own.usable_of_rack[rack] += sign
            own.idle += sign
            own.idle_of_rack[rack] += sign
        if server.tasks:
            self._count_tasks(server, rack, own, sign)
        own.with_runtime += sign * bool(server.machine.container_runtime)
        for size, counts in (server.size, own.by_size), (server.found_size, own.by_found_size):
            if size:
                counts[size] += sign
                if not counts[size]:
                    del counts[size]

    def recount_tasks(self, old: Server, server: Server, rack: int, pool: Pool) -> None:
        """For a server that has changed in nothing else."""
        for each, sign in (old, -1), (server, +1):
            if each.tasks and not each.removed:
                self._count_tasks(each, rack, self.of_pool[pool.name], sign)

    def _count_tasks(self, server: Server, rack: int, own: PoolCounters, sign: int) -> None:
        """What they change in the counts of a server that has none."""
        slots = 0
        for task in server.tasks:
            self.tasks += sign * (not task.seat)
            slots += sign * len(task.slots)
        self.busy_slots_of_rack[rack] += slots
        own.busy_slots += slots
        if slots and server.usable:
            own.free_slots -= slots
            own.idle -= sign
            own.idle_of_rack[rack] -= sign

"""Racks that lose their power or their switch, on a site with power commands.

A fence is wrong if a process outlives it, which `Checks` sees. Here a power-off is wrong if it has
no order, kills a job that came after its order, or kills a live job in a rack that is only cut off.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing
from functools import partial

from hocket.agent.core.events import TaskId, TaskStalled
from hocket.model.api import Done
from hocket.model.cluster import Cluster
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.site.power import Power
from hocket.site.programs import ProgramResult
from tests.scheduler.simulation.checks import Checks
from tests.scheduler.simulation.hosts import LOOPS
from tests.scheduler.simulation.world import FAULTS_S, World

SILENT_S, TIMEOUT_S, STALLS_AFTER_S, SWITCHED_ON_AFTER_S = 12.0, 3.0, 4.0, 5.0
LONGEST_FAULT_S = 60.0


class Plugs(Power, frozen=True):
    run: Callable[[str, str], Awaitable[int]] | None = None

    @property
    def of_racks(self):
        return self

    async def _run(self, action, server):
        return ProgramResult(await self.run(action, server), "")


def simulate_racks(seed: int) -> Checks:
    with closing(RackWorld(seed, when_stalled=seed % 4 != 3)) as world:
        world.run()
    return world.checks


class RackWorld(World):
    cluster = Cluster.regular(4, 2)
    policy = "hocket"
    healing_s = LONGEST_FAULT_S + 45.0

    def __init__(self, seed: int, **settings: bool) -> None:
        self._settings = settings
        super().__init__(seed)
        self.lies = False  # the status is always off
        self.deposes = 0.0  # the chance that a replica dies or is paused at a power command
        self._long_jobs = 3
        self._unplugged: list[int] = []  # servers, as often as faults keep them off
        self._islands: list[int] = []  # racks without a switch
        self._unreachable: list[int] = []  # servers whose own controllers are
        self._waits_since_s: dict[TaskId, float] = {}
        self._stalled: set[TaskId] = set()  # ever
        self._ordered: dict[tuple[int, int], set[TaskId]] = {}  # by replica and server
        self.checks.on_applied = self._check_order
        self.loop.call_soon(self._tick)

    def power_of(self, replica: int) -> Power:
        run = partial(self._obey, replica)
        return Plugs(("any",), silent_s=SILENT_S, timeout_s=TIMEOUT_S, run=run, **self._settings)

    def run(self) -> None:
        random = self.random
        self.lies, self.deposes = self.timeline.chance(0.15), 0.4
        for _ in range(random.randrange(1, 4)):
            self.loop.call_at(random.uniform(15, FAULTS_S), self._strike_a_busy_rack)
        super().run()

    def _strike_a_busy_rack(self) -> None:
        random, how = self.random, self.random.choice(["power", "leaf", "agents"])
        host = random.choice([host for host in self.hosts if host.processes] or self.hosts)
        rack, for_s = self.cluster.rack_of[host.number], random.uniform(15, LONGEST_FAULT_S)
        self.strike_rack(rack, how, self.timeline.chance(0.6), for_s)

    def strike_rack(self, rack: int, how: str, with_controllers: bool, for_s: float) -> None:
        """With `agents`, only they are cut off, and its jobs train on."""
        servers = self._servers_of(rack)
        cuts = [cut for n in servers for cut in ((f"server{n}", "*"), ("*", f"server{n}"))]
        lists = [(self.network.cuts, cuts), (self._unreachable, servers * with_controllers)]
        lists += [(self._unplugged, servers)] * (how == "power")
        lists += [(self._islands, [rack])] * (how == "leaf")
        for held, more in lists:
            held += more
        for number in servers * (how == "power"):
            self.hosts[number].power_off()

        def mend() -> None:
            for held, more in lists:
                for each in more:
                    held.remove(each)
            for number in servers:
                self._boot(number)

        self.loop.call_later(for_s, mend)

    def _spec(self) -> JobSpec:
        """The first few outlast a fence. All must fit into the time for healing, one by one."""
        self._long_jobs -= 1
        command = "sleep", "50" if self._long_jobs >= 0 else "0.5"
        return JobSpec(command, self.random.choice([8, 24, 24, 40]), LOOPS, restarts=1)

    def _servers_of(self, rack: int) -> list[int]:
        return [number for number, its in enumerate(self.cluster.rack_of) if its == rack]

    def _boot(self, number: int) -> None:
        if number not in self._unplugged:
            self.hosts[number].boot()

    def _tick(self) -> None:
        """A task stalls a while after it has lost a peer."""
        self.loop.call_later(1.0, self._tick)
        now_s, waiting = self.timeline.now_s, {}
        for host in self.hosts:
            for name, process in host.processes.items():
                peers = [peer.server for peer in process.launch.peers]
                racks = {self.cluster.rack_of[number] for number in peers}
                is_parted = len(racks) > 1 and not racks.isdisjoint(self._islands)
                if is_parted or any(name not in self.hosts[n].processes for n in peers):
                    waiting[name] = self._waits_since_s.get(name, now_s)
                is_stalled = now_s - waiting.get(name, now_s) >= STALLS_AFTER_S
                self._stalled.update([name] * is_stalled)
                host.hear(TaskStalled(name, STALLS_AFTER_S * is_stalled))
        self._waits_since_s = waiting

    async def _obey(self, replica: int, action: str, name: str) -> int:
        is_rack, number = name.startswith("rack"), int(name.lstrip("servack"))
        servers = self._servers_of(number) if is_rack else [number]
        if action == "off":
            self._perhaps_depose(replica)
        await asyncio.sleep(self.random.uniform(0, 1))
        if not is_rack and number in self._unreachable:
            return 1
        if action == "status":
            hosts = (self.hosts[number] for number in servers)
            return 0 if any(host.is_on for host in hosts) and not self.lies else 2
        self.checks.counts["racks switched off" if is_rack else "servers switched off"] += 1
        for number in servers:
            orders, host = self.checks.truth.servers[number].power_orders, self.hosts[number]
            if replica not in (one.replica for one in orders):
                self.timeline.failure = AssertionError("wrong fence: it has no order")
            elif host.processes.keys() - self._ordered[replica, number]:
                self.timeline.failure = AssertionError("wrong fence: a new job was switched off")
            host.power_off()
            self.loop.call_later(SWITCHED_ON_AFTER_S, self._boot, number)
        self._perhaps_depose(replica)
        return 0

    def _perhaps_depose(self, replica: int) -> None:
        if self.timeline.now_s < FAULTS_S + 20 and self.timeline.chance(self.deposes):
            self.checks.counts["leaders lost while they fenced"] += 1
            strike = self.random.choice([self._crash_replica, self._pause_replica])
            delay_s = self.random.uniform(3, 45)
            self.loop.call_soon(lambda: self.loop.call_later(delay_s, strike(replica)))

    def _check_order(self, command, result) -> None:
        if not isinstance(result, Done):
            return
        truth = self.checks.truth
        match command:
            case commands.OrderPowerOff():
                numbers = [command.server]
            case commands.OrderRackOff():
                numbers = [one.server for one in command.servers]
            case _:
                return
        rack = self._servers_of(self.cluster.rack_of[numbers[0]])
        is_silent = all(truth.servers[number].replica is None for number in rack)
        for number in numbers:
            tasks = {TaskId(task.job, task.attempt) for task in truth.servers[number].tasks}
            self._ordered.setdefault((command.replica, number), set()).update(tasks)
            for name, process in self.hosts[number].processes.items() if is_silent else ():
                is_elsewhere = any(peer.server not in rack for peer in process.launch.peers)
                is_lost = name in self._stalled or self.checks.is_harmed(name)
                assert is_elsewhere and is_lost, "wrong fence: a live job's rack was only cut off"
                assert self._settings.get("when_stalled"), "wrong fence: the site did not ask"
                self.checks.counts["stalled jobs switched off"] += 1

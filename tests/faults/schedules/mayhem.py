"""Random schedules: a few faults of any kind, overlapping. A seed repeats the draws, not the races.

Only one replica forgets in each, since nothing can survive the loss of a majority's disks.
"""

import signal
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from hocket.site.config import ReplicaAddress
from tests.faults.history import read_starts
from tests.faults.rig import Missed
from tests.faults.saboteur import Amnesia, Part
from tests.faults.schedules.scene import Scene

_PORTS = ReplicaAddress("any")
PORT_GROUPS = [
    [],
    [],
    [_PORTS.peer_port],
    [_PORTS.store_peer_port],
    [_PORTS.store_port, _PORTS.store_peer_port],
    [_PORTS.store_peer_port, _PORTS.supervisor_port],
]
PARTS: list[Part] = ["scheduler", "member", "machine"]
AMNESIAS: list[Amnesia] = ["old disk", "empty disk"]
CLOCK_STEPS_S = [0.05, 2.0, 90.0, 7200.0]
PROXY_CHANCE = 0.25


class Mayhem:
    def __init__(self, scene: Scene) -> None:
        self._scene, self._draws, self._faults = scene, scene.draws, scene.faults
        self._rig, self._lab = scene.rig, scene.rig.lab
        self._leader = scene.rig.leader()
        self._suspects = [self._leader, *self._draws.sample(self._rig.replicas, 2)]
        self._forgetful = self._replica()

    def strike_one_replica(self) -> None:
        """Whatever is done to just one, the others must carry on before it is healed."""
        self._suspects = [self._forgetful]
        strikes = [self._kill_replica, self._pause_replica, self._forget_replica]
        strikes += [self._part] * 3 + [self._fill_disk, self._step_clock] + [self._stutter] * 2
        for strike in self._with_proxies(self._draws.choices(strikes, k=self._draws.randint(1, 2))):
            strike()
        self._scene.carry_on()

    def strike_anywhere(self) -> None:
        strikes: list[Callable[[], None]] = [
            *[self._kill_replica, self._pause_replica, self._part, self._forget_replica] * 2,
            *[self._kill_agent, self._cut_agents, self._cut_power],
            *[self._pause_agent, self._fill_disk, self._step_clock, self._strike_job],
            *[self._stutter, self._slow_store, self._kill_planner],
        ]
        if self._draws.random() < 0.4:
            self._faults.remember_disk(self._lab.replicas[self._forgetful])
        for strike in self._with_proxies(self._draws.choices(strikes, k=self._draws.randint(1, 4))):
            strike()
            self._scene.wait(0.0, 2.0)
        self._scene.wait(0.0, self._draws.choice([1.0, 3.0, 8.0]))

    def _with_proxies(self, strikes: list[Callable[[], None]]) -> list[Callable[[], None]]:
        """On top of the others, so that none of those becomes rarer."""
        for strike in (self._faults.kill_proxy, self._faults.pause_proxy):
            if self._draws.random() < PROXY_CHANCE:
                place = self._draws.randint(0, len(strikes))
                strikes.insert(place, partial(strike, self._replica()))
        return strikes

    def _replica(self) -> int:
        return self._draws.choice(self._suspects)

    def _server(self) -> int:
        return self._draws.choice(self._rig.servers)

    def _kill_replica(self) -> None:
        replica = self._replica()
        self._faults.kill_replica(replica, self._draws.choice(PARTS))
        if self._draws.random() < 0.4:
            self._faults.restart(self._lab.replicas[replica])

    def _forget_replica(self) -> None:
        node = self._lab.replicas[self._forgetful]
        self._faults.kill_replica(self._forgetful, self._draws.choice(["member", "machine"]))
        self._scene.wait(0.0, self._draws.choice([0.0, 2.0]))
        self._faults.swap_disks([node], self._draws.choice(AMNESIAS))
        self._faults.restart(node)

    def _pause_replica(self) -> None:
        self._faults.pause_replica(self._replica(), self._draws.choice(PARTS))

    def _stutter(self) -> None:
        stopped_s = self._draws.choice([0.3, 0.6, 1.2, 2.5])
        self._faults.stutter([self._replica()], self._draws.choice(PARTS), stopped_s)

    def _slow_store(self) -> None:
        self._faults.stutter(self._rig.replicas, "member", stopped_s=0.15)

    def _kill_planner(self) -> None:
        self._faults.kill_planner(self._leader)

    def _part(self) -> None:
        one = self._replica()
        others = self._rig.others(one)
        others = self._draws.sample(others, self._draws.choice([1, len(others)]))
        outward, inward = [(one, n) for n in others], [(n, one) for n in others]
        pairs = self._draws.choice([outward, inward, outward + inward])
        self._faults.part(pairs, self._draws.choice(PORT_GROUPS))

    def _cut_agents(self) -> None:
        ways = self._draws.choice([{True}, {False}, {True, False}])
        replicas = self._draws.choice([{self._replica()}, set(self._rig.replicas)])
        servers = self._draws.sample(self._rig.servers, self._draws.randint(1, 4))
        self._faults.hold(lambda p: p.to_agent in ways and p.replica in replicas, servers)

    def _kill_agent(self) -> None:
        self._faults.kill_agent(server := self._server())
        self._maybe_forget(server)
        if self._draws.random() < 0.5:
            self._faults.restart(self._lab.agents[server])

    def _cut_power(self) -> None:
        self._faults.cut_power([server := self._server()])
        self._maybe_forget(server)

    def _maybe_forget(self, server: int) -> None:
        if self._draws.random() < 0.6:
            self._faults.swap_disks([self._lab.agents[server]], self._draws.choice(AMNESIAS))

    def _pause_agent(self) -> None:
        self._faults.pause_agent(self._server())

    def _fill_disk(self) -> None:
        nodes = [self._lab.replicas[self._replica()], self._lab.agents[self._server()]]
        self._faults.fill_disks([self._draws.choice(nodes)])

    def _step_clock(self) -> None:
        nodes = [self._lab.replicas[self._replica()], self._lab.agents[self._server()]]
        by_s = self._draws.choice(CLOCK_STEPS_S) * self._draws.choice([-1, 1])
        self._faults.step_clock(self._draws.choice(nodes), by_s)

    def _strike_job(self) -> None:
        action = self._draws.choice([signal.SIGKILL, signal.SIGSTOP])
        shim, pick = self._draws.random() < 0.5, self._draws.random()
        gangs = {job.key for job in self._scene.load.steady_gangs()}
        if starts := [one for one in read_starts(self._rig.records) if one.key in gangs]:
            with suppress(Missed):
                self._faults.signal_job(starts[int(pick * len(starts))], action, shim)


def mayhem(scene: Scene) -> None:
    Mayhem(scene).strike_anywhere()


def minority(scene: Scene) -> None:
    Mayhem(scene).strike_one_replica()

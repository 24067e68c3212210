"""The replicas, and the network that loses, delays and reorders what they say."""

import asyncio
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.formats import STATE
from hocket.model.plan import Pin, Plan, Turns
from hocket.model.planning import Policy, Replan, RoomKept, Start, Stop
from hocket.model.relays import RelayAddress
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.planning.driver import FACTS_A_ROUND
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import PlannerFailed, PlannerReply, Round
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.log import Log
from hocket.scheduler.replication.memo import Memo
from hocket.scheduler.replication.peers import FROM_PEER, PeerMessage, Peers
from hocket.site.power import Power
from tests.scheduler.planning.knowledge import assert_knows
from tests.scheduler.simulation.disks import Platter, SimulatedDisk
from tests.scheduler.simulation.loops import Loop, Timeline
from tests.scheduler.simulation.store import Store, StoreClient

START_S = 1_800_000_000.0
REPLICAS = 3


class Network:
    def __init__(self, timeline: Timeline) -> None:
        self.timeline = timeline
        self.unreliability = 0.0
        self.stop_chance = 0.0  # that a planner tries to stop a job in a round, allowed or not
        self.decline_chance = 0.0  # that a task declines a stop
        self.policy: Policy = "best-fit"
        self.compares_planners = False  # each with a new one, whenever it has heard everything
        self.before_start: Callable[[Replica, Start], None] = lambda replica, start: None
        self.power_of: Callable[[int], Power | None] = lambda replica: None
        self.cuts: list[tuple[str, str]] = []  # from, to; "*" is anyone
        self.platters = [Platter() for _ in range(REPLICAS)]
        self.memos = [Memo() for _ in range(REPLICAS)]  # a reboot replaces one
        self.disk_delay_s: Callable[[], float] = lambda: 0.0
        self.nodes: list[Node] = []
        self.relays: list[Any] = []  # these three are for the feature of that name
        self.relay_addresses: list[RelayAddress] = []
        self.line_to_a_relay: Callable[[Any], Any] = lambda host: None
        self.replicas: list[Replica] = []  # of every life so far

    def carries(self, source: str, destination: str) -> bool:
        return not any(a in (source, "*") and b in (destination, "*") for a, b in self.cuts)

    def delay_s(self) -> float:
        late = self.timeline.chance(self.unreliability)
        return self.timeline.random.uniform(0, 4.0 if late else 0.003)


class _WatchedPeers(Peers):
    """A wrong clock is put right by the others' greetings, and so is slow by their delay."""

    def dating(self, own_s: float):
        dating = super().dating(own_s)
        if dating.date_s != own_s:
            self.timeline.early_s[dating.date_s] = START_S + self.timeline.now_s - dating.date_s
        return dating


class Node:
    """One life of a replica. Only its history outlasts it."""

    def __init__(self, number: int, cluster: Cluster, network: Network, store: Store) -> None:
        self.name = f"replica{number}"
        self.loop = Loop(network.timeline)
        self.alive = True
        self.clock_error_s = 0.0
        self.replica: Replica | None = None
        self._network = network
        self._has_decided = False
        self._planner = PlannerHost(network.policy)
        client = StoreClient(store, lambda: self.alive and network.carries(self.name, "store"))
        self._task = self.loop.watch(self.loop.create_task(self._run(number, cluster, client)))

    def crash(self) -> None:
        self.alive = False
        self.loop.resume()
        self._task.cancel()

    def deliver(self, delay_s: float, action: Callable[[Replica], object]) -> None:
        def arrive() -> None:
            if self.alive and self.replica:
                action(self.replica)

        self.loop.call_later(delay_s, arrive)

    async def _run(self, number: int, cluster: Cluster, client: StoreClient) -> None:
        while True:
            replica = self._new_replica(number, cluster, client)
            async with asyncio.TaskGroup() as tasks:
                running = tasks.create_task(replica.run())
                await replica.must_be_replaced.wait()
                running.cancel()
            self._planner = PlannerHost(self._network.policy)

    def _new_replica(self, number: int, cluster: Cluster, client: StoreClient) -> Replica:
        peers = _WatchedPeers(number, REPLICAS, partial(self._send, number))
        peers.timeline = self._network.timeline
        nonce = self._network.timeline.random.getrandbits(61)
        disk = SimulatedDisk(self._network.platters[number], self._network.disk_delay_s)
        power, relays = self._network.power_of(number), self._network.relay_addresses
        log = Log(client, memo=self._network.memos[number])
        self.replica = Replica(
            cluster, log, peers, self._play, self._clock, nonce, disk, power, relays
        )
        self._network.replicas.append(self.replica)
        return self.replica

    def _clock(self) -> float:
        return START_S + self.loop.time() + self.clock_error_s

    def _send(self, me: int, peer: int, message: PeerMessage) -> None:
        network, data = self._network, STATE.encode(message)
        to = network.nodes[peer]
        lost = network.timeline.chance(network.unreliability)
        if self.alive and network.carries(self.name, to.name) and not lost:
            to.deliver(network.delay_s(), lambda it: it.receive(me, FROM_PEER.decode(data)))

    async def _play(self, round_: Round) -> PlannerReply:
        """With new plans at random, and now and then a crash."""
        timeline, unreliability = self._network.timeline, self._network.unreliability
        if self._is_compared(round_):
            self._planner.play(replace(round_, decide_at_s=None))
            try:
                assert_knows(self._planner, self.replica.state, but_for_plans=not round_.follows)
            except AssertionError as drift:  # or else the replica's tasks would wrap it
                timeline.failure = drift
            round_ = replace(round_, facts=[])
        await asyncio.sleep(timeline.random.uniform(0, 0.02))
        if self._network.policy == "best-fit" and timeline.chance(unreliability / 4):
            self._planner = PlannerHost(self._network.policy)
            raise PlannerFailed("it died")
        outcome = self._planner.play(round_)
        decisions, self._has_decided = outcome.decisions, bool(outcome.decisions)
        if self.replica and round_.decide_at_s is not None:
            for decision in decisions:
                if isinstance(decision, Start):
                    self._network.before_start(self.replica, decision)
            for job in self.replica.state.placed():
                if timeline.chance(0.1):
                    turns = Turns(500.0, timeline.random.uniform(0, 500), 50.0)
                    decisions.append(Replan(job.id, Plan(turns, _pins(job, turns)), None))
                if self._network.stop_chance and timeline.chance(self._network.stop_chance):
                    decisions += [Stop(job.id, "placement"), RoomKept(job.id, (0,))]
        return PlannerReply(decisions, outcome.busy, outcome.explanation)

    def _is_compared(self, round_: Round) -> bool:
        """A leader's whenever it has heard or decided anything, and a follower's at times."""
        if not (self._network.compares_planners and (round_.facts or self._has_decided)):
            return False
        is_due = not round_.follows or self.replica.state.ledger.position % 16 == 0
        return is_due and self._is_all_the_news(round_)

    def _is_all_the_news(self, round_: Round) -> bool:
        planning = self.replica.planning
        is_last = round_.decide_at_s is not None or round_.follows
        is_last = is_last and len(round_.facts) < FACTS_A_ROUND
        return is_last and planning._is_briefed() and not planning._feed.is_behind


def _pins(job: Job, turns: Turns) -> tuple[Pin, ...]:
    """From each server to the next, on a spine that changes with the shift."""
    spines = (int(turns.shift_ms) % 2,)
    return tuple(Pin(*pair, spines) for pair in pairwise(job.placement.servers))

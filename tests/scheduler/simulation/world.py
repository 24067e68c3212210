"""One run: clients and faults for a while, then healing, then the final checks."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from contextlib import closing, suppress
from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from hocket.model.api import Acknowledgement, PodSettings, StopSettings
from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.history import keeper
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication import compaction
from hocket.scheduler.timeouts import until
from hocket.site.power import Power
from tests.scheduler.pooled_jobs import POOLS, in_any_pool, in_segments, with_a_range
from tests.scheduler.simulation.checks import Backup, Checks
from tests.scheduler.simulation.hosts import LOOPS, Host
from tests.scheduler.simulation.loops import Loop, Timeline
from tests.scheduler.simulation.nodes import REPLICAS, START_S, Network, Node
from tests.scheduler.simulation.store import Contents, Store

CLUSTER = Cluster.regular(2, 3)
FAULTS_S = 45.0
FOLLOWING_S = 0.1  # from an entry until every replica has it, without faults
HEALED_WITHIN_S = 600.0  # for all the queued work to be done

Undo = Callable[[], object]


def simulate(seed: int, stops: bool = False, decline_chance: float = 0.0) -> Checks:
    """Raises AssertionError if a promise is broken."""
    with closing(World(seed, stops)) as world, patch.object(compaction, "LEAST_LOG_BYTES", 100_000):
        world.network.decline_chance = decline_chance
        world.run()
    return world.checks


def simulate_limits(seed: int) -> Checks:
    with closing(LimitedWorld(seed)) as world:
        world.run()
    return world.checks


def simulate_rooms(seed: int) -> Checks:
    with closing(LoopingWorld(seed)) as world:
        world.run()
    return world.checks


def simulate_segments(seed: int) -> Checks:
    with closing(PodWorld(seed)) as world:
        world.run()
    return world.checks


def simulate_ranges(seed: int) -> Checks:
    """Seeds take turns: stops, time limits, kept servers, segments and pools, each with ranges."""
    kind = (World, LimitedWorld, LoopingWorld, PodWorld, LimitedPools)[seed % 5]

    class Ranged(kind):
        def _spec(self) -> JobSpec:
            spec = super()._spec()
            if spec.stoppable:  # so that many stops are of gangs
                spec = replace(spec, accelerators=self.random.choice([16, 32, 48]))
            return with_a_range(spec, self.cluster, self.random)

    with closing(Ranged(seed, stops=kind is World)) as world:
        world.run()
    return world.checks


def simulate_pools(seed: int) -> Checks:
    """Seeds take turns: best-fit with stops, and Hocket's own planner with time limits."""
    with closing(LimitedPools(seed) if seed % 2 else PooledWorld(seed, stops=True)) as world:
        world.run()
    return world.checks


class World:
    cluster = CLUSTER
    policy: Policy = "best-fit"
    checks_type = Checks
    recent_s = math.inf  # these checks look for every job in the state; see `histories`
    healing_s = 35.0  # after the last fault has begun
    faults, submissions = (3, 30), 40
    refusals = ("unknown", "unavailable", "store_full")  # that a submission may meet

    def __init__(self, seed: int, stops: bool = False) -> None:
        """With `stops`, jobs are of several users, half are stoppable, and planners stop any."""
        self._stops = stops
        self._recent = patch.object(keeper, "HISTORY_RECENT_S", self.recent_s)
        self._recent.start()
        self._cluster = replace(self.cluster, min_run_s=0.0) if stops else self.cluster
        self.timeline = timeline = Timeline(seed)
        self.random = timeline.random
        self.loop = Loop(timeline)
        self.checks = self.checks_type(timeline)
        self.store = Store(timeline, self.checks.written)
        self.network = network = Network(timeline)
        network.policy, network.power_of = self.policy, self.power_of
        network.nodes = [Node(n, self._cluster, network, self.store) for n in range(REPLICAS)]
        self.hosts = [Host(n, network, self.checks) for n in range(self.cluster.servers)]
        self._tasks: list[asyncio.Task[None]] = []

    def run(self) -> None:
        timeline, random = self.timeline, self.random
        self.network.unreliability = random.choice([0.0, 0.01, 0.05])
        self.store.unreliability = random.choice([0.0, 0.01, 0.05])
        for host in self.hosts:
            host.boot()
        self._schedule()
        timeline.run_until(FAULTS_S)
        self.network.unreliability = self.store.unreliability = self.network.stop_chance = 0.0
        timeline.run_until(FAULTS_S + self.healing_s)
        while self.checks.truth.active_bytes and timeline.now_s < FAULTS_S + HEALED_WITHIN_S:
            timeline.run_until(timeline.now_s + 5.0)
        if self._stops or self._is_any_rightly_set_aside():  # until nothing is set aside
            timeline.run_until(timeline.now_s + self._set_aside_for_s())
        timeline.run_until(timeline.now_s + 5.0)
        for _ in range(10):  # a further entry may be written meanwhile
            timeline.run_until(max(timeline.now_s, self.checks.written_s + FOLLOWING_S))
        self.checks.at_rest([node.replica.state for node in self.network.nodes if node.replica])
        assert not any(each.comparison.divergences for each in self.network.replicas), "P9"
        self.checks.counts["epochs"] = self.checks.truth.ledger.epoch
        self.checks.counts["acknowledged"] = len(self.checks.acknowledged)

    def _schedule(self) -> None:
        random = self.random
        for _ in range(random.randrange(*self.faults)):
            self.loop.call_at(random.uniform(0, FAULTS_S), self._strike)
        for number in range(self.submissions):
            self.loop.call_at(random.uniform(0, FAULTS_S), self._submit, number)
        for _ in range(120):
            self.loop.call_at(random.uniform(0, FAULTS_S), self._ask)
        if self._stops:
            self.network.stop_chance = 0.1
            for _ in range(10):
                self.loop.call_at(random.uniform(0, FAULTS_S), self._call, self._switch_stops)
            for _ in range(200 if self.network.decline_chance else 0):
                self.loop.call_at(random.uniform(0, FAULTS_S), self._call, self._requeue)

    def propose(self, command: commands.Command) -> None:
        self._call(lambda replica: replica.write(command))

    def power_of(self, replica: int) -> Power | None:
        return None

    def close(self) -> None:
        self._recent.stop()
        self.timeline.failure = None
        for node in *self.network.nodes, *self.network.relays:
            node.crash()
        for task in self._tasks:
            task.cancel()
        with suppress(AssertionError):
            self.timeline.run_until(self.timeline.now_s)

    def _call(self, request: Callable[[Replica], Coroutine[None, None, None]]) -> None:
        """Send a request to any replica. One that dies meanwhile never answers."""
        node = self.random.choice(self.network.nodes)

        async def serve(replica: Replica) -> None:
            with suppress(Refused):
                await request(replica)

        def arrive(replica: Replica) -> None:
            self._tasks.append(node.loop.watch(node.loop.create_task(serve(replica))))

        node.deliver(self.network.delay_s(), arrive)

    async def _switch_stops(self, replica: Replica) -> None:
        await replica.write(commands.SetStops(StopSettings(self.timeline.chance(0.9))))

    async def _requeue(self, replica: Replica) -> None:
        """Unlike the planner, a user may ask again just after a decline."""
        if jobs := [job.id for job in replica.state.placed() if job.declined_stops]:
            await replica.write(commands.Requeue(self.random.choice(jobs), "admin"))

    def _is_any_rightly_set_aside(self) -> bool:
        """By the jobs' own records: three attempts of two users failed on each such server."""
        truth = self.checks.truth
        failed = [(job, it) for job in truth.jobs.values() for _, it in job.earlier]
        failed += [(job, job.latest.placement) for job in truth.by_state["failed"].values()]
        for number in truth.set_aside:
            users = [
                job.user for job, placement in failed if placement and number in placement.servers
            ]
            assert len(users) >= 3 and len(set(users)) >= 2, "P11: set aside with no cause"
        return bool(truth.set_aside)

    def _set_aside_for_s(self) -> float:
        truth = self.checks.truth
        until_s = max(server.set_aside_until_s for server in truth.servers)
        return max(0.0, until_s - truth.ledger.uptime_s)

    def _spec(self) -> JobSpec:
        random = self.random
        return JobSpec(
            command=("sleep", str(random.expovariate(1 / 4))),
            accelerators=random.choice([1, 2, 4, 8, 16, 16, 24, 32]),
            restarts=random.choice([0, 0, 2]),
            stoppable=(stoppable := self._stops and self.timeline.chance(0.5)),
            checkpoint="/run" if stoppable else None,
        )

    def _further_parts(self) -> tuple[JobSpec, ...]:
        return ()

    def _user(self, number: int) -> str:
        return f"user{number % 3}" if self._stops else "alice"

    def _key(self, number: int) -> str:
        return f"{int(START_S * 1000) + number}.key" if number % 2 else f"plain{number}"

    def _submit(self, number: int) -> None:
        random, spec = self.random, self._spec()
        user, key = self._user(number), self._key(number)
        tries = random.choice([1, 1, 2, 3])
        command = commands.Submit(user, key, spec, parts=self._further_parts())

        async def submit(replica: Replica) -> None:
            try:
                result = await replica.write(command)
            except Refused as refusal:
                assert refusal.problem.code in self.refusals, f"P11: refused for good: {refusal}"
                if tries == 1 and refusal.problem.code != "unknown":
                    self.checks.refused.add(key)
            else:
                assert isinstance(result, Acknowledgement)
                self.checks.was_acknowledged(key, result.job)

        for _ in range(tries):
            self.loop.call_later(random.choice([0, 0.01, 5]), self._call, submit)

    def _ask(self) -> None:
        checks = self.checks
        if not checks.acknowledged:
            return
        job = self.random.choice(list(checks.acknowledged.values())[-8:])
        before, cancelled = checks.progress.get(job, (0, 0)), job in checks.cancelled

        async def status(replica: Replica) -> None:
            checks.was_read(await replica.read(), job, before, cancelled)

        async def cancel(replica: Replica) -> None:
            await replica.write(commands.Cancel(job, "alice"))
            checks.cancelled.add(job)

        self._call(cancel if self.timeline.chance(0.08) else status)

    def _strike(self) -> None:
        fault = self.random.choice(
            [
                self._crash_replica,
                self._pause_replica,
                self._cut,
                self._cut,
                self._fill_store,
                self._step_clock,
                self._hand_over,
                self._crash_agent,
                self._crash_agent,
                self._replay,
                self._power_off,
            ]
        )
        self.checks.counts["faults"] += 1
        if undo := fault():
            self.loop.call_later(min(self.random.expovariate(1 / 4), 25.0), undo)

    def _some_replica(self) -> int:
        leader = self.checks.truth.ledger.leader
        return self.random.choice([self.random.randrange(REPLICAS), leader or 0])

    def _crash_replica(self, number: int | None = None) -> Undo:
        number, nodes = self._some_replica() if number is None else number, self.network.nodes
        nodes[number].crash()

        def restart() -> None:
            if not nodes[number].alive:
                nodes[number] = Node(number, self._cluster, self.network, self.store)

        return restart

    def _pause_replica(self, number: int | None = None) -> Undo:
        loop = self.network.nodes[self._some_replica() if number is None else number].loop
        loop.pause()
        return loop.resume

    def _cut(self) -> Undo:
        replica, other = (f"replica{self._some_replica()}" for _ in range(2))
        host = self.random.choice(self.hosts).name
        pairs = [(replica, other), (replica, "*"), ("*", replica), (host, "*"), ("*", host)]
        cut = self.random.choice([*pairs, (replica, "store"), ("*", "store")])
        self.network.cuts.append(cut)
        return partial(self.network.cuts.remove, cut)

    def _fill_store(self) -> Undo:
        self.store.full = True
        return partial(setattr, self.store, "full", False)

    def _step_clock(self) -> Undo:
        node = self.network.nodes[self._some_replica()]
        node.clock_error_s = self.random.uniform(-1e6, 1e6)
        return partial(setattr, node, "clock_error_s", 0.0)

    def _hand_over(self) -> None:
        async def hand_over(replica: Replica) -> None:
            await replica.write(commands.HandOver(self.random.randrange(REPLICAS)))

        self._call(hand_over)

    def _crash_agent(self) -> Undo:
        """It crashes some time from now, and comes back with its disk, today's or none."""
        host = self.random.choice(self.hosts)
        old_disk = dict(host.disk)

        def crash() -> None:
            host.crash_agent()
            host.disk = self.random.choice([host.disk, old_disk, {}])
            self.loop.call_later(self.random.choice([0.0, 0.5, 4.0]), host.boot)

        return crash

    def restore(self, contents: Contents, backup: Backup) -> None:
        """Every replica ends, and starts again on a store that has only these contents."""
        for task in self._tasks:
            task.cancel()
        self.store = self.store.restored(contents, int(START_S + self.timeline.now_s))
        self.checks.restore(backup)
        down_s = self.random.choice([1.0, 1.0, 4.0])
        for number in range(REPLICAS):
            self.loop.call_later(down_s, self._crash_replica(number))

    def _replay(self) -> None:
        for host in self.hosts:
            host.loop.call_soon(host.replay)

    def _power_off(self) -> Undo:
        host = self.random.choice(self.hosts)
        host.power_off()
        servers = self.checks.truth.servers
        incarnation = servers[host.number].incarnation if servers else ""

        async def fence(replica: Replica) -> None:
            await replica.read()
            await until(lambda: replica.state.servers[host.number].replica is None, 10.0)
            since_s = replica.state.servers[host.number].silent_since_s
            await replica.write(commands.Fence(host.number, incarnation, "it is off", since_s))

        if self.timeline.chance(0.5):
            self._call(fence)
        return host.boot


class LimitedWorld(World):
    """Hocket's own planner, and jobs with time limits that some of them run into."""

    cluster = replace(CLUSTER, max_delay_s=2.0)
    policy = "hocket"

    def run(self) -> None:
        self.loop.call_at(FAULTS_S + 30.0, self.checks.latest_starts.faults_are_over)
        super().run()

    def _spec(self) -> JobSpec:
        limit_s, run_s = self.random.choice([4, 12, 30]), self.random.expovariate(1 / 25)
        command, grace_s = ("sleep", str(run_s)), self.random.choice([0, 8])
        size = self.random.choice([2, 4, 8, 8, 8, 16, 32, 48])
        return JobSpec(command, size, time_limit_s=limit_s, grace_s=grace_s)


class LoopingWorld(World):
    """Hocket's own planner, jobs that loop and restart, and a new leader as they keep servers."""

    policy = "hocket"

    def run(self) -> None:
        self.checks.kept_servers.on_kept = self._perhaps_depose
        for _ in range(4):
            self.loop.call_at(self.random.uniform(5, FAULTS_S), self._lose_a_server)
        super().run()

    def _lose_a_server(self) -> None:
        self.loop.call_later(self.random.uniform(1, 25), self._power_off())

    def _perhaps_depose(self) -> None:
        if self.timeline.now_s < FAULTS_S and self.timeline.chance(0.5):
            self.loop.call_soon(lambda: self.loop.call_later(5.0, self._crash_replica()))

    def _spec(self) -> JobSpec:
        command, size = ("sleep", str(self.random.uniform(1, 8))), self.random.choice([8, 16, 24])
        return JobSpec(command, size, LOOPS * self.timeline.chance(0.8), restarts=2)


class PooledWorld(World):
    """Two kinds of server, which share the middle rack, and jobs that exclude some of them."""

    cluster = Cluster.regular(3, 3).with_pools(POOLS, [1, 1, 1, 0, 1, 0, 0, 0, 0])

    def _spec(self) -> JobSpec:
        return in_any_pool(super()._spec(), self.cluster, self.random)


class LimitedPools(PooledWorld, LimitedWorld):
    cluster = replace(PooledWorld.cluster, max_delay_s=LimitedWorld.cluster.max_delay_s)


class PodWorld(LimitedWorld):
    """Jobs with segments, while an operator keeps changing which racks form pods."""

    cluster = replace(Cluster.regular(3, 3).with_pods((0, 1, 0), 2, 50.0), max_delay_s=2.0)

    def run(self) -> None:
        for _ in range(6):
            self.loop.call_at(self.random.uniform(0, FAULTS_S), self._call, self._set_pods)
        super().run()

    async def _set_pods(self, replica: Replica) -> None:
        pod_of = self.random.choice([(0, 0, 0), (0, 1, 0), (0, 1, 1), (2, 1, 0)])
        await replica.write(commands.SetPods(PodSettings(pod_of, self.random.randint(1, 4), 50.0)))

    def _spec(self) -> JobSpec:
        return in_segments(super()._spec(), self.cluster, self.random)

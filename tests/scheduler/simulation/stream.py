"""A run in which a few features are used heavily, on simulated replicas and under faults."""

import math
from collections.abc import Sequence
from contextlib import closing
from itertools import combinations

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.planning import Decision
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import Drain
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.replication import compaction
from tests.scheduler.simulation.checks import Checks, Referee
from tests.scheduler.simulation.features import chosen_by, features
from tests.scheduler.simulation.idle_room import IdleRoom
from tests.scheduler.simulation.meetings import Meetings
from tests.scheduler.simulation.moves import Moves
from tests.scheduler.simulation.nodes import START_S
from tests.scheduler.simulation.world import FAULTS_S, World
from tests.scheduler.sure_room import killed_s, pool_of

CLUSTER = replace(Cluster.regular(3, 4, spines=4), min_run_s=0.0)
MENDING_S = FAULTS_S + 10.0


def simulate_stream(seed: int, names: Sequence[str] = ()) -> Checks:
    """With the named features, or else those that the seed chooses."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(compaction, "LEAST_LOG_BYTES", 100_000)
        with closing(Stream(seed, names or chosen_by(seed), patch)) as stream:
            stream.run()
    stream.checks.counts.update(stream.meetings.counts())
    return stream.checks


class Stream(World, Referee):
    faults, submissions, healing_s = (0, 12), 50, 35.0

    def __init__(self, seed: int, names: Sequence[str], patch: pytest.MonkeyPatch) -> None:
        kinds = sorted((features()[name] for name in names), key=lambda kind: kind.stage)
        self.cluster, self.patch = (
            replace(CLUSTER, max_delay_s=[2.0, 30.0, 3600.0][seed % 3]),
            patch,
        )
        for kind in kinds:
            self.cluster = kind.equip(self.cluster)
        self.policy = "best-fit" if seed % 7 == 6 else "hocket"
        self.submissions = round(self.submissions * math.prod(kind.load for kind in kinds))
        super().__init__(seed)
        self.network.compares_planners = True
        self.meetings = Meetings(self.checks)
        self.features = self.meetings.features = [kind(self) for kind in kinds]
        self.refusals += tuple(code for each in self.features for code in each.refusals)
        idle_room = IdleRoom(self.checks, self.features)
        self.checks.referees += [*self.features, Moves(self.checks), self.meetings, idle_room, self]
        self.checks.kept_servers.may_give_way = self._may_give_way
        self._limits_s = self.random.choice([[None], [None, 4, 12, 30], [4, 12, 30]])
        self._bent_s = 0.0

    def _schedule(self) -> None:
        super()._schedule()
        for feature in self.features:
            for _ in range(feature.actions):
                self.loop.call_at(self.random.uniform(2, FAULTS_S), feature.act)
        self.loop.call_at(MENDING_S, self._mend)
        if self.policy == "hocket":
            self.loop.call_at(FAULTS_S + 30.0, lambda: self.checks.latest_starts.faults_are_over())

    def _mend(self) -> None:
        self.loop.call_later(3.0, self._mend)
        for number, server in enumerate(self.checks.truth.servers):
            if server.state == "drained" or server.slow_for:
                self.propose(Drain(number, None))
        for feature in self.features:
            for command in feature.mend():
                self.propose(command)

    def before(self, command) -> None:
        """The planner hears of a waiver's end only a little later."""
        if any(feature.waives_latest_starts() for feature in self.features):
            self._bent_s = self.timeline.now_s
        self.checks.latest_starts.are_waived = self.timeline.now_s < self._bent_s + 2.0
        names = (name for feature in self.features for name in feature.with_no_firm_start())
        self.checks.latest_starts.not_firm.update(names)

    def _are_cut_apart(self, servers) -> bool:
        """Whether two of their racks have no spine in common that is up."""
        cluster, gbps = self.cluster, self.checks.truth.ledger.changed_gbps()
        up = [
            {spine for spine in range(cluster.spines) if gbps.get(cluster.uplink(rack, spine)) != 0}
            for rack in cluster.racks_of(servers)
        ]
        return any(one.isdisjoint(other) for one, other in combinations(up, 2))

    def _may_give_way(self, job: Job, decision: Decision | None) -> bool:
        """Whether a job may lose servers that it keeps, by docs/broken-servers.md."""
        state, servers = self.checks.truth, job.placement.servers
        size, now_s = len(servers) * len(job.placement.slots), state.ledger.uptime_s
        if any(it.closed_to(job) & {*servers} or not it.allows(job, size) for it in self.features):
            return True
        if self._are_cut_apart(servers):
            return True
        others = [it for it in state.by_state["queued"].values() if it is not job]
        others += [state.jobs[decision.job]] if getattr(decision, "job", "") in state.jobs else []
        others = [it for it in others if pool_of(state, it) == pool_of(state, job)]
        standings = (it.standing for it in others if it.id != job.id and it.standing)
        gone_s, delay_s = killed_s(job, now_s), state.ledger.cluster.max_delay_s
        return any(it.spec.priority > job.spec.priority for it in others) or any(
            (it.latest_start_s or math.inf) < gone_s + 1
            or (it.first_s or math.inf) + delay_s < now_s
            for it in standings
        )

    def _spec(self) -> JobSpec:
        random = self.random
        spec = JobSpec(
            ("sleep", str(random.uniform(0.2, random.choice([4, 4, 8, 25])))),
            random.choice([2, 4, 8, 8, 16, 16, 16, 24, 32, 48]),
            restarts=random.choice([0, 2]),
            time_limit_s=random.choice(self._limits_s),
            grace_s=random.choice([0, 4]),
        )
        for feature in self.features:
            spec = feature.shape(spec)
        return spec

    def _further_parts(self) -> tuple[JobSpec, ...]:
        return tuple(spec for each in self.features for spec in each.further_parts())

    def _user(self, number: int) -> str:
        return f"user{number % 3}"

    def _key(self, number: int) -> str:
        """As the client makes them, or now and then one of the user's own."""
        date_ms = int(1000 * (START_S + self.timeline.now_s))
        return (
            f"{date_ms}.{number:016x}.r{self.store.restored_s}" if number % 5 else f"plain{number}"
        )

"""Seeded, uneven workloads: a few recipes and tenants are popular, and lengths have a long tail."""

import math
from random import Random

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Pattern
from hocket.sim import habits
from hocket.sim.habits import Traffic
from hocket.sim.layouts import draw_layout
from hocket.sim.presets import Preset
from hocket.sim.workload import Change, Checkpoint, Declared, JobSpec, Overlap, Workload

HOUR_S = 3600
DAY_S = 24 * HOUR_S
SPREAD_IN_RECIPE = 0.02
LONGEST_OVER_MEDIAN = 12
LONG_H = (12, 72)
LARGEST_IN_SWEEP = 64
TENANTS = [f"team{number:02}" for number in range(30)]


def generate(preset: Preset, seed: int = 0) -> Workload:
    """The cluster starts full. Then jobs arrive at random, bringing just the preset's load."""
    cluster = Cluster.regular(
        preset.racks,
        preset.servers_per_rack,
        spines=preset.spines,
        oversubscription=preset.oversubscription,
        routing=preset.routing,
        hash_known=preset.hash_known,
        flows_per_pair=preset.flows_per_pair,
        flows_seen=preset.flows_seen,
    )
    from_s, to_s = preset.warm_up_h * HOUR_S, (preset.warm_up_h + preset.measured_h) * HOUR_S
    random = Random(seed)
    users = _Users(preset, cluster, random)
    jobs: list[JobSpec] = []
    room = preset.load * cluster.accelerators
    while room > 0:
        jobs.append(users.job(0.0))
        room -= jobs[-1].accelerators
    jobs += (users.job(0.0) for _ in range(preset.backlog))
    work_s = preset.load * cluster.accelerators * to_s
    while work_s > 0:
        for job in users.submission(to_s):
            jobs.append(job)
            work_s -= job.accelerators * job.iterations * job.iteration_ms / 1000
    jobs.sort(key=lambda job: job.submit_s)
    jobs = [replace(job, name=f"job{number:05}") for number, job in enumerate(jobs)]
    if preset.recipes:
        jobs = habits.with_recipes(jobs, random)
    jobs = habits.with_checkpoints(jobs, cluster, preset.stoppable_share, random)
    return Workload(cluster, tuple(jobs), from_s, to_s)


class _Users:
    def __init__(self, preset: Preset, cluster: Cluster, random: Random) -> None:
        self._preset = preset
        self._cluster = cluster
        self._random = random
        most = max(cluster.accelerators // 2, min(preset.sizes))
        self._sizes = {size: weight for size, weight in preset.sizes.items() if size <= most}
        self._models = [self._fresh_traffic() for _ in range(habits.POPULAR_MODELS)]

    def submission(self, before_s: float) -> list[JobSpec]:
        """One job, or a sweep: one tenant's copies of a job, some of them stopped early."""
        job = self.job(self._moment(before_s))
        if job.accelerators > LARGEST_IN_SWEEP or not self._chance(self._preset.sweep_share):
            return [job]
        return [
            replace(
                job,
                iteration_ms=self._near(job.iteration_ms),
                iterations=math.ceil(job.iterations * self._random.uniform(0.2, 1)),
            )
            for _ in range(self._random.randint(8, 32))
        ]

    def job(self, submit_s: float) -> JobSpec:
        preset, random = self._preset, self._random
        [accelerators] = random.choices(list(self._sizes), list(self._sizes.values()))
        servers = self._cluster.servers_for(accelerators)
        popular = self._chance(preset.recipe_share)
        traffic = habits.popular(random, self._models) if popular else self._fresh_traffic()
        iteration_ms = self._near(traffic.iteration_ms)
        meant_s = preset.median_h * HOUR_S * min(random.lognormvariate(0, 1), LONGEST_OVER_MEDIAN)
        if preset.long_share and self._chance(preset.long_share):
            meant_s = random.uniform(*LONG_H) * HOUR_S
        length_s = random.uniform(20, 600) if self._chance(preset.dying_share) else meant_s
        limit_s = math.ceil(meant_s * random.uniform(*preset.limit_factor) / HOUR_S) * HOUR_S
        job = JobSpec(
            name="",
            submit_s=submit_s,
            accelerators=accelerators,
            iterations=math.ceil(length_s * 1000 / iteration_ms),
            iteration_ms=iteration_ms,
            comm_fraction=traffic.comm_fraction,
            gbps=traffic.gbps,
            jitter=round(random.uniform(*preset.jitter), 3),
            time_limit_s=None if self._chance(preset.no_limit_share) else limit_s,
            declared=self._declared(traffic),
            pattern_declared=preset.pattern_declared,
            priority=int(self._chance(preset.urgent_share)),
            tenant=habits.popular(random, TENANTS),
        )
        job = habits.shaped(job, traffic.shape, servers)
        if preset.overlap_share:
            job = _overlapped(job, preset.overlap_share)
        return self._restless(job) if preset.restless else job

    def _fresh_traffic(self) -> Traffic:
        preset, random = self._preset, self._random
        traffic = Traffic.draw(random, preset.gbps)
        if preset.meshes:
            return traffic._replace(shape=draw_layout(random, preset.unusual_share))
        patterns: list[Pattern] = ["ring", "grid", "all_to_all"]
        shares = [preset.grid_share, preset.all_to_all_share]
        return traffic._replace(shape=random.choices(patterns, [1 - sum(shares), *shares])[0])

    def _declared(self, truth: Traffic) -> Declared | None:
        luck = self._random.random()
        if luck < self._preset.no_profile_share:
            return None
        if luck >= self._preset.no_profile_share + self._preset.wrong_profile_share:
            return Declared()
        return Declared(
            iteration_ms=round(truth.iteration_ms * self._random.lognormvariate(0, 0.3), 1),
            comm_fraction=round(truth.comm_fraction * self._random.uniform(0.5, 1.5), 2),
            gbps=habits.rounded_gbps(truth.gbps * self._random.uniform(0.6, 1.3)),
        )

    def _restless(self, job: JobSpec) -> JobSpec:
        random = self._random
        later_ms = round(job.iteration_ms * random.uniform(0.7, 1.4), 1)
        change = Change(random.randint(1, job.iterations), later_ms, job.comm_fraction)
        return replace(
            job,
            jitter_correlation=round(random.uniform(0.6, 0.8), 2),
            checkpoint=Checkpoint(random.randint(500, 2000), round(random.uniform(1000, 5000))),
            change=change if self._chance(0.2) else None,
        )

    def _moment(self, before_s: float) -> float:
        rhythm = self._preset.rhythm
        while True:
            moment_s = round(self._random.uniform(0, before_s), 2)
            if self._chance((1 + rhythm * math.sin(math.tau * moment_s / DAY_S)) / (1 + rhythm)):
                return moment_s

    def _near(self, iteration_ms: float) -> float:
        shortest_ms, longest_ms = habits.LOOP_MS
        drawn_ms = iteration_ms * self._random.gauss(1, SPREAD_IN_RECIPE)
        return round(min(max(drawn_ms, shortest_ms), longest_ms), 1)

    def _chance(self, probability: float) -> bool:
        return self._random.random() < probability


def _overlapped(job: JobSpec, share: float) -> JobSpec:
    """Jobs that send alike also overlap alike. Small models leave their links mostly idle."""
    random = Random(f"{job.comm_fraction} {job.gbps}")
    if random.random() >= share:
        return job
    span, wire_share = round(random.uniform(0.55, 0.89), 2), round(random.uniform(0.1, 0.9), 2)
    return replace(job, comm_fraction=span, overlap=Overlap(wire_share))

"""What no job log records, drawn at random: traffic, checkpoint times, and how telling a recipe is.

Generated and imported workloads both take these assumptions from here.
"""

import math
import zlib
from collections.abc import Sequence
from random import Random
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Pattern
from hocket.sim.layouts import Layout
from hocket.sim.workload import JobSpec, Workload

T = TypeVar("T")

LOOP_MS = (200.0, 2000.0)
COMM_FRACTION = (0.3, 0.6)
POPULAR_MODELS = 12
ONE_OFF_SHARE = 0.2  # of jobs: their recipe is never seen again, though their traffic may be
MISLEADING_SHARE = 0.05  # of jobs: they have the recipe of some unrelated job
SAVE_S, SAVE_S_PER_DOUBLING, LOAD_OVER_SAVE = 30, 10, 3
MOST_FLOWS = 16


class Traffic(NamedTuple):
    iteration_ms: float
    comm_fraction: float
    gbps: float
    shape: Pattern | Layout = "ring"

    @classmethod
    def draw(cls, random: Random, gbps: tuple[float, float]) -> "Traffic":
        return cls(
            iteration_ms=math.exp(random.uniform(*map(math.log, LOOP_MS))),
            comm_fraction=round(random.uniform(*COMM_FRACTION), 2),
            gbps=rounded_gbps(random.uniform(*gbps)),
        )


def popular(random: Random, options: Sequence[T]) -> T:
    """Zipf's law: the second is half as likely as the first, the third a third, and so on."""
    return random.choices(options, [1 / (rank + 1) for rank in range(len(options))])[0]


def shaped(job: JobSpec, shape: Pattern | Layout, servers: int) -> JobSpec:
    """A job too small or too odd for its pattern stays a ring."""
    if isinstance(shape, Layout):
        return replace(job, mesh=shape.mesh(servers))
    stages = math.gcd(4 if servers >= 16 else 2, servers) if shape == "grid" else 1
    fits = servers >= 4 and (shape != "grid" or stages > 1)
    return replace(job, pattern=shape, stages=stages) if fits else job


def with_recipes(jobs: Sequence[JobSpec], random: Random) -> list[JobSpec]:
    """A job that has no recipe gets one from its traffic. Then a few recipes are made to lie."""
    recipes = [job.recipe or _recipe(job, random) for job in jobs]
    return [
        replace(job, recipe=random.choice(recipes) if random.random() < MISLEADING_SHARE else own)
        for job, own in zip(jobs, recipes, strict=True)
    ]


def with_checkpoints(
    jobs: Sequence[JobSpec], cluster: Cluster, share: float, random: Random
) -> list[JobSpec]:
    """This share of the jobs can be stopped. Larger ones take longer to save and to load."""

    def stoppable(job: JobSpec) -> JobSpec:
        usual_s = SAVE_S + SAVE_S_PER_DOUBLING * math.log2(cluster.servers_for(job.accelerators))
        save_s, load_s = (
            round(usual_s * k * random.uniform(0.5, 1.5)) for k in (1, LOAD_OVER_SAVE)
        )
        return replace(job, save_s=save_s, load_s=load_s)

    return [stoppable(job) if random.random() < share else job for job in jobs]


def with_levers(workload: Workload) -> Workload:
    """Early stops, more flows where they are hashed, and a third of the recipes can be halved."""

    def ranged(job: JobSpec) -> JobSpec:
        is_drawn = zlib.crc32((job.recipe or job.name).encode()) % 3 == 0
        return replace(job, min_accelerators=-(-job.accelerators // 2)) if is_drawn else job

    cluster = replace(workload.cluster, early_stop=True)
    if cluster.routing in ("hashed", "probed"):
        cluster = replace(cluster, most_flows_per_pair=max(MOST_FLOWS, cluster.flow_counts[-1]))
    return replace(workload, cluster=cluster, jobs=tuple(map(ranged, workload.jobs)))


def _recipe(job: JobSpec, random: Random) -> str:
    one_off = random.random() < ONE_OFF_SHARE
    source = job.name if one_off else f"{job.comm_fraction} {job.gbps} {job.pattern}"
    return f"{zlib.crc32(source.encode()):08x}"


def rounded_gbps(gbps: float) -> float:
    """A lab's links are so slow that whole numbers would leave no traffic."""
    return round(gbps) if gbps >= 10 else float(f"{gbps:.3g}")

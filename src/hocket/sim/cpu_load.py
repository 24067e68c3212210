"""A workload's jobs that need no accelerator, and the sizes of the servers that they run on."""

from collections.abc import Sequence
from pathlib import Path
from random import Random
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.resources import ServerSize
from hocket.sim.json_lines import bad_line, read_lines

CPU_JOBS_FILE = "cpu_jobs.jsonl"
SLOT_CORES, SLOT_GIB = 16, 128.0  # where the cluster file does not say


class CpuJob(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    submit_s: Annotated[float, Meta(ge=0, le=1e9)]
    run_s: Annotated[float, Meta(gt=0, le=1e9)]
    cores: Annotated[int, Meta(ge=1)] = 1  # this and the next: on each server
    memory_gib: Annotated[float, Meta(gt=0)] | None = None
    servers: Annotated[int, Meta(ge=1)] = 1
    restarts: Annotated[int, Meta(ge=0, le=100)] = 0
    tenant: str = "default"
    user: str = ""

    def fits(self, cluster: Cluster) -> bool:
        size = ServerSize.of(with_sizes(cluster).pool(None))
        return self.servers <= cluster.servers and size.holds(self.cores, self.memory_gib or 0.0)


def with_sizes(cluster: Cluster) -> Cluster:
    pool, slots = cluster.pool(None), cluster.accelerators_per_server
    pool = replace(pool, cores_per_server=pool.cores_per_server or SLOT_CORES * slots)
    return cluster.with_pools([replace(pool, memory_gib=pool.memory_gib or SLOT_GIB * slots)], ())


def load_cpu_jobs(path: Path, cluster: Cluster) -> tuple[CpuJob, ...]:
    jobs = []
    for number, job in read_lines(path, msgspec.json.Decoder(CpuJob)):
        if not job.fits(cluster):
            raise bad_line(path, number, "cores", "the cluster's servers could never hold this job")
        jobs.append(job)
    return tuple(sorted(jobs, key=lambda job: job.submit_s))


def draw_cpu_jobs(
    count: int, until_s: float, users: Sequence[str], seed: int
) -> tuple[CpuJob, ...]:
    """Most are small and take minutes. A tenth take over half a server, and half may run again."""
    random = Random(f"cpu {seed}")
    return tuple(
        CpuJob(
            submit_s,
            min(random.lognormvariate(6.5, 1.8), 86_400),
            cores=random.choices([1, 4, 8, 16, 32, 96], [30, 20, 20, 12, 8, 10])[0],
            memory_gib=random.choices([None, 16.0, 64.0, 400.0], [60, 25, 12, 3])[0],
            servers=random.choices([1, 2], [95, 5])[0],
            restarts=random.randrange(2),
            user=random.choice(users),
        )
        for submit_s in sorted(random.uniform(0, until_s) for _ in range(count))
    )

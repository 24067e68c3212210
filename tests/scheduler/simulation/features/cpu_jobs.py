"""Jobs without accelerators, which keep to a server's margin or borrow from its trainings."""

from typing import ClassVar

from msgspec.structs import replace

from tests.scheduler.simulation.cpu_jobs import POOL, CpuTasks
from tests.scheduler.simulation.features import Feature


class CpuJobs(Feature):
    fields, stage = ("cores", "memory_gib", "servers"), 4
    apart: ClassVar = {
        "kept_servers": "only a job with whole servers of accelerators keeps them",
        "quotas": "a quota counts only accelerators",
        "ranges": "a range is of accelerators",
        "segments": "a CPU job may not name a segment",
    }

    def __init__(self, stream):
        super().__init__(stream)
        self.checks.referees.append(CpuTasks(self.checks))

    @staticmethod
    def equip(cluster):
        amounts = {"cores_per_server": POOL.cores_per_server, "memory_gib": POOL.memory_gib}
        pools = [replace(pool, **amounts) for pool in cluster.pools]
        return cluster.with_pools(pools, cluster.pool_numbers)

    def shape(self, spec):
        if self.chance(0.6):
            return spec
        choice = self.random.choice
        memory_gib = choice([None, 8.0, 300.0])
        return replace(
            spec,
            accelerators=0,
            servers=1 if spec.exclude else choice([1, 2]),
            cores=choice([None, 4, 8, 40]),
            memory_gib=memory_gib,
            restarts=spec.restarts or int(memory_gib == 300),
            segment=1,
            min_accelerators=None,
            size_step=None,
            resizable=False,
        )

    def acts_on(self, job):
        return not job.placement.slots

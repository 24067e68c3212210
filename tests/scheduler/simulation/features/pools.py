"""Two kinds of server, which share the middle rack, and jobs that exclude some of them."""

from hocket.scheduler.core.state.commands import SetPool
from tests.scheduler.pooled_jobs import POOLS, in_any_pool
from tests.scheduler.simulation.features import Feature


class Pools(Feature):
    fields, commands, stage = ("pool", "exclude"), (SetPool,), 1

    @staticmethod
    def equip(cluster):
        return cluster.with_pools(POOLS, [1, 1, 1, 1, 0, 1, 1, 0, 0, 0, 0, 0])

    def shape(self, spec):
        return in_any_pool(spec, self.stream.cluster, self.random)

    def acts_on(self, job):
        return job.spec.pool == "small" or bool(job.spec.exclude)

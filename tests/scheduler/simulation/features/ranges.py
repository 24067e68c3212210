"""Jobs that may start with fewer servers than they ask for."""

from msgspec.structs import replace

from tests.scheduler.pooled_jobs import with_a_range
from tests.scheduler.simulation.features import Feature


class Ranges(Feature):
    fields, stage = ("min_accelerators", "size_step", "resizable"), 3

    def shape(self, spec):
        cluster = self.stream.cluster
        width = cluster.pool(spec.pool).accelerators_per_server
        if width <= spec.accelerators <= 2 * width and not spec.exclude and self.chance(0.7):
            spec = replace(spec, accelerators=4 * width)
        return with_a_range(spec, cluster, self.random)

    def acts_on(self, job):
        return len(job.placement.servers) * len(job.placement.slots) < job.spec.accelerators

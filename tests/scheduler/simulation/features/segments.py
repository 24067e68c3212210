"""Jobs whose servers come in groups, each within one rack."""

from hocket.scheduler.core.state.commands import SetPods
from tests.scheduler.pooled_jobs import in_segments
from tests.scheduler.simulation.features import Feature


class Segments(Feature):
    fields, commands, stage = ("segment",), (SetPods,), 2

    def shape(self, spec):
        return in_segments(spec, self.stream.cluster, self.random)

    def acts_on(self, job):
        return job.spec.segment > 1

"""Arrays, whose elements are made and let into the queue two at a time."""

from msgspec.structs import replace

from hocket.scheduler.core.jobs import agenda, arrays
from tests.scheduler.simulation.features import Feature


class Arrays(Feature):
    fields, load = ("array",), 0.65

    def __init__(self, stream):
        super().__init__(stream)
        stream.patch.setattr(arrays, "MOST_QUEUED", 2)
        stream.patch.setattr(agenda, "STEPS_AN_ENTRY", 3)

    def shape(self, spec):
        array = self.random.choice(["0-2", "1-5:2,20"]) + self.random.choice(["", "%1", "%2"])
        return replace(spec, array=array) if self.chance(0.3) else spec

    def acts_on(self, job):
        return "_" in job.id

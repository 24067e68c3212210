"""Jobs that save and leave for a higher priority, a drain or their user, and may decline to."""

from msgspec.structs import replace

from hocket.model.api import StopSettings
from hocket.scheduler.core.state.commands import CallOffStop, Drain, MoveJobs, Requeue, SetStops
from tests.scheduler.simulation.features import Feature


class Stops(Feature):
    fields, actions = ("stoppable", "checkpoint", "priority", "requeue_at_limit"), 60
    commands = Requeue, MoveJobs, SetStops, CallOffStop

    def __init__(self, stream):
        super().__init__(stream)
        stream.network.decline_chance = self.random.choice([0.0, 0.0, 0.2])

    def shape(self, spec):
        if self.chance(0.2):
            return replace(spec, priority=self.random.choice([0, 1]))
        return replace(spec, stoppable=True, checkpoint="/run", save_limit_s=8.0)

    def act(self):
        stream = self.stream
        if not (job := self.pick(it for it in self.state.placed() if it.spec.stoppable)):
            return
        if self.chance(0.05):
            stream.propose(SetStops(StopSettings(False)))
            stream.loop.call_later(2.0, stream.propose, SetStops(StopSettings(True)))
        elif self.chance(0.1):
            server = self.random.choice(job.placement.servers)
            for after_s, command in (
                (0, Drain(server, "fan")),
                (0.2, MoveJobs(server)),
                (4, Drain(server, None)),
            ):
                stream.loop.call_later(after_s, stream.propose, command)
        else:
            stream.propose(Requeue(job.id, "admin"))

    def acts_on(self, job):
        return job.id in self.state.asked_to_stop

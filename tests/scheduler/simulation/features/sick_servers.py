"""Servers that fail their health checks, or are accused of being slow, under running jobs."""

from hocket.agent.core.events import HealthChecked
from hocket.scheduler.core.state.commands import LeaveSickServer, LeaveSlowServer
from tests.scheduler.simulation.features import Feature


class SickServers(Feature):
    commands, actions = (LeaveSickServer, LeaveSlowServer), 30

    def act(self):
        stream, random = self.stream, self.random
        if not (job := self.pick(self.state.placed())):
            return
        node_rank = random.randrange(len(servers := job.placement.servers))
        if len(servers) > 1 and job.placement.slots and self.chance(0.2):
            stream.propose(LeaveSlowServer(job.id, job.attempt, node_rank, 1.0, self.chance(0.5)))
            return
        host = stream.hosts[servers[node_rank]]
        for after_s, failure in (0, "too hot"), (0.3, "too hot"), (random.uniform(2, 7), ""):
            host.loop.call_later(after_s, host.hear, HealthChecked(failure))

    def acts_on(self, job):
        return any(self.state.servers[number].problem for number in job.placement.servers)

"""Jobs that crash or lose a server after they have looped, and so keep the rest."""

from msgspec.structs import replace

from hocket.agent.core.events import TaskId
from hocket.scheduler.core.state.commands import RestartHung
from tests.scheduler.simulation.features import Feature, start_in
from tests.scheduler.simulation.hosts import LOOPS


class KeptServers(Feature):
    fields, commands, actions = ("restarts", "restart_if_hung"), (RestartHung,), 60

    def __init__(self, stream):
        super().__init__(stream)
        self._attempts = set()  # that left their servers kept, or began on such

    def shape(self, spec):
        return replace(spec, name=LOOPS, restarts=3) if self.chance(0.9) else spec

    def act(self):
        looped = self.checks.kept_servers.looped
        jobs = [job for job in self.state.placed() if (job.id, job.attempt) in looped]
        if job := self.pick(job for job in jobs if len(job.placement.slots) >= 4):
            host = self.stream.hosts[self.random.choice(job.placement.servers)]
            if self.chance(0.9):
                host._end(TaskId(job.id, job.attempt), 1)
            else:
                host.power_off()
                self.stream.loop.call_later(self.random.uniform(1, 8), host.boot)

    def before(self, command):
        if (start := start_in(command)) and (job := self.state.jobs.get(start.job)):
            self._attempts.update([(job.id, job.attempt + 1)] * bool(job.keeps_until_s))

    def after(self, command, result):
        for job in self.state.by_state["queued"].values():
            if job.keeps_until_s:
                self.stream.meetings.note(self.name, job)

    def acts_on(self, job):
        return (job.id, job.attempt) in self._attempts

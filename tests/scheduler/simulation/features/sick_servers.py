"""Servers that fail their health checks, prologs or epilogs, or are accused of being slow."""

from collections import defaultdict

from hocket.agent.core.events import HealthChecked
from hocket.scheduler.core.state.commands import (
    Drain,
    LeaveSickServer,
    LeaveSlowServer,
    Release,
    Reported,
)
from hocket.scheduler.core.state.failed_prologs import MOST_ROUNDS
from tests.scheduler.simulation.features import Feature
from tests.scheduler.simulation.hooks import FakeHooks


class SickServers(Feature):
    commands, actions = (LeaveSickServer, LeaveSlowServer), 30

    def __init__(self, stream):
        super().__init__(stream)
        self._failed_prologs = defaultdict(set)  # by user: a server, a job and an attempt
        self._hooked = [host for host in stream.hosts if self.chance(0.7)]
        for host in self._hooked:
            host.hooks = FakeHooks(host)

    def act(self):
        stream, random = self.stream, self.random
        if self._hooked and self.chance(0.3):
            self._break_a_hook()
        if not (job := self.pick(self.state.placed())):
            return
        node_rank = random.randrange(len(servers := job.placement.servers))
        if len(servers) > 1 and job.placement.slots and self.chance(0.2):
            stream.propose(LeaveSlowServer(job.id, job.attempt, node_rank, 1.0, self.chance(0.5)))
            return
        host = stream.hosts[servers[node_rank]]
        for after_s, failure in (0, "too hot"), (0.3, "too hot"), (random.uniform(2, 7), ""):
            host.loop.call_later(after_s, host.hear, HealthChecked(failure))

    def _break_a_hook(self):
        host = self.random.choice(self._hooked)
        host.hooks.fails_next.add(self.random.choice(["prolog", "epilog"]))
        self.stream.loop.call_later(4.0, host.hooks.fails_next.clear)
        self.stream.loop.call_later(5.0, self.stream.propose, Drain(host.number, None))

    def before(self, command):
        """A failed hook is a reason to withdraw what has yet to begin on its server."""
        if isinstance(command, Reported) and command.status.check == "hook":
            for task in self.state.servers[command.server].tasks:
                if not self.state.row_of(task).started:
                    self.checks.excuse((task.job, task.attempt))
            if (refused := command.status.refused) and (job := self.state.jobs.get(refused[0])):
                self._failed_prologs[job.user].add((command.server, *refused))

    def after(self, command, result):
        """So are a user's many failed prologs, for which her jobs on standby anywhere are held."""
        for job in filter(None, map(self.state.jobs.get, self.state.changes.replaced)):
            is_barred = "prolog" in job.holds and len(self._failed_prologs[job.user]) >= MOST_ROUNDS
            if is_barred and job.stop_cause == "withdrawal" and job.latest.standby:
                self.checks.excuse((job.id, job.attempt))

    def mend(self):
        held = self.state.by_state["held"].values()
        return [Release(job.id, "admin") for job in held if "prolog" in job.holds]

    def at_rest(self):
        events = (it.what for job in self.state.jobs.values() for it in job.history)
        self.checks.counts["starts withdrawn for a hook"] += sum(
            "log of job" in it for it in events
        )

    def acts_on(self, job):
        return any(self.state.servers[number].problem for number in job.placement.servers)

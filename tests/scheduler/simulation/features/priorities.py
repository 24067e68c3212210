"""Long jobs of several low priorities, and short urgent ones that stop them.

Their trainers say when they will end, and are mostly wrong.
"""

from itertools import count

from msgspec.structs import replace

from hocket.agent.core.events import TaskId, TaskTimes
from hocket.model.planning import RoomKept, Start, Stop
from hocket.scheduler.core.state.commands import Decided
from tests.scheduler.simulation.features import Feature

SCENES = (
    "stops for a priority",
    "stops for a quota",
    "stops that spare a higher priority",
    "rooms that share a server",
    "restarts at a smaller size",
    "expected ends",
)


class Priorities(Feature):
    fields, stage, actions = ("priority", "stoppable", "checkpoint"), 0, 20

    def __init__(self, stream):
        super().__init__(stream)
        self._jobs = set()  # that were stopped for a priority, had others stopped, or passed one
        self._small_share = self.random.choice([0.0, 0.3])
        self._numbers, self._rushed = count(1000), {}

    def shape(self, spec):
        if self._rushed:
            return replace(spec, command=("sleep", "3"), **self._rushed)
        if self.chance(self._small_share):
            spec = replace(spec, accelerators=self.random.choice([1, 2, 2, 4]))
        if self.chance(0.15):
            return replace(spec, priority=self.random.choice([1, 1, 2]))
        spec = replace(spec, command=("sleep", str(self.random.uniform(4, 20))))
        spec = replace(spec, priority=self.random.choice([-2, -1, 0]))
        return replace(spec, stoppable=True, checkpoint="/run", save_limit_s=8.0)

    def act(self):
        self._rush() if self.chance(0.3) else self._say_an_end()

    def _rush(self):
        """An urgent job takes the idle servers, and small ones come just after it."""
        idle = sum(server.usable and not server.busy_slots for server in self.state.servers)
        self._submit(8 * min(6, idle + self.random.randint(1, 2)), 2)
        for _ in range(3):
            self.stream.loop.call_later(0.3, self._submit, 2, 1)

    def _submit(self, accelerators, priority):
        self._rushed = {"accelerators": accelerators, "priority": priority}
        self.stream._submit(next(self._numbers))
        self._rushed = {}

    def _say_an_end(self):
        if job := self.pick(it for it in self.state.placed() if it.placement.slots):
            host, name = self.stream.hosts[job.placement.servers[0]], TaskId(job.id, job.attempt)
            if name in host.processes:
                host.hear(TaskTimes(name, 0.0, self.random.choice([1.0, 10.0, 1e4, 1e9])))

    def before(self, command):
        state = self.state
        if not isinstance(command, Decided) or command.generation != state.ledger.generation:
            return
        match command.decision, state.jobs.get(getattr(command.decision, "job", "")):
            case Stop(_, "priority", for_job), job if job and for_job in state.jobs:
                self._note_stop(job, state.jobs[for_job])
            case RoomKept(name, (server,)), job if job:
                others = (it for it in state.by_state["queued"].values() if it.id != name)
                self._count("rooms that share a server", any(server in it.room for it in others))
            case Start(), job if job and not job.spec.accelerators:  # which no priority stops
                waiting = (it for it in state.by_state["queued"].values() if it.cores)
                earlier = (it for it in waiting if it.submitted_s < job.submitted_s)
                if any(it.spec.priority < job.spec.priority for it in earlier):
                    self._jobs.add(job.id)
            case Start(_, placement), job if job and job.attempt and job.spec.resizable:
                is_smaller = len(placement.servers) < len(job.placement.servers)
                self._count("restarts at a smaller size", is_smaller)

    def _note_stop(self, job, urgent):
        state, priority, tenant = self.state, job.spec.priority, urgent.spec.tenant
        self._jobs.update([job.id, urgent.id])
        assert priority < urgent.spec.priority, "priorities: a job gave way to no higher one"
        wanted = state.held_by[tenant] + urgent.spec.accelerators
        is_for_quota = job.spec.tenant == tenant and wanted > state.ledger.quotas.get(
            tenant, wanted
        )
        spared = (it for it in state.placed() if it.spec.stoppable and not it.is_ending)
        is_lower = any(priority < it.spec.priority < urgent.spec.priority for it in spared)
        self._count("stops for a priority", True)
        self._count("stops for a quota", is_for_quota)
        self._count("stops that spare a higher priority", is_lower)

    def _count(self, scene, is_reached):
        self.checks.counts[scene] += is_reached

    def at_rest(self):
        expecting = sum(job.habits.expected_s > 0 for job in self.state.jobs.values())
        self._count("expected ends", expecting)

    def acts_on(self, job):
        return job.id in self._jobs

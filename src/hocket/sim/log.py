"""What outlives a leader in a simulation: all that the live log and the replicas would hold.

A new planner is briefed from this alone, in the order of `hocket.scheduler.core.attempts.briefing`.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from hocket.model.job import Request
from hocket.model.planning import (
    Decision,
    Fact,
    FlowsMeasured,
    JobAdopted,
    JobGone,
    JobQueued,
    JobStopping,
    RecipeLearned,
    Replan,
    RoomKept,
    Standing,
    Start,
    Stop,
    UsageCounted,
)


@dataclass(slots=True)
class _Job:
    request: Request
    running: JobAdopted | None = None
    stopping: JobStopping | None = None
    flows: FlowsMeasured | None = None
    kept: dict[type, Fact] = field(default_factory=dict)  # the latest decision of each kind

    def introduce(self) -> Iterator[Fact]:
        yield self.running or JobQueued(self.request)
        if self.stopping:
            yield self.stopping
        yield from self.kept.values()


class Log:
    def __init__(self) -> None:
        self._site: dict[object, Fact] = {}  # what is about no one job: the latest under each key
        self._jobs: dict[str, _Job] = {}  # in order of submission

    def told(self, fact: Fact) -> None:
        match fact:
            case JobQueued(request):
                self._jobs.setdefault(request.name, _Job(request)).request = request
            case JobGone(name, finished=True):
                del self._jobs[name]
            case JobGone(name):
                job = self._jobs[name]
                job.running = job.stopping = job.flows = None
            case FlowsMeasured(name):
                self._jobs[name].flows = fact
            case UsageCounted():
                self._site[UsageCounted] = fact

    def decided(self, decision: Decision, now_s: float) -> None:
        """A new kind of logged decision is one more case here."""
        match decision:
            case RecipeLearned(user, recipe):
                self._site[user, recipe] = decision
            case RoomKept(name, ()) if name in self._jobs:
                self._jobs[name].kept.pop(RoomKept, None)
            case RoomKept(name) | Standing(name) if name in self._jobs:
                self._jobs[name].kept[type(decision)] = decision
            case Start(name, placement, plan, profile):
                job = self._jobs[name]
                job.running = JobAdopted(job.request, placement, now_s, plan, profile)
                job.kept.clear()
            case Replan(name, plan, profile) if running := self._jobs[name].running:
                self._jobs[name].running = replace(running, plan=plan, profile=profile)
            case Stop(name):
                self._jobs[name].stopping = JobStopping(name, now_s)

    def briefing(self) -> Iterator[Fact]:
        yield from self._site.values()
        for job in sorted(self._jobs.values(), key=lambda job: job.running is None):
            yield from job.introduce()
        yield from (job.flows for job in self._jobs.values() if job.flows)

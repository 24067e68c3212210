"""The scheduler's own state machine, run in a simulation with agents that answer at once.

So a simulated job is validated, placed, stopped, queued again, charged and described to a new
planner by the code that a real site runs. Only admission is left out: a workload is taken whole.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.planning import (
    Decision,
    Fact,
    JobAdopted,
    JobQueued,
    RecipeLearned,
    Start,
    Stop,
)
from hocket.model.spec import JobSpec
from hocket.model.usage import FairShare
from hocket.scheduler.core.attempts import stop_proposals, tasks
from hocket.scheduler.core.attempts.briefing import briefing
from hocket.scheduler.core.attempts.validator import carry_out
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers import operations, presence
from hocket.scheduler.core.state.commands import Bootstrap, Decided, Entry, Reported
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.job_facts import introduce
from hocket.scheduler.core.state.ledger import Account, Ledger, Spent
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State
from hocket.sim.playback import BadDecision

FINISHED = Exit("exited", 0)


class Scheduler:
    """The state machine numbers its jobs. A workload names them, and so do facts and decisions."""

    def __init__(self, cluster: Cluster, fair_share: FairShare) -> None:
        self.state = state = State(Ledger(fair_share=fair_share))
        self._ids: dict[str, str] = {}  # by name
        self._requests: dict[str, Request] = {}  # by id
        operations.bootstrap(state, Bootstrap(cluster))
        for server in range(cluster.servers):
            presence.report(state, Reported(server, 0, Status("boot", "", "simulated", 1)))
        state.changes.facts.clear()  # a planner takes every server to be usable

    def advance(self, now_s: float) -> None:
        ledger, untold = self.state.ledger, self.state.changes.facts
        entry = Entry(ledger.epoch, ledger.position + 1, 0, now_s, (), now_s)
        apply(self.state, entry).facts[:0] = untold

    def submit(self, request: Request) -> None:
        state, user = self.state, request.user
        job_id = self._ids[request.name] = str(len(self._ids) + 1)
        self._requests[job_id] = request
        spec = JobSpec(("simulated",), request.accelerators, tenant=request.tenant)
        if request.stoppable:
            spec = replace(spec, stoppable=True, checkpoint="/simulated")
        state.ledger.accounts.setdefault(user, Account()).spent.setdefault(spec.tenant, Spent())
        job = Job(job_id, user, job_id, spec, 0, request.submit_s, request.timing)
        state.changes.facts += introduce(state.put_job(job), state.ledger)

    def carry_out(self, decision: Decision) -> None:
        state, own = self.state, decision
        if not isinstance(own, RecipeLearned):
            own = replace(own, job=self._ids.get(own.job, ""))
        untold = len(state.changes.facts)
        carry_out(state, Decided(state.ledger.generation, own))
        if isinstance(decision, Start):
            if not (placed := self._tasks(decision.job)):
                raise BadDecision(f"{decision.job} cannot have the slots of {decision.placement}")
            for task in placed:
                tasks.started(state, task)
        elif isinstance(decision, Stop):
            if not (proposal := state.jobs[self._ids[decision.job]].latest.proposal):
                raise BadDecision(f"{decision.job} may not be stopped")
            for task in self._tasks(decision.job):
                answer = TaskStatus(task.job, task.attempt, answered_stop=proposal.number)
                stop_proposals.note_report(state, task, answer)
        # These only confirm the decision. A step later, they would wake the planner for nothing.
        del state.changes.facts[untold:]

    def finished(self, name: str) -> None:
        for task in self._tasks(name):
            tasks.gone(self.state, task, FINISHED)

    def saved(self, name: str, looped_s: float) -> None:
        end = replace(FINISHED, save="in_time", checkpoint_changed=True, ran_s=looped_s)
        for task in self._tasks(name):
            tasks.gone(self.state, task, end)

    def news(self) -> list[Fact]:
        """What the planner has not been told yet."""
        facts, self.state.changes.facts = self.state.changes.facts, []
        return list(map(self._named, facts))

    def briefing(self) -> Iterator[Fact]:
        """All that a new planner is told, in place of the news."""
        self.state.changes.facts.clear()
        return map(self._named, briefing(self.state))

    def _tasks(self, name: str) -> list[Task]:
        job = self.state.jobs[self._ids[name]]
        servers = (self.state.servers[number] for number in job.placement.servers)
        return [task for server in servers if (task := server.task_of(job.id))]

    def _named(self, fact: Fact) -> Fact:
        if isinstance(fact, JobQueued | JobAdopted):
            now = fact.request
            asked = self._requests[now.name]
            request = replace(
                asked, stoppable=now.stoppable, ran_s=now.ran_s, stops=now.stops, avoid=now.avoid
            )
            return replace(fact, request=request)
        job = getattr(fact, "job", None)
        return replace(fact, job=self._requests[job].name) if job else fact

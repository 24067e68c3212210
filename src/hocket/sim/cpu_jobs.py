"""Runs a workload's CPU jobs through the state machine and their own planner, beside its trainings.

They send nothing, so their arrivals, alarms and ends are caught up with between trainings' events.
"""

import heapq
import math
from collections import deque
from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import replace

from hocket.model.planning import Decision, Fact, JobView, ServerView
from hocket.model.resources import ServerSize
from hocket.model.spec import JobSpec
from hocket.planner.cpu.planner import CpuPlanner
from hocket.scheduler.core.attempts import tasks
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Account
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.spent import Spent
from hocket.sim.cpu_load import CpuJob
from hocket.sim.scheduler import FINISHED, KILLED, LOST, Scheduler
from hocket.sim.score import Spread

FIRST_NUMBER = 10**12  # above any training's


class CpuSummary(Struct, frozen=True):
    submitted: int
    succeeded: int
    failed: int  # with their servers
    ran_again: int  # further attempts, for that reason or for a training that needed their place
    wait_s: Spread  # until the first start, or the end of the run


class CpuJobs:
    def __init__(self, jobs: Iterable[CpuJob], scheduler: Scheduler) -> None:
        self._scheduler, self._state = scheduler, scheduler.state
        self._planner = CpuPlanner(self._state.ledger.cluster)
        self._arrivals = deque(jobs)
        self._jobs: dict[str, CpuJob] = {}
        self._started_s: dict[str, float] = {}
        self._ends: list[tuple[float, str, int]] = []  # a heap, with the job and its attempt
        self._for_trainings: list[Fact] = []

    def catch_up(self, now_s: float) -> None:
        while (due_s := self._next_s) < now_s:
            self._scheduler.advance(due_s)
            if self._ends and self._ends[0][0] == due_s:
                _, name, attempt = heapq.heappop(self._ends)
                for task in self._tasks(name) if self._state.jobs[name].attempt == attempt else ():
                    tasks.gone(self._state, task, FINISHED)
            elif self._arrivals and self._arrivals[0].submit_s == due_s:
                self._submit(self._arrivals.popleft())
            self.decide([], due_s)

    def news(self) -> list[Fact]:
        """That for the trainings' planner."""
        self._hear()
        facts, self._for_trainings = self._for_trainings, []
        return facts

    def briefing(self) -> list[Fact]:
        self._hear()
        self._planner, self._for_trainings = CpuPlanner(self._state.ledger.cluster), []
        return [fact for fact in self._scheduler.briefing() if not self._planner.takes(fact)]

    def decide(self, of_trainings: list[Decision], now_s: float) -> None:
        state = self._state
        self._planner.follow(of_trainings, now_s)
        self._hear()
        while self._planner.busy:
            for start in self._planner.decide(now_s):
                self._scheduler.commit(start)
                for task in (own := self._tasks(start.job)):
                    tasks.started(state, task)
                if own:
                    self._started_s.setdefault(start.job, now_s)
                    end_s = now_s + self._jobs[start.job].run_s
                    heapq.heappush(self._ends, (end_s, start.job, own[0].attempt))
            self._hear()

    def summary(self, end_s: float) -> CpuSummary:
        jobs = [self._state.jobs[name] for name in self._jobs]
        return CpuSummary(
            submitted=len(jobs),
            succeeded=sum(job.state == "succeeded" for job in jobs),
            failed=sum(job.state == "failed" for job in jobs),
            ran_again=sum(max(0, job.attempt - 1) for job in jobs),
            wait_s=Spread.of([self._started_s.get(it.id, end_s) - it.submitted_s for it in jobs]),
        )

    @property
    def _next_s(self) -> float:
        arrival_s = self._arrivals[0].submit_s if self._arrivals else math.inf
        return min([arrival_s, *(heap[0][0] for heap in (self._ends, self._state.alarms) if heap)])

    def _submit(self, job: CpuJob) -> None:
        state, name = self._state, str(FIRST_NUMBER + len(self._jobs))
        self._jobs[name] = job
        asks = {field: getattr(job, field) for field in ("cores", "memory_gib", "servers")}
        spec = JobSpec(("simulated",), 0, tenant=job.tenant, restarts=job.restarts, **asks)
        size = ServerSize.of(state.ledger.cluster.pool(None))
        if not size.fits_margin(size.held(job.cores, job.memory_gib or 0.0, 0)):
            spec = replace(spec, restarts=job.restarts or 1)  # as its user would, once refused
        state.ledger.accounts.setdefault(job.user, Account()).spent.setdefault(job.tenant, Spent())
        record = Job(
            name, job.user, name, spec, 0, job.submit_s, False, queued_uptime_s=job.submit_s
        )
        state.put_job(record)

    def _hear(self) -> None:
        """A job ends at once when it is told to, or its server goes silent."""
        while facts := self._scheduler.news():
            for fact in facts:
                if not self._planner.takes(fact):
                    self._for_trainings.append(fact)
                elif isinstance(fact, JobView) and fact.job in self._state.by_state["stopping"]:
                    for task in self._tasks(fact.job):
                        tasks.gone(self._state, task, KILLED)
                servers = fact.servers if isinstance(fact, ServerView) else ()
                for number in filter(self._state.silent.__contains__, servers):
                    for task in self._state.servers[number].tasks:
                        if task.seat:
                            tasks.lost(self._state, task, LOST)

    def _tasks(self, name: str) -> list[Task]:
        servers = (self._state.servers[n] for n in self._state.jobs[name].placement.servers)
        return [task for server in servers if (task := server.task_of(name))]

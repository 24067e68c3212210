"""Jobs that borrow, and the owners that evict them, held to docs/loans.md.

`Checks` sees to it that no process of an evicted attempt overlaps its successor or the owner, and
that no job is ended unless a referee excuses that. This one excuses only borrowers.
"""

import math
from typing import ClassVar

from msgspec.structs import replace

from hocket.model.planning import Stop
from hocket.scheduler.core.state.commands import Decided, MakeWay, MoveJobs, SetBorrowLimit
from tests.scheduler.invariants import Untold
from tests.scheduler.simulation.features import Feature, starts_in


class Loans(Feature):
    fields, commands, actions = ("borrow",), (SetBorrowLimit,), 6
    stage = 10
    apart: ClassVar = {"cpu_jobs": "a job with no accelerators cannot borrow"}

    def __init__(self, stream):
        super().__init__(stream)
        self._evicted = set()  # attempts
        self._evictors = set()  # likewise
        self._untold = Untold()

    def shape(self, spec):
        if not spec.accelerators or spec.reservation or self.chance(0.55):
            return spec
        command = "sleep", str(float(spec.command[1]) + self.random.choice([0, 3, 6]))
        return replace(spec, command=command, borrow=True, grace_s=self.random.choice([0, 2, 4]))

    def act(self):
        if tenants := sorted({job.spec.tenant for job in self.state.placed()}):
            most = self.random.choice([None, None, 16, 48])
            self.stream.propose(SetBorrowLimit(self.random.choice(tenants), most))

    def mend(self):
        return [SetBorrowLimit(tenant, None) for tenant in self.state.ledger.borrow_limits]

    def _left(self, tenant):
        tasks = (task for server in self.state.servers for task in server.tasks)
        specs = ((self.state.jobs[task.job].spec, len(task.slots)) for task in tasks)
        held = sum(slots for spec, slots in specs if spec.borrow and spec.tenant == tenant)
        return self.state.ledger.borrow_limits.get(tenant, math.inf) - held

    def _on(self, placement):
        tasks = (task for n in placement.servers for task in self.state.servers[n].tasks)
        return {task.job for task in tasks if not {*task.slots}.isdisjoint(placement.slots)}

    def before(self, command):
        """Notes the borrowers that this command has a right to evict."""
        state, queued = self.state, self.state.by_state["queued"]
        self._starts = [it for it in starts_in(command) if it.job in queued]
        owners = [it for it in self._starts if not queued[it.job].spec.borrow]
        self._may_go = set().union(*(self._on(it.placement) for it in owners))
        if isinstance(command, MoveJobs):
            self._may_go = {task.job for task in state.servers[command.server].tasks}
        elif isinstance(command, Decided) and isinstance(stop := command.decision, Stop):
            job = state.jobs.get(stop.job)  # the planner may move a borrower for another
            self._may_go = {stop.job} if job and job.spec.borrow else set()
        elif isinstance(command, MakeWay):
            self._may_go = {command.job}
        if command is None:  # the backlog goes on with what a start began
            claims = (it.claim for it in queued.values() if it.claim and it.claim.untold)
            self._may_go |= {job for it in claims for job in self._on(it.placement)}
        self._running = {it.id: it.attempt for it in state.placed() if not it.stop_cause}

    def after(self, command, result):
        state, checks, evicted = self.state, self.checks, set()
        for name in self._may_go & self._running.keys():
            job, attempt = state.jobs[name], (name, self._running[name])
            if job.stop_cause and isinstance(command, Decided) and job.placement.slots:
                assert job.spec.borrow, "loans: a job that does not borrow was evicted"
                evicted.add(attempt)
            if job.stop_cause and job.spec.borrow:
                checks.evicted(attempt)
                self._evicted.add(attempt)
                checks.counts["evictions"] += 1
        self._untold.check(state)
        for start in self._starts:
            self._check_start(state.jobs[start.job], evicted)
        for job in state.by_state["queued"].values():
            if job.claim:
                self._check_claim(job)

    def _check_start(self, job, evicted):
        if evicted:
            assert job.claim or job.is_placed, "loans: borrowers were evicted for nobody"
            self._evictors.add((job.id, job.attempt + bool(job.claim)))
        if job.is_placed and job.spec.borrow:
            assert self._left(job.spec.tenant) >= 0, "loans: a tenant borrowed more than it may"

    def _check_claim(self, job):
        servers, there = job.claim.placement.servers, self._on(job.claim.placement)
        is_whole = all(self.state.servers[number].usable for number in servers)
        assert there or not is_whole, "loans: an owner waits though its borrowers have gone"
        told = replace(job.claim.placement, servers=servers[: len(servers) - job.claim.untold])
        for other in map(self.state.jobs.get, there):
            is_leaving = other.stop_cause or other.id not in self._on(told)
            assert other.spec.borrow and is_leaving, "loans: a claimed slot is not being left"

    def acts_on(self, job):
        return job.spec.borrow or (job.id, job.attempt) in self._evictors

    def allows(self, job, accelerators):
        """A borrower's grace must also fit into the first job's promise."""
        state = self.state
        if not job.spec.borrow:
            return True
        if any(state.jobs[name].standing.latest_start_s for name in state.firsts):
            return False
        if job.spec.tenant not in state.ledger.borrow_limits:
            return True
        held = state.borrowed_by[job.spec.tenant] + accelerators
        return held <= state.ledger.borrow_limits[job.spec.tenant] and not state.quotas_in_doubt

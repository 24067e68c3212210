"""The scheduler's own state machine, run in a simulation with agents that answer at once.

So a simulated job is validated, placed, stopped, queued again, charged and described to a new
planner by the code that a real site runs. Only admission is left out: a workload is taken whole.
"""

import math
from collections.abc import Container

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.messages import FAILED_CHECK, Exit, Status, TaskStatus
from hocket.model.parts import Part
from hocket.model.planning import (
    Decision,
    Fact,
    JobView,
    RecipeLearned,
    SiteView,
    Standing,
    Start,
    Stop,
)
from hocket.model.spec import JobSpec
from hocket.model.usage import FairShare
from hocket.scheduler.core.attempts import (
    backoff,
    expected_ends,
    lifecycle,
    loans,
    rooms,
    save_advice,
    sick_servers,
    stop_proposals,
    tasks,
    transitions,
)
from hocket.scheduler.core.attempts.validator import carry_out, objection, settle_claim
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers import operations, presence
from hocket.scheduler.core.state.commands import (
    Bootstrap,
    Decided,
    Detached,
    Entry,
    Fence,
    LeaveSlowServer,
    PartialRelease,
    Reported,
    SetLink,
    SetQuota,
)
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Account, Ledger
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.core.state.state import Changes, State, Tally
from hocket.scheduler.planning.feed import Feed
from hocket.sim.playback import BadDecision

FINISHED = Exit("exited", 0)
CRASHED = Exit("exited", 1)
KILLED = Exit("exited", 143, cut_short="told")
LOST = Exit("lost")


class Scheduler:
    """The state machine numbers its jobs. A workload names them, and so do facts and decisions."""

    def __init__(self, cluster: Cluster, fair_share: FairShare) -> None:
        self.state = state = State(Ledger(fair_share=fair_share))
        self._ids: dict[str, str] = {}  # by name
        self._requests: dict[str, Request] = {}  # by id
        self._saved_s: dict[str, float] = {}  # likewise, when a borrower's hosts last saw it save
        operations.bootstrap(state, Bootstrap(cluster))
        for server in range(cluster.servers):
            presence.report(state, Reported(server, 0, Status("boot", "", "simulated", 1)))
        self._feed, state.changes = Feed(state), Changes()

    @property
    def next_alarm_s(self) -> float:
        """When the state machine next acts by itself on a training, as at the end of a backoff."""
        jobs, alarms = self.state.jobs, self.state.alarms
        due_s = (at_s for at_s, job in alarms if job in jobs and jobs[job].spec.accelerators)
        return max(min(due_s, default=math.inf), self.state.ledger.uptime_s)

    def advance(self, now_s: float) -> None:
        ledger = self.state.ledger
        self._note_changes()
        apply(self.state, Entry(ledger.epoch, ledger.position + 1, 0, now_s, (), now_s))

    def set_quota(self, tenant: str, accelerators: int) -> None:
        operations.set_quota(self.state, SetQuota(tenant, accelerators))

    def submit(self, request: Request, part: Part | None = None) -> None:
        state, user = self.state, request.user
        job_id = self._ids[request.name] = str(len(self._ids) + 1)
        self._requests[job_id] = request
        spec = JobSpec(("simulated",), request.accelerators, tenant=request.tenant, restarts=1)
        spec = replace(spec, segment=request.segment, part=part)
        if request.borrow:
            spec = replace(spec, borrow=True, grace_s=request.grace_s)
        if fewest := request.min_accelerators:
            spec = replace(
                spec, min_accelerators=fewest, size_step=request.size_step, resizable=True
            )
        if request.stoppable:
            spec = replace(spec, stoppable=True, checkpoint="/simulated")
        state.ledger.accounts.setdefault(user, Account()).spent.setdefault(spec.tenant, Spent())
        recipe = request.recipe or f"job {job_id} alone"
        job = Job(job_id, user, job_id, spec, 0, request.submit_s, request.timing, recipe=recipe)
        state.put_job(job.with_backoff(starts_with=part.count) if part else job)

    def turns_down(self, start: Start) -> bool:
        """Whether jobs keep failing on one of its servers. It then goes back to the planner."""
        state, placement = self.state, start.placement
        job = state.jobs.get(self._ids.get(start.job, ""))
        if not job or objection(state, job, placement):  # `carry_out` refuses those
            return False
        if is_turned_down := backoff.steer_away(state, job, placement):
            self._feed.decided([Standing(job.id)])  # even if its view is the same again by then
        return is_turned_down

    def borrowers_under(self, start: Start) -> list[str]:
        """Those that must leave for a start that is otherwise sound."""
        state, job = self.state, self.state.jobs.get(self._ids.get(start.job, ""))
        if not (job and state.borrowed_by.total()) or objection(state, job, start.placement):
            return []
        return [self._requests[each.id].name for each in loans.in_the_way(state, start.placement)]

    def is_placed(self, name: str) -> bool:
        return self._job(name).is_placed

    def is_evicted(self, name: str) -> bool:
        return self._job(name).latest.order("eviction") is not None

    def is_claiming(self, name: str) -> bool:
        """Whether its start waits for borrowers to leave."""
        return self._job(name).claim is not None

    def launch(self, name: str) -> bool:
        """Starts the job's tasks, if it has been placed or its borrowers have now left."""
        settle_claim(self.state, self._job(name))
        for task in (placed := self._tasks(name) if self._job(name).is_placed else []):
            tasks.started(self.state, task)
        return bool(placed)

    def carry_out(self, decision: Decision) -> None:
        own = decision
        if not isinstance(own, RecipeLearned):
            own = replace(own, job=self._ids.get(own.job, ""))
        if isinstance(own, Start):
            others = (replace(each, job=self._ids[each.job]) for each in own.others)
            own = replace(own, others=tuple(others))
        self.commit(own)
        if not isinstance(decision, Stop) or self.is_evicted(decision.job):
            return
        if not self.accept_stop(decision.job):
            raise BadDecision(f"{decision.job} may not be stopped")

    def commit(self, decision: Decision) -> None:
        """One that names its job by number."""
        carry_out(self.state, Decided(self.state.ledger.generation, decision))
        while self.state.evicting:  # the entries that would follow take no simulated time
            self.state.tally = Tally()
            loans.go_on_evicting(self.state)
        self._feed.decided([decision])

    def save_every_s(self, start: Start) -> float:
        """The advice that this start would come with."""
        job, servers = self._job(start.job), len(start.placement.servers)
        advice = save_advice.advise(self.state, job, servers)
        return advice.every_s if advice else math.inf

    def report_stall(self, name: str, stall_s: float) -> None:
        task = self._tasks(name)[0]
        status = TaskStatus(task.job, task.attempt, save_stall_s=stall_s)
        save_advice.note_report(self.state, task, status)

    def report_expected_run(self, name: str, run_s: float) -> None:
        task = self._tasks(name)[0]
        status = TaskStatus(task.job, task.attempt, expected_run_s=run_s)
        expected_ends.note_report(self.state, task, status)

    def asked_to_stop(self) -> list[str]:
        """The jobs that the state machine itself wants to save and leave."""
        return [self._requests[job_id].name for job_id in sorted(self.state.asked_to_stop)]

    def accept_stop(self, name: str) -> bool:
        """Every task agrees to the job's proposed stop, if it has one."""
        if not (proposal := self._job(name).latest.proposal):
            return False
        for task in self._tasks(name):
            answer = TaskStatus(task.job, task.attempt, answered_stop=proposal.number)
            stop_proposals.note_report(self.state, task, answer)
        return True

    def finished(self, name: str) -> None:
        for task in self._tasks(name):
            tasks.gone(self.state, task, FINISHED)

    def saved(self, name: str, looped_s: float) -> None:
        end = replace(FINISHED, save="in_time", checkpoint_changed=True, ran_s=looped_s)
        for task in self._tasks(name):
            tasks.gone(self.state, task, end)

    def killed(self, name: str) -> None:
        """An evicted job has not saved in its grace."""
        end = replace(KILLED, save="too_late") if self._job(name).spec.stoppable else KILLED
        for task in self._tasks(name):
            tasks.gone(self.state, task, end)

    def note_save(self, name: str, at_s: float) -> None:
        self._saved_s[job_id := self._ids[name]] = at_s
        self._feed.decided([Standing(job_id)])

    def report_health(self, number: int, is_healthy: bool) -> None:
        server = self.state.servers[number]
        agent = server.incarnation if server.fenced is None else f"after {server.incarnation}"
        problem = "" if is_healthy else FAILED_CHECK + "it fails"
        status = Status(
            agent, server.incarnation, "simulated", 1, problem=problem, sick=not is_healthy
        )
        status = replace(status, check=None if is_healthy else "failed")
        presence.report(self.state, Reported(number, 0, status))

    def leave_sick_servers(self) -> None:
        for command in list(sick_servers.sick_to_leave(self.state)):
            sick_servers.leave_sick(self.state, command)

    def report_straggler(self, name: str, number: int, slower_by: float, at_once: bool) -> None:
        job = self._job(name)
        node_rank = job.placement.servers.index(number)
        command = LeaveSlowServer(job.id, job.attempt, node_rank, slower_by, at_once)
        sick_servers.leave_slow(self.state, command)

    def lose_agent(self, number: int) -> None:
        presence.detach(self.state, Detached(0, (number,)))

    def set_link(self, rack: int, spine: int, is_up: bool) -> None:
        cluster = self.state.ledger.cluster
        for link in cluster.uplink(rack, spine), cluster.downlink(rack, spine):
            operations.set_link(self.state, SetLink(link, None if is_up else 0.0))

    def note_looping(self, name: str) -> None:
        if not (job := self._job(name)).latest.looped:
            self.state.put_job(job.with_attempt(looped=True))

    def note_hit(self, name: str) -> None:
        """The job can no longer be stopped. It gets its restart back, so that it never runs out."""
        self.state.put_job(replace(self._job(name), restarts_used=0))
        task = self._tasks(name)[0]
        status = TaskStatus(task.job, task.attempt, objection="it has stopped looping")
        stop_proposals.note_report(self.state, task, status)

    def crash(self, name: str, servers: Container[int]) -> None:
        for task in self._tasks(name):
            if self.state.row_of(task).server in servers:
                tasks.gone(self.state, task, CRASHED)

    def holds_idle_servers_s(self, name: str) -> float:
        """How much longer the watchdog leaves a failed job the servers of its ended tasks."""
        until_s = rooms.awaits_tasks_until_s(self.state, self._job(name))
        return max(0.0, until_s - self.state.ledger.uptime_s)

    def release_partly(self, name: str) -> None:
        job = self._job(name)
        lifecycle.release_partly(self.state, PartialRelease(job.id, job.attempt))

    def end_tasks(self, name: str, lost: Container[int] = ()) -> None:
        """Those on the `lost` servers go first, and the rest are killed.

        A silent server is fenced with its last task, so that no other job ends before its time.
        """
        state = self.state
        for task in self._tasks(name):
            if (number := state.row_of(task).server) in lost:
                server = state.servers[number]
                if server.replica is None and sum(not it.seat for it in server.tasks) == 1:
                    fence = Fence(number, server.incarnation, "it is off", server.silent_since_s)
                    presence.fence(state, fence)
                else:
                    tasks.lost(state, task, LOST)
        for task in self._tasks(name):
            tasks.gone(state, task, KILLED)

    def stop_hung(self, name: str) -> None:
        transitions.stop(self.state, self._job(name), "hang", "it hung")

    def requeue_at_once(self, name: str) -> None:
        """As Slurm does with a failed job: no server or recipe is blamed, and nothing waits."""
        if self._job(name).stop_cause == "eviction":
            self.killed(name)
        elif self._job(name).state == "stopping":
            self.saved(name, looped_s=0.0)
        else:
            self.stop_hung(name)
            self.end_tasks(name)
            backoff.expire(self.state, self._job(name))

    def news(self) -> list[Fact]:
        """What the planner has not been told yet."""
        self._note_changes()
        return list(map(self._named, filter(None, self._feed.take(self.state))))

    def briefing(self) -> list[Fact]:
        """All that a new planner is told, in place of the news."""
        self._feed, self.state.changes = Feed(self.state), Changes()
        return list(map(self._named, filter(None, self._feed.take_over(self.state))))

    def _note_changes(self) -> None:
        self._feed.note(self.state.changes)
        self.state.changes = Changes()

    def _job(self, name: str) -> Job:
        return self.state.jobs[self._ids[name]]

    def _tasks(self, name: str) -> list[Task]:
        job = self._job(name)
        servers = (self.state.servers[number] for number in job.placement.servers)
        return [task for server in servers if (task := server.task_of(job.id))]

    def _named(self, fact: Fact) -> Fact:
        """A CPU job has no name but its number."""
        if isinstance(fact, SiteView):
            names = tuple(self._requests[job].name for job in fact.stale_plans)
            return replace(fact, stale_plans=names)
        if not (isinstance(fact, JobView) and (asked := self._requests.get(fact.job))):
            return fact
        request = (now := fact.request) and replace(
            asked.at_size(now.accelerators),
            stoppable=now.stoppable,
            ran_s=now.ran_s,
            stops=now.stops,
            avoid=now.avoid,
            is_first_attempt=now.is_first_attempt,
            expected_s=now.expected_s,
        )
        standing = fact.standing and replace(fact.standing, job=asked.name)
        placed = fact.placed and replace(fact.placed, saved_s=self._saved_s.get(fact.job))
        return replace(fact, job=asked.name, request=request, standing=standing, placed=placed)

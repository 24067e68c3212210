"""What moves a job from its placement to its end, along the tables in `transitions`.

An attempt is over only when every task is proven gone: by its agent, by a fence, or by never
leaving `standby`. Nothing here frees a slot, or lets the next attempt begin, for any other reason.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import Done
from hocket.model.batch import Batch
from hocket.model.messages import NOT_CHECKED_YET, Exit
from hocket.model.plan import Plan
from hocket.model.planning import JobGone, TaskLeft, TaskLingers
from hocket.scheduler.core.attempts import (
    backoff,
    bad_servers,
    checkpoints,
    exits,
    format_1,
    holds,
    standby,
)
from hocket.scheduler.core.attempts.transitions import (
    Event,
    ending,
    may_stop,
    move,
    stop,
    stop_to_save,
)
from hocket.scheduler.core.attempts.verdicts import verdict_on
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import (
    AbortGang,
    PartialRelease,
    Refused,
    Requeue,
)
from hocket.scheduler.core.state.job_facts import reintroduce
from hocket.scheduler.core.state.plans import put_plan
from hocket.scheduler.core.state.records import Job, Server, Task
from hocket.scheduler.core.state.state import State

_NOT_FOUND = Exit("lost", detail="its agent came back without it")
_OUTCOMES: dict[Event, str] = {"succeed": "succeeded", "fail": "failed", "cancel": "was cancelled"}


def cancel(state: State, job: Job, reason: str) -> None:
    job = replace(job, cancelled=True, reason=reason)
    state.changes.servers |= state.orphaned_on(job.id)
    if job.is_placed:
        stop(state, job, "cancellation", reason)
    elif job.may_have_run and state.why_it_may_run(job.id):
        holds.hold_cancelled(state, job)
    else:
        state.changes.facts.append(JobGone(job.id, state.ledger.uptime_s, finished=False))
        finish(state, job, "cancel")


def finish_held(state: State, job_ids: Iterable[str]) -> None:
    """Finishes those of these held jobs that are cancelled and now known to run nowhere.

    They are sorted, so that every replica does it in the same order.
    """
    for job in filter(None, map(state.by_state["held"].get, sorted(job_ids))):
        if job.cancelled and not state.why_it_may_run(job.id):
            finish(state, job, "cancel")


def task_started(state: State, number: int, task: Task) -> None:
    if task.standby:  # against its orders, so there is no proof left
        standby.end(state, state.jobs[task.job])
    put_task(state, number, task, replace(task, started=True, standby=""))
    job = state.jobs[task.job]
    job = replace(job, started_tasks=job.started_tasks + 1)
    if job.started_tasks == len(job.peers) or not state.changes.in_any_order:
        job = replace(job, standing=None)  # until then it may be withdrawn
    if job.spec.runs_once:  # see `standby.awaits_its_peers`
        state.changes.servers.add(job.placement.servers[0])
    if job.started_tasks == len(job.peers):  # see `standby.processes_must_wait`
        state.changes.servers.update(job.placement.servers)
    if state.servers[number].connected_s > job.placed_uptime_s:
        job = replace(job, late_launch_s=state.ledger.uptime_s - job.placed_uptime_s)
    if job.state == "starting" and job.started_tasks == len(job.placement.servers):
        job = move(state, job, "run", "is running")
        if job.late_launch_s and not job.partly_released:
            state.changes.facts += reintroduce(job, state.ledger)
    else:
        state.put_job(job)


def task_held(state: State, number: int, job_id: str) -> None:
    if task := state.servers[number].task_of(job_id):
        put_task(state, number, task, replace(task, held=True))
        job = state.jobs[job_id]
        state.put_job(checkpoints.count_tasks(state, job, held=1))


def task_gone(state: State, number: int, task: Task, end: Exit | None, loss: float = 0.0) -> None:
    """There is no `end` if a restore has forgotten it: see `task_not_found`."""
    put_task(state, number, task, None)
    job = state.jobs[task.job]
    if job.partly_released:
        state.changes.facts.append(TaskLeft(number))
        job = _stop_billing(state, job, tasks=1)
    job = checkpoints.count_tasks(state, job, held=-task.held, gone=1)
    job = replace(job, loss=loss or job.loss)
    if job.spec.runs_once and task.node_rank == 0:  # the others are told to end
        state.changes.servers.update(job.placement.servers)
    job = _judge(state, job, task, end) if end else job
    if job.gone_tasks < len(job.placement.servers):
        state.put_job(job)
        return
    if job.forgotten_task is not None:
        if job.stop_cause == "time_limit" and not checkpoints.is_under_way(job):
            job = replace(job, stop_cause=None)  # the others may only have been waiting for it
        job = _judge(state, job, replace(task, node_rank=job.forgotten_task), _NOT_FOUND)
    _end_attempt(state, job)


def _judge(state: State, job: Job, task: Task, end: Exit) -> Job:
    if state.changes.of_format_1:
        job, verdict = format_1.judge(state, job, task, end), format_1.verdict_on(end)
    else:
        verdict = verdict_on(job, end)
        job = exits.judge(state, exits.note_lost_output(state, job, task, end), task, end, verdict)
    if checkpoints.is_under_way(job):
        number = job.placement.servers[task.node_rank]
        return checkpoints.task_left(state, job, number, end, verdict)
    return checkpoints.task_left_early(job, end, verdict) if job.spec.requeue_at_limit else job


def task_not_found(state: State, number: int, task: Task, was_unheard: bool) -> None:
    """Its server's new agent knows nothing of it.

    So it is if the task ended between a backup and its restore, and the others may then be saving
    or finishing. They are left alone, and it counts as lost only once they have all gone.
    """
    job = state.jobs[task.job]
    may_go_on = job.state == "running" and len(job.peers) > 1 and not job.spec.runs_once
    if not (was_unheard and may_go_on) or state.changes.before_format_4:
        task_lost(state, number, task, _NOT_FOUND)
        return
    name = state.server_name(number)
    event = f"cannot succeed, since a restore forgot how task {task.node_rank} on {name} ended"
    is_first = job.forgotten_task is None
    state.put_job(replace(job, forgotten_task=task.node_rank), event if is_first else None)
    task_lost(state, number, task, None)


def task_lost(state: State, number: int, task: Task, end: Exit | None) -> None:
    """Its server has been rebooted or fenced, which harms no job that was still on standby."""
    if task.standby:
        _withdraw(state, state.jobs[task.job], f"{state.server_name(number)} went down")
    else:
        job = state.jobs[task.job]
        state.put_job(replace(job, lost_peers=(*job.lost_peers, task.node_rank)))
        state.changes.servers.update(job.placement.servers)
        task_gone(state, number, task, end)


def abort_gang(state: State, command: AbortGang) -> None:
    job = state.jobs.get(command.job)
    obstacle = format_1.launch_obstacle if state.changes.of_format_1 else launch_obstacle
    if job and job.state == "stopping" and state.changes.before_format_4:
        return
    if job and job.attempt == command.attempt and (reason := obstacle(state, job)):
        if standby.is_on_standby(state, job):
            _withdraw(state, job, reason)
        else:
            has_failed = job.started_tasks and not command.awaits_exits
            stop(state, job, "failure" if has_failed else "withdrawal", reason)


def _withdraw(state: State, job: Job, reason: str) -> None:
    """Ends an attempt that is on standby at once, since no agent has anything to stop."""
    stop(state, job, "withdrawal", reason)
    for number, task in list(standby.tasks_of(state, job)):
        task_gone(state, number, task, Exit("unstarted"))


def launch_obstacle(state: State, job: Job) -> str | None:
    """Why a starting job should be given up, if it should.

    Once any task may have begun, that could fail the job. So it then waits for an agent that is
    away or has only just come back, as a running job does. Until then it need not, even to stop.
    """
    is_unbegun = job.state == "stopping" and standby.is_on_standby(state, job)
    for number in job.placement.servers if job.state == "starting" or is_unbegun else ():
        server = state.servers[number]
        if server.replica is not None and not server.problem:
            continue
        if (task := server.task_of(job.id)) is None or task.started:
            continue
        if server.replica is None:
            if task.standby:
                return f"{state.server_name(number)} went silent before any task had started"
        elif task.standby or len(job.peers) == 1 or not _is_coming_back(server):
            return f"{state.server_name(number)} could not start its task ({server.problem})"
    return None


def _is_coming_back(server: Server) -> bool:
    return server.incomplete or server.problem == NOT_CHECKED_YET


def release_partly(state: State, command: PartialRelease) -> None:
    if command.job not in state.partly_gone or state.jobs[command.job].attempt != command.attempt:
        return
    job = replace(state.jobs[command.job], partly_released=True)
    job = state.put_job(_stop_billing(state, job, job.gone_tasks))
    if job.plan.turns:  # the planner forgets the job, so nobody would update or end its turns
        put_plan(state, job, Plan(pins=job.plan.pins))
    state.changes.facts += [_gone(state, job), *lingering(state, job)]


def _gone(state: State, job: Job) -> JobGone:
    return JobGone(job.id, state.ledger.uptime_s, finished=job.stop_cause is None)


def lingering(state: State, job: Job) -> list[TaskLingers]:
    held = (number for number in job.placement.servers if state.servers[number].task_of(job.id))
    killed_s = job.request.killed_s(job.launched_uptime_s)
    return [TaskLingers(number, job.spec.tenant, killed_s) for number in held]


def put_task(state: State, number: int, old: Task, new: Task | None) -> None:
    server = state.servers[number]
    tasks = (new if task.job == old.job else task for task in server.tasks)
    state.put_server(number, replace(server, tasks=tuple(filter(None, tasks))))


def requeue(state: State, command: Requeue) -> Done:
    job = elements.shown(state, command.job)
    if job.spec.batch and not job.spec.stoppable:
        return _run_again(state, job, job.spec.batch, command.by)
    if not job.is_stoppable:
        why = (
            "it comes from a backup" if job.spec.stoppable else "it was not submitted as stoppable"
        )
        raise Refused("conflict", f"job {job.id} cannot be requeued, because {why}")
    if job.state != "running" or job.gone_tasks:
        doing = "ending" if job.state == "running" else job.state
        raise Refused("conflict", f"job {job.id} is {doing}, and only a running job can save")
    stop_to_save(state, job, f"{command.by} requeued it")
    return Done(f"Job {job.id} is told to save, and will then be queued again.")


def _run_again(state: State, job: Job, batch: Batch, by: str) -> Done:
    """Slurm's requeue. The script has saved what it needs to, and gets only its grace period."""
    if not batch.requeue:
        raise Refused("conflict", f"job {job.id} was submitted with --no-requeue")
    was_refused = state.changes.of_format_1 and job.stop_cause == "checkpoint"
    if was_refused or not (job.is_placed and may_stop(job, "requeue")):
        raise Refused(
            "conflict", f"job {job.id} {words.in_state(job.state)}, and so cannot be requeued"
        )
    stop(state, job, "requeue", f"{by} requeued it")
    return Done(f"Job {job.id} is being stopped, and will then be queued with a new time limit.")


def _end_attempt(state: State, job: Job) -> None:
    _charge(state, job)
    job = replace(job, command_finished=False, left_steps=False, awaits_cause=False)
    job = replace(job, early_outcome="finished", lost_peers=(), forgotten_task=None)
    if job.suspect is not None:  # only now is it known that no other server had died first
        bad_servers.blame(state, job, job.suspect)
        job = replace(job, suspect=None)
    job = replace(job, peers=(), standing=job.standing if job.stop_cause == "withdrawal" else None)
    if checkpoints.is_under_way(job):
        job = checkpoints.conclude(state, job)
    if (end := ending(state, job)) == "succeed":
        job = replace(job, stop_cause=None, reason="", exit_code=0)
    bad_servers.acquit(state, job)
    state.changes.facts.append(_gone(state, job))
    state.changes.ended.append(job.id)
    match end:
        case "succeed" | "fail" | "cancel":
            finish(state, job, end)
        case "hold":
            holds.hold(state, job, "restore")
        case "hold_cancelled":
            holds.hold_cancelled(state, job)
        case "restart":
            job = replace(job, restarts_used=job.restarts_used + 1, limit_used_s=0.0)
            number = f"{job.restarts_used} of {job.spec.restarts}"
            _requeue(state, backoff.before_restart(state, job), f"is queued for restart {number}")
        case "renew":
            job = replace(job, queued_uptime_s=state.ledger.uptime_s, ran_s=0.0, limit_used_s=0.0)
            if job.stop_cause == "requeue":  # or a script could go round as fast as the log
                job = backoff.before_restart(state, job)
            _requeue(state, job, "is queued again, with a new time limit")
        case "requeue":
            _requeue(state, job, "is queued again")


def _requeue(state: State, job: Job, sentence: str) -> None:
    if job.restored:
        holds.hold(state, job, "restore")
    elif job.is_element and elements.array_of(state, job).state == "held":
        holds.hold(state, job, None)
    else:
        holds.enqueue(state, backoff.renew_avoidance(state, job), "requeue", sentence)


def finish(state: State, job: Job, event: Event) -> None:
    job = replace(job, plan=Plan(job.plan.turns), room=(), standing=None, backoff_until_s=0.0)
    job = replace(job, finished_s=state.ledger.at_s, finished_uptime_s=state.ledger.uptime_s)
    move(state, replace(job, holds=(), awaits=()), event, _OUTCOMES[event])


def _stop_billing(state: State, job: Job, tasks: int) -> Job:
    taken = job.accelerators_of(tasks) * (state.ledger.uptime_s - job.placed_uptime_s)
    return replace(job, freed_accelerator_s=job.freed_accelerator_s + taken)


def _charge(state: State, job: Job) -> None:
    spent = state.ledger.accounts[job.user].spent
    accelerator_s = job.accelerator_s(state.ledger.uptime_s)
    spent[job.spec.tenant] = spent[job.spec.tenant].charged(accelerator_s, job.loss)

"""What moves a job from its placement to its end, along the tables in `transitions`.

An attempt is over only when every task is proven gone, by its agent or by a fence. Nothing here
frees a slot, or lets the next attempt begin, for any other reason.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from hocket.model.api import Done
from hocket.model.messages import RELEASED_ATTEMPTS, Exit, TaskStatus
from hocket.model.plan import Plan
from hocket.model.planning import JobGone, JobStopping, TaskLeft, TaskLingers
from hocket.scheduler.core import backoff, bad_servers, checkpoints
from hocket.scheduler.core.commands import (
    AbortGang,
    Cancel,
    PartialRelease,
    Refused,
    Release,
    Requeue,
)
from hocket.scheduler.core.job_facts import introduce
from hocket.scheduler.core.plans import put_plan, without_plan
from hocket.scheduler.core.records import Job, StopCause, Task
from hocket.scheduler.core.state import State
from hocket.scheduler.core.transitions import SEQUELS, Event, move

_OUTCOMES: dict[Event, str] = {"succeed": "succeeded", "fail": "failed", "cancel": "was cancelled"}


def cancel(state: State, command: Cancel) -> None:
    job = state.job(command.job)
    if job.is_finished or job.cancelled:
        return
    reason = f"{command.by} cancelled it"
    job = replace(job, cancelled=True, reason=reason)
    state.changes.servers |= state.astray_on(job.id)
    if job.is_placed:
        stop(state, job, "cancellation", reason)
    elif job.state == "held" and (doubt := _doubt(state, job)):
        _hold_cancelled(state, job, doubt)
    else:
        state.changes.facts.append(JobGone(job.id, state.ledger.at_s, finished=False))
        _finish(state, job, "cancel")


def release(state: State, command: Release) -> Done:
    job = state.job(command.job)
    if job.state != "held":
        raise Refused("conflict", f"job {job.id} is {job.state}, not held")
    if job.released_to is not None:
        advice = "cancel it, and submit it anew if it should run again"
        raise Refused(
            "conflict", f"job {job.id} is held, because {_why_held(state, job)}; {advice}"
        )
    if doubt := _doubt(state, job):
        raise Refused("conflict", f"job {job.id} cannot be released yet, because {doubt}")
    beyond_any_that_ran = max(job.attempt, RELEASED_ATTEMPTS, 1000 * state.ledger.restored_s)
    job = replace(job, restored=False, attempt=beyond_any_that_ran, restarts_used=job.spec.restarts)
    _queue(state, job, "release", f"was released by {command.by}")
    return Done(f"Job {job.id} is queued.")


def note_released(state: State, number: int, begun: Iterable[TaskStatus]) -> None:
    """A server says which released jobs it has begun. A restore may have forgotten those runs."""
    for task in begun:
        job = state.jobs.get(task.job)
        if job and not job.is_finished and task.attempt > job.attempt:
            job = replace(job, released_to=number)
            waits = job.state == "held" and not job.cancelled
            state.put_job(replace(job, reason=_why_held(state, job)) if waits else job)


def _why_held(state: State, job: Job) -> str:
    if job.released_to is None:
        return "it may have run since the backup that was restored"
    server = state.server_name(job.released_to)
    return f"it was released after an earlier restore, and started on {server}"


def finish_held(state: State, job_ids: Iterable[str]) -> None:
    """In an order that does not depend on whether the state came from a snapshot."""
    for job in filter(None, map(state.by_state["held"].get, sorted(job_ids))):
        if job.cancelled and not _doubt(state, job):
            _finish(state, job, "cancel")


def _doubt(state: State, job: Job) -> str | None:
    """Why an attempt that a restore has forgotten may still be running."""
    if servers := state.astray_on(job.id):
        return f"it still runs on {state.server_name(min(servers))}"
    if state.unheard:
        name = state.server_name(min(state.unheard))
        return (
            f"it may be running on {name}, which has not reported or been fenced since the restore"
        )
    return None


def task_started(state: State, number: int, task: Task) -> None:
    put_task(state, number, task, replace(task, started=True))
    job = state.jobs[task.job]
    job = replace(job, started_tasks=job.started_tasks + 1, standing=None)
    if job.state == "starting" and job.started_tasks == len(job.placement.servers):
        move(state, job, "run", "is running")
    else:
        state.put_job(job)


def task_gone(state: State, number: int, task: Task, end: Exit, loss: float = 0.0) -> None:
    put_task(state, number, task, None)
    job = state.jobs[task.job]
    if job.partly_released:
        state.changes.facts.append(TaskLeft(number))
        job = _stop_billing(state, job, tasks=1)
    job = replace(job, gone_tasks=job.gone_tasks + 1, loss=loss or job.loss)
    job = _judge_exit(state, job, task, end)
    if checkpoints.is_under_way(job):
        job = checkpoints.task_left(state, job, number, end)
    if job.gone_tasks < len(job.placement.servers):
        state.put_job(job)
    else:
        _end_attempt(state, job)


def _judge_exit(state: State, job: Job, task: Task, end: Exit) -> Job:
    """Stops the job, or changes the cause of its stop, if this task's exit calls for that."""
    number = job.placement.servers[task.node_rank]
    failure = _failure(task, state.server_name(number), end)
    if end.cause == "time_limit" and _yields_to_time_limit(job):
        return _stop_at_time_limit(state, replace(job, exit_code=end.code), failure)
    if job.stop_cause == "withdrawal" and end.cause != "unstarted":
        return stop(state, job, "failure", f"{job.reason}, and task {task.node_rank} may have run")
    if end.cause == "lost" and _blames_a_healthy_peer(state, job, number):
        job = backoff.avoiding(replace(job, exit_code=None, avoid=job.avoid[:-1]), number)
        return stop(state, job, "failure", f"{failure}, which may be why {job.reason}")
    if job.stop_cause or end.is_success:
        return job
    if end.cause == "unstarted" and len(job.placement.servers) == 1:
        return stop(state, job, "withdrawal", failure)
    if end.save:
        return stop_to_save(state, job, "it was told to save after the backup that was restored")
    if end.cause == "exited" and (silent := _silent_peer(state, job)) is not None:
        reason = f"{state.server_name(silent)} went silent, and then {failure}"
        return stop(
            state, backoff.avoiding(replace(job, exit_code=end.code), silent), "failure", reason
        )
    job = backoff.avoiding(replace(job, exit_code=end.code), number)
    job = stop(state, job, "failure", failure)
    if end.cause != "lost":
        bad_servers.blame(state, job, number)
    return job


def _silent_peer(state: State, job: Job) -> int | None:
    """When a server dies, the job's processes on the healthy ones fail for want of it."""
    holding = (n for n in job.placement.servers if state.servers[n].task_of(job.id))
    return next((n for n in holding if state.servers[n].replica is None), None)


def _blames_a_healthy_peer(state: State, job: Job, lost: int) -> bool:
    """The exit of a healthy peer may be reported before anyone notices that a server is dead."""
    if job.stop_cause != "failure" or job.exit_code is None or not job.avoid:
        return False
    blamed = job.avoid[-1]
    return blamed != lost and state.servers[blamed].replica is not None


def _stop_at_time_limit(state: State, job: Job, reason: str) -> Job:
    if not job.spec.requeue_at_limit or checkpoints.is_under_way(job):
        return stop(state, job, "time_limit", reason)
    job = stop(state, checkpoints.begin_at_time_limit(state, job), "time_limit", reason)
    due_s = job.placed_uptime_s + (job.time_left_s or 0.0)
    return replace(job, stopped_uptime_s=min(job.stopped_uptime_s, due_s))


def _yields_to_time_limit(job: Job) -> bool:
    """A task that reaches its limit has its grace, in which its peers may crash for want of it."""
    died_of_it = job.stop_cause == "failure" and job.lasted_s >= (job.time_left_s or 0)
    return died_of_it or job.stop_cause in (None, "checkpoint")


def abort_gang(state: State, command: AbortGang) -> None:
    job = state.jobs.get(command.job)
    if job and job.attempt == command.attempt and (reason := launch_obstacle(state, job)):
        stop(state, job, "failure" if job.started_tasks else "withdrawal", reason)


def launch_obstacle(state: State, job: Job) -> str | None:
    """A server that cannot start its task, or a silent one that keeps started tasks waiting."""
    for number in job.placement.servers if job.state == "starting" else ():
        server = state.servers[number]
        if server.replica is not None and not server.problem:
            continue
        if (task := server.task_of(job.id)) is None or task.started:
            continue
        if server.replica is not None:
            return f"{state.server_name(number)} could not start its task ({server.problem})"
        if job.started_tasks:
            return f"{state.server_name(number)} went silent before its task was seen to start"
    return None


def release_partly(state: State, command: PartialRelease) -> None:
    if command.job not in state.partly_gone or state.jobs[command.job].attempt != command.attempt:
        return
    job = replace(state.jobs[command.job], partly_released=True)
    job = state.put_job(_stop_billing(state, job, job.gone_tasks))
    if job.plan.turns:  # which no planner would keep up, or take away
        put_plan(state, job, Plan(pins=job.plan.pins))
    state.changes.facts += [_gone(state, job), *lingering(state, job)]


def _gone(state: State, job: Job) -> JobGone:
    return JobGone(job.id, state.ledger.at_s, finished=job.stop_cause is None)


def lingering(state: State, job: Job) -> list[TaskLingers]:
    held = (number for number in job.placement.servers if state.servers[number].task_of(job.id))
    return [TaskLingers(number, job.spec.tenant) for number in held]


def put_task(state: State, number: int, old: Task, new: Task | None) -> None:
    server = state.servers[number]
    tasks = (new if task.job == old.job else task for task in server.tasks)
    state.put_server(number, replace(server, tasks=tuple(filter(None, tasks))))


def _failure(task: Task, server_name: str, end: Exit) -> str:
    if end.cause == "exited" and end.detail:
        return f"{end.detail} on {server_name}"
    if end.cause == "time_limit":
        return end.detail or "it reached its time limit"
    who = f"task {task.node_rank} on {server_name}"
    what = {
        "exited": f"{who} exited with code {end.code}",
        "spawn_failed": f"{who} could not be started",
        "unstarted": f"{who} was not started",
        "lost": f"{who} was lost",
    }[end.cause]
    return f"{what} ({end.detail})" if end.detail else what


def stop(state: State, job: Job, cause: StopCause, reason: str) -> Job:
    """Tell the agents to end this attempt. The cause decides what follows it."""
    state.changes.servers.update(job.placement.servers)
    if job.state != "stopping":
        job = replace(job, stopped_uptime_s=state.ledger.uptime_s)
        if not job.partly_released:
            state.changes.facts.append(
                JobStopping(job.id, state.ledger.at_s, cause == "checkpoint")
            )
    job = replace(job, stop_cause=cause, reason=reason)
    doing = "is told to save a checkpoint" if cause == "checkpoint" else "is stopping"
    return move(state, job, "stop", f"{doing}, because {reason}")


def stop_to_save(state: State, job: Job, reason: str) -> Job:
    return stop(state, checkpoints.begin(state, job, reason), "checkpoint", reason)


def requeue(state: State, command: Requeue) -> Done:
    job = state.job(command.job)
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


def _end_attempt(state: State, job: Job) -> None:
    _charge(state, job)
    job = replace(job, peers=(), standing=job.standing if job.stop_cause == "withdrawal" else None)
    if checkpoints.is_under_way(job):
        job = checkpoints.conclude(state, job)
    if job.stop_cause == "checkpoint" and job.stops[-1].outcome == "finished":
        job = replace(job, stop_cause=None, reason="")
    bad_servers.acquit(state, job)
    state.changes.facts.append(_gone(state, job))
    state.changes.ended.append(job.id)
    sequel = job.stop_cause and SEQUELS[job.stop_cause]
    if sequel is None:
        _finish(state, replace(job, exit_code=0), "succeed")
    elif sequel == "cancel" and _may_have_run_again(job) and (doubt := _doubt(state, job)):
        _hold_cancelled(state, job, doubt)
    elif sequel == "cancel":
        _finish(state, job, "cancel")
    elif checkpoints.is_requeued_at_limit(job):
        job = replace(job, requeued_s=state.ledger.at_s, ran_s=0.0, limit_used_s=0.0)
        _requeue(state, job, "is queued again, with a new time limit")
    elif sequel == "restart" and job.has_restarts_left:
        job = replace(job, restarts_used=job.restarts_used + 1, limit_used_s=0.0)
        number = f"{job.restarts_used} of {job.spec.restarts}"
        _requeue(state, backoff.before_restart(state, job), f"is queued for restart {number}")
    elif sequel == "restart" and _may_have_run_again(job):
        hold(state, job)
    elif sequel in ("fail", "restart"):
        _finish(state, job, "fail")
    else:
        _requeue(state, job, "is queued again")


def _requeue(state: State, job: Job, sentence: str) -> None:
    if job.restored:
        hold(state, job)
    else:
        _queue(state, backoff.renew_avoidance(state, job), "requeue", sentence)


def _may_have_run_again(job: Job) -> bool:
    """In an attempt that a restore has forgotten: after a failure, a stop or a withdrawal."""
    return job.restored and (job.has_restarts_left or job.spec.stoppable or not job.started_tasks)


def hold(state: State, job: Job) -> None:
    job = replace(without_plan(job), reason=_why_held(state, job), room=(), backoff_until_s=0.0)
    move(state, job, "hold", f"is held, because {job.reason}")


def _hold_cancelled(state: State, job: Job, doubt: str) -> None:
    move(state, without_plan(job), "hold", f"is cancelled, but held for now, because {doubt}")


def _queue(state: State, job: Job, event: Event, sentence: str) -> None:
    job = move(state, replace(without_plan(job), reason=""), event, sentence)
    state.changes.facts += introduce(job, state.ledger)


def _finish(state: State, job: Job, event: Event) -> None:
    job = replace(job, plan=Plan(job.plan.turns), room=(), standing=None, backoff_until_s=0.0)
    job = replace(job, finished_s=state.ledger.at_s, finished_uptime_s=state.ledger.uptime_s)
    move(state, job, event, _OUTCOMES[event])


def _stop_billing(state: State, job: Job, tasks: int) -> Job:
    taken = tasks * len(job.placement.slots) * (state.ledger.uptime_s - job.placed_uptime_s)
    return replace(job, freed_accelerator_s=job.freed_accelerator_s + taken)


def _charge(state: State, job: Job) -> None:
    spent = state.ledger.accounts[job.user].spent
    accelerator_s = job.accelerator_s(state.ledger.uptime_s)
    spent[job.spec.tenant] = spent[job.spec.tenant].charged(accelerator_s, job.loss)

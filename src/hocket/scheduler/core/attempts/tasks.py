"""What happens to one task: it starts, is held, or is gone. Each changes its row, and no other.

A task is gone only on proof: by its agent, by a fence, or by never leaving `standby`. Nothing frees
a slot for any other reason.
"""

from bisect import insort

from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.model.planning import CpuTaskGone, StopCalledOff, TaskLeft
from hocket.model.use import Consumed
from hocket.scheduler.core.attempts import lifecycle, orders, outages
from hocket.scheduler.core.attempts.transitions import judge, move, stop
from hocket.scheduler.core.state.attempt import NO_OUTCOME, Silence
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.job_facts import reintroduce
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State

SHORT_LOGS_KEPT = 64
UNSEEN_STEPS_KEPT = 4
LEAST_UNSEEN_S = 2.0  # less is not worth an entry of its own
DRIFT_S = 0.01  # dates and uptimes may differ by so much with no outage

_NOT_FOUND = Exit("lost", detail="its agent came back without it")


def started(state: State, task: Task) -> None:
    job = unwithdrawn(state, state.jobs[task.job])
    job = job.with_row(task.node_rank, phase="running", started=True)
    job = job.with_attempt(begun_by_s=date_of_news_s(state))
    attempt = job.latest
    if attempt.standby:  # it began against its orders, so there is no proof left
        job = job.with_attempt(standby=False)
    if state.servers[attempt.rows[task.node_rank].server].connected_s > attempt.placed_uptime_s:
        job = job.with_attempt(late_launch_s=state.ledger.uptime_s - attempt.placed_uptime_s)
    if job.spec.runs_once:  # see `standby.awaits_its_peers`
        state.changes.servers.add(attempt.rows[0].server)
    if attempt.all_started:
        job = replace(job, standing=None)  # until then it may be withdrawn
        job = job.with_attempt(early_outage_s=outage_s(state, job))
    if job.state == "starting" and attempt.all_started:
        job = move(state, outages.note_running(state, job), "run", "is running")
        if job.latest.late_launch_s and not attempt.partly_released:
            state.changes.facts += reintroduce(job, state.ledger)
    else:
        orders.put_job(state, job)


def date_of_news_s(state: State) -> float:
    return state.ledger.at_s


def outage_s(state: State, job: Job) -> float:
    """For how long the uptime has stood still since it was placed, going by the dates."""
    ledger, attempt = state.ledger, job.latest
    lag_s = ledger.at_s - attempt.placed_s - (ledger.uptime_s - attempt.placed_uptime_s)
    return lag_s if lag_s >= LEAST_UNSEEN_S else 0.0


def unwithdrawn(state: State, job: Job) -> Job:
    """Its only server has recovered, and started it before it heard of the withdrawal."""
    if not orders.orders_of(job).unless_begun:
        return job
    state.changes.facts.append(StopCalledOff(job.id))
    job = job.with_attempt(orders=(), outcome=NO_OUTCOME, stopped_uptime_s=0.0)
    return move(state, replace(job, reason=""), "resume", "had been started after all")


def looped(state: State, task: Task, ungated: bool) -> None:
    job = state.jobs[task.job]
    startup_s = max(1.0, state.ledger.uptime_s - job.latest.placed_uptime_s)
    job = job.with_attempt(looped=True, ungated=ungated, startup_s=startup_s)
    state.put_job(outages.end(state, job))


def newly_unseen_s(state: State, task: Task, age_s: float) -> float:
    """How much longer it has run than the log knows, since the uptime leaves out some outages.

    An agent is believed only as far as the dates agree, so neither alone can invent usage.
    """
    ledger, attempt = state.ledger, state.jobs[task.job].latest
    more_s = min(age_s, ledger.at_s - attempt.placed_s) - attempt.held_s(ledger.uptime_s)
    return more_s if more_s >= DRIFT_S else 0.0


def newly_vouched_s(state: State, task: Task, age_s: float) -> float:
    """How much more it has run of the outages that the uptime counts. With no age, all of them."""
    ledger, attempt = state.ledger, state.jobs[task.job].latest
    more_s = ledger.outages_s - attempt.vouched_s
    if age_s or not state.row_of(task).started:
        more_s = min(more_s, age_s - attempt.billed_s(ledger.billing_s))
    return more_s if more_s >= DRIFT_S else 0.0


def _add_to_its_share(state: State, job: Job, more_s: float) -> None:
    held = job.held_accelerators or job.held_cores
    state.ledger.fair_share.add(state.holder_of(job), held * more_s)


def aged(state: State, task: Task, age_s: float) -> None:
    if more_s := newly_vouched_s(state, task, age_s):
        _add_to_its_share(state, job := state.jobs[task.job], more_s)
        state.put_job(job.with_attempt(vouched_s=job.latest.vouched_s + more_s))
    if more_s := newly_unseen_s(state, task, age_s):
        _add_to_its_share(state, job := state.jobs[task.job], more_s)
        attempt, unseen_s = job.latest, job.latest.unseen_s + more_s
        waited_s = attempt.early_outage_s * (attempt.width > 1)  # a shim's age includes that
        run_s = max(0.0, unseen_s - waited_s) * attempt.all_started
        if run_s - attempt.unseen_run_s >= LEAST_UNSEEN_S:
            steps = (*attempt.unseen_steps, (state.ledger.uptime_s, attempt.unseen_run_s))
            job = job.with_attempt(unseen_steps=steps[-UNSEEN_STEPS_KEPT:])
        state.put_job(job.with_attempt(unseen_s=unseen_s, unseen_run_s=run_s))


def held(state: State, task: Task) -> None:
    job = state.jobs[task.job].with_row(task.node_rank, phase="held")
    orders.put_job(state, judge(state, job) if job.latest.proposal else job)


def gone(
    state: State,
    task: Task,
    end: Exit,
    loss: float = 0.0,
    consumed: Consumed | None = None,
    age_s: float = 0.0,
) -> None:
    job, number = state.jobs[task.job], state.row_of(task).server
    server = state.servers[number]
    others = tuple(other for other in server.tasks if other.job != task.job)
    state.put_server(number, replace(server, tasks=others))
    if job.latest.partly_released:
        state.changes.facts.append(TaskLeft(number))
        job = lifecycle.stop_billing(state, job, tasks=1)
    now_s, silence = state.ledger.uptime_s, _silence(state, job, number)
    job = job.with_row(task.node_rank, phase="gone", exit=end, gone_s=now_s, silence=silence)
    if end.unhealthy or server.check == "failed":
        job = job.with_row(task.node_rank, unhealthy=True)
    job = _with_its_end_dated(state, job.with_attempt(loss=loss) if loss else job, age_s)
    if consumed:
        job = job.with_attempt(consumed=(job.latest.consumed or Consumed()) + consumed)
    job = _note_unsafe_end(state, job, task, end)
    job = judge(state, _note_lost_output(state, job, task, end), task.node_rank)
    if job.latest.rows.gone < job.latest.width:
        if not task.slots:
            state.changes.facts.append(CpuTaskGone(job.id, number))
            job = lifecycle.stop_billing_cores(state, job)
        orders.put_job(state, job)
    else:
        lifecycle.end_attempt(state, job)


def not_found(state: State, task: Task, was_unheard: bool) -> None:
    """Its server's new agent knows nothing of it.

    So it is if the task ended between a backup and its restore, and the others may then be saving
    or finishing. They are left alone, and it counts as lost only once they have all gone. If it
    never began, their shims find that out and give up.
    """
    job = state.jobs[task.job]
    may_have_run = job.state in ("starting", "running") and not state.row_of(task).success
    if was_unheard and may_have_run and job.latest.width > 1 and not job.spec.runs_once:
        name = state.server_name(state.row_of(task).server)
        event = f"cannot succeed, since a restore forgot how task {task.node_rank} on {name} ended"
        is_first = not job.latest.lost_peers
        state.put_job(job.with_row(task.node_rank, forgotten=True), event if is_first else None)
    lost(state, task, _NOT_FOUND)


def lost(state: State, task: Task, end: Exit) -> None:
    """Its server has been rebooted or fenced, which harms no job that was still on standby."""
    job = state.jobs[task.job]
    if job.latest.standby:
        withdraw(state, job, f"{state.server_name(state.row_of(task).server)} went down")
        return
    if success := state.row_of(task).success:
        gone(state, task, success)
        return
    insort(lost_peers := list(job.latest.lost_peers), task.node_rank)
    orders.put_job(state, job.with_attempt(lost_peers=tuple(lost_peers)))
    gone(state, task, end)


def withdraw(state: State, job: Job, reason: str) -> None:
    """Gives up a start. One on standby ends at once, since no agent has anything to stop."""
    attempt = stop(state, job, "withdrawal", reason).latest
    for number in attempt.placement.servers if attempt.standby else ():
        if task := state.servers[number].task_of(job.id):
            gone(state, task, Exit("unstarted"))


def expect_late_ends(state: State, for_s: float) -> None:
    """After an outage. At other times, an age that disagrees with the dates is a clock's step."""
    state.ledger.late_ends_s = state.ledger.uptime_s, state.ledger.uptime_s + for_s


def _with_its_end_dated(state: State, job: Job, age_s: float) -> Job:
    attempt, by_s = job.latest, date_of_news_s(state)
    resumed_s, until_s = state.ledger.late_ends_s
    may_be_late = attempt.placed_uptime_s < resumed_s and state.ledger.uptime_s < until_s
    if age_s and attempt.begun_by_s and may_be_late:
        by_s = min(by_s, attempt.begun_by_s + age_s)
    return job.with_attempt(ended_by_s=max(attempt.ended_by_s, by_s))


def _silence(state: State, job: Job, number: int) -> Silence | None:
    server = state.servers[number]
    if server.replica is None:
        return Silence(server.silent_since_s)
    is_recent = server.heard_again_s > job.latest.placed_uptime_s
    return Silence(server.silent_since_s, server.heard_again_s) if is_recent else None


def _note_unsafe_end(state: State, job: Job, task: Task, end: Exit) -> Job:
    """What an end that could not be declined has left out, once for each attempt.

    The fault of a save that failed is in the stop's record instead.
    """
    if not end.fault or end.save in ("failed", "too_late"):
        return job
    opening = f"did not end attempt {task.attempt} cleanly"
    if any(event.what.startswith(opening) for event in job.history):
        return job
    name = state.server_name(state.row_of(task).server)
    return orders.put_job(state, job, f"{opening}: on {name}, {end.fault}")


def _note_lost_output(state: State, job: Job, task: Task, end: Exit) -> Job:
    if end.short_log:
        short_logs = sorted((*job.short_logs, (task.attempt, task.node_rank)))
        job = replace(job, short_logs=tuple(short_logs[-SHORT_LOGS_KEPT:]))
    if not end.lost_output:
        return job
    name = state.server_name(state.row_of(task).server)
    told = f"in attempt {task.attempt} on {name}, {end.lost_output}"
    event = None if job.lost_output else f"lost output: {told}"
    return orders.put_job(state, replace(job, lost_output=told), event)

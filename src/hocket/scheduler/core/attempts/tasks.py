"""What happens to a task: it starts, is held, or is gone. Each changes its row, and no other.

A task is gone only on proof: by its agent, by a fence, or by never leaving `standby`. Nothing frees
a slot for any other reason. Many tasks of one attempt may start or go at once, at little cost each.
"""

from bisect import insort
from collections.abc import Sequence

from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.model.use import Consumed
from hocket.scheduler.core.attempts import late_evidence, lifecycle, measuring, orders, outages
from hocket.scheduler.core.attempts.transitions import judge, move, stop
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.times import Times

SHORT_LOGS_KEPT = 64

FENCED = Exit("lost", detail="its server was fenced")
NOT_FOUND = Exit("lost", detail="its agent came back without it")


def started(state: State, *some: Task) -> None:
    measuring.put(state, ((task, measuring.unmeasured_start(state, task)) for task in some))
    job = state.jobs[some[0].job]
    ranks = (task.node_rank for task in some)
    job = job.with_attempt(rows=job.latest.rows.with_fields(ranks, phase="running", started=True))
    attempt = job.latest
    if attempt.standby:  # it began against its orders, so there is no proof left
        job = job.with_attempt(standby=False)
    if job.spec.runs_once:  # see `standby.awaits_its_peers`
        state.changes.servers.add(attempt.rows[0].server)
    if attempt.all_started:
        job = replace(job, standing=None)  # until then it may be withdrawn
        account = state.ledger.accounts[job.user]
        account.prologs = account.prologs and account.prologs.after_a_start(job.id)
    if job.state == "starting" and attempt.all_started:
        move(state, outages.note_running(state, job), "run", "is running")
    else:
        orders.put_job(state, job)


def looped(state: State, task: Task, ungated: bool) -> None:
    job = state.jobs[task.job]
    startup_s = max(1.0, state.ledger.uptime_s - job.latest.placed_uptime_s)
    job = job.with_attempt(looped=True, startup_s=startup_s).with_habits(ungated=ungated)
    state.put_job(outages.end(state, job))


def held(state: State, task: Task) -> None:
    job = state.jobs[task.job].with_row(task.node_rank, phase="held")
    orders.put_job(state, judge(state, job) if job.latest.proposal else job)


def gone(state: State, task: Task, end: Exit) -> None:
    all_gone(state, [(task, end)])


def all_gone(
    state: State,
    ends: Sequence[tuple[Task, Exit]],
    loss: float = 0.0,
    consumed: Sequence[Consumed] = (),
) -> None:
    def times(task: Task, end: Exit) -> Times | None:
        return measuring.unmeasured_end(state, task, end, state.servers[state.row_of(task).server])

    measuring.put(state, ((task, times(task, end)) for task, end in ends))
    numbers, freed = state.jobs[ends[0][0].job].placement.servers, []
    for task, end in ends:
        server = state.servers[number := numbers[task.node_rank]]
        others = tuple([other for other in server.tasks if other.job != task.job])
        state.put_server(number, replace(server, tasks=others))
        freed.append((task, end, server.check == "failed"))
    note_ends(state, freed, state.ledger.uptime_s, loss, consumed)


def note_ends(
    state: State,
    ends: Sequence[tuple[Task, Exit, bool]],
    gone_s: float,
    loss: float,
    consumed: Sequence[Consumed],
) -> None:
    """Of tasks that have left their servers, each with whether its health check had failed."""
    job, rows = state.jobs[ends[0][0].job], {}
    for task, end, has_failed in ends:
        row = job.latest.rows[task.node_rank]
        is_unhealthy = row.unhealthy or end.unhealthy or has_failed
        rows[task.node_rank] = replace(
            row, phase="gone", exit=end, gone_s=gone_s, unhealthy=is_unhealthy
        )
    job = job.with_attempt(rows=job.latest.rows.put(rows), loss=loss or job.latest.loss)
    if consumed:
        job = job.with_totals(consumed=sum(consumed, job.totals.consumed or Consumed()))
    for task, end, _ in ends:
        job = _note_unsafe_end(state, _note_traps(state, job, task, end), task, end)
        job = _note_lost_output(state, _go_on_without(state, job, task, end), task, end)
    job = judge(state, job, *rows)
    if job.latest.rows.gone < job.latest.width:
        orders.put_job(state, job)
    else:
        lifecycle.end_attempt(state, late_evidence.before_booking(state, job))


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
    lost(state, task, NOT_FOUND)


def lost(state: State, task: Task, end: Exit) -> None:
    """Its server has been rebooted or fenced, which harms no job that was still on standby."""
    job = state.jobs[task.job]
    if job.latest.standby:
        name = state.server_name(state.row_of(task).server)
        withdraw(state, job, f"{name} was lost before any task had started")
        return
    if success := state.row_of(task).success:
        gone(state, task, success)
        return
    insort(lost_peers := list(job.latest.lost_peers), task.node_rank)
    orders.put_job(state, job.with_attempt(lost_peers=tuple(lost_peers)))
    gone(state, task, end)


def withdraw(state: State, job: Job, reason: str) -> None:
    """Gives up a start. One on standby ends at once, since no agent has anything to stop.

    After that it may be running already, which only its agents know.
    """
    if not (job.latest.standby or job.latest.rows.started):
        call_off(state, job, reason)
        return
    attempt = stop(state, job, "withdrawal", reason).latest
    numbers = attempt.placement.servers if attempt.standby else ()
    left = filter(None, (state.servers[number].task_of(job.id) for number in numbers))
    if ends := [(task, Exit("unstarted")) for task in left]:
        all_gone(state, ends)


def call_off(state: State, job: Job, reason: str) -> bool:
    """No further task may begin, but if all have, the job runs on. Returns whether that is news."""
    if is_news := job.state == "starting" and not job.latest.too_late:
        event = f"is called off unless it has begun, since {reason}"
        orders.put_job(state, job.with_attempt(too_late=True), event)
    return is_news


def _go_on_without(state: State, job: Job, task: Task, end: Exit) -> Job:
    """With `--no-kill`. Its own agent may be what reports the loss, as after a reboot.

    A shim that had time to say what it last saw, as in a shutdown, has ended the job.
    """
    is_lost = task.node_rank and end.cause == "lost" and not end.last_seen
    if not (is_lost and job.state == "running" and job.spec.outlives_servers):
        return job
    lost_peers = tuple(sorted({*job.latest.lost_peers, task.node_rank}))
    event = f"lost {state.server_name(state.row_of(task).server)}, and goes on, by --no-kill"
    return orders.put_job(state, job.with_attempt(lost_peers=lost_peers), event)


def _note_traps(state: State, job: Job, task: Task, end: Exit) -> Job:
    """Those of the first few servers on which they went otherwise than before."""
    if not end.traps:
        return job
    opening = f"ran traps to end attempt {task.attempt}, and only --after-save can confirm a copy"
    told = [event.what for event in job.history if event.what.startswith(opening)]
    if len(told) >= 3 or any(it.endswith(end.traps) for it in told):
        return job
    name = state.server_name(state.row_of(task).server)
    return orders.put_job(state, job, f"{opening}: on {name}, {end.traps}")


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

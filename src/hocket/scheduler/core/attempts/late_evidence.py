"""What else saw a task run, after it was lost with no record.

`measuring` charges such a task until its server was found silent. But an agent that is killed or
cut off falls silent while its tasks run on. Two witnesses can show that: the shims of the task's
neighbours, and its own record once its fenced server comes back. Each proves only that the task
ran for at least so long, so a charge can only rise here.

The job lists the tasks whose records it awaits, and each is struck off as it is booked. A restore
takes back both, so no record is booked twice. A finished job's own charge never changes: its list
goes to the servers, and its user pays the rest.
"""

from msgspec.structs import replace

from hocket.model.messages import Status, TaskStatus
from hocket.scheduler.core.attempts import billing, measuring
from hocket.scheduler.core.state.costs import share_of
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Unpaid
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.totals import Unrecorded

MOST_AWAITED = 256  # records for one job: two large racks


def before_booking(state: State, job: Job) -> Job:
    """For an attempt whose last task has just gone."""
    rows = job.latest.rows
    lost = {rank: it.times for rank, it in enumerate(rows) if it.exit and it.exit.cause == "lost"}
    for witness in rows if lost else ():
        if not ((end := witness.exit) and end.began_s and (own := witness.times)):
            continue
        for rank, seen_s in end.last_seen:
            if times := lost.get(rank):
                later_s = max(0.0, times.began_s - own.began_s)
                ran_s = min(seen_s - end.began_s, own.ran_s or 0.0) - later_s
                job = _with_run_of_at_least(state, job, rank, ran_s)
    if unmeasured := sum(bool(times and times.is_least) for times in lost.values()):
        job = job.with_totals(unmeasured=job.totals.unmeasured + unmeasured)
    if job.recovered.guessed_s or not lost:  # a guess is not known by task
        return job
    most_s, share = measuring.longest_run_s(state, job), share_of(job)
    awaited = tuple(
        Unrecorded(job.attempt, row.server, share, row.times.ran_s or 0, most_s, row.times.began_s)
        for row in (job.latest.rows[rank] for rank in lost)
        if row.times and state.servers[row.server].fenced is not None
    )
    return job.with_totals(unrecorded=(*job.totals.unrecorded, *awaited)[-MOST_AWAITED:])


def hand_over(state: State, job: Job) -> Job:
    """For a job that finishes."""
    for it in job.totals.unrecorded:
        if (server := state.servers[it.server]).state == "fenced":
            unpaid = *server.unpaid, Unpaid(job.id, billing.payer_of(state, job), it)
            state.put_server(it.server, replace(server, unpaid=unpaid))
    return job.with_totals(unrecorded=()) if job.totals.unrecorded else job


def note_records(state: State, number: int, status: Status) -> None:
    """A new agent has told which tasks it still has, or has records of."""
    for seen in (*status.ended, *status.tasks):
        if not seen.ran_s:
            continue
        for owed in state.servers[number].unpaid:
            if (owed.job, owed.task.attempt) == (seen.job, seen.attempt):
                others = tuple(it for it in state.servers[number].unpaid if it != owed)
                state.put_server(number, replace(state.servers[number], unpaid=others))
                billing.charge(state, owed.payer, *_beyond(state, owed.task, seen))
        if (job := state.jobs.get(seen.job)) and not job.is_finished:
            _note_record(state, job, number, seen)


def await_no_more(state: State, number: int) -> None:
    """The server has told all that it has."""
    if (server := state.servers[number]).unpaid:
        state.put_server(number, replace(server, unpaid=()))


def _note_record(state: State, job: Job, number: int, seen: TaskStatus) -> None:
    is_its_attempt = job.is_placed and job.attempt == seen.attempt
    if is_its_attempt and number in state.fenced and number in job.placement.servers:
        ran_s = min(seen.ran_s or 0.0, measuring.longest_run_s(state, job))
        job = _with_run_of_at_least(state, job, rank := job.placement.servers.index(number), ran_s)
        if times := job.latest.rows[rank].times:
            job = state.put_job(job.with_row(rank, times=replace(times, is_least=False)))
    for it in job.totals.unrecorded:
        if (it.attempt, it.server) == (seen.attempt, number):
            others = tuple(other for other in job.totals.unrecorded if other != it)
            job = job.with_totals(unrecorded=others, unmeasured=max(0, job.totals.unmeasured - 1))
            state.put_job(billing.book_late(state, job, *_beyond(state, it, seen)))


def _beyond(state: State, task: Unrecorded, seen: TaskStatus) -> tuple[float, float, float]:
    """What a record adds to the charge, and its dates."""
    more_s = max(0.0, min(seen.ran_s or 0.0, task.most_s) - task.booked_s)
    since_s = task.began_s + task.booked_s if task.began_s else state.ledger.at_s - more_s
    return task.share * more_s, since_s, since_s + more_s


def _with_run_of_at_least(state: State, job: Job, node_rank: int, ran_s: float) -> Job:
    times = job.latest.rows[node_rank].times
    if times is None or times.ran_s is None or ran_s <= times.ran_s:
        return job
    state.ledger.fair_share.add(state.holder_of(job), share_of(job) * (ran_s - times.ran_s))
    billing.note_estimate(state, job, times.began_s, times.ran_s, ran_s)
    times = replace(times, ran_s=ran_s, began_s=min(times.began_s, times.ended_s - ran_s))
    began_uptime_s = min(times.began_uptime_s, state.ledger.uptime_s - ran_s)
    return job.with_row(node_rank, times=replace(times, began_uptime_s=began_uptime_s))

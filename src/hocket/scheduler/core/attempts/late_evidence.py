"""What else saw a task run, after it was lost with no record.

`measuring` charges such a task until its server was found silent. But an agent that is killed or
cut off falls silent while its tasks run on. Two witnesses can show that: the shims of the task's
neighbours, and its own record once its fenced server comes back. Each proves only that the task
ran for at least so long, so a charge can only rise here. A finished job's never changes.
"""

from msgspec.structs import replace

from hocket.model.messages import Status
from hocket.scheduler.core.attempts import lifecycle, measuring
from hocket.scheduler.core.state.costs import share_of
from hocket.scheduler.core.state.job import Job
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
    if job.restored or not lost:  # the forgotten log may have booked the records
        return job
    most_s = measuring.longest_run_s(state, job)
    awaited = tuple(
        Unrecorded(job.attempt, row.server, share_of(job), row.times.ran_s or 0.0, most_s)
        for row in (job.latest.rows[rank] for rank in lost)
        if row.times and state.servers[row.server].fenced is not None
    )
    return job.with_totals(unrecorded=(*job.totals.unrecorded, *awaited)[-MOST_AWAITED:])


def note_return(state: State, number: int, status: Status) -> None:
    """A fenced server has registered, with the tasks that it still has or has records of."""
    for seen in status.tasks:
        if not (seen.ran_s and (job := state.jobs.get(seen.job))) or job.is_finished:
            continue
        if job.is_placed and job.attempt == seen.attempt and number in job.placement.servers:
            ran_s = min(seen.ran_s, measuring.longest_run_s(state, job))
            rank = job.placement.servers.index(number)
            state.put_job(_with_run_of_at_least(state, job, rank, ran_s))
        for it in job.totals.unrecorded:
            if (it.attempt, it.server) == (seen.attempt, number):
                more_s = max(0.0, min(seen.ran_s, it.most_s) - it.booked_s)
                others = tuple(other for other in job.totals.unrecorded if other != it)
                job = job.with_totals(unrecorded=others)
                state.put_job(lifecycle.book_late(state, job, it.share * more_s))


def forget_all(state: State) -> None:
    """At a restore, since the tickets bring back whatever the forgotten log had booked."""
    for job in [job for job in state.jobs.values() if job.totals.unrecorded]:
        state.put_job(job.with_totals(unrecorded=()))


def _with_run_of_at_least(state: State, job: Job, node_rank: int, ran_s: float) -> Job:
    times = job.latest.rows[node_rank].times
    if times is None or times.ran_s is None or ran_s <= times.ran_s:
        return job
    state.ledger.fair_share.add(state.holder_of(job), share_of(job) * (ran_s - times.ran_s))
    times = replace(times, ran_s=ran_s, began_s=min(times.began_s, times.ended_s - ran_s))
    began_uptime_s = min(times.began_uptime_s, state.ledger.uptime_s - ran_s)
    return job.with_row(node_rank, times=replace(times, began_uptime_s=began_uptime_s))

"""A CPU job that was killed or handed back for the trainings' memory. That uses no restart."""

from hocket.scheduler.core.attempts import backoff
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


def full_server(state: State, job: Job) -> int | None:
    """One that ran out of memory as a whole, while it held the job to its limit."""
    full = (row.server for row in job.latest.rows if row.exit and row.exit.out_of_memory_gib == 0)
    return next((n for n in full if "memory" not in state.servers[n].machine.unenforced), None)


def excuses(state: State, job: Job) -> bool:
    """Whether the job runs again after its failed attempt without using a restart."""
    if job.placement.slots or not job.may_run_again:
        return False
    pool = state.ledger.cluster.pool(job.spec.pool)
    return bool(pool.accelerators_per_server) and full_server(state, job) is not None


def with_backoff(state: State, job: Job) -> Job:
    """Such a job waits, and avoids that server, where it would only be killed again."""
    if backoff.was_crowded_out(job):
        return backoff.before_restart(state, job)
    is_excused = job.stop_cause == "failure" and excuses(state, job)
    server = full_server(state, job) if is_excused else None
    return job if server is None else backoff.before_restart(state, backoff.avoiding(job, server))

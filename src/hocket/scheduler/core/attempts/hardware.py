"""Faults of the hardware, which use none of a job's restarts and are not held against its recipe.

An attempt has met one if a server of its own was lost or cut off, or failed the health check that
follows each task, or if a link above it began to drop packets.
Exit codes and a job's output prove nothing. To run out of memory is always the job's own fault.

A job can also be what breaks its servers, and it must not work its way through the cluster. A sound
server fails once in some hundred days, so many faults in a row that each came within a server-day
are put down to the job.
"""

from hocket.scheduler.core.attempts import detours
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

SOON_SERVER_S = 86_400.0
MOST_SOON = 10  # in a row; a further one is a failure like any other


def fault(state: State, job: Job) -> int | None:
    """The server whose fault ended the job's attempt, if one did. Every task must be gone."""
    outcome, rows = job.latest.outcome, job.latest.rows
    if outcome.lost is not None:
        return outcome.lost
    is_own = outcome.suspect is not None  # so any server that was lost had outlived the crash
    return next((row.server for row in rows if (row.unhealthy if is_own else row.is_broken)), None)


def outlives_faults(state: State, job: Job) -> bool:
    return job.may_run_again


def excuses(state: State, job: Job) -> bool:
    """Whether the job runs again after its failed attempt without using a restart."""
    is_likely = job.backoff.soon_faults < MOST_SOON or not came_soon(job)
    has_hung_on_losses = job.stop_cause == "hang" and detours.meets_losses(state, job)
    is_network = job.latest.outcome.by_the_network or has_hung_on_losses
    is_hardware = is_network or fault(state, job) is not None
    return is_likely and outlives_faults(state, job) and is_hardware and not _lacked_memory(job)


def _lacked_memory(job: Job) -> bool:
    exits = (row.exit for row in job.latest.rows if row.exit)
    return any(end.code and end.out_of_memory_gib is not None for end in exits)


def has_ended_soundly(state: State, job: Job) -> bool:
    """Whether its attempt ran until it was stopped, and saved. That ends a row of failures."""
    is_saved = (
        it.outcome in ("saved", "unconfirmed") for it in job.stops if it.attempt == job.attempt
    )
    return any(is_saved) and fault(state, job) is None


def came_soon(job: Job) -> bool:
    return job.latest.lasted_s * job.latest.width < SOON_SERVER_S

"""What the usual rules must ask about a job, since the log may have been restored from a backup.

The log then lacks a stretch of time, in which the job may have run again. So an end that would be
final may only hold it. `core.recovery` finds out what really happened.
"""

from collections.abc import Iterable
from typing import Literal

from hocket.model.dependencies import SINGLETON
from hocket.scheduler.core.attempts import hardware
from hocket.scheduler.core.attempts.transitions import Ending
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.attempt import Row
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

CLOCK_SLACK_S = 10.0  # a restore is refused if the replicas' clocks differ by half of this

Held = Literal[
    "hold",
    "hold_cancelled",  # it becomes `cancelled` once it is known to run nowhere
    "hold_failed",  # it fails once no later attempt can be found
]


def in_place_of(state: State, job: Job, ending: Ending) -> Held | None:
    """For a job whose last task is gone."""
    if not job.restored:
        return None
    hold_if_failed: Held = "hold_failed" if job.recovered.from_ticket else "hold"
    match ending, job.stop_cause:
        case "succeed", None if _may_have_been_overruled(state, job):
            return "hold"
        case "cancel", _ if _may_have_run_again(state, job) and state.why_it_may_run(job.id):
            return "hold_cancelled"
        case "fail", "time_limit" if _may_have_been_renewed(state, job):
            return hold_if_failed
        case "fail", "time_limit" if _may_have_been_extended(state, job):
            return "hold_failed"
        case "fail", ("failure" | "hang") if _may_have_run_again(state, job):
            return hold_if_failed
    return None


def _may_have_run_again(state: State, job: Job) -> bool:
    may_be_requeued = job.spec.stoppable or job.may_requeue
    may_be_withdrawn = not job.latest.all_started
    may_restart = job.has_restarts_left or hardware.outlives_faults(state, job)
    may_be_evicted = job.spec.borrow or job.borrows  # a released one may then be released again
    return may_restart or may_be_requeued or may_be_withdrawn or may_be_evicted


def _may_have_been_overruled(state: State, job: Job) -> bool:
    """A script may have been requeued as it ended, and a success before a fence counted as lost."""
    rows = job.latest.rows
    if job.may_requeue and _may_have_a_successor(state, job, [rows[0]]):
        return True
    may_have_been_fenced = job.recovered.has_rebooted and _may_have_run_again(state, job)
    return may_have_been_fenced and _may_have_a_successor(state, job, rows)


def _may_have_been_renewed(state: State, job: Job) -> bool:
    """It was stopping in the backup, which may end before the exit with which it requeued."""
    return job.may_requeue and job.latest.stopped_uptime_s <= state.ledger.recovery.uptime_s


def _may_have_been_extended(state: State, job: Job) -> bool:
    """It ran again if its limit had been raised, and its servers had not heard in time."""
    may_run_again = job.spec.stoppable or job.may_run_again
    return may_run_again and _may_have_a_successor(state, job, job.latest.rows)


def _may_have_a_successor(state: State, job: Job, rows: Iterable[Row]) -> bool:
    """Whether a later attempt may run, as when one of these tasks had ended before the restore."""
    was_away = any(
        row.times and row.times.ended_uptime_s <= state.servers[row.server].connected_s
        for row in rows
    )
    return state.is_spared(job.id) or (was_away and state.awaits_a_server())


def why_it_may_have_begun(state: State, job: Job) -> str | None:
    """Of a job that a restore holds, or of such an array's elements."""
    held = elements.held_by_restore(state, job) if job.array else ()
    own = (elements.shown(state, each) for each in held) if job.array else [job]
    return state.why_it_may_run(job.id) if any(each.may_have_run for each in own) else None


def is_lost(job: Job) -> bool:
    """Whether the backup lacks it, and no server has told both how to run it and that it ran."""
    is_unseen = job.recovered.from_ticket and not (job.attempt or job.array)
    return job.recovered.is_abridged or is_unseen


def why_held(state: State, job: Job) -> str:
    if is_lost(job):
        return "a restore forgot it, and some server has yet to tell what became of it"
    if job.recovered.released_to is not None:
        server = state.server_name(job.recovered.released_to)
        return f"it was released after an earlier restore, and started on {server}"
    if job.recovered.shares_its_key:
        return "a restore forgot it, and its key has since made another job"
    if job.may_repeat:
        is_singleton = SINGLETON in (job.spec.dependency or "")
        or_its_name = ", or such a job may have its name" * is_singleton
        return f"its key may have made a job that a restore forgot{or_its_name}"
    return "it may have run since the backup that was restored"


def may_have_run_untold(state: State, job: Job) -> bool:
    """Whether it may be among the released jobs for which some server's list had no room.

    Their attempts are numbered from the time of their restore, and a later job is none of them.
    """
    untold = state.ledger.recovery.untold_attempt
    was_there = job.submitted_s < untold / 1000 + CLOCK_SLACK_S or (job.may_repeat and job.restored)
    return job.attempt < untold and was_there

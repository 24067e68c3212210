"""The orders that all the tasks of an attempt share, derived from its record.

Its servers are told anew only when these change, which is a few times in an attempt.
"""

from typing import NamedTuple

from msgspec.structs import replace

from hocket.scheduler.core.attempts import checkpoints, verdicts
from hocket.scheduler.core.state.attempt import Rows
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


class Orders(NamedTuple):
    """`Launch` explains those that it has too."""

    standby: bool
    all_started: bool
    proposed_stop: int
    stop: bool
    too_late: bool  # for a task to begin, though the job is not stopping
    command_ended: bool  # it runs once, so the other tasks are to end too
    save: bool
    evicted: bool
    all_held: bool
    has_lost_peers: bool
    stop_orders: int  # how many its ticket has
    set_end: str | None  # as in its ticket


def orders_of(job: Job) -> Orders:
    attempt, rows, save = job.latest, job.latest.rows, _may_still_save(job)
    awaits_a_hold = attempt.width > 1 and rows.held + rows.gone < attempt.width
    return Orders(
        standby=attempt.standby,
        all_started=attempt.all_started,
        proposed_stop=attempt.proposal.number if attempt.proposal else 0,
        stop=job.state == "stopping",
        too_late=attempt.too_late and job.state == "starting",
        command_ended=job.spec.runs_once and rows[0].phase == "gone",
        save=save,
        evicted=job.state == "stopping" and job.stop_cause == "eviction",
        all_held=bool(rows.held) and not awaits_a_hold,
        has_lost_peers=bool(attempt.lost_peers),
        stop_orders=len(attempt.orders),
        set_end=job.set_end,
    )


def put_job(state: State, job: Job, event: str | None = None) -> Job:
    """Stores a job, and has its servers told if that changes their orders."""
    old = state.jobs.get(job.id)
    if job.is_placed and old and old.is_placed:
        is_stopped = job.state == "stopping" != old.state
        if is_stopped or orders_of(old) != orders_of(job):
            state.changes.servers.update(job.placement.servers)
    return state.put_job(job, event)


def without_proposal(state: State, job: Job) -> Job:
    """Takes back any proposed stop, and with it the servers that were kept for the job's move."""
    if not job.latest.proposal:
        return job
    rows = [replace(r, phase="running") if r.phase == "prepared" else r for r in job.latest.rows]
    return replace(job.with_attempt(proposal=None, rows=Rows.of(rows)), room=())


def _may_still_save(job: Job) -> bool:
    """Whether the job's tasks should get time to save.

    They do not if one of them never started, since the others would wait for it in vain. They do
    if one is held though the job has not been stopped: that one has reached its time limit.
    """
    if not job.spec.stoppable or verdicts.finished_command(job):
        return False
    if job.state != "stopping":
        return bool(job.latest.rows.held)
    if job.restored and job.stop_cause == "failure" and job.spec.runs_once:
        return job.latest.rows[0].phase == "held"  # for a save, at which its other tasks left
    is_pointless = checkpoints.is_under_way(job) and checkpoints.has_unstarted_task(job)
    return job.stop_cause in ("checkpoint", "time_limit") and not is_pointless

"""Held jobs: those that may have run after a backup was taken, once that backup is restored.

A held job is not started again until an operator releases it. `restore` has the reasons.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from hocket.model.messages import TaskStatus
from hocket.scheduler.core.plans import without_plan
from hocket.scheduler.core.records import Job
from hocket.scheduler.core.state import State
from hocket.scheduler.core.transitions import move


def hold(state: State, job: Job) -> None:
    job = replace(without_plan(job), reason=why_held(state, job), room=(), backoff_until_s=0.0)
    move(state, job, "hold", f"is held, because {job.reason}")


def hold_cancelled(state: State, job: Job) -> None:
    doubt = state.why_it_may_run(job.id)
    move(state, without_plan(job), "hold", f"is cancelled, but held for now, because {doubt}")


def note_released(state: State, number: int, begun: Iterable[TaskStatus]) -> None:
    """Records that a server has already run jobs that an operator released.

    The state does not know of those runs if the same backup has been restored a second time.
    """
    for task in begun:
        job = state.jobs.get(task.job)
        if job and not job.is_finished and task.attempt > job.attempt:
            job = replace(job, released_to=number)
            waits = job.state == "held" and not job.cancelled
            state.put_job(replace(job, reason=why_held(state, job)) if waits else job)


def why_held(state: State, job: Job) -> str:
    if job.released_to is None:
        return "it may have run since the backup that was restored"
    server = state.server_name(job.released_to)
    return f"it was released after an earlier restore, and started on {server}"

"""The size of a job with a range, whose first attempt a restore may have forgotten.

Unless it is resizable, what it saved holds only at that size. Its servers may be gone, so only its
user is sure to know, and the operator names the size in releasing it.
"""

from hocket.model import size_range
from hocket.model.messages import RELEASED_ATTEMPTS
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

NOT_FORGOTTEN = "takes no --accelerators, which is for a size that a restore has forgotten"


def objection(state: State, job: Job, accelerators: int | None) -> str | None:
    """Why a job that a restore holds cannot be released with this size, or without one."""
    if not _is_forgotten(job):
        return f"job {job.id} {NOT_FORGOTTEN}" if accelerators else None
    if accelerators and accelerators in job.asked(state.ledger.cluster):
        return None
    return (
        f"job {job.id} may have run since the backup, and can resume only at the size that it had; "
        f"name that with `hocket release {job.id} --accelerators N`, "
        f"or any size of {size_range.as_text(job.spec)} if it has saved nothing"
    )


def with_size(job: Job, accelerators: int | None) -> Job:
    return job.with_attempt(scale=accelerators / job.most_accelerators) if accelerators else job


def _is_forgotten(job: Job) -> bool:
    """An attempt settles the size once it can no longer be withdrawn."""
    if not size_range.has_range(job.spec) or job.spec.resizable or job.attempt >= RELEASED_ATTEMPTS:
        return False
    attempt = job.latest
    progress = set(map(attempt.progress, range(attempt.width)))
    has_run = progress == {"ran"} and not attempt.order("withdrawal")
    return not has_run and attempt.number <= job.totals.withdrawn + 1

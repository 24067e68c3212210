"""What loans mean for one job, in plain words."""

from collections.abc import Iterator

from hocket.model import words
from hocket.model.api import JobDetail
from hocket.scheduler.core.attempts import loans, validator
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


def evicted_by(state: State, job: Job) -> tuple[str, ...]:
    """The borrowers whose end a job waits for."""
    return tuple(it.id for it in loans.in_the_way(state, job.claim.placement)) if job.claim else ()


def explain(state: State, job: Job, shown: JobDetail) -> Iterator[str]:
    now_s = state.ledger.uptime_s
    could_evict = job.state == "queued" and not job.spec.borrow and state.borrowed_by.total()
    if claim := job.claim:
        where, left_s = validator.names(state, claim.placement), claim.ready_s - now_s
        when = (
            f"Their grace ends in {words.duration(left_s)}" if left_s >= 1 else "They are overdue"
        )
        yield f"It starts on {where} as soon as they are gone. {when}."
    elif could_evict and (left_s := loans.spares_until_s(job) - now_s) > 0:
        yield (
            f"It keeps crashing, so for another {words.duration(left_s)} it takes only idle "
            "accelerators, and evicts no borrower."
        )
    if job.spec.borrow and not job.is_finished:
        yield (
            "It borrows, so it counts against no quota. If another job needs its accelerators, it "
            f"has {words.duration(job.spec.grace_s)} to leave, and is queued again."
        )
    if shown.evictions:
        yield f"It was evicted {shown.evictions_in_words}."

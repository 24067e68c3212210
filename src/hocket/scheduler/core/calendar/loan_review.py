"""Follows a change of the calendar through the jobs that were let in ahead of its entries.

Such a *loan* lasts until the first entry that is now in its job's way, and is never shortened. An
entry's end reviews none, since the clock may be wrong. So each is first held to the calendar as it
was before the change. Each entry of the log reviews only so many, and the next change must wait.
"""

from hocket.model.calendar import Reservation
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import LoanReview
from hocket.scheduler.core.state.state import State

LOANS_AN_ENTRY = 400


def begin(state: State, before: tuple[Reservation, ...]) -> None:
    attempts = {name: state.jobs[name].attempt for name in sorted(state.on_loan)}
    state.ledger.loan_review = LoanReview(before, attempts)
    go_on(state)


def go_on(state: State) -> None:
    if not (review := state.ledger.loan_review):
        return
    for _ in range(min(LOANS_AN_ENTRY, len(review.attempts))):
        _review(state, review.before, *review.attempts.popitem())
    if not review.attempts:
        state.ledger.loan_review = None


def reviewed(state: State, job: Job) -> Job:
    """Ahead of its turn, if it has yet to be."""
    if (review := state.ledger.loan_review) and job.id in review.attempts:
        _review(state, review.before, job.id, review.attempts.pop(job.id))
    return state.jobs[job.id]


def _review(state: State, before: tuple[Reservation, ...], name: str, attempt: int) -> None:
    if name not in state.on_loan or (job := state.jobs[name]).attempt != attempt:
        return
    stay = job.request, job.placement.servers, calendar.killed_s(state, job)
    old, new = (next(calendar.hits(state, *stay, it), None) for it in (before, None))
    leaves_by_s = max(job.latest.leaves_by_s, old.start_s, new.start_s) if old and new else 0.0
    if leaves_by_s != job.latest.leaves_by_s:
        state.put_job(job.with_attempt(leaves_by_s=leaves_by_s))

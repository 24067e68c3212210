"""Formats 1 and 5 had no history. They forgot a finished job by its age, or for its room."""

from hocket.scheduler.core.jobs.admission import credible_date_s
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

FINISHED_S = 7 * 86_400.0
FINISHED_BYTES = 150_000_000
ACTIVE_BYTES = 300_000_000


def forget_old_jobs(state: State) -> None:
    while (job := _next_to_forget(state)) and job.id not in state.dependents:
        state.forget(job)
        if job.is_element:  # its array has the key
            continue
        account = state.ledger.accounts[job.user]
        if (date_s := credible_date_s(state, job.key)) is None:
            account.kept_keys.add(job.key)
        else:
            account.forgotten_until_s = max(account.forgotten_until_s, date_s)


def _next_to_forget(state: State) -> Job | None:
    """For room, it is the oldest of the user who has most."""
    if not state.finished:
        return None
    oldest = state.jobs[next(iter(state.finished))]
    if oldest.finished_uptime_s <= state.ledger.uptime_s - FINISHED_S:
        return oldest
    if state.finished_bytes <= FINISHED_BYTES:
        return None
    _, user = max(zip(state.finished_bytes_of.values(), state.finished_bytes_of, strict=True))
    return state.jobs[next(iter(state.finished_of[user]))]

"""Revocation: no job that was submitted with revoked credentials starts until it is released.

Each way to a start checks that: `holds.enqueue`, the `validator`, and the end of `standby`. So the
jobs that wait can be marked as held a few in each entry, from the `agenda`. Running jobs go on.
"""

from hocket.scheduler.core.attempts import holds, tasks
from hocket.scheduler.core.servers import replaced_machines
from hocket.scheduler.core.state.commands import Revoke
from hocket.scheduler.core.state.credentials import is_revoked
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


def revoke(state: State, command: Revoke) -> None:
    known = state.ledger.revoked_ms
    if news := {name: ms for name, ms in command.revoked_ms.items() if ms > known.get(name, -1)}:
        state.ledger.revoked_ms = known | news  # a new one, by which replicas see the change
    replaced_machines.note_marks(state, news)
    for role, _, name in (identity.partition("-") for identity in news):
        if role in ("user", "operator") and state.by_key.get(name):
            review_jobs(state, name)


def review_jobs(state: State, user: str) -> None:
    """The agenda is worked from its end, so the oldest job goes last."""
    jobs = dict.fromkeys(reversed(state.by_key[user].values()))
    state.ledger.agenda.setdefault(user, {}).update(jobs)


def advance(state: State, job: Job) -> bool:
    """Holds or withdraws the job if a revocation calls for that. Returns whether it did."""
    if job.is_finished or job.cancelled or "revocation" in job.holds or not is_revoked(state, job):
        return False
    if job.state == "starting" and not job.restored:
        return call_off(state, job)
    if is_waiting := job.state == "queued" or (job.state == "held" and not job.is_element):
        holds.hold_revoked(state, job)
    return is_waiting


def call_off(state: State, job: Job) -> bool:
    """Past `standby` it may be running already, which only its agents know."""
    if not job.latest.standby:
        return tasks.call_off(state, job, holds.REVOKED)
    tasks.withdraw(state, job, holds.REVOKED)
    return True

"""What becomes of a user's jobs when `rights` are taken away or given back."""

from hocket.model import words
from hocket.scheduler.core.attempts import holds, tasks
from hocket.scheduler.core.servers import replaced_machines
from hocket.scheduler.core.state import audit, rights
from hocket.scheduler.core.state.commands import Revoke
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

MOST_NAMED = 20


def revoke(state: State, command: Revoke) -> None:
    known = state.ledger.revoked_ms
    if news := {name: ms for name, ms in command.revoked_ms.items() if ms > known.get(name, -1)}:
        state.ledger.revoked_ms = known | news  # a new one, by which replicas see the change
    replaced_machines.note_marks(state, news)
    if revoked := [it for it in news if not replaced_machines.is_a_mark(it)]:
        what = f"Earlier credentials of {words.listing(revoked, MOST_NAMED)} are void."
        audit.add(state, "", "", what)
    identities = (identity.partition("-") for identity in news)
    rights.review(state, (name for role, _, name in identities if role in ("user", "operator")))


def advance(state: State, job: Job) -> bool:
    """Holds, withdraws or frees the job if its rights call for that. Returns whether it did."""
    if job.is_finished or job.cancelled:
        return False
    if job.state == "starting" and not job.restored:
        return _call_off(state, job)
    if not (job.state == "queued" or (job.state == "held" and not job.is_element)):
        return False
    bars = rights.bars(state, job)
    if any(why not in job.holds for why in bars):
        holds.hold_barred(state, job)
    elif any(why in job.holds and why not in bars for why in rights.ENDING_BY_THEMSELVES):
        holds.reconsider(state, job, f"is no longer held for {job.user}'s rights")
    else:
        return False
    return True


def _call_off(state: State, job: Job) -> bool:
    """Past `standby` it may be running already, which only its agents know."""
    if not (why := rights.objection(state, job)):
        return False
    if not job.latest.standby:
        return tasks.call_off(state, job, why)
    tasks.withdraw(state, job, why)
    return True

"""Keys after a restore: one that the state does not know may have made a job that it forgot.

    the key                                       its job
    names another restore than the last, or none  is refused
    names the last restore                        is new, since the key was made after that
    names nothing, and is dated before it         is refused
    is any other                                  is held, until an operator trusts such keys again

The client's own keys name a restore, so no clock has any part in judging them. A later date proves
nothing, since the clock that gave it may have been fast.
"""

from hocket.model.api import Done
from hocket.model.spec import key_date_s, key_restored_s
from hocket.scheduler.core.state.commands import Refused, TrustKeys
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.state import State

ROUNDING_S = 1.0  # of the time of a restore


def check(state: State, key: str) -> None:
    if is_before_the_restore(state, key):
        why = "is from before the store was restored, so it may have made a job"
        raise Refused("key_expired", f"the key {key} {why}")


def is_before_the_restore(state: State, key: str) -> bool:
    if (restored_s := key_restored_s(key)) is not None:
        return restored_s != state.ledger.restored_s
    return is_dated_before_the_restore(state, key)


def is_dated_before_the_restore(state: State, key: str) -> bool:
    date_s = key_date_s(key)
    return date_s is not None and date_s <= state.ledger.restored_s + ROUNDING_S


def may_repeat(ledger: Ledger, key: str) -> bool:
    """Whether a key that has passed `check` may all the same be older than the last restore."""
    return ledger.recovery.keys_in_doubt and key_restored_s(key) is None


def why_one_may_run(state: State, job: Job | None = None) -> str | None:
    """Why a forgotten job may still be running, whose key is not known or is this job's."""
    sharing = (it for it in state.placed() if it.recovered.shares_its_key) if job else ()
    for other in sorted(sharing, key=lambda it: it.id):  # so that every replica names the same
        if job and (other.user, other.key) == (job.user, job.key):
            return f"job {other.id}, which the backup lacks, is {other.state}"
    for number in sorted(state.orphans):
        if lost := [it for it in state.servers[number].spared if it not in state.jobs]:
            return f"job {lost[0]}, which the backup lacks, runs on {state.server_name(number)}"
    unheard = state.unheard_server()
    return unheard and f"a job that the backup lacks may be running on {unheard}"


def trust(state: State, _: TrustKeys) -> Done:
    if state.ledger.recovery.keys_in_doubt and (doubt := why_one_may_run(state)):
        raise Refused("conflict", f"keys cannot be trusted yet, because {doubt}")
    state.ledger.recovery.keys_in_doubt = False
    return Done("New jobs are no longer held for their keys. Those that are held need a release.")

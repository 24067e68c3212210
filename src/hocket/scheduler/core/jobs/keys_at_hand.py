"""The log knows which keys its leader has, so that a job that needs another is held, not placed."""

from msgspec.structs import replace

from hocket.model.arrays import id_order
from hocket.scheduler.core.attempts import holds
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import KeysAtHand
from hocket.scheduler.core.state.state import State


def note(state: State, command: KeysAtHand) -> None:
    state.ledger.keys = command.names
    held = [job for job in state.by_state["held"].values() if "key" in job.holds]
    for job in sorted(held, key=lambda job: id_order(job.id)):
        if not elements.lacking_key(state, job):
            job = replace(job, holds=tuple(why for why in job.holds if why != "key"))
            holds.reconsider(state, job, "has the key to its environment again")
    if state.logins.keys.keys() - command.names:
        for job_id in sorted(state.by_state["queued"], key=id_order):
            if elements.lacking_key(state, job := state.jobs[job_id]):
                holds.hold(state, job, "key")

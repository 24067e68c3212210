"""Jobs that a restore forgot, and that still run. Only their agents know of them.

They are left to finish. One may wait for ever on a peer that has died, but nothing shows that it
does, so it is for a person to cancel it.
"""

from hocket.model.api import STATES_NAMED
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import Cancel
from hocket.scheduler.core.state.replaceable import replaceable
from hocket.scheduler.core.state.state import State

CANCELLATIONS_KEPT = 10_000


@replaceable
def is_forgotten(state: State, job_id: str) -> bool:
    return not elements.known(state, job_id) and bool(state.orphaned_on(job_id))


def cancel(state: State, command: Cancel) -> None:
    """It is remembered, since more of the job's servers may yet report."""
    known = state.ledger.cancelled_orphans
    if "running" in STATES_NAMED[command.only] and command.job not in known:
        state.ledger.cancelled_orphans = (*known, command.job)[-CANCELLATIONS_KEPT:]
        state.changes.servers |= state.orphaned_on(command.job)
        state.changes.notes.append(
            f"{command.by} cancelled job {command.job}, which was forgotten."
        )

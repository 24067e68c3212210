"""Jobs that a restore forgot, and that still run. Only their agents know of them.

They are left to finish, or until they lose a task, as any job is. But a server that has not been
heard since the restore may have died after its task had finished. Then a person must decide.
"""

from collections.abc import Iterable

from hocket.model.api import STATES_NAMED
from hocket.model.arrays import split_id
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import Cancel
from hocket.scheduler.core.state.replaceable import replaceable
from hocket.scheduler.core.state.state import State

CANCELLATIONS_KEPT = 10_000


def names_of(orphan: str) -> set[str]:
    """An element goes by its array's too."""
    return {orphan, split_id(orphan)[0]}


def servers_of(state: State, job_id: str) -> set[int]:
    orphans = state.orphans.items()
    return {number for number, jobs in orphans if any(job_id in names_of(job) for job in jobs)}


def must_end(state: State, orphan: str) -> bool:
    is_cancelled = not names_of(orphan).isdisjoint(state.ledger.cancelled_orphans)
    return is_cancelled or orphan in state.ledger.bereaved_orphans


@replaceable
def is_forgotten(state: State, job_id: str) -> bool:
    return not elements.known(state, job_id) and bool(servers_of(state, job_id))


def cancel(state: State, command: Cancel) -> None:
    """It is remembered, since more of the job's servers may yet report."""
    known = state.ledger.cancelled_orphans
    if "running" in STATES_NAMED[command.only] and command.job not in known:
        state.ledger.cancelled_orphans = (*known, command.job)[-CANCELLATIONS_KEPT:]
        state.changes.servers |= servers_of(state, command.job)
        state.changes.notes.append(
            f"{command.by} cancelled job {command.job}, which was forgotten."
        )


@replaceable
def note_losses(state: State, number: int, jobs: Iterable[str]) -> None:
    """Of these jobs, which a server has lost, ends those that it was running after the restore."""
    ledger, running = state.ledger, {each.job for each in state.servers[number].holdings}
    for job in sorted(running.intersection(jobs).difference(ledger.bereaved_orphans)):
        ledger.bereaved_orphans = (*ledger.bereaved_orphans, job)[-CANCELLATIONS_KEPT:]
        state.changes.servers |= state.orphaned_on(job)
        name = state.server_name(number)
        state.changes.notes.append(f"Job {job}, which was forgotten, ends since it lost {name}.")

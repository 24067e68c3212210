"""Jobs that a restore forgot, and that still run. Only their agents know of them.

They are left to finish, or until they lose a task, as any job is. But a server that has not been
heard since the restore may have died after its task had finished. Then a person must decide.
"""

from collections.abc import Iterable

from hocket.model.api import STATES_NAMED
from hocket.model.arrays import split_id
from hocket.model.messages import Holding, TaskStatus
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import Cancel
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Account
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.core.state.state import State

CANCELLATIONS_KEPT = 10_000


def names_of(orphan: str) -> set[str]:
    """An element goes by its array's too."""
    return {orphan, split_id(orphan)[0]}


def servers_of(state: State, job_id: str) -> set[int]:
    orphans = state.orphans.items()
    return {number for number, jobs in orphans if any(job_id in names_of(job) for job in jobs)}


def is_cancelled(state: State, orphan: str) -> bool:
    return not names_of(orphan).isdisjoint(state.ledger.cancelled_orphans)


def must_end(state: State, server: Server, orphan: str) -> bool:
    attempts = {(orphan, it.attempt) for it in server.holdings if it.job == orphan}
    return is_cancelled(state, orphan) or not attempts.isdisjoint(state.ledger.bereaved_orphans)


def may_have_begun(state: State, job: Job) -> bool:
    """Whether a restore holds it, or any of its elements, since it may have run."""
    own = elements.held_by_restore(state, job) if job.array else [job]
    return any(each.may_have_run for each in own)


def running_of(state: State, job: Job) -> set[str]:
    """The job, or those of its elements, that agents run though the log does not know it."""
    return {it for jobs in state.orphans.values() for it in jobs if job.id in names_of(it)}


def charge(state: State, passed_s: float) -> None:
    """For their accelerators, since the last entry."""
    for holder, slots in sorted(state.orphans_holders.items()):
        _, tenant, user = holder
        spent = state.ledger.accounts.setdefault(user, Account()).spent
        spent[tenant] = spent.get(tenant, Spent()).charged(slots * passed_s, 0.0)
        state.ledger.fair_share.add(holder, slots * passed_s)


def runs_again(state: State, job: Job) -> bool:
    """Whether an agent has a later attempt than the restored backup knows."""
    servers = map(state.servers.__getitem__, state.orphaned_on(job.id) if job.restored else ())
    held = (it for server in servers for it in server.holdings if it.job == job.id)
    return any(it.attempt > job.attempt for it in held)


def may_run_again_unheard(state: State, job: Job) -> bool:
    """Whether a script that ended well may have been requeued just then, onto an unheard server."""
    if not (job.restored and job.may_requeue and state.unheard):
        return False
    script = job.latest.rows[0]
    return script.gone_s <= state.servers[script.server].connected_s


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


def note_losses(state: State, number: int, tasks: Iterable[Holding | TaskStatus]) -> None:
    """Ends the forgotten attempts of these tasks, also on the servers that are yet to report."""
    ledger, server = state.ledger, state.servers[number]
    lost = {(each.job, each.attempt) for each in tasks if server.restored}
    known = ((each.job, each.attempt) for each in server.tasks)
    for job, attempt in sorted(lost.difference(known, ledger.bereaved_orphans)):
        ledger.bereaved_orphans = (*ledger.bereaved_orphans, (job, attempt))[-CANCELLATIONS_KEPT:]
        state.changes.servers |= state.orphaned_on(job)
        name = state.server_name(number)
        state.changes.notes.append(f"The forgotten attempt {attempt} of job {job} lost {name}.")

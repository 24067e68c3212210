"""A job that was submitted after the backup, made from one of its tickets.

It begins as any job that waited in the backup: held, since it may have run. A ticket has neither
its environment nor its script, so it is never released. Once no further attempt of it can be
found, it ends as the last one did.
"""

from msgspec.structs import replace

from hocket.model.arrays import parse_array, split_id
from hocket.scheduler.core.attempts import holds, lifecycle
from hocket.scheduler.core.jobs import admission, arrays
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.array_progress import Progress
from hocket.scheduler.core.state.job import Job, Recovered
from hocket.scheduler.core.state.ledger import Account
from hocket.scheduler.core.state.recovery import Gap
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Ticket


def revive(state: State, ticket: Ticket, gap: Gap) -> Job | None:
    """None if the log has known the job, which has then finished and left the state."""
    ledger, (name, index) = state.ledger, split_id(ticket.job)
    if int(name) < gap.first_job or name in state.jobs or name in ledger.recovery.revived:
        return None
    if ticket.attempt > 1 or index is not None:
        ledger.recovery.revived[name] = None
    account = ledger.accounts.setdefault(ticket.user, Account())
    account.spent.setdefault(ticket.spec.tenant, Spent())
    job = _as_submitted(state, ticket, name)
    if index is None:
        _hold(state, state.put_job(job))
    else:
        shared_bytes = admission.shared_by_elements(state, job.spec, job.size_bytes)
        progress = Progress(parse_array(job.spec.array or "").indices, shared_bytes=shared_bytes)
        array = state.put_job(replace(job, state="queued", array=progress))
        arrays.make_all(state, array)
        for element in elements.made(state, array, ["held"]):
            _hold(state, element)
    return state.jobs.get(ticket.job)


def _as_submitted(state: State, ticket: Ticket, name: str) -> Job:
    """Pools are as in the backup, and reservations too."""
    spec, cluster = replace(ticket.spec, reservation=None), state.ledger.cluster
    pool = cluster.pool_of(ticket.server)
    if spec.pool or pool != cluster.pool(None):
        spec = replace(spec, pool=pool.name)
    size_bytes = admission.size_of(state, spec)
    return replace(
        Job(name, ticket.user, ticket.key, spec, size_bytes, ticket.submitted_s, spec.timing),
        state="held",
        restored=True,
        recovered=Recovered(True, shares_its_key=ticket.key in state.by_key[ticket.user]),
        recipe=ticket.recipe,
        spare_slots=ticket.spare_slots,
        profile=spec.declared,
        queued_uptime_s=state.ledger.uptime_s,
    )


def _hold(state: State, job: Job) -> None:
    job = replace(job, holds=("restore",))
    state.put_job(replace(job, reason=holds.why_held(state, job)))


def end(state: State, job: Job) -> None:
    """Of one that is held, and is known to run nowhere."""
    attempt = job.latest
    if not attempt.number:
        reason = "a restore forgot it, and no server remembers running it"
        lifecycle.finish(state, replace(job, reason=reason, cancelled=True), "cancel")
    else:
        reason = f"{attempt.outcome.reason}, and a restore forgot what it needs to run again"
        lifecycle.finish(state, replace(job, reason=reason), "fail", attempt.held_end_s)

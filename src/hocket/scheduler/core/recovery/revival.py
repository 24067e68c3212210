"""A job that was submitted after the backup, made from one of its tickets.

It begins as any job that waited in the backup: held, since it may have run. It is *abridged* until
some server shows its submission, and only then can it be released. Once no further attempt of it
can be found, it ends as the last one did, unless it is whole and was due to run again.
"""

from msgspec.structs import asdict, replace

from hocket.model.api import STATES_NAMED
from hocket.model.arrays import parse_array, split_id
from hocket.scheduler.core.attempts import holds, lifecycle
from hocket.scheduler.core.jobs import admission, arrays
from hocket.scheduler.core.servers import replaced_machines
from hocket.scheduler.core.state import elements, scripts
from hocket.scheduler.core.state.array_progress import Progress
from hocket.scheduler.core.state.job import Backoff, Issued, Job, Recovered
from hocket.scheduler.core.state.ledger import Account
from hocket.scheduler.core.state.recovery import Gap
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Submission, Ticket, unpacked

_NEVER_SEEN = "a restore forgot it, and no server remembers running it"


def revive(state: State, ticket: Ticket, gap: Gap) -> Job | None:
    """None if the log has known the job, which has then finished and left the state."""
    ledger, (name, index) = state.ledger, split_id(ticket.job)
    is_new = int(name) >= ledger.next_job and not ledger.recovery.has_revived(int(name))
    if int(name) < gap.first_job or name in state.jobs:
        return None
    if not (is_new or ledger.recovery.lacks(int(name))):
        return None
    if not _fits_its_pool(state, ticket):
        why = f"{state.server_name(ticket.server)} is now in a pool that it does not fit"
        state.changes.notes.append(f"Job {name} cannot come back, since {why}.")
        replaced_machines.note_misfit(state, ticket.server)
        return None
    ledger.recovery.note_revived(int(name))
    account = ledger.accounts.setdefault(ticket.user, Account())
    account.spent.setdefault(ticket.spec.tenant, Spent())
    job = _as_submitted(state, ticket, name)
    if index is None:
        _hold(state, state.put_job(job))
    else:
        shared_bytes = admission.shared_by_elements(state, job.spec, job.size_bytes)
        progress = Progress(parse_array(job.spec.array or "").indices, shared_bytes=shared_bytes)
        array = state.put_job(replace(job, state="queued", array=progress))
        arrays.hold_for_restore(state, array)
    return arrays.recorded(state, ticket.job)


def _fits_its_pool(state: State, ticket: Ticket) -> bool:
    width = state.ledger.cluster.pool_of(ticket.server).accelerators_per_server
    is_wide = len(unpacked(ticket.servers)) > 1 and ticket.slots
    return len(ticket.slots) == width if is_wide else all(it < width for it in ticket.slots)


def _as_submitted(state: State, ticket: Ticket, name: str) -> Job:
    """Pools are as in the backup. A reservation that it lacks counts as removed."""
    spec, cluster = ticket.spec, state.ledger.cluster
    pool = cluster.pool_of(ticket.server)
    if spec.pool or pool != cluster.pool(None):
        spec = replace(spec, pool=pool.name)
    size_bytes = admission.size_of(state, spec)
    return replace(
        Job(name, ticket.user, ticket.key, spec, size_bytes, ticket.submitted_s, spec.timing),
        state="held",
        restored=True,
        recovered=Recovered(True, True, shares_its_key=ticket.key in state.by_key[ticket.user]),
        recipe=ticket.recipe,
        spare_slots=ticket.spare_slots,
        profile=spec.declared,
        backoff=Backoff(starts_with=spec.part.count if spec.part else 0),
        queued_uptime_s=state.ledger.uptime_s,
    )


def _hold(state: State, job: Job) -> None:
    job = replace(job, holds=("restore",))
    state.put_job(replace(job, reason=holds.why_held(state, job)))


def make_whole(state: State, submission: Submission) -> None:
    """Gives an abridged job, or an array and its elements, all that their tickets left out."""
    job = state.jobs.get(submission.job)
    if not (job and job.recovered.is_abridged) or job.is_finished:
        return
    if (job.user, job.key) != (submission.user, submission.key):
        return
    spec = replace(submission.spec, pool=job.spec.pool)
    state.logins.pieces.update(submission.pieces)
    if submission.script:
        state.scripts.texts.setdefault(scripts.name_in(spec), submission.script)
    issued = Issued(*submission.credentials) if submission.credentials else None
    login, size_bytes = b"".join(submission.pieces), admission.size_of(state, spec)
    shared_bytes = admission.shared_by_elements(state, spec, size_bytes)
    made = elements.made(state, job, STATES_NAMED["active"]) if job.array else []
    if job.array:
        job = replace(job, array=replace(job.array, shared_bytes=shared_bytes))
    specs = {terms: replace(spec, **asdict(terms)) for terms in {it.terms for it in (job, *made)}}
    for each in job, *made:
        own_bytes = size_bytes - shared_bytes * each.is_element + each.event_bytes
        each = replace(each, stored_spec=specs[each.terms], size_bytes=own_bytes, login=login)
        each = replace(each.with_recovered(is_abridged=False), credentials=issued)
        if each.state == "held" and not each.cancelled:
            each = replace(each, reason=holds.why_held(state, each))
        state.put_whole(each)
        state.changes.servers.update(each.placement.servers if each.is_placed else ())


def end_unmade(state: State, array: Job) -> None:
    """Of elements that a restore holds, and that are known to run nowhere."""
    if array.cancelled or array.recovered.from_ticket:
        arrays.drop_unmade(state, array, array.reason if array.cancelled else _NEVER_SEEN)


def end(state: State, job: Job) -> None:
    """Of one that is held, and is known to run nowhere."""
    attempt = job.latest
    if not attempt.number:
        lifecycle.finish(state, replace(job, reason=_NEVER_SEEN, cancelled=True), "cancel")
    else:
        reason = f"{attempt.outcome.reason}, and a restore forgot what it needs to run again"
        lifecycle.finish(state, replace(job, reason=reason), "fail", attempt.held_end_s)

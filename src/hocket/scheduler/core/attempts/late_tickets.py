"""The charge for an attempt that a restore forgot, if its job is released or finished without it.

Such an attempt is never adopted. It costs what its servers tell, before that or afterwards. A
fenced server may tell long after the job has left the state, so the ledger keeps what was paid.
"""

from hocket.model.arrays import split_id
from hocket.scheduler.core.attempts import billing, run_records
from hocket.scheduler.core.attempts.measuring import MOST_UNDATED_S
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.recovery import ClosedJob
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Sighting, Ticket

MOST_CLOSED = 20_000  # jobs; the oldest are then charged no more


def close(state: State, job: Job) -> Job:
    """From now on no attempt of this job will be adopted."""
    found, ledger = job.recovered.found, state.ledger
    if found:
        ticket, sightings = found.ticket, found.sightings.values()
        job = billing.book_earlier(state, job, ticket.charged_s, ticket.bookings, ticket.placed_s)
        guessed_s = billing.booked_s(job) - ticket.charged_s if job.attempt == ticket.attempt else 0
        tasks, before_s = [_run(state, ticket, it) for it in sightings], billing.booked_s(job)
        for cost_s, since_s, until_s in tasks:
            job = billing.book_late(state, job, max(0.0, cost_s - guessed_s), since_s, until_s)
            guessed_s = max(0.0, guessed_s - cost_s)
        began_s = min((since_s for _, since_s, _ in tasks), default=ticket.placed_s)
        job = run_records.with_forgotten(state, job, billing.booked_s(job) - before_s, began_s)
    if state.fenced and (job.restored or job.may_have_run) and not job.array:
        closed = ClosedJob(
            billing.payer_of(state, job), job.attempt, 1000 * ledger.restored_s, set()
        )
        if found:
            closed.known = max(job.attempt, found.ticket.attempt - 1)
            closed.paid.update(_key(found.ticket.attempt, number) for number in found.sightings)
        _keep(state, job.id, closed)
    if found or job.recovered.told is not None:
        return job.with_recovered(found=None, told=None)
    return job


def close_unmade(state: State, array: Job) -> None:
    """Likewise for the elements that a restore holds, and that have no records."""
    if state.fenced and array.progress.doubt:
        last, unmade = 1000 * state.ledger.restored_s, array.progress.unmade
        _keep(state, array.id, ClosedJob(billing.payer_of(state, array), 0, last, set(), unmade))


def _keep(state: State, job_id: str, closed: ClosedJob) -> None:
    (known := state.ledger.recovery.closed).setdefault(job_id, closed)
    if len(known) > MOST_CLOSED:
        del known[next(iter(known))]


def note(state: State, ticket: Ticket, sighting: Sighting) -> None:
    known, key = state.ledger.recovery.closed, _key(ticket.attempt, ticket.server)
    closed, (name, index) = known.get(ticket.job), split_id(ticket.job)
    if index is not None and (whole := known.get(name)) and index in (whole.elements or ()):
        closed, key = whole, f"{index} {key}"
    if not closed or closed.payer.holder[2] != ticket.user:
        return
    if closed.known < ticket.attempt <= closed.last and key not in closed.paid:
        closed.paid.add(key)
        billing.charge(state, closed.payer, *_run(state, ticket, sighting))


def forget_if_all_have_told(state: State) -> None:
    if not state.fenced and not state.unheard:
        state.ledger.recovery.closed.clear()


def _key(attempt: int, server: int) -> str:
    return f"{attempt} {server}"


def _run(state: State, ticket: Ticket, sighting: Sighting) -> tuple[float, float, float]:
    """Its cost and its dates."""
    ledger, seen = state.ledger, sighting.task
    ran_s = min(seen.ran_s or 0.0, max(0.0, ledger.at_s - ticket.placed_s) + MOST_UNDATED_S)
    ended_s = ledger.at_s - sighting.age_s(ledger.uptime_s, ledger.at_s) - seen.ended_ago_s
    since_s = max(ticket.placed_s, ended_s - ran_s)
    return ran_s * (len(ticket.slots) or ticket.spec.cores or 1), since_s, since_s + ran_s

"""What changes a user's account, or the estimate for a running task, and for which dates.

Readings date the usage that grows with the uptime. Every other change gets a correction here.
"""

from msgspec.structs import replace

from hocket.scheduler.core.attempts import run_records
from hocket.scheduler.core.state import corrections
from hocket.scheduler.core.state.costs import Cost, run_s, share_of
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.spent import Booking, Payer, Spent
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Ticket

BOOKINGS_KEPT = 6  # in each ticket


def payer_of(state: State, job: Job) -> Payer:
    return Payer(state.holder_of(job), not job.spec.accelerators, job.spec.borrow)


def booked_s(job: Job) -> float:
    return job.totals.accelerator_s + job.totals.core_s


def book_attempt(state: State, job: Job, cost: Cost) -> Job:
    """Of one that is over. Its estimate has been dated already."""
    attempt, payer, cost_s = job.latest, payer_of(state, job), sum(cost)
    since_s, until_s = attempt.started_s, attempt.ended_s
    if guessed_s := min(cost_s, job.recovered.guessed_s):  # it was adopted again, and pays once
        guessed_until_s = since_s + guessed_s / (share_of(job) * attempt.width)
        _date(state, payer, payer.spent(-guessed_s), since_s, guessed_until_s)
    due = payer.spent(cost_s - guessed_s)
    _add(state, payer, replace(due, lost_accelerator_s=due.accelerator_s * attempt.loss))
    job = job.with_recovered(guessed_s=0.0) if job.recovered.guessed_s else job
    return _with_cost(job, cost_s - guessed_s, since_s, until_s)


def book_late(state: State, job: Job, cost_s: float, since_s: float, until_s: float) -> Job:
    """For an attempt that the log does not know, or has booked too low."""
    payer = payer_of(state, job)
    _charge(state, payer, payer.spent(cost_s), since_s, until_s)
    return _with_cost(job, cost_s, since_s, until_s)


def charge(state: State, payer: Payer, cost_s: float, since_s: float, until_s: float) -> None:
    """Likewise, but to the user alone, since a finished job's record never changes."""
    _charge(state, payer, payer.spent(cost_s, is_late=True), since_s, until_s)


def book_earlier(
    state: State, job: Job, total_s: float, bookings: tuple[Booking, ...], by_s: float
) -> Job:
    """Raises its charge to what a ticket has for the attempts that were over by that date.

    What the ticket's bookings do not date is put just before them.
    """
    if (due_s := total_s - booked_s(job)) <= 0:
        return job
    for last in reversed(bookings):
        if due_s <= 0:
            break
        cost_s, until_s = min(due_s, last.cost_s), last.began_s + last.lasted_s
        by_s = until_s - last.lasted_s * cost_s / last.cost_s
        job, due_s = _book_forgotten(state, job, cost_s, by_s, until_s), due_s - cost_s
    if due_s > 0:
        since_s = max(job.submitted_s, by_s - due_s / (job.accelerators or job.cores))
        job = _book_forgotten(state, job, due_s, since_s, by_s)
    return job.with_totals(bookings=bookings, unrecorded=())  # that total may have their records


def count_earlier_evictions(state: State, job: Job, ticket: Ticket) -> Job:
    """Those that a restore forgot. They are dated by the placement that followed them."""
    totals, payer = job.totals, payer_of(state, job)
    if ticket.evictions <= totals.evictions:
        return job
    lost_s = max(0.0, ticket.evicted_s - totals.evicted_s)
    more = Spent(evictions=ticket.evictions - totals.evictions, evicted_s=lost_s)
    _charge(state, payer, more, ticket.placed_s, ticket.placed_s)
    return job.with_totals(evictions=ticket.evictions, evicted_s=totals.evicted_s + lost_s)


def note_estimate(state: State, job: Job, began_s: float, was_s: float, is_s: float) -> None:
    """A task of a placed job counts as having run for another time than it did until now."""
    if is_s != was_s:
        payer = payer_of(state, job)
        dates_s = began_s + min(was_s, is_s), began_s + max(was_s, is_s)
        _date(state, payer, payer.spent(share_of(job) * (is_s - was_s)), *dates_s)


def note_presence(state: State, old: Server, new: Server) -> None:
    """A server falls silent or is heard again, and that decides how long its tasks count."""
    now_s = state.ledger.uptime_s
    for task in old.unbooked:
        if times := (job := state.jobs[task.job]).latest.rows[task.node_rank].times:
            runs_s = run_s(now_s, job, times, old), run_s(now_s, job, times, new)
            note_estimate(state, job, times.began_s, *runs_s)


def note_counts(state: State, job: Job, before: Spent) -> None:
    """The stop or eviction that has just been counted belongs to the end of the attempt."""
    if (after := spent_by(state, job)) is not before:
        ended_s = job.latest.ended_s
        _date(state, payer_of(state, job), after.plus(before, -1), ended_s, ended_s)


def spent_by(state: State, job: Job) -> Spent:
    return state.ledger.accounts[job.user].spent[job.spec.tenant]


def _book_forgotten(state: State, job: Job, cost_s: float, since_s: float, until_s: float) -> Job:
    job = run_records.with_forgotten(state, job, cost_s, since_s)
    return book_late(state, job, cost_s, since_s, until_s)


def _with_cost(job: Job, cost_s: float, since_s: float, until_s: float) -> Job:
    new = Booking(round(since_s), max(0, round(until_s - since_s)), round(cost_s))
    totals = job.totals
    bookings = (*totals.bookings, new)[-BOOKINGS_KEPT:] if new.cost_s else totals.bookings
    if job.spec.accelerators:
        return job.with_totals(accelerator_s=totals.accelerator_s + cost_s, bookings=bookings)
    return job.with_totals(core_s=totals.core_s + cost_s, bookings=bookings)


def _charge(state: State, payer: Payer, more: Spent, since_s: float, until_s: float) -> None:
    state.ledger.fair_share.add(payer.holder, more.accelerator_s + more.core_s)
    _add(state, payer, more)
    _date(state, payer, more, since_s, until_s)


def _add(state: State, payer: Payer, more: Spent) -> None:
    _, tenant, user = payer.holder
    spent = state.ledger.accounts[user].spent
    spent[tenant] = spent[tenant].plus(more)


def _date(state: State, payer: Payer, spent: Spent, since_s: float, until_s: float) -> None:
    _, tenant, user = payer.holder
    corrections.note(state.ledger, user, tenant, spent, since_s, until_s)

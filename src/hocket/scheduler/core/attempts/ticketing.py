"""The ticket of a task, and the submission that goes with it. See `state.tickets`."""

from msgspec import msgpack
from msgspec.structs import astuple

from hocket.model.api import MAX_BODY_BYTES
from hocket.model.batch import MOST_SHORT_LETTERS
from hocket.scheduler.core.state import elements, queue_dates, scripts, tickets
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.sealing import Keys
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Submission, Ticket


def ticket_of(job: Job, task: Task) -> Ticket:
    attempt, placement, totals = job.latest, job.placement, job.totals
    return Ticket(
        job.id,
        attempt.number,
        placement.servers[task.node_rank],
        job.user,
        job.key,
        tickets.abridged(job.spec),
        job.submitted_s,
        attempt.placed_s,
        tickets.packed(placement.servers),
        placement.slots,
        task.seat,
        attempt.gang_port,
        tuple((order.cause, order.reason) for order in attempt.orders),
        job.recipe,
        job.spare_slots,
        totals.withdrawn,
        job.restarts_used,
        job.limit_used_s,
        totals.accelerator_s + totals.core_s,
        job.backoff.is_owed_time,
        job.set_end,
        attempt.limit_version,
        totals.bookings,
        queue_dates.before_its_attempt_s(job),
        totals.consumed_before,
        attempt.tap or ("none" if attempt.width > 1 else None),
        totals.evictions,
        totals.evicted_s,
    )


def sealed_submission(state: State, job: Job, task: Task, keys: Keys) -> bytes:
    """Empty if this task is not to keep it, or its agent could not send so much back."""
    spec = job.spec
    may_run_again = spec.stoppable or spec.restarts or spec.borrow or job.may_requeue
    if not may_run_again or task.node_rank >= tickets.MOST_KEEPERS or job.recovered.is_abridged:
        return b""
    job = elements.array_of(state, job) if job.is_element else job
    spec, pieces = job.submitted_spec, state.logins.pieces_of(job.login)
    script = state.scripts.texts.get(scripts.name_in(spec), b"")
    if len(script) > MAX_BODY_BYTES:
        return b""
    issued = astuple(job.credentials) if job.credentials else None
    submission = Submission(job.id, job.user, job.key, spec, script, pieces, issued)
    packed = msgpack.encode(submission)
    is_too_large = len(script) > MOST_SHORT_LETTERS and len(packed) > MAX_BODY_BYTES
    return b"" if is_too_large else keys.seal("submission", packed)

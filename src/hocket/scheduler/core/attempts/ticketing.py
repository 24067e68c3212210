"""The ticket of a task. See `state.tickets`."""

from hocket.scheduler.core.state import tickets
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.tickets import Ticket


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
    )

"""CPU jobs, which have no accelerators: where one may be put, and how it gives way to a training.

A CPU job is never given a core or memory that another job holds. A training is placed as if there
were no CPU jobs, and those for which it leaves no room are stopped in the same entry, unless they
keep to the margin. `model.resources` says what each job holds.
"""

from itertools import chain

from hocket.model.plan import Placement
from hocket.model.resources import SEATS, Amount, ServerSize
from hocket.scheduler.core.attempts import loans
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.state import State


def size_of(state: State, number: int) -> ServerSize:
    machine, pool = state.servers[number].machine, state.ledger.cluster.pool_of(number)
    return ServerSize.of(pool).capped(machine.cores, machine.memory_gib)


def holders(state: State, number: int) -> list[tuple[Job, Amount]]:
    """The server's jobs of both kinds, with what each holds there."""
    size = size_of(state, number)
    jobs = (state.jobs[task.job] for task in state.servers[number].tasks)
    return [(job, _held(size, job, len(job.placement.slots))) for job in jobs]


def objection(state: State, job: Job, number: int) -> str | None:
    """Why this CPU job has no room on that server."""
    size, others = size_of(state, number), holders(state, number)
    wanted = _held(size, job, 0)
    if not Amount.total([wanted, *(amount for _, amount in others)]).fits(size.whole):
        return f"other jobs hold the cores or memory of server {number}"
    seated = [(other, amount) for other, amount in others if not other.placement.slots]
    in_margin = [held for it, held in seated if not it.borrows]
    is_over = in_margin and not Amount.total([wanted, *in_margin]).fits(size.margin)
    if not job.borrows and (is_over or not size.fits_margin(wanted)):
        return f"too little is left of the margin of server {number}"
    return f"server {number} has no seat left" if len(seated) >= len(SEATS) else None


def exposed_in_its_reservation(state: State, number: int) -> str | None:
    """A CPU job that a training there could end, though the server is reserved for it."""
    for job in (state.jobs[task.job] for task in state.servers[number].tasks if task.seat):
        if job.spec.reservation and job.borrows and calendar.own(state, job.request):
            return job.id
    return None


def free_seat(state: State, server: Server) -> int:
    """The first to be tried varies, so that a port is seldom used again soon after its last job."""
    taken, turn = {task.seat for task in server.tasks}, state.ledger.position % len(SEATS)
    return next(seat for seat in chain(SEATS[turn:], SEATS[:turn]) if seat not in taken)


def make_way(state: State, training: Job, placement: Placement) -> None:
    """Stops the CPU jobs for which a training that has just been placed leaves no room."""
    for number in placement.servers:
        if len(own := state.servers[number].tasks) > 1 and any(task.seat for task in own):
            where = f"its cores or memory on {state.server_name(number)}"
            reason = f"job {training.id}, which has accelerators, needs {where}"
            loans.evict(state, _in_the_way(state, number), "training", reason)


def _in_the_way(state: State, number: int) -> list[Job]:
    """Those in the margin always stay, and then as many as fit of those that would lose most."""
    size, jobs = size_of(state, number), holders(state, number)

    def claim(holder: tuple[Job, Amount]) -> tuple[bool, int]:
        return holder[0].borrows, -holder[0].spec.priority

    held = Amount.total(amount for job, amount in jobs if job.placement.slots)
    seated = (it for it in jobs if not it[0].placement.slots and is_counted(state, it[0]))
    leaving = []
    for job, amount in sorted(seated, key=claim):
        with_it = Amount.total([held, amount])
        if not job.borrows or with_it.fits(size.whole):
            held = with_it
        else:
            leaving.append(job)
    return leaving


def is_counted(state: State, job: Job) -> bool:
    """Beside a new training. A job in the margin has that until it is gone."""
    return job.state != "stopping" or not job.borrows


def _held(size: ServerSize, job: Job, slots: int) -> Amount:
    spec = job.spec
    return size.held(spec.cores or 0, spec.memory_gib or 0.0, slots)

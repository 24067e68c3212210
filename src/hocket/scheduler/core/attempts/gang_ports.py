"""Where a job of several servers meets: at a port that is its own until its last task has gone.

Its first server may go to another job before then, and a late rank must not reach that one.
"""

from itertools import chain

from msgspec.structs import replace

from hocket.model.messages import GANG_PORT_OFFSETS
from hocket.model.steps import PORT_OFFSET
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import unpacked

OFFSETS = GANG_PORT_OFFSETS
_LAST_PORT = 65_535


def meeting_at(state: State, number: int) -> list[Job]:
    known = (state.jobs[each] for each in state.servers[number].gangs if each in state.jobs)
    return [each for each in known if _port_at(each, number)]


def running_on(state: State, number: int) -> Job | None:
    """One that meets there, and may have a task left on another server."""
    return next((job for job in meeting_at(state, number) if _may_run(state, job)), None)


def _may_run(state: State, job: Job) -> bool:
    if job.is_placed or not (found := job.recovered.found):
        return job.is_placed
    return job.id in state.orphaned or not state.unheard.isdisjoint(unpacked(found.ticket.servers))


def _port_at(job: Job, number: int) -> int:
    if job.is_placed:
        return job.latest.gang_port * (job.placement.servers[0] == number)
    return job.recovered.found.ticket.gang_port if job.recovered.found else 0


def keep(state: State, job: str, number: int) -> None:
    others = (each.id for each in meeting_at(state, number) if each.id != job)
    state.put_server(number, replace(state.servers[number], gangs=(*others, job)))


def of_others(state: State, job: Job, number: int) -> tuple[int, ...]:
    return tuple(sorted(_taken(state, number) - {job.latest.gang_port}))


def _taken(state: State, number: int) -> set[int]:
    return {_port_at(each, number) for each in meeting_at(state, number)}


def take(state: State, job: str, number: int) -> int:
    """A port on that server, for a job that is being placed.

    It is one above that for steps if all the usual ones are taken.
    """
    server = state.servers[number]
    taken = {port - server.first_port for port in _taken(state, number)}
    keep(state, job, number)
    beyond = range(PORT_OFFSET + 1, _LAST_PORT - server.first_port + 1)
    offsets = chain(usual := _in_turn(state), beyond)
    return server.first_port + next((each for each in offsets if each not in taken), usual[0])


def _in_turn(state: State) -> list[int]:
    """The first varies, so that a port is seldom used again soon after its last job."""
    turn = state.ledger.position % len(OFFSETS)
    return [*OFFSETS[turn:], *OFFSETS[:turn]]

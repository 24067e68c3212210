"""Where a job of several servers meets: at a port that is its own until its last task has gone.

Its first server may go to another job before then, and a late rank must not reach that one.
Of a job that a restore forgot, the port is known from the agents that still run it. One of
them may lie, so its word counts only after a restore, and only for the usual ports of such jobs.
Until all have been heard, new jobs get ports of a reserve, which the forgotten ones left alone.
"""

from itertools import chain

from msgspec.structs import replace

from hocket.model.messages import GANG_PORT_OFFSETS
from hocket.model.steps import PORT_OFFSET
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

OFFSETS = GANG_PORT_OFFSETS
_ORDINARY, _RESERVE = OFFSETS[:-16], OFFSETS[-16:]
_LAST_PORT = 65_535


def meeting_at(state: State, number: int) -> list[Job]:
    known = (state.jobs[each] for each in state.servers[number].gangs if each in state.jobs)
    return [each for each in known if each.is_placed and each.placement.servers[0] == number]


def of_others(state: State, job: Job, number: int) -> tuple[int, ...]:
    return tuple(sorted(_taken(state, number) - {job.latest.gang_port}))


def _taken(state: State, number: int) -> set[int]:
    told = chain.from_iterable(state.orphans_ports.get(number, {}).values())
    of_orphans = (port for port in told if port - state.servers[number].first_port in OFFSETS)
    return {*of_orphans, *(each.latest.gang_port for each in meeting_at(state, number))}


def take(state: State, job: str, number: int) -> int:
    """A port on that server, for a job that is being placed.

    It is one above that for steps if all the usual ones are taken.
    """
    server, live = state.servers[number], meeting_at(state, number)
    taken = {port - server.first_port for port in _taken(state, number)}
    state.put_server(number, replace(server, gangs=(*(each.id for each in live), job)))
    beyond = range(PORT_OFFSET + 1, _LAST_PORT - server.first_port + 1)
    offsets = chain(usual := usual_offsets(state), beyond)
    return server.first_port + next((each for each in offsets if each not in taken), usual[0])


def usual_offsets(state: State) -> list[int]:
    """In the order in which they are tried."""
    ordinary, reserve = in_turn(state, _ORDINARY), in_turn(state, _RESERVE)
    return reserve + ordinary if state.awaits_a_server() else ordinary + reserve


def in_turn(state: State, offsets: range) -> list[int]:
    """The first varies, since a second restore may forget a job that has one of the reserve."""
    turn = state.ledger.position % len(offsets)
    return [*offsets[turn:], *offsets[:turn]]

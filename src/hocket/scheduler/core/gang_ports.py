"""Where a job of several servers meets: at a port that is its own until its last task has gone.

Its first server may go to another job before then, and a late rank must not reach that one.
"""

from msgspec.structs import replace

from hocket.scheduler.core.state import State

# Above an agent's first port. They lie between those of jobs of one server and that for steps.
OFFSETS = range(300, 428)


def take(state: State, job: str, number: int) -> int:
    """A port on that server, for a job that is being placed."""
    server = state.servers[number]
    known = (state.jobs[each] for each in server.gangs if each in state.jobs)
    live = [each for each in known if each.peers and each.peers[0].server == number]
    state.put_server(number, replace(server, gangs=(*(each.id for each in live), job)))
    taken = {each.gang_port - server.first_port for each in live}
    # The choice varies, since a restored state does not know of every job that still runs.
    turn = state.ledger.position % len(OFFSETS)
    free = (offset for offset in (*OFFSETS[turn:], *OFFSETS[:turn]) if offset not in taken)
    return server.first_port + next(free, OFFSETS[turn])

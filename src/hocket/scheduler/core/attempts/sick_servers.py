"""Leaving a server that still runs its jobs, but is slow or keeps failing its health check.

A failed check already keeps new jobs away, until one passes. If many servers fail at once, the
check is more likely at fault than they are, and no job is moved.

A job can make any of its servers a straggler. So only its user's jobs avoid that server, until a
second user's job finds it slow too. Then it is set aside, as in `bad_servers`. If the same node
rank of a recipe lags on another server from its start, the job's own code is the cause: the first
server is put back, and that lag is not acted on again. So it is if one job's rank has turned slow
on `SLOW_ON_SERVERS` in a row, and does on yet another.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from hocket.model import words
from hocket.model.hooks import without_output
from hocket.model.job import LEAST_LAG
from hocket.scheduler.core.attempts import bad_servers, moves
from hocket.scheduler.core.state import leaving, pools, recipes
from hocket.scheduler.core.state.commands import LeaveSickServer, LeaveSlowServer
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Lag, Slowness
from hocket.scheduler.core.state.state import State

MOST_UNREADY = 0.1  # of a pool's servers
FEW = 2  # servers, which are never too many
SLOW_ON_SERVERS = 3
MUCH_WORSE = 1.25  # times the compute of a rank that lags by its own code
MOVE_S = 300.0  # about what a move costs each of a job's servers


def sick_to_leave(state: State) -> Iterator[LeaveSickServer]:
    for pool in sorted(state.sick_and_busy):
        for number in () if _is_widespread(state, pool) else sorted(state.sick_and_busy[pool]):
            if any(_jobs_to_move(state, number)):
                yield LeaveSickServer(number)


def leave_sick(state: State, command: LeaveSickServer) -> None:
    server, name = state.servers[command.server], state.server_name(command.server)
    for job in _jobs_to_move(state, command.server) if server.sick else ():
        moves.move(state, job, f"{name} is sick ({without_output(server.problem)})")


def why_it_stays(state: State, job: Job) -> str:
    """Why the job is not moved off a server that fails its check. Empty if it may be."""
    if _is_widespread(state, state.ledger.cluster.pool(job.spec.pool).name):
        return "so many servers are unready that the check itself may be at fault"
    return moves.obstacle(state, job)


def _jobs_to_move(state: State, number: int) -> Iterator[Job]:
    server = state.servers[number]
    jobs = (state.jobs[task.job] for task in server.tasks if server.replica is not None)
    return (job for job in jobs if not why_it_stays(state, job))


def _is_widespread(state: State, pool: str) -> bool:
    by_state = state.counters.of_pool[pool].by_state
    return by_state["unready"] > max(FEW, MOST_UNREADY * by_state.total())


def leave_slow(state: State, command: LeaveSlowServer) -> None:
    if not is_news(state, command):
        return
    job = state.jobs[command.job]
    number, known = job.placement.servers[command.node_rank], _lag_of(state, job)
    lag = Lag(command.node_rank, number, command.slower_by, job=job.id)
    if known and (known.job, known.node_rank) == (job.id, lag.node_rank):
        lag = replace(lag, servers=known.servers + (known.server != number))
    if known and _follows_the_job(known, job, command):
        recipes.put(state.ledger.lags, job.user, job.recipe, replace(lag, is_own=True))
        _put_back(state, known.server, job)
        state.put_job(job, f"stays, since its node rank {lag.node_rank} was slow elsewhere too")
        return
    if not (known and known.is_own):
        recipes.put(state.ledger.lags, job.user, job.recipe, lag)
    may_move = not why_it_stays_on_a_straggler(state, job, number)
    longer = f"computes {words.percent(command.slower_by)} longer than the job's other servers"
    if _is_open_to(state, job, number):
        _avoid(state, job, number, f"in job {job.id} it {longer}")
    if may_move:
        is_repeat = known is not None and known.node_rank == lag.node_rank
        moves.move(state, job, f"{state.server_name(number)} {longer}", is_repeat, returns=True)


def _avoid(state: State, job: Job, number: int, why: str) -> None:
    _forget_old_slowness(state)
    now_s, server = state.ledger.uptime_s, state.servers[number]
    others = {each.user: each for each in server.slow_for}
    times = own.times + 1 if (own := others.pop(job.user, None)) else 0
    first_s = max(bad_servers.FIRST_SET_ASIDE_S, MOVE_S * job.latest.width)
    pause_s = bad_servers.growing_pause_s(first_s, times)
    slow_for = *others.values(), Slowness(job.user, now_s + pause_s, times)
    state.put_server(number, replace(server, slow_for=slow_for[-bad_servers.USERS_KEPT :]))
    name, is_confirmed = state.server_name(number), any(o.until_s > now_s for o in others.values())
    state.changes.notes.append(f"{job.user} avoids {name} for {words.duration(pause_s)}: {why}.")
    if is_confirmed and not (
        _are_many_set_aside(state) or bad_servers.lasting_since_s(state, server)
    ):
        why += ", and another user's job found it slow too"
        bad_servers.set_aside(state, number, first_s, why, job.user)


def _forget_old_slowness(state: State) -> None:
    since_s = state.ledger.uptime_s - bad_servers.REMEMBERED_S
    for number in sorted(state.found_slow):
        server = state.servers[number]
        if (kept := tuple(e for e in server.slow_for if e.until_s > since_s)) != server.slow_for:
            state.put_server(number, replace(server, slow_for=kept))


def _is_open_to(state: State, job: Job, number: int) -> bool:
    server = state.servers[number]
    return server.usable and bad_servers.slow_until_s(server, job.user) <= state.ledger.uptime_s


def is_news(state: State, command: LeaveSlowServer) -> bool:
    """Whether the command would change anything."""
    job = state.by_state["running"].get(command.job)
    if not job or job.attempt != command.attempt or job.is_ending or command.slower_by < LEAST_LAG:
        return False
    if not job.placement.slots:  # its neighbours may be what slows it
        return False
    number, known = job.placement.servers[command.node_rank], _lag_of(state, job)
    if known and _follows_the_job(known, job, command):
        return not known.is_own
    if not why_it_stays_on_a_straggler(state, job, number):
        return True
    # With no move to test the suspicion, only a server that was seen to turn slow is avoided.
    may_go = _is_open_to(state, job, number) and moves.has_a_place(state, job, [number])
    return may_go and not command.from_the_start


def why_it_stays_on_a_straggler(state: State, job: Job, number: int) -> str:
    """A slow job is better than one that waits, so a server must be at hand for it."""
    if why := moves.obstacle(state, job, [number]):
        return why
    return "" if _has_a_spare(state, job, number) else "no server is free, or can be freed for it"


def _are_many_set_aside(state: State) -> bool:
    return len(state.set_aside) >= max(1, int(bad_servers.MOST_SET_ASIDE * len(state.servers)))


def _has_a_spare(state: State, job: Job, number: int) -> bool:
    if moves.has_a_place(state, job, [number], at_once=True):
        return True
    cluster, closed = state.ledger.cluster, moves.closed_to(state, job)

    def could_take_its_place(spare: int) -> bool:
        is_near = job.spec.segment == 1 or cluster.rack_of[spare] == cluster.rack_of[number]
        is_open = state.servers[spare].usable and spare not in closed
        return is_near and is_open and pools.has(cluster, job.spec, spare)

    return any(
        other.latest.width < job.latest.width
        and other.placement.slots
        and other.spec.priority <= job.spec.priority
        and leaving.is_sure_to_save(state.ledger, other)
        and any(map(could_take_its_place, other.placement.servers))
        for other in state.by_state["running"].values()
    )


def _lag_of(state: State, job: Job) -> Lag | None:
    return state.ledger.lags.get(job.user, {}).get(job.recipe)


def _follows_the_job(known: Lag, job: Job, command: LeaveSlowServer) -> bool:
    is_elsewhere = known.server != job.placement.servers[command.node_rank]
    is_alike = 1 + command.slower_by < MUCH_WORSE * (1 + known.slower_by)
    is_habit = known.job == job.id and known.servers >= SLOW_ON_SERVERS
    is_proven = known.is_own or ((command.from_the_start or is_habit) and is_elsewhere)
    return known.node_rank == command.node_rank and is_alike and is_proven


def _put_back(state: State, number: int, job: Job) -> None:
    before = state.servers[number]
    slow_for = tuple(each for each in before.slow_for if each.user != job.user)
    state.put_server(number, server := replace(before, slow_for=slow_for))
    if server.set_aside and server.set_aside_for == job.user:
        state.put_server(number, bad_servers.cleared(server))
        state.changes.notes.append(f"{state.server_name(number)} is no longer set aside.")

"""One server as people see it."""

from collections.abc import Iterable
from itertools import takewhile

from hocket.model import api, words
from hocket.model.calendar import Reservation, numbers_in
from hocket.model.hooks import without_output
from hocket.model.relays import holder_name
from hocket.scheduler.core.attempts import cpu_jobs
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replica import Replica


def view(
    replica: Replica, number: int, with_reason: bool = True, for_operator: bool = False
) -> api.ServerView:
    state = replica.state
    server, cluster, busy = state.servers[number], state.ledger.cluster, given_out(state, number)
    pool, repairs = cluster.pool_of(number).name, (it for it in begun(state) if it.maintenance)
    return api.ServerView(
        server=number,
        name=cluster.server_name(number),
        rack=cluster.rack_of[number],
        state=server.state,
        reason=reason(replica, number, for_operator) if with_reason else "",
        busy_slots=server.busy_slots,
        busy_cores=busy[0],
        busy_memory_gib=busy[1],
        jobs=[task.job for task in server.tasks],
        orphans=len(server.orphans),
        replica=None if server.replica is None else holder_name(server.replica),
        drained=server.drained is not None,
        machine=server.machine,
        address=server.address,
        pool=pool,
        pod=cluster.place_of(number)[1] if cluster.pod_of else None,
        maintenance=first_with(repairs, number, pool),
        unreported=server.gap is not None,
    )


def begun(state: State) -> list[Reservation]:
    """The calendar is in the order of the starts."""
    now_s = state.ledger.date_s
    return list(takewhile(lambda it: it.start_s <= now_s, state.ledger.calendar))


def first_with(entries: Iterable[Reservation], number: int, pool: str) -> str:
    """The name of the first of these entries that has a server."""
    for entry in entries:
        has_its_pool = entry.servers is None and entry.pool in (None, pool)
        if has_its_pool or number in numbers_in(entry.servers or ""):
            return entry.name
    return ""


def given_out(state: State, number: int) -> tuple[int, float]:
    """The cores and memory that a server's jobs may use."""
    if not (tasks := state.servers[number].tasks):
        return 0, 0.0
    size, cores, memory_gib = cpu_jobs.size_of(state, number), 0, 0.0
    for task in tasks:
        cores += size.cores_of(spec := state.jobs[task.job].spec, len(task.slots))
        memory_gib += size.memory_of(spec, len(task.slots))
    return min(cores, size.cores or cores), min(memory_gib, size.memory_gib)


def reason(replica: Replica, number: int, for_operator: bool = False) -> str:
    state, outlook = replica.state, replica.fencing.outlook
    server = state.servers[number]
    ordered = server.fenced or server.drained
    small = "it has far fewer cores or less memory than most of its pool" * server.undersized
    is_slow = any(each.until_s > state.ledger.uptime_s for each in server.slow_for)
    avoided = server.set_aside or "a job found it slow, so that user's jobs avoid it" * is_slow
    forgotten = [f"job {job}" for job in server.spared]
    left = f"a restore has left {words.listing(forgotten)} here" if forgotten else ""
    whole = ordered or outlook(state, number) or server.problem or small or left or avoided
    return whole if for_operator else without_output(whole)


def with_passing_reasons(state: State) -> set[int]:
    """The servers whose `reason` may change though their records do not."""
    return state.silent | state.with_power_orders | state.found_slow

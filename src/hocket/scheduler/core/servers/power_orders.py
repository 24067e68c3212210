"""Whether a silent server may be switched off, and the record of each order to do so.

A power command cannot be recalled, and a replica that was paused may run it at any later time. So a
replica first puts a *power order* into the log. The limits are checked there, so they hold across
changes of leader. A server takes no new job while an order for it is open, so a late power command
kills no new job.

The limits guard live jobs on a server that is only cut off. So an order has one of three *grounds*:

    silent    little else has fallen silent, so the server itself is probably at fault
    off       its power command shows it as off, so it has no live job, and no limit applies
    stalled   each of its jobs has stalled or been ended on all its servers that are heard, or
              can do without it. The limits then count racks, since one switch silences a rack.
              Only a site that has set `Power.when_stalled` gives such orders

A rack's feed is switched off on the last two grounds, if they hold for every server in it.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import compress

from msgspec.structs import replace

from hocket.model.api import Done
from hocket.scheduler.core.servers.presence import check_still_silent
from hocket.scheduler.core.servers.survey import (
    AT_ONCE_S,
    Survey,
    has_ended_elsewhere,
    of_the_last_hour,
)
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import DEAD_REPLICA, PowerOff, PowerOrder, Server
from hocket.scheduler.core.state.state import State

UNHEARD = "it has not been heard since the restore, and may have been moved or removed"
_DRAINED = "it is drained, so somebody may be working on it"
_EXPIRED = "its credentials have expired, so it could not be heard in any case"
_GROUNDS = {
    "silent": "it has long been silent",
    "off": "it is silent, and seems to be off already",
    "stalled": "it is silent, and its jobs have stalled",
}


def obstacle(state: State, number: int, survey: Survey) -> str | None:
    """Why a silent server that holds jobs is left to an operator."""
    server, rack = state.servers[number], state.ledger.cluster.rack_of[number]
    if server.drained is not None:
        return _DRAINED
    if server.incomplete:
        return f"its agent has reported this: {server.problem}"
    if _has_expired(state, server):
        return _EXPIRED
    if survey.are_many_servers(server.silent_since_s):
        return (
            f"more than {survey.most_at_once} fell silent at once, so the network may be at fault"
        )
    if is_rack_silent(state, rack):
        return "no server of its rack is heard, so the network may be at fault"
    recent = of_the_last_hour(state)
    if len(recent) >= survey.most_an_hour and not _is_counted(state, number):
        return f"the limit of {survey.most_an_hour} an hour has been reached"
    if server.unheard:
        return UNHEARD
    return None


def _has_expired(state: State, server: Server) -> bool:
    return 0 < server.machine.credentials_end_s <= state.ledger.at_s


def is_rack_silent(state: State, rack: int) -> bool:
    return state.counters.servers_of_rack[rack] > 1 and not state.counters.heard_of_rack[rack]


def obstacle_when_stalled(state: State, number: int, survey: Survey) -> str | None:
    """Why the stalls of its jobs are no ground either."""
    server, rack_of = state.servers[number], state.ledger.cluster.rack_of
    if server.unheard:
        return UNHEARD
    if server.incomplete or server.orphans:
        return "it may run jobs that the scheduler does not know"
    if _has_expired(state, server):
        return _EXPIRED
    if survey.are_many_racks(server.silent_since_s, rack_of[number]):
        return f"servers of more than {survey.most_at_once} racks fell silent at once"
    if len(of_the_last_hour(state)) >= survey.most_an_hour and not _is_rack_counted(state, number):
        return f"the limit of {survey.most_an_hour} an hour has been reached"
    for task in server.tasks:
        job = state.jobs[task.job]
        if (
            server.drained is not None
            and has_ended_elsewhere(state, job)
            and not job.latest.lost_peers
        ):
            return _DRAINED
        if _can_do_without_silent_servers(state, job):
            if server.drained is not None:
                return _DRAINED
        elif not survey.has_stalled_elsewhere(task.job):
            return f"job {task.job} is not known to have stalled"
    return None


def _can_do_without_silent_servers(state: State, job: Job) -> bool:
    """With `--no-kill`. Such a script trains on, and only a fence ends its `srun` over there."""
    is_heard = state.servers[job.latest.rows[0].server].replica is not None
    return job.spec.outlives_servers and job.state == "running" and is_heard


def outside_crowds(state: State, silent: Sequence[int], most_at_once: int) -> list[int]:
    """Leaves out those that plainly fell silent with too many racks, without judging each."""
    rack_of, racks = state.ledger.cluster.rack_of, defaultdict[float, set[int]](set)
    periods = [state.servers[number].silent_since_s // AT_ONCE_S for number in silent]
    for number, period in zip(silent, periods, strict=True):
        if state.servers[number].drained is None:
            racks[period].add(rack_of[number])
    return list(compress(silent, (len(racks[period]) <= most_at_once for period in periods)))


def rack_obstacle(state: State, numbers: Sequence[int], is_off: bool, survey: Survey) -> str | None:
    """Why the feed of a rack, with these silent servers, is left alone."""
    for number in numbers:
        server, name = state.servers[number], state.server_name(number)
        if server.unheard:
            return f"for {name}, {UNHEARD}"
        is_idle = not (server.tasks or server.orphans or server.incomplete)
        if is_off or is_idle:
            continue
        if not has_failed(state, server):
            return f"the power command of {name} has not failed"
        if why := obstacle_when_stalled(state, number, survey):
            return f"for {name}, {why}"
    return None


def has_failed(state: State, server: Server) -> bool:
    """Whether its own power command has, in its present silence."""
    return server.power_failed_in_s == server.silent_since_s


def open_order(state: State, command: commands.OrderPowerOff) -> Done:
    number, name, ground = command.server, state.server_name(command.server), command.ground
    server = check_still_silent(state, number, command.incarnation, command.silent_since_s)
    if ground == "off":
        why = UNHEARD if server.unheard else None
    else:
        judge = obstacle if ground == "silent" else obstacle_when_stalled
        why = judge(state, number, Survey(state, command.most_at_once, command.most_an_hour))
    if why:
        raise Refused("conflict", f"{name} is not switched off, because {why}")
    _count(state, number, ground)
    _open(state, [number], PowerOrder(command.replica, state.ledger.position))
    return Done(f"Replica {command.replica} switches {name} off, because {_GROUNDS[ground]}.")


def open_rack_order(state: State, command: commands.OrderRackOff) -> Done:
    numbers, rack_of = [one.server for one in command.servers], state.ledger.cluster.rack_of
    rack, ground = rack_of[numbers[0]], "off" if command.is_off else "stalled"
    for one in command.servers:
        check_still_silent(state, one.server, one.incarnation, one.since_s)
    survey = Survey(state, command.most_at_once, command.most_an_hour)
    if len(numbers) != state.counters.servers_of_rack[rack]:
        raise Refused("conflict", f"the servers of rack{rack} have just changed")
    if why := rack_obstacle(state, numbers, command.is_off, survey):
        raise Refused("conflict", f"rack{rack} is not switched off, because {why}")
    for number in numbers:
        if state.servers[number].tasks:
            _count(state, number, ground)
    _open(state, numbers, PowerOrder(command.replica, state.ledger.position, of_rack=True))
    return Done(f"Replica {command.replica} switches rack{rack} off, because {_GROUNDS[ground]}.")


def of_rack(state: State, rack: int) -> tuple[PowerOrder, ...]:
    """The open orders for its feed, which hold for a server that is added to it too."""
    mates = (n for n in sorted(state.with_power_orders) if state.ledger.cluster.rack_of[n] == rack)
    orders = (order for n in mates for order in state.servers[n].power_orders if order.of_rack)
    return tuple(dict.fromkeys(orders))


def _open(state: State, numbers: Iterable[int], order: PowerOrder) -> None:
    """It replaces the replica's earlier order for the same command."""
    for number in numbers:
        server, kind = state.servers[number], (order.replica, order.of_rack)
        others = (one for one in server.power_orders if (one.replica, one.of_rack) != kind)
        state.put_server(number, replace(server, power_orders=(*others, order)))


def _count(state: State, number: int, ground: str) -> None:
    is_counted = _is_counted if ground == "silent" else _is_rack_counted
    if ground != "off" and not is_counted(state, number):
        counted = PowerOff(number, state.servers[number].silent_since_s, state.ledger.uptime_s)
        state.ledger.power_offs = (*of_the_last_hour(state), counted)


def close_order(state: State, command: commands.ClosePowerOrder) -> None:
    server = state.servers[command.server]
    orders = tuple(order for order in server.power_orders if order != command.order)
    state.put_server(command.server, replace(server, power_orders=orders))


def abandon_order(state: State, command: commands.AbandonPowerOrder) -> Done:
    """Leaves the order to the leader, which first waits out any command that still runs."""
    server, name = state.servers[command.server], state.server_name(command.server)
    if command.order not in server.power_orders:
        raise Refused("conflict", f"the power orders for {name} have just changed; look again")
    mates = sorted(state.with_power_orders) if command.order.of_rack else [command.server]
    for number in (n for n in mates if command.order in state.servers[n].power_orders):
        orders = state.servers[number].power_orders
        others = [order for order in orders if order.replica != command.order.replica]
        left = PowerOrder(DEAD_REPLICA, state.ledger.position, any(it.of_rack for it in orders))
        state.put_server(number, replace(state.servers[number], power_orders=(*others, left)))
    name = f"rack{state.ledger.cluster.rack_of[command.server]}" if command.order.of_rack else name
    return Done(
        f"Replica {command.order.replica}'s order to switch {name} off will be closed "
        "once a power command has had its time."
    )


def note_failure(state: State, command: commands.PowerOffFailed) -> None:
    server = state.servers[command.server]
    if server.state == "silent" and server.silent_since_s == command.silent_since_s:
        server = replace(server, power_failure=command.why, power_failed_in_s=server.silent_since_s)
        state.put_server(command.server, server)


def _is_counted(state: State, number: int) -> bool:
    """Whether this silence already counts against the hourly limit. Retries do not count again."""
    silence = number, state.servers[number].silent_since_s
    return any((each.server, each.silent_since_s) == silence for each in of_the_last_hour(state))


def _is_rack_counted(state: State, number: int) -> bool:
    """Whether it, or a server of its rack that fell silent with it, counts against that limit."""
    rack_of, since_s = state.ledger.cluster.rack_of, state.servers[number].silent_since_s
    return any(
        rack_of[each.server] == rack_of[number] and abs(each.silent_since_s - since_s) < AT_ONCE_S
        for each in of_the_last_hour(state)
    )

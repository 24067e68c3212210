"""Whether a silent server may be switched off, and the record of each order to do so.

A power command cannot be recalled, and a replica that was paused may run it at any later time. So a
replica first puts a *power order* into the log. The limits are checked there, so they hold across
changes of leader. A server takes no new job while an order for it is open, so a late power command
kills no new job.
"""

from collections.abc import Iterator
from itertools import chain, islice

from msgspec.structs import replace

from hocket.model.api import Done
from hocket.scheduler.core.servers.presence import check_still_silent
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.replaceable import replaceable
from hocket.scheduler.core.state.server import DEAD_REPLICA, PowerOff, PowerOrder
from hocket.scheduler.core.state.state import State

AT_ONCE_S = 120.0  # silences that began this close together may have one cause
HOUR_S = 3600.0
UNHEARD = "it has not been heard since the restore, and may have been moved or removed"


@replaceable
def obstacle(state: State, number: int, most_at_once: int, most_an_hour: int) -> str | None:
    """Why a silent server that holds jobs is left to an operator."""
    server, rack_of = state.servers[number], state.ledger.cluster.rack_of
    if server.drained is not None:
        return "it is drained, so somebody may be working on it"
    if server.incomplete:
        return f"its agent has reported this: {server.problem}"
    others = (state.servers[n] for n in unexplained_silences(state) if n != number)
    together = (
        one for one in others if abs(one.silent_since_s - server.silent_since_s) < AT_ONCE_S
    )
    if any(islice(together, most_at_once - 1, None)):
        return f"more than {most_at_once} fell silent at once, so the network may be at fault"
    mates = [
        other
        for n, other in enumerate(state.servers)
        if rack_of[n] == rack_of[number] and n != number and not other.removed
    ]
    if mates and all(mate.replica is None for mate in mates):
        return "no server of its rack is heard, so the network may be at fault"
    recent = _of_the_last_hour(state)
    if len(recent) >= most_an_hour and not _is_counted(state, number):
        return f"the limit of {most_an_hour} an hour has been reached"
    if server.unheard:
        return UNHEARD
    return None


@replaceable
def unexplained_silences(state: State) -> Iterator[int]:
    """Fenced servers count too, or each fence would make room for the next."""
    fenced = (n for n, server in enumerate(state.servers) if server.state == "fenced")
    silent = chain(state.silent, fenced)
    return (n for n in silent if state.servers[n].drained is None or _is_counted(state, n))


def open_order(state: State, command: commands.OrderPowerOff) -> Done:
    number, ledger, name = command.server, state.ledger, state.server_name(command.server)
    server = check_still_silent(state, number, command.incarnation, command.silent_since_s)
    if why := obstacle(state, number, command.most_at_once, command.most_an_hour):
        raise Refused("conflict", f"{name} is not switched off, because {why}")
    if not _is_counted(state, number):
        counted = PowerOff(number, server.silent_since_s, ledger.uptime_s)
        ledger.power_offs = (*_of_the_last_hour(state), counted)
    others = (order for order in server.power_orders if order.replica != command.replica)
    orders = (*others, PowerOrder(command.replica, ledger.position))
    state.put_server(number, replace(server, power_orders=orders))
    return Done(f"Replica {command.replica} switches {name} off, because it has long been silent.")


def close_order(state: State, command: commands.ClosePowerOrder) -> None:
    server = state.servers[command.server]
    orders = tuple(order for order in server.power_orders if order != command.order)
    state.put_server(command.server, replace(server, power_orders=orders))


def abandon_order(state: State, command: commands.AbandonPowerOrder) -> Done:
    """Leaves the order to the leader, which first waits out any command that still runs."""
    server, name = state.servers[command.server], state.server_name(command.server)
    if command.order not in server.power_orders:
        raise Refused("conflict", f"the power orders for {name} have just changed; look again")
    others = (order for order in server.power_orders if order != command.order)
    orders = (*others, PowerOrder(DEAD_REPLICA, state.ledger.position))
    state.put_server(command.server, replace(server, power_orders=orders))
    return Done(
        f"Replica {command.order.replica}'s order to switch {name} off will be closed "
        "once a power command has had its time."
    )


def note_failure(state: State, command: commands.PowerOffFailed) -> None:
    server = state.servers[command.server]
    if server.state == "silent" and server.silent_since_s == command.silent_since_s:
        state.put_server(command.server, replace(server, power_failure=command.why))


def _of_the_last_hour(state: State) -> list[PowerOff]:
    ledger = state.ledger
    return [each for each in ledger.power_offs if each.uptime_s > ledger.uptime_s - HOUR_S]


def _is_counted(state: State, number: int) -> bool:
    """Whether this silence already counts against the hourly limit. Retries do not count again."""
    silence = number, state.servers[number].silent_since_s
    return any((each.server, each.silent_since_s) == silence for each in _of_the_last_hour(state))

"""After a restore, the agent that reports for a server may be on a machine that was replaced.

Its report says nothing about the jobs on the new machine. The new machine's registration revoked
the old credentials, and a majority of the replicas saw that. So there is no doubt if a majority has
kept its revocations. Otherwise releases and cancellations wait until an operator trusts the
machines, since a replaced one that stayed on reports just as one that was never replaced.

A successor with a copy of the old credentials revokes nothing. So each change of a server's address
or board leaves a *mark* among the revocations, which outlasts a restore as they do. A server that
does not match its mark is *superseded*, and releases and cancellations wait for its successor.

A removal leaves a mark too. So a server that was removed and added again since the backup can be
added once more, though its old number will never report. And the number of servers is a mark, so
those that the backup lacks are awaited before their agents have called. So is an added server's
pool, since its jobs could not come back into another. If its tickets show that all the same, it is
drained, and its old number follows it when it is moved.
"""

import re
import zlib
from collections.abc import Collection

from msgspec.structs import replace

from hocket.model.api import Done
from hocket.model.messages import Status
from hocket.scheduler.core.state.commands import KeptRevocations, Refused, Reported, TrustMachines
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.state import State

_MARK = re.compile(r"server-([0-9]{1,9})-address")
_REMOVAL = re.compile(r"server-([0-9]{1,9})-removals")  # a count, which is odd while it is removed
_COUNT = "server-count"
_MISPLACED = "it was in another pool before the restore; remove it, and add it to that one"
_A_MOVE = 2**32  # a mark counts the moves, so that the latest is the highest, and adds a hash


def is_a_mark(name: str) -> bool:
    """And no revocation."""
    return bool(re.fullmatch(r"server-(count|[0-9]+-(address|removals|pool))", name))


def note_address(state: State, number: int, host: Server | Status) -> None:
    """Called as an agent registers."""
    note_removal(state, number, is_removed=False)
    if number not in state.ledger.recovery.superseded:
        old = state.servers[number]
        is_new_board = old.machine.board not in ("", host.machine.board)
        if is_new_board or old.address not in ("", host.address):
            _mark(state, number, host)
    elif _is_marked(state, number, host):
        forget_move(state, number)


def took_over_unknown(state: State, command: Reported) -> bool:
    """Whether this machine took over before the restore, so that the old one's report is void."""
    server, status, recovery = state.servers[command.server], command.status, state.ledger.recovery
    is_another = server.launch_table not in ("", status.launch_table)
    is_reissued = server.issued_ms < command.issued_ms < 1000 * recovery.at_s
    is_successor = command.server in recovery.superseded and _is_marked(
        state, command.server, status
    )
    return not server.unheard and (is_successor or (is_another and is_reissued))


def was_removed(state: State, number: int) -> bool:
    return state.ledger.revoked_ms.get(f"server-{number}-removals", 0) % 2 == 1


def note_removal(state: State, number: int, is_removed: bool) -> None:
    if was_removed(state, number) != is_removed:
        name, known = f"server-{number}-removals", state.ledger.revoked_ms
        state.ledger.revoked_ms = known | {name: known.get(name, 0) + 1}


def give_up(state: State, number: int) -> Done:
    """On a number that the backup lacks, such as that of an agent with mistyped credentials."""
    recovery = state.ledger.recovery
    if number not in recovery.unlisted:
        raise Refused("not_found", f"there is no server {number}")
    note_removal(state, number, is_removed=True)
    recovery.unlisted = tuple(n for n in recovery.unlisted if n != number)
    if not state.awaits_a_server():
        state.changes.doubted += *state.by_state["held"], *state.arrays
    return Done(f"Server {number} is taken to run no jobs, and is no longer awaited.")


def note_addition(state: State, pool: str) -> None:
    known, name = state.ledger.revoked_ms, f"server-{len(state.servers) - 1}-pool"
    marks = {_COUNT: max(len(state.servers), known.get(_COUNT, 0))}
    marks[name] = (known.get(name, 0) // _A_MOVE + 1) * _A_MOVE + zlib.crc32(pool.encode())
    state.ledger.revoked_ms = known | marks


def check_addition(state: State, pool: str) -> None:
    """A server that the backup lacks must return to its former pool."""
    number = len(state.servers)
    mark = state.ledger.revoked_ms.get(f"server-{number}-pool")
    is_awaited = number in state.ledger.recovery.unlisted
    if is_awaited and mark and mark % _A_MOVE != zlib.crc32(pool.encode()):
        advice = "add the servers in their former order, and to their former pools"
        why = f"this would be server {number}, which was not in the pool {pool} before the restore"
        raise Refused("conflict", f"{why}; {advice}")


def note_misfit(state: State, number: int) -> None:
    """It has run a job that does not fit its pool, as can happen on a new site, with no marks."""
    recovery, server = state.ledger.recovery, state.servers[number]
    is_added = recovery.first_added is not None and number >= recovery.first_added
    if is_added and number not in recovery.misplaced and not server.removed:
        recovery.misplaced += (number,)
        state.put_server(number, replace(server, drained=server.drained or _MISPLACED))


def note_marks(state: State, names: Collection[str]) -> None:
    """Called with the revocations that the log has just learned from a replica."""
    was_awaited = state.awaits_a_server()
    for mark in filter(None, map(_REMOVAL.fullmatch, names)):
        if (number := int(mark[1])) < len(state.servers) and not state.servers[number].unheard:
            note_removal(state, number, state.servers[number].removed)
    if state.ledger.restored_s:
        _await_added_servers(state, names)
    ledger, marks = state.ledger, filter(None, map(_MARK.fullmatch, names))
    numbers = {number for mark in marks if (number := int(mark[1])) < len(state.servers)}
    moved = {n for n in numbers if not _is_marked(state, n, state.servers[n])}
    ledger.recovery.superseded = tuple(sorted(set(ledger.recovery.superseded) - numbers | moved))
    if was_awaited and not state.awaits_a_server():
        state.changes.doubted += *state.by_state["held"], *state.arrays


def _await_added_servers(state: State, names: Collection[str]) -> None:
    recovery, count = state.ledger.recovery, state.ledger.revoked_ms.get(_COUNT, 0)
    added = range(len(state.servers), count if _COUNT in names else 0)
    lacked = sorted(n for n in {*recovery.unlisted, *added} if not was_removed(state, n))
    recovery.unlisted = tuple(lacked)


def forget_move(state: State, number: int) -> None:
    state.ledger.recovery.superseded = tuple(
        n for n in state.ledger.recovery.superseded if n != number
    )


def _hash(host: Server | Status) -> int:
    return zlib.crc32(f"{host.address}{host.machine.board}".encode())


def _is_marked(state: State, number: int, host: Server | Status) -> bool:
    mark = state.ledger.revoked_ms[f"server-{number}-address"]
    return mark % _A_MOVE == _hash(host)


def _mark(state: State, number: int, host: Server | Status) -> None:
    name, known = f"server-{number}-address", state.ledger.revoked_ms
    moves = known.get(name, 0) // _A_MOVE + 1
    state.ledger.revoked_ms = known | {name: moves * _A_MOVE + _hash(host)}


def doubt(state: State) -> None:
    """Called with the backup's state. A doubt that was open in the backup stays open."""
    ledger = state.ledger
    if ledger.recovery.machines_in_doubt_since_s is None:
        ledger.recovery.machines_in_doubt_since_s = ledger.restored_s
    ledger.recovery.witnesses = ()


def note_witness(state: State, command: KeptRevocations) -> None:
    ledger = state.ledger
    if is_witness_wanted(state, command):
        ledger.recovery.witnesses += (command.replica,)
        if 2 * len(ledger.recovery.witnesses) > command.replicas:
            _end_doubt(state)


def is_witness_wanted(state: State, command: KeptRevocations) -> bool:
    since_s, known = (
        state.ledger.recovery.machines_in_doubt_since_s,
        state.ledger.recovery.witnesses,
    )
    return since_s is not None and command.since_s <= since_s and command.replica not in known


def trust(state: State, _: TrustMachines) -> Done:
    if state.unheard or state.ledger.recovery.unlisted:
        raise Refused("conflict", f"first wait for {state.unheard_server()}")
    for number in state.ledger.recovery.superseded:
        _mark(state, number, state.servers[number])
    state.ledger.recovery.superseded = ()
    _end_doubt(state)
    return Done("The machines that have reported are taken for their servers' latest.")


def _end_doubt(state: State) -> None:
    state.ledger.recovery.machines_in_doubt_since_s = None
    state.changes.doubted += *state.by_state["held"], *state.arrays

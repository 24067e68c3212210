"""After a restore, the agent that reports for a server may be on a machine that was replaced.

Its report says nothing about the jobs on the new machine. The new machine's registration revoked
the old credentials, and a majority of the replicas saw that. So there is no doubt if a majority has
kept its revocations. Otherwise releases and cancellations wait until an operator trusts the
machines, since a replaced one that stayed on reports just as one that was never replaced.

A successor with a copy of the old credentials revokes nothing. So each change of a server's address
or board leaves a *mark* among the revocations, which outlasts a restore as they do. A server that
does not match its mark is *superseded*, and releases and cancellations wait for its successor.
"""

import re
import zlib
from collections.abc import Iterable

from hocket.model.api import Done
from hocket.model.messages import Status
from hocket.scheduler.core.attempts import lifecycle
from hocket.scheduler.core.state.commands import KeptRevocations, Refused, TrustMachines
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.state import State

_MARK = re.compile(r"server-([0-9]{1,9})-address")
_A_MOVE = 2**32  # a mark counts the moves, so that the latest is the highest, and adds a hash


def note_address(state: State, number: int, host: Server | Status) -> None:
    """Called as an agent registers."""
    if number not in state.ledger.superseded:
        old = state.servers[number]
        is_new_board = old.machine.board not in ("", host.machine.board)
        if is_new_board or old.address not in ("", host.address):
            _mark(state, number, host)
    elif _is_marked(state, number, host):
        forget_move(state, number)


def is_successor(state: State, number: int, host: Server | Status) -> bool:
    return number in state.ledger.superseded and _is_marked(state, number, host)


def note_marks(state: State, names: Iterable[str]) -> None:
    """Called with the revocations that the log has just learned from a replica."""
    ledger, marks = state.ledger, filter(None, map(_MARK.fullmatch, names))
    numbers = {number for mark in marks if (number := int(mark[1])) < len(state.servers)}
    moved = {n for n in numbers if not _is_marked(state, n, state.servers[n])}
    ledger.superseded = tuple(sorted(set(ledger.superseded) - numbers | moved))


def forget_move(state: State, number: int) -> None:
    state.ledger.superseded = tuple(n for n in state.ledger.superseded if n != number)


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
    if ledger.machines_in_doubt_since_s is None:
        ledger.machines_in_doubt_since_s = ledger.restored_s
    ledger.witnesses = ()


def note_witness(state: State, command: KeptRevocations) -> None:
    ledger = state.ledger
    if is_witness_wanted(state, command):
        ledger.witnesses += (command.replica,)
        if 2 * len(ledger.witnesses) > command.replicas:
            _end_doubt(state)


def is_witness_wanted(state: State, command: KeptRevocations) -> bool:
    since_s, known = state.ledger.machines_in_doubt_since_s, state.ledger.witnesses
    return since_s is not None and command.since_s <= since_s and command.replica not in known


def trust(state: State, _: TrustMachines) -> Done:
    if state.unheard or state.ledger.unlisted:
        raise Refused("conflict", f"first wait for {state.unheard_server()}")
    for number in state.ledger.superseded:
        _mark(state, number, state.servers[number])
    state.ledger.superseded = ()
    _end_doubt(state)
    return Done("The machines that have reported are taken for their servers' latest.")


def _end_doubt(state: State) -> None:
    state.ledger.machines_in_doubt_since_s = None
    lifecycle.finish_held(state, state.by_state["held"])

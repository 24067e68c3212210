"""After a restore, the agent that reports for a server may be on a machine that was replaced.

Its report says nothing about the jobs on the new machine. The new machine's registration revoked
the old credentials, and a majority of the replicas saw that. So there is no doubt if a majority has
kept its revocations. Otherwise no release or cancellation rests on a machine that has rebooted
since the backup, until an operator trusts the machines. A replaced one has always rebooted, since
it was off when its server was fenced.
"""

from msgspec.structs import replace

from hocket.model.api import Done
from hocket.scheduler.core.attempts import lifecycle
from hocket.scheduler.core.state.commands import KeptRevocations, Refused, TrustMachines
from hocket.scheduler.core.state.replaceable import replaceable
from hocket.scheduler.core.state.state import State


@replaceable
def doubt(state: State) -> None:
    """Called with the backup's state. A doubt that was open in the backup stays open."""
    ledger = state.ledger
    was_open = ledger.machines_in_doubt_since_s is not None
    if not was_open:
        ledger.machines_in_doubt_since_s = ledger.restored_s
    ledger.witnesses = ()
    for number, server in enumerate(state.servers):
        if not (was_open and number in state.unconfirmed):
            table = None if server.removed else server.launch_table
            state.put_server(number, replace(server, table_in_backup=table))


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
    _end_doubt(state)
    return Done("The machines that have reported are taken for their servers' latest.")


def _end_doubt(state: State) -> None:
    state.ledger.machines_in_doubt_since_s = None
    lifecycle.finish_held(state, state.by_state["held"])

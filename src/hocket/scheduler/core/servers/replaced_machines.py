"""After a restore, the agent that reports for a server may be on a machine that was replaced.

Its report says nothing about the jobs on the new machine. The new machine's registration revoked
the old credentials, and a majority of the replicas saw that. So there is no doubt if a majority has
kept its revocations. Otherwise releases and cancellations wait until an operator trusts the
machines, since a replaced one that stayed on reports just as one that was never replaced.
"""

from hocket.model.api import Done
from hocket.scheduler.core.attempts import lifecycle
from hocket.scheduler.core.state.commands import KeptRevocations, Refused, TrustMachines
from hocket.scheduler.core.state.replaceable import replaceable
from hocket.scheduler.core.state.state import State


@replaceable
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
    _end_doubt(state)
    return Done("The machines that have reported are taken for their servers' latest.")


def _end_doubt(state: State) -> None:
    state.ledger.machines_in_doubt_since_s = None
    lifecycle.finish_held(state, state.by_state["held"])

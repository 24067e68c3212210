"""The backlog: work that is too much for one entry, and of which each entry does a bounded part.

What is left is recorded in the state, so a new leader goes on where the last one was. While any is
due, the leader appends entries without a pause.
"""

from hocket.scheduler.core.attempts import departures, loans, turns
from hocket.scheduler.core.calendar import loan_review
from hocket.scheduler.core.state.state import State, Tally


def is_due(state: State) -> bool:
    ledger = state.ledger
    is_listed = bool(ledger.agenda or ledger.loan_review or state.evicting)
    return is_listed or departures.are_due(state) or turns.are_to_end(state)


def serves_a_wide_start(state: State) -> bool:
    """Whether borrowers are being told, or ends wait for a start. Each lasts only seconds."""
    return bool(state.evicting or (state.ledger.departures and not departures.are_due(state)))


def work(state: State, is_election: bool) -> None:
    """Once, before an entry's commands. An election's may be a restore, which ends all claims."""
    if state.tally.position == (position := state.ledger.position):
        return
    state.tally = Tally(position)
    loan_review.go_on(state)
    if not is_election:
        loans.go_on_evicting(state)
        departures.book_some(state)
        turns.end_some(state)
        state.tally = Tally(position)  # the commands have their own

"""The backlog: work that is too much for one entry, and of which each entry does a bounded part.

What is left is recorded in the state, so a new leader goes on where the last one was. While any is
due, the leader appends entries without a pause.
"""

from hocket.scheduler.core.attempts import departures, loans, turns
from hocket.scheduler.core.calendar import loan_review
from hocket.scheduler.core.jobs import agenda
from hocket.scheduler.core.state import chores
from hocket.scheduler.core.state.state import State, Tally


def is_due(state: State) -> bool:
    """What is barred is not: see `chores`."""
    return bool(
        agenda.next_turn(state)
        or loans.yet_to_tell(state)
        or departures.are_due(state)
        or (state.ledger.loan_review and not chores.Barred(state, "the review of loans"))
        or (turns.are_to_end(state) and not chores.Barred(state, "the end of turns"))
    )


def serves_a_wide_start(state: State) -> bool:
    """Whether borrowers are being told, or ends wait for a start. Each lasts only seconds."""
    return bool(loans.yet_to_tell(state)) or departures.await_a_start(state)


def work(state: State, is_election: bool) -> None:
    """Once, before an entry's commands. An election's may be a restore, which ends all claims."""
    if state.tally.position == (position := state.ledger.position):
        return
    state.tally = Tally(position)
    if state.ledger.loan_review and chores.may_do(state, "the review of loans"):
        loan_review.go_on(state)
    if not is_election:
        loans.go_on_evicting(state)
        departures.book_some(state)
        if turns.are_to_end(state) and chores.may_do(state, "the end of turns"):
            turns.end_some(state)
        state.tally = Tally(position)  # the commands have their own

"""Notes operators' changes in the entry that makes them, so none is missed or noted twice.

They wait in the state for the next reading of usage, and go to the history within that. If they
are many, they go at once, in a reading with no usage. Each reading that has any names the one
before it that has, so a search passes over all the others.
"""

from msgspec.structs import replace

from hocket.model.api import Done
from hocket.model.audit import MOST_LETTERS, Change
from hocket.scheduler.core.state.commands import Note
from hocket.scheduler.core.state.history_marks import HistoryMarks
from hocket.scheduler.core.state.state import State

CHANGES_A_READING = 1000  # so many do not wait for the hour
MOST_EARLY_READINGS = 100  # in the state, while the history takes none
MOST_WAITING = 10_000

_DROPPED = "Some changes are missing here, since the history could not take them."


def add(state: State, by: str, request: str, answer: str) -> None:
    marks = state.ledger.history
    changes = *marks.changes, Change(state.ledger.at_s, by, request, answer[:MOST_LETTERS])
    if len(changes) > MOST_WAITING:
        changes = Change(changes[1].at_s, "", "", _DROPPED), *changes[2:]
    state.ledger.history = replace(marks, changes=changes)


def wants_a_record(marks: HistoryMarks) -> bool:
    return len(marks.changes) >= CHANGES_A_READING and len(marks.readings) < MOST_EARLY_READINGS


def last_full_reading(marks: HistoryMarks) -> int:
    """Its serial, or 0. It should leave the state at once."""
    full = (serial for serial, it in marks.readings.items() if len(it.changes) >= CHANGES_A_READING)
    return max(full, default=0)


def note(state: State, command: Note) -> Done:
    return Done(command.what)

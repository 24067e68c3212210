"""Chores: the work that an entry does unasked, because time has passed or earlier work is left.

No command is to blame if a chore raises. So each says beforehand what it is about, and that is
barred if the entry is voided: see `core.bars`. A barred chore is put off, and stays due. That of
one job or server is barred alone, and after a second void so are all of its kind for that user.
"""

from collections import defaultdict
from typing import Literal

from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.voids import Source, in_force

Kind = Literal[
    "the calendar's upkeep",
    "the count of usage",
    "the history's upkeep",
    "an alarm",
    "the end of a pause",
    "the review of loans",
    "the end of turns",
    "an eviction",
    "the booking of an end",
    "a follow-up",
]

MOST_NAMED = 16  # if more chores are suspects, their kinds are barred


class Barred:
    """What is barred of one kind. It is true if anything is."""

    def __init__(self, state: State, kind: Kind) -> None:
        self.subjects: set[str] = set()
        voids = defaultdict[str, set[int]](set)
        for bar in in_force(state.ledger.bars, state.ledger.uptime_s, kind):
            self.subjects.add(bar.source.subject)
            voids[bar.source.party].add(bar.position)
        self.users = {user for user, positions in voids.items() if len(positions) > 1}
        self.wholly = "" in self.subjects

    def __bool__(self) -> bool:
        return bool(self.subjects)

    def has(self, user: str, subject: str) -> bool:
        return self.wholly or user in self.users or subject in self.subjects


def may_do(state: State, kind: Kind) -> bool:
    """If so, that whole kind is to blame from now on."""
    if state.ledger.bars and Barred(state, kind).wholly:
        return False
    begin(state, kind)
    return True


def begin(state: State, kind: Kind, user: str = "", subject: str = "") -> None:
    """This chore is to blame from now on, unless a command is."""
    changes = state.changes
    changes.suspect_chores = [chore := Source(kind, user, subject)]
    changes.chores.append(chore)


def suspect_all(state: State) -> None:
    """What follows now may come of any chore of this entry."""
    state.changes.suspect_chores = state.changes.chores


def to_blame(state: State) -> list[Source]:
    """After a raise. If the named ones are innocent, the next void has only the others."""
    suspects = state.changes.suspect_chores
    named = list(dict.fromkeys(chore for chore in suspects if chore.subject))
    if 0 < len(named) <= MOST_NAMED:
        return named
    return [Source(chore.kind, "", "") for chore in named or suspects]

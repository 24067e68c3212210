"""What a leader proposes for the calendar, with all its slices and batches at once."""

from hocket.scheduler.core.calendar.approaches import Approaches
from hocket.scheduler.core.calendar.choosing import at_once
from hocket.scheduler.core.calendar.mending import Mender


class Look:
    """If it is used twice, it must be told of each entry between."""

    def __init__(self):
        self.approaches, self.mender = Approaches(), Mender()

    def changed(self, state):
        self.approaches.changed(state, state.changes)
        self.mender.changed(state.changes)

    def due(self, state):
        due, date_s = list(at_once(self.mender.search(state))), state.ledger.date_s
        self.approaches.look_again()
        while not self.approaches.catch_up(state, date_s):
            pass
        while self.approaches.is_time(date_s):
            due += (batch := self.approaches.take(state, date_s))
            self.approaches.settled(batch)
        return due


def due(state):
    return Look().due(state)

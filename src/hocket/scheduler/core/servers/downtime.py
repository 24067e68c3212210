"""An outage of the scheduler is a gap between two entries, so every leader knows of it.

A roll call is then due, until a leader has made it: see `replication.after_an_outage`.
"""

from hocket.scheduler.core.state.commands import Entry, RollCalled
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.times import NO_DOWNTIME, Downtime

LONGEST_GAP_S = 5.0  # that is no outage; replicas keep their agents for so long without a log


def note_entry(state: State, entry: Entry) -> None:
    """Before it is applied. If a new leader did not see the outage, only the dates show it."""
    ledger = state.ledger
    counted_s, dated_s = entry.uptime_s - ledger.uptime_s, entry.at_s - ledger.at_s
    lasted_s = counted_s if entry.epoch == ledger.epoch else max(counted_s, dated_s)
    if state.servers and lasted_s > LONGEST_GAP_S:
        earlier = ledger.roll_due_after or NO_DOWNTIME
        missed_s = earlier.missed_s + lasted_s - counted_s
        ledger.roll_due_after = Downtime(earlier.lasted_s + lasted_s, missed_s)


def note_roll_called(state: State, _: RollCalled) -> None:
    state.ledger.roll_due_after = None

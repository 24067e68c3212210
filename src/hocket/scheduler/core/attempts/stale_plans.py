"""The changes of links and timing that the plans in the log are not known to reflect.

A new planner adopts jobs as they are. So it is told of these again, in case the last one died
before its plans were in the log.
"""

from hocket.scheduler.core.state.commands import Decided
from hocket.scheduler.core.state.ledger import Unanswered
from hocket.scheduler.core.state.state import State

KEPT = 256


def note(state: State, link: int | None = None, job: str | None = None) -> None:
    """A link's rate has changed, or a job's timing, or with neither the whole site's timing."""
    ledger = state.ledger
    where = None if link is None else ledger.cluster.topology.link(link)
    ledger.unanswered = (*ledger.unanswered, Unanswered(ledger.position, where, job))[-KEPT:]


def note_decision(state: State, command: Decided) -> None:
    if (seen := command.seen) and command.is_last and state.ledger.unanswered:
        state.ledger.unanswered = tuple(it for it in state.ledger.unanswered if it.position > seen)

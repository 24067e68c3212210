"""The changes of links and timing that no planner is known to have answered.

A new planner adopts jobs as they are. So it is told of these again, in case the last one died
before its plans were in the log.
"""

from hocket.model.planning import LinkChanged, TimingSwitched
from hocket.scheduler.core.state.commands import Decided
from hocket.scheduler.core.state.ledger import Unanswered
from hocket.scheduler.core.state.state import State

KEPT = 256


def tell(state: State, fact: LinkChanged | TimingSwitched) -> None:
    ledger = state.ledger
    if isinstance(fact, LinkChanged):
        change = Unanswered(ledger.position, link=ledger.cluster.topology.link(fact.link))
    else:
        change = Unanswered(ledger.position, job=fact.job)
    ledger.unanswered = (*ledger.unanswered, change)[-KEPT:]
    state.changes.facts.append(fact)


def note_decision(state: State, command: Decided) -> None:
    if (seen := command.seen) and command.is_last and state.ledger.unanswered:
        state.ledger.unanswered = tuple(it for it in state.ledger.unanswered if it.position > seen)

"""The changes of links and timing that the plans in the log are not known to reflect.

A new planner adopts jobs as they are. So it is told of these again, in case the last one died
before its plans were in the log.
"""

from hocket.model.planning import SiteView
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


def view(state: State) -> SiteView:
    """Also of the jobs that best-fit placed while the planner loaded, which have no plans yet."""
    ledger, changes = state.ledger, state.ledger.unanswered
    cluster, changed = ledger.cluster, ledger.changed_gbps()
    links = (cluster.topology.number(each.link) for each in changes if each.link)
    jobs = [j.id for j in state.placed() if j.latest.untimed or (j.plan.turns and not j.timing)]
    is_of_all = not ledger.timing or any(not (each.link or each.job) for each in changes)
    return SiteView(
        link_gbps={n: changed.get(n, cluster.link_gbps[n]) for n in links if n is not None},
        timing=ledger.timing if is_of_all else None,
        stale_plans=tuple(dict.fromkeys([*jobs, *(each.job for each in changes if each.job)])),
    )

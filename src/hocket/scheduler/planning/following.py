"""Keeps a follower's planner as it would be after a briefing, so that it can take over at once.

The facts of the log are not enough for that, since a leader's planner is not told of its own
decisions. So each job whose record has changed is compared with what was last told of it, and is
introduced afresh if that differs. The other facts are passed on as they are.
"""

from collections.abc import Iterator
from itertools import chain

from hocket.model.planning import (
    Fact,
    JobGone,
    JobStopping,
    RoomKept,
    Standing,
    StopCalledOff,
    StoppableChanged,
)
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.job_facts import introduce
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.planning.pending import Pending

_Change = tuple[str, Job | None, Job | None]  # a job, with its record as it was told, and as it is


class Untold:
    """What the log has changed since the planner last heard."""

    def __init__(self) -> None:
        self._told: dict[str, Job | None] = {}
        self._facts = Pending()
        # Whether a job is stoppable also depends on how others of its recipe have saved.
        self._rejudged: dict[str, None] = {}

    def note(self, changes: Changes) -> None:
        for name, old in changes.replaced.items():
            self._told.setdefault(name, old)
        self._facts.add(fact for fact in changes.facts if not _is_of_a_job(fact))
        self._facts.add(changes.recipes)
        self._rejudged |= {it.job: None for it in changes.facts if isinstance(it, StoppableChanged)}

    def take(self, state: State) -> Iterator[Fact | None]:
        """The facts as of this call, however much later they are read. None marks work done."""
        jobs = [(name, old, state.jobs.get(name)) for name, old in self._told.items()]
        rejudged = filter(None, map(state.jobs.get, self._rejudged))
        last = [StoppableChanged(job.id, state.ledger.planner_may_stop(job)) for job in rejudged]
        self._told, self._rejudged = {}, {}
        return chain(_facts(jobs, self._facts.take(), state.ledger), last)


def _is_of_a_job(fact: Fact) -> bool:
    return hasattr(fact, "request") or bool(getattr(fact, "job", None))


def _facts(jobs: list[_Change], others: list[Fact], ledger: Ledger) -> Iterator[Fact | None]:
    """All that is taken back goes first, so that no slot is ever held twice."""
    news: list[Fact] = []
    for name, *records in jobs:
        old, new = (introduce(job, ledger) if job and not job.array else [] for job in records)
        if old != new:
            yield from (details := list(map(_taken_back, old[1:])))
            if old[:1] == new[:1] and all(details):  # it keeps its place among equals in the queue
                del new[0]
            elif old:
                yield JobGone(name, ledger.uptime_s, finished=False)
            news += new
        yield None
    yield from others
    yield from news


def _taken_back(detail: Fact) -> Fact | None:
    """A planner learns from a job that is gone after it was stopping. Only the leader's should."""
    match detail:
        case JobStopping(job):
            return StopCalledOff(job)
        case RoomKept(job):
            return RoomKept(job, ())
        case Standing(job):
            return Standing(job)
    return None

"""Gathers a briefing's plain running trainings into columns, which a planner adopts in one pass."""

from collections.abc import Iterable, Iterator

from hocket.model.planning import Fact, JobView, RunningJobs

JOBS_A_FACT = 250


def in_columns(briefing: Iterable[Fact | None]) -> Iterator[Fact | None]:
    """The same for a new planner. No job comes earlier, so a claim still follows its borrowers."""
    jobs = RunningJobs([], [])
    for fact in briefing:
        if not (isinstance(fact, JobView) and (request := fact.request) and (at := fact.placed)):
            yield fact
            continue
        is_whole = request.accelerators and not at.still_on and at.stopping_s is None
        if request.borrow or not is_whole or fact != JobView(request.name, request, at):
            yield fact
            continue
        jobs.requests.append(request)
        jobs.placed.append(at)
        if len(jobs.placed) == JOBS_A_FACT:
            yield jobs
            jobs = RunningJobs([], [])
        else:
            yield None
    if jobs.placed:
        yield jobs

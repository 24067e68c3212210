"""Facts by the column, since a briefing has one for each of 100,000 jobs or more."""

from collections.abc import Hashable, Iterable, Iterator
from itertools import starmap

from msgspec.structs import astuple, fields

from hocket.model.job import Request
from hocket.model.planning import Fact, JobView, RunningJobs

JOBS_A_FACT = 250
VALUES_KEPT = 8192

_SELDOM_ALIKE = {"name", "number", "submit_s"}
# For each field that is worth sharing, the first value seen that equals another.
_FIRSTS = [
    None if it.name in _SELDOM_ALIKE or it.type in (bool, int) else dict[Hashable, Hashable]()
    for it in fields(Request)
]


def in_columns(briefing: Iterable[Fact | None]) -> Iterator[Fact | None]:
    """Gathers the trainings that only run. None comes earlier, so a claim follows its borrowers."""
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


def interned_requests(requests: Iterable[Request]) -> Iterator[Request]:
    """Equal requests that share their values with others. A planner keeps one for every job.

    It works on whole columns, so that no line of Python runs for each value.
    """
    columns = zip(*map(astuple, requests), strict=True)
    return starmap(Request, zip(*map(_shared, columns, _FIRSTS), strict=True))


def _shared(
    values: tuple[Hashable, ...], firsts: dict[Hashable, Hashable] | None
) -> Iterable[Hashable]:
    if firsts is None:
        return values
    if len(firsts) > VALUES_KEPT:
        firsts.clear()
    if values[0] == values[-1] and values.count(values[0]) == len(values):
        return (firsts.setdefault(values[0], values[0]),) * len(values)
    return list(map(firsts.setdefault, values, values))

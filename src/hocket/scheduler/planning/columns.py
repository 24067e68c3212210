"""Facts by the column, since a briefing has one for each of 100,000 jobs or more."""

from collections.abc import Hashable, Iterable, Iterator
from itertools import starmap

from msgspec.structs import astuple, fields

from hocket.model.job import Request
from hocket.model.planning import (
    Fact,
    JobView,
    Placed,
    RunningJobs,
    ServerView,
    SiteView,
    WaitingJobs,
)

JOBS_A_FACT = 250
SERVERS_A_JOB = 8  # so many cost the planner about as much as a small job does
VALUES_KEPT = 8192

_SELDOM_ALIKE = {"name", "number", "submit_s"}
# For each field that is worth sharing, the first value seen that equals another.
_FIRSTS = [
    None if it.name in _SELDOM_ALIKE or it.type in (bool, int) else dict[Hashable, Hashable]()
    for it in fields(Request)
]


def in_columns(briefing: Iterable[Fact | None]) -> Iterator[Fact | None]:
    """Gathers the trainings that only run, and the owners' that only wait.

    Each sort keeps its order, and so a claim follows its borrowers.
    """
    running, waiting = RunningJobs([], []), WaitingJobs([])
    for fact in briefing:
        request, at = _if_plain(fact)
        is_gathered = request and (at or not request.borrow)
        if waiting.requests and fact and (not is_gathered or size_of(waiting) == JOBS_A_FACT):
            yield waiting
            waiting = WaitingJobs([])
        if len(running.placed) == JOBS_A_FACT:
            yield running
            running = RunningJobs([], [])
        if request and at:
            running.requests.append(request)
            running.placed.append(at)
        elif request and is_gathered:
            waiting.requests.append(request)
        yield None if is_gathered else fact
    yield from (each for each in (waiting, running) if each.requests)


def _if_plain(fact: Fact | None) -> tuple[Request | None, Placed | None]:
    if not (isinstance(fact, JobView) and (request := fact.request) and request.accelerators):
        return None, None
    is_leaving = (at := fact.placed) and (at.still_on or at.stopping_s is not None)
    return (None, None) if is_leaving or fact != JobView(fact.job, request, at) else (request, at)


def size_of(fact: Fact) -> int:
    """What it costs the planner to hear, in small jobs."""
    match fact:
        case JobView(placed=Placed(placement)):
            return 1 + len(placement.servers) // SERVERS_A_JOB
        case RunningJobs(_, placed):
            return sum(1 + len(at.placement.servers) // SERVERS_A_JOB for at in placed)
        case WaitingJobs(requests):
            return len(requests)
        case ServerView(servers):
            return 1 + len(servers) // SERVERS_A_JOB
        case SiteView(cluster) if cluster:
            return 1 + cluster.servers // SERVERS_A_JOB
    return 1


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

"""A job that is looking for servers or spines, in the plain numbers that compiled code takes."""

from typing import NamedTuple

from hocket.planner.compiled import compiled

RING, GRID, ALL_TO_ALL = range(3)


class Applicant(NamedTuple):
    servers: int
    pattern: int
    stages: int
    loop_ms: float
    burst_ms: float
    gbps: float
    jitter: float
    may_time: bool
    cover: float  # two jobs on a lane are on the same link with the product of their covers
    scarcity: float  # of links, for a job that sends this fast: from 0 to 1
    lifetime_s: float
    confidence: float  # in that lifetime, from 0 to 1


@compiled
def crossing_flows(job: Applicant, taken: int) -> tuple[int, float]:
    """How many flows leave a rack that holds `taken` of the job's servers, and the rate of each."""
    rest = job.servers - taken
    if rest == 0:
        return 0, 0.0
    if job.pattern == ALL_TO_ALL:
        return taken * rest, job.gbps / (job.servers - 1)
    if job.pattern == GRID:
        side = min(job.stages, job.servers // job.stages)
        return min(side, taken, rest) + (taken % side > 0), job.gbps / 2
    return 1, job.gbps


@compiled
def crossing_gbps(job: Applicant, taken: int) -> float:
    flows, gbps = crossing_flows(job, taken)
    return flows * gbps

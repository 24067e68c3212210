"""What the planner believes about a job, in the plain numbers that compiled code takes."""

from typing import NamedTuple

from hocket.planner.compiled import Floats, Ints, lean

RING, ALL_TO_ALL = 1, 0  # a pattern is its number of rows: a ring is a grid of one row


class Features(NamedTuple):
    servers: int
    patterns: Ints  # that it may have, likeliest first
    chances: Floats  # by pattern
    rows: int  # its ranks are laid out for a grid of this many rows, a column at a time
    loop_ms: float
    burst_ms: float
    gbps: float
    jitter: float
    may_time: bool
    gated: bool  # if not, timing can only go around it
    run_s: float  # the mean of the times that it may still run for
    confidence: float  # in that: 1 if they are all alike, and 0 if they could be anything
    overlaps: bool = False  # its bursts include compute


@lean
def crossing_flows(job: Features, pattern: int, taken: int) -> tuple[int, float]:
    """How many flows leave a rack that holds `taken` of the job's servers, and the rate of each."""
    rest = job.servers - taken
    if rest == 0:
        return 0, 0.0
    if pattern == ALL_TO_ALL:
        return taken * rest, job.gbps / (job.servers - 1)
    along_rows = min(job.rows, taken, rest)
    if pattern == RING:
        return along_rows, job.gbps
    if job.rows % pattern == 0:
        across_rows = int(taken % job.rows > 0)
    else:
        across_rows = min(taken, rest, job.rows * job.servers // pattern)
    return along_rows + across_rows, job.gbps / 2

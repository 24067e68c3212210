"""When waiting jobs are expected to start. Nothing is decided by this, and nothing is promised.

Every job is taken to run for its expected time, and whenever accelerators are free, the foremost
job that fits takes them. That ignores racks, held servers and later jobs, but it is nearer the
truth than keeping the order strictly, because packing does not keep it either. Under fair share it
nearly does, so there the jobs start in turn. A job that the calendar shuts out waits aside.
"""

import heapq
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, islice, repeat
from statistics import fmean

import numpy as np

from hocket.model.job import Request
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.estimation.run_times import expected_left_s
from hocket.planner.queueing.openings import Opening

FORECAST = 1000  # jobs at most
KINDS = 200  # of job whose run time is worked out; any other is given the mean of these


def with_backlogs(waiting: Iterable[Request], backlogs: Mapping[str, int]) -> list[Request]:
    """The foremost jobs, with a copy for each element of an array that is not yet in the queue."""
    copies = (repeat(job, 1 + backlogs.get(job.name, 0)) for job in waiting)
    return list(islice(chain.from_iterable(copies), FORECAST))


def waits_s(
    waiting: Sequence[Request],
    in_turn: bool,
    free: int,
    ends: list[tuple[float, int]],
    openings: list[Opening],
    estimator: Estimator,
) -> Iterator[tuple[str, float]]:
    """`ends` has the time left and the accelerators of each running job."""
    sizes, at_s = np.array([request.accelerators for request in waiting], float), 0.0
    runs_s: dict[object, float] = {}
    ends += {(each.wait_s, 0) for each in openings}
    heapq.heapify(ends)
    left = dict(enumerate(waiting))
    while left:
        while openings and openings[-1].wait_s <= at_s:
            opening = openings.pop()
            for place in filter(left.__contains__, opening.jobs):
                sizes[place] = opening.needed(left[place])
        if free < (sizes[np.argmax(sizes < math.inf)] if in_turn else sizes.min()):
            if not ends:
                return
            at_s, freed = heapq.heappop(ends)
            free += freed
            continue
        job = left.pop(index := int(np.argmax(sizes <= free)))
        kind = job.owner, job.recipe, job.accelerators, job.time_limit_s, job.ran_s
        if kind not in runs_s and len(runs_s) < KINDS:
            runs_s[kind] = expected_left_s(estimator.samples_s(job), float(job.ran_s))
        left_s = min(runs_s.get(kind) or fmean(runs_s.values()), job.killed_s(0.0))
        heapq.heappush(ends, (at_s + left_s, job.accelerators))
        sizes[index], free = np.inf, free - job.accelerators
        yield job.name, at_s

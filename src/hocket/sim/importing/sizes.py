"""How many accelerators a logged job would hold, if it were submitted to Hocket."""

import math
from collections.abc import Sequence
from functools import cache

from hocket.model.resources import ServerSize
from hocket.model.spec import JobSpec
from hocket.sim.importing.rows import LoggedJob

USUAL_WIDTH = 8  # accelerators in a server
_MOST_WIDTH = 64


def width_in(jobs: Sequence[LoggedJob]) -> int:
    """The most accelerators that a job had on a server, unless all had only a few on one."""
    known = [job for job in jobs if job.servers]
    most = max((math.ceil(job.accelerators / job.servers) for job in known), default=0)
    is_shown = most >= USUAL_WIDTH // 2 or any(job.servers > 1 for job in known)
    return most if is_shown and most <= _MOST_WIDTH else USUAL_WIDTH


def held_by(job: LoggedJob, scale: float, size: ServerSize) -> int:
    """It holds all of each of several servers, or as much of one as its cores and memory."""
    asked = math.ceil(job.accelerators * scale)
    servers = max(math.ceil(asked / size.slots), math.ceil(job.servers * min(1.0, scale)))
    if servers > 1:
        return servers * size.slots
    return min(size.slots, _slots(size, asked, int(job.cores), job.memory_gib))


@cache
def _slots(size: ServerSize, accelerators: int, cores: int, memory_gib: float) -> int:
    spec = JobSpec(("true",), accelerators, cores=cores or None, memory_gib=memory_gib or None)
    return size.slots_for(spec)

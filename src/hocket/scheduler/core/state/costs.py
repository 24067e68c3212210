"""What an attempt costs: the sum over its tasks of what each holds, for as long as it ran.

That is booked once, when the attempt is over. Until then it is an estimate, which news may correct.
The accounts, the readings and the views all ask here.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.lines import Line
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.core.state.times import Times


class Cost(NamedTuple):
    accelerator_s: float
    core_s: float  # of a CPU job


def cost_of(state: State, job: Job) -> Cost:
    """Of a placed job. It is what would be booked if no silent server were ever heard again."""
    rows, at_s = job.latest.rows, state.ledger.uptime_s
    runs_s = (run_s(at_s, job, it.times, state.servers[it.server]) for it in rows if it.times)
    total_s = share_of(job) * math.fsum(runs_s)
    return Cost(total_s, 0.0) if job.placement.slots else Cost(0.0, total_s)


def line_of(state: State, job: Job) -> Line:
    """The same at any later uptime, until it is among the `repriced`."""
    total_us = growing = 0
    for row in job.latest.rows:
        if times := row.times:
            server = state.servers[row.server]
            if times.ran_s is None and server.replica is not None:
                total_us, growing = total_us - round(1e6 * times.began_uptime_s), growing + 1
            else:
                total_us += round(1e6 * run_s(state.ledger.uptime_s, job, times, server))
    return Line((share := share_of(job)) * total_us, share * growing)


def repriced(state: State, changes: Changes) -> Iterator[str]:
    """The jobs whose record has changed, or one of whose servers fell silent or is heard again."""
    yield from changes.replaced
    for number, old in changes.replaced_servers.items():
        server = state.servers[number]
        if old.replica is None or server.replica is None:
            yield from (task.job for task in server.unbooked)


def share_of(job: Job) -> int:
    """The accelerators, or else the cores, for which each task of a placed job is charged."""
    return len(job.placement.slots) or job.cores // job.latest.width


def unheard_run_s(job: Job, times: Times, server: Server) -> float:
    """Until its server was found silent, or the outage before that began, if its shim let it."""
    outage = server.found_silent_after
    ran_s = times.ran_by_s(server.silent_since_s - (outage.lasted_s - outage.missed_s))
    return min(ran_s, (job.time_left_s or math.inf) + job.leaving_s)


def run_s(uptime_s: float, job: Job, times: Times, server: Server) -> float:
    """How long a task counts as having run."""
    if times.ran_s is not None:
        return times.ran_s
    if server.replica is None:
        return unheard_run_s(job, times, server)
    return times.ran_by_s(uptime_s)

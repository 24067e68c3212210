"""A running job's new time limit is confirmed only once its shims have taken it.

If an old limit would end the job for good, the outcome is unknown until then. For any other job it
is acknowledged, with the names of the servers that lack it.
"""

import asyncio
from collections.abc import Sequence

from hocket.model import words
from hocket.model.api import Done
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replica import Replica
from hocket.scheduler.timeouts import LIMIT_LOOK_S, LIMIT_TAKEN_S, now_s


async def once_taken(replica: Replica, job_ids: Sequence[str], done: Done, began_s: float) -> Done:
    """The log's answer, with the servers that lack the limit now. A retry gets an old answer."""
    lacking = set[int]()
    while placed := [it for it in map(replica.state.jobs.get, job_ids) if it and it.is_placed]:
        lacking = set[int]().union(*map(_without_the_limit, placed))
        if lacking <= replica.state.silent or now_s() >= began_s + LIMIT_TAKEN_S:
            break
        await asyncio.sleep(LIMIT_LOOK_S)
    if not lacking:
        return done
    names = words.listing(list(map(replica.state.server_name, sorted(lacking))))
    return Done(
        f"{done.message} But {names} did not confirm that, so the old limit may still hold."
    )


def check_is_safe(state: State, job_ids: Sequence[str], done: Done) -> None:
    """The job may have ended at its old limit since an earlier try."""
    for job in filter(None, map(state.jobs.get, job_ids)):
        if job.spec.stoppable or job.may_run_again:
            continue
        if job.is_placed and _without_the_limit(job):
            raise Refused("unknown", done.message)
        attempt = job.latest
        is_out_of_time = job.is_finished and attempt.outcome.cause == "time_limit"
        if is_out_of_time and attempt.lasted_s < (job.spec.time_limit_s or 0):
            raise Refused("unknown", f"{done.message} But job {job.id} has ended: {job.reason}")


def _without_the_limit(job: Job) -> set[int]:
    """A task on standby gets it with the order to start."""
    if job.latest.standby:
        return set()
    rows = (row for row in job.latest.rows if not row.exit or row.exit.cause == "time_limit")
    version = job.latest.limit_version
    return {row.server for row in rows if max(1, row.limit_version) < version}

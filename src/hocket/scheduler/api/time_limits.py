"""A running job's new time limit is confirmed only once its shims have taken it."""

import asyncio
from collections.abc import Sequence

from hocket.model import words
from hocket.model.api import Done
from hocket.scheduler.core.state.job import Job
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


def _without_the_limit(job: Job) -> set[int]:
    rows = (row for row in job.latest.rows if not row.exit or row.exit.cause == "time_limit")
    version = job.latest.limit_version
    return {row.server for row in rows if max(1, row.limit_version) < version}

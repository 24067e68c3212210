"""P14, P18 and P19, judged by the servers' records and the users' requests.

Each checker yields a sentence for each violation. Only `late` goes by how long something took.
"""

import math
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from bench.peak.tasks import Submissions, Task
from bench.scale.fake_jobs import TERMINATED
from hocket.model import hostlist
from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.spec import JobSpec
from tests.faults.checkers.deadlines import FAILOVER_S
from tests.faults.history import grouped


@dataclass
class Entry:
    wanted: NewReservation
    confirmed_s: float
    removed_s: float = math.inf  # when that was first asked for


class Due(NamedTuple):
    """A job that was promised a start."""

    promise: str
    job: str
    since_s: float
    due_s: float
    started_s: float  # or when the wait for that was given up


def late(dues: Iterable[Due], leaders_killed_s: Sequence[float]) -> Iterator[str]:
    """P14 and P19. A leader that was killed meanwhile adds the time of a failover."""
    for it in dues:
        killed = sum(it.since_s < at_s < it.started_s for at_s in leaders_killed_s)
        if (late_s := it.started_s - it.due_s - killed * FAILOVER_S) > 0:
            yield f"{it.promise}: job {it.job} had not started {late_s:.1f} s after it was due"


def let_into_entries(
    tasks: Iterable[Task], asked: Submissions, entries: Sequence[Entry], cluster: Cluster
) -> Iterator[str]:
    """P18, for maintenance. An attempt was placed after its job was sent, or its last one ended.

    One that may have been placed before an entry was confirmed is not judged.
    """
    closed = [
        (entry, entry.wanted.servers and set(hostlist.expand(entry.wanted.servers)))
        for entry in entries
        if entry.wanted.maintenance
    ]
    for job, own in grouped(tasks, lambda task: task.began.job).items():
        if not (made := asked.of(job)):
            continue
        queued_s = made.sent_s
        for attempt, gang in sorted(grouped(own, lambda task: task.began.attempt).items()):
            began = min((task.began for task in gang), key=lambda it: it.at_s)
            for entry, names in closed:
                start_s = entry.wanted.start_s or entry.confirmed_s
                end_s = min(entry.removed_s, start_s + (entry.wanted.duration_s or math.inf))
                if (
                    entry.confirmed_s < queued_s
                    and began.at_s < end_s
                    and queued_s + _needs_s(made.spec, cluster) > start_s
                    and not (names and names.isdisjoint(map(cluster.server_name, began.servers)))
                ):
                    name = entry.wanted.name
                    yield f"P18: job {job}, attempt {attempt}, cannot be gone before {name}"
            queued_s = min(task.ended_s for task in gang)


def _needs_s(spec: JobSpec, cluster: Cluster) -> float:
    """The least time before maintenance that lets it in."""
    can_leave = spec.borrow or spec.checkpoint
    return min(spec.time_limit_s or math.inf, cluster.min_run_s if can_leave else math.inf)


def wrongly_evicted(
    tasks: Iterable[Task],
    asked: Submissions,
    cancelled: Collection[str],
    failed: Iterable[str],
    lost_servers: set[int],
) -> Iterator[str]:
    """P19. Only a borrower is evicted, and it runs again."""
    yield from (f"P19: job {job} borrows, and has failed" for job in failed if asked.borrows(job))
    for (job, attempt), gang in grouped(tasks, lambda it: (it.began.job, it.began.attempt)).items():
        servers, made = gang[0].began.servers, asked.of(job)
        if not made or made.spec.borrow or len(gang) < len(servers):
            continue
        named = made.spec.part.first(job) if made.spec.part else job.partition("_")[0]
        is_ended = any(task.code == TERMINATED for task in gang)
        if is_ended and named not in cancelled and lost_servers.isdisjoint(servers):
            yield f"P19: job {job}, attempt {attempt}, was ended, though it does not borrow"

"""Where the attempts ran whose placements a job no longer keeps, so that their logs can be found.

Attempts that follow each other on the same servers share a record. The records are packed, count
towards the job's size, and are bounded: the oldest go first.
"""

from collections.abc import Iterator

from msgspec import msgpack
from msgspec.structs import replace

from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import WHOLE_SHARE_BYTES, State

MOST_BYTES = 16_384

_Run = tuple[int, int, tuple[int, ...]]  # the first and last attempts, and their servers


def with_oldest_noted(state: State, job: Job) -> Job:
    """For a job that is about to drop its oldest placement."""
    attempt, placement = job.earlier[0]
    runs, first = _runs(job), attempt
    if runs and runs[-1][1:] == (attempt - 1, placement.servers):
        first = runs.pop()[0]
    runs.append((first, attempt, placement.servers))
    may_grow = state.active_bytes_of[job.user] <= WHOLE_SHARE_BYTES
    most_bytes = MOST_BYTES if may_grow else len(job.earlier_servers)
    while len(packed := msgpack.encode(runs) if runs else b"") > most_bytes:
        del runs[0]
    size_bytes = job.size_bytes + len(packed) - len(job.earlier_servers)
    return replace(job, earlier_servers=packed, size_bytes=size_bytes)


def servers_of(job: Job, attempt: int) -> tuple[int, ...] | None:
    return next((ran for first, last, ran in _newest_first(job) if first <= attempt <= last), None)


def known_runs(job: Job) -> list[_Run]:
    return sorted(set(_newest_first(job)))


def _newest_first(job: Job) -> Iterator[_Run]:
    for attempt, placement in (job.latest.number, job.placement), *reversed(job.earlier):
        if attempt:
            yield attempt, attempt, placement.servers
    yield from reversed(_runs(job))


def _runs(job: Job) -> list[_Run]:
    return msgpack.decode(job.earlier_servers, type=list[_Run]) if job.earlier_servers else []

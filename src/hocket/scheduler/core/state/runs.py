"""A short record of each attempt that ran and did not end its job, for `sacct` and imports.

The records are packed, count towards the job's size, and are bounded. Beyond the bound the oldest
are joined into one, which has all their work.
"""

from operator import attrgetter

from msgspec import msgpack
from msgspec.structs import astuple, fields, replace

from hocket.model.api import EvictedRun, Run
from hocket.scheduler.core.state import queue_dates
from hocket.scheduler.core.state.job import Job

MOST_BYTES = 16_384  # about 300 records
EVICTED_RUNS_SHOWN = 8

_ROWS = msgpack.Decoder(list[tuple[*(each.type for each in fields(Run))]])  # type: ignore[misc]


def of(job: Job) -> tuple[Run, ...]:
    """Oldest first. An attempt that the job's own dates show is left out."""
    is_shown = job.is_placed or (job.is_finished and not queue_dates.requeued_s(job))
    return tuple(it for it in _all(job) if not (is_shown and it.attempt == job.latest.number > 0))


def evicted(job: Job) -> tuple[EvictedRun, ...]:
    runs = [it for it in _all(job) if it.end == "evicted"] if job.totals.evictions else []
    return tuple(
        EvictedRun(it.started_s, it.ended_s, it.accelerators, it.servers, it.nodes)
        for it in runs[-EVICTED_RUNS_SHOWN:]
    )


def with_run(job: Job, run: Run, may_grow: bool) -> Job:
    """In place of any record of the same attempt, which a late ticket has corrected."""
    runs = [it for it in _all(job) if not (it.attempt == run.attempt > 0)]
    runs = sorted([*runs, run], key=attrgetter("started_s"))
    most_bytes = MOST_BYTES if may_grow else len(job.totals.runs)
    while len(stored := packed(runs)) > most_bytes and len(runs) > 2:
        runs[:2] = [_joined(*runs[:2])]
    size_bytes = job.size_bytes + len(stored) - len(job.totals.runs)
    return replace(job.with_totals(runs=stored), size_bytes=size_bytes)


def packed(runs: list[Run]) -> bytes:
    return msgpack.encode(list(map(astuple, runs)))


def _all(job: Job) -> list[Run]:
    return [Run(*row) for row in _ROWS.decode(job.totals.runs)] if job.totals.runs else []


def _joined(first: Run, second: Run) -> Run:
    scale = second.accelerators / first.accelerators if first.accelerators else 1.0
    ended_s = first.ended_s + scale * (second.ended_s - second.started_s)
    return Run(0, first.started_s, ended_s, first.accelerators, first.servers, first.queued_s)

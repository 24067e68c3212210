"""What a list shows of a finished job, kept again beside the same user's other jobs.

A user's records lie all over the file, and each must be inflated and decoded whole. A summary holds
nothing of its own: if it is lacking or damaged, or has other fields, the record is read.
"""

import zlib
from types import GenericAlias
from typing import Any

from msgspec import msgpack
from msgspec.structs import astuple, fields

from hocket.model.api import JobSummary
from hocket.model.resources import ServerSize
from hocket.model.use import JobTotals
from hocket.scheduler.core.machine import DATE_SLACK_S
from hocket.scheduler.core.state import queue_dates, runs
from hocket.scheduler.core.state.job import Job

_FIELDS = fields(JobSummary)
_LAYOUT = zlib.crc32(" ".join(each.name for each in (*_FIELDS, *fields(JobTotals))).encode())
_VALUES: "msgpack.Decoder[Any]"
_VALUES = msgpack.Decoder(GenericAlias(tuple, tuple(each.type for each in _FIELDS)))
_CHECKSUM_BYTES = 4


def bare(job: Job) -> JobSummary:
    """What the job's own record says. Its pool and servers are only as its spec has them."""
    spec, latest, size = job.spec, job.latest, job.server_size or ServerSize()
    has_no_code = job.state == "cancelled" or (job.array and not job.is_finished)
    slots = min(job.accelerators, size.slots)
    return JobSummary(
        job=job.id,
        key=job.key,
        name=spec.name,
        user=job.user,
        tenant=spec.tenant,
        pool=spec.pool or "",
        accelerators=job.accelerators,
        priority=spec.priority,
        state=job.state,
        reason=job.reason,
        cancelled=job.cancelled,
        attempt=job.attempt,
        exit_code=None if has_no_code else job.exit_code,
        timed=job.plan.turns is not None,
        submitted_s=job.submitted_s,
        started_s=latest.started_s if latest.number else None,
        finished_s=job.finished_s,
        hung_since_s=latest.last_loop_s if job.is_hung else None,
        array=None,
        servers=spec.servers,
        cpu_cores=job.cores,
        time_limit_s=job.time_left_s,
        holds=job.holds,
        awaited=len(job.awaits),
        reservation=spec.reservation,
        used=JobTotals.of(job.totals.consumed) if job.totals.consumed else None,
        accelerator_s=job.totals.accelerator_s,
        core_s=job.totals.core_s,
        lost_server=latest.outcome.lost is not None,
        out_of_time=job.stop_cause == "time_limit",
        out_of_memory=latest.outcome.out_of_memory,
        allocated_cores=latest.width * size.cores_of(spec, len(latest.placement.slots)),
        cores=size.cores_of(spec, slots),
        memory_gib=size.memory_of(spec, slots),
        queued_s=_queued_s(job),
        borrow=spec.borrow,
        qos=spec.env.get("SLURM_JOB_QOS", "borrow").lower() if spec.borrow else "normal",
        evictions=job.totals.evictions,
        evicted_accelerator_s=job.totals.evicted_s,
        part=spec.part,
        evicted_runs=runs.evicted(job),
        requeued_s=queue_dates.requeued_s(job),
        charged_at_least=job.totals.unmeasured > 0,
    )


def _queued_s(job: Job) -> float | None:
    """Of a job that has left the queue since."""
    latest, totals = job.latest, job.totals
    is_its_last_wait = totals.adopted or latest.placed_uptime_s >= job.queued_uptime_s
    if latest.number and is_its_last_wait and not queue_dates.requeued_s(job):
        return if_later(job, queue_dates.before_its_attempt_s(job))
    if not job.finished_s:
        return None
    return if_later(job, queue_dates.entered_s(job, job.finished_s - job.finished_uptime_s))


def if_later(job: Job, queued_s: float) -> float | None:
    return queued_s if queued_s > job.submitted_s + DATE_SLACK_S else None


def to_keep(job: Job) -> JobSummary | None:
    """None for an array, whose elements are counted with the state at hand."""
    return None if job.array else bare(job)


def sealed(serial: int, job: Job) -> bytes:
    if (summary := to_keep(job)) is None:
        return b""
    body = msgpack.encode(astuple(summary))
    return _checksum(serial, body) + body


def opened(serial: int, stored: object) -> JobSummary | None:
    """None unless it is sound, and of this record."""
    if not isinstance(stored, bytes):
        return None
    checksum, body = stored[:_CHECKSUM_BYTES], stored[_CHECKSUM_BYTES:]
    return JobSummary(*_VALUES.decode(body)) if checksum == _checksum(serial, body) else None


def _checksum(serial: int, body: bytes) -> bytes:
    return zlib.crc32(body, _LAYOUT ^ serial).to_bytes(_CHECKSUM_BYTES)

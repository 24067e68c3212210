"""What running jobs use, as this replica knows it from the collectors' summaries.

A job is *idle* if all its accelerators are unused, or if some are while others work. Otherwise its
quiet servers may only be waiting for one that loads or compiles.
"""

from collections import Counter

from msgspec import Struct

from hocket.model.arrays import split_id
from hocket.model.use import JobUse
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.telemetry.looping import Looping
from hocket.scheduler.telemetry.parcels import UseSummary


class _Told(Struct, gc=False):
    summary: UseSummary
    freshest: UseSummary  # that, or a later one that a person has asked for
    idle_since_s: float  # an uptime


class JobUses:
    def __init__(self, log_follower: LogFollower, looping: Looping) -> None:
        self.unread = 0  # accelerators whose use cannot be told
        self._log_follower = log_follower
        self._looping = looping
        self._jobs: dict[str, _Told] = {}
        self._unused_by_array = Counter[str]()

    @property
    def idle(self) -> dict[str, int]:
        """The idle jobs, each with its unused accelerators."""
        return self._looping.unused_by_job

    def unused(self, job: str) -> int:
        """An array's are those of its elements."""
        return self.idle.get(job) or self._unused_by_array[job]

    def of(self, job: str) -> JobUse | None:
        if (known := self._jobs.get(job)) is None:
            return None
        total, ledger = known.freshest.total, self._log_follower.state.ledger
        return JobUse(
            servers=known.freshest.servers,
            cores=total.millicores / 1000,
            memory_gib=total.memory_mib / 1024,
            gpu_busy=total.gpu_percent / 100 / total.sampled if total.sampled else None,
            gpu_memory_gib=total.gpu_memory_mib / 1024,
            unread_accelerators=total.unread,
            idle_since_s=ledger.date_of(known.idle_since_s) if job in self.idle else None,
        )

    def take(self, job: Job, use: UseSummary | None) -> None:
        if use is None:
            self.forget(job.id)
            return
        old, uptime_s = self._jobs.get(job.id), self._log_follower.state.ledger.uptime_s
        self._jobs[job.id] = _Told(use, use, uptime_s - use.quiet_s)
        self.unread += use.total.unread - (old.summary.total.unread if old else 0)
        self.recount(job)

    def show(self, job: str, use: UseSummary | None) -> None:
        if use and (known := self._jobs.get(job)):
            known.freshest = use

    def recount(self, job: Job) -> None:
        if known := self._jobs.get(job.id):
            total, at_rest = known.summary.total, known.summary.at_rest
            is_idle = total.unused and (total.working or at_rest >= job.latest.live_accelerators)
            self._put_unused(job.id, total.unused if is_idle else 0)

    def forget(self, job: str) -> None:
        if known := self._jobs.pop(job, None):
            self.unread -= known.summary.total.unread
            self._put_unused(job, 0)

    def _put_unused(self, job: str, unused: int) -> None:
        if more := unused - self.idle.get(job, 0):
            self._looping.put_unused(job, unused)
            self._unused_by_array[array := split_id(job)[0]] += more
            if not self._unused_by_array[array]:
                del self._unused_by_array[array]

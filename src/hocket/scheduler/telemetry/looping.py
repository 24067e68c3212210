"""How the jobs that are seen to loop just now spend their accelerators, and which are unused."""

import heapq

_PARTS = 2**40  # of an accelerator


class _Sum:
    """A running sum by job. It counts in whole parts, so that no rounding piles up."""

    def __init__(self) -> None:
        self._by_job: dict[str, int] = {}
        self._parts = 0

    @property
    def total(self) -> float:
        return self._parts / _PARTS

    def put(self, job: str, accelerators: float) -> None:
        parts = int(accelerators * _PARTS)
        self._parts += parts - self._by_job.get(job, 0)
        self._by_job[job] = parts

    def drop(self, job: str) -> None:
        self._parts -= self._by_job.pop(job, 0)


class Looping:
    """Accelerators' worth of time, by job. A job that stops reporting loops drops out."""

    def __init__(self) -> None:
        self.accelerators, self.colliding, self.holding = _Sum(), _Sum(), _Sum()
        self.unused = 0  # accelerators, which count in none of those
        self.unused_by_job: dict[str, int] = {}
        self._noted: dict[str, tuple[int, float, float]] = {}
        self._until_s: dict[str, float] = {}  # uptimes
        self._due: list[tuple[float, str]] = []  # a heap, with each job of `_until_s` once

    def note(
        self, job: str, accelerators: int, colliding: float, holding: float, until_s: float
    ) -> None:
        """`colliding` and `holding` are shares of its loop."""
        self._noted[job] = accelerators, colliding, holding
        self._count(job)
        if job not in self._until_s:
            heapq.heappush(self._due, (until_s, job))
        self._until_s[job] = until_s

    def put_unused(self, job: str, accelerators: int) -> None:
        self.unused += accelerators - self.unused_by_job.pop(job, 0)
        if accelerators:
            self.unused_by_job[job] = accelerators
        if job in self._noted:
            self._count(job)

    def _count(self, job: str) -> None:
        held, colliding, holding = self._noted[job]
        used = max(0, held - self.unused_by_job.get(job, 0))
        self.accelerators.put(job, used)
        self.colliding.put(job, used * colliding)
        self.holding.put(job, used * holding)

    def drop(self, job: str) -> None:
        self._noted.pop(job, None)
        for by_job in self.accelerators, self.colliding, self.holding:
            by_job.drop(job)

    def expire(self, uptime_s: float) -> None:
        while self._due and self._due[0][0] < uptime_s:
            _, job = heapq.heappop(self._due)
            if self._until_s[job] < uptime_s:
                del self._until_s[job]
                self.drop(job)
            else:
                heapq.heappush(self._due, (self._until_s[job], job))

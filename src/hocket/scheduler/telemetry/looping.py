"""How the jobs that are seen to loop just now spend their accelerators."""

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
        self._until_s: dict[str, float] = {}  # uptimes
        self._due: list[tuple[float, str]] = []  # a heap, with each job of `_until_s` once

    def note(
        self, job: str, accelerators: int, colliding: float, holding: float, until_s: float
    ) -> None:
        """`colliding` and `holding` are shares of its loop."""
        self.accelerators.put(job, accelerators)
        self.colliding.put(job, accelerators * colliding)
        self.holding.put(job, accelerators * holding)
        if job not in self._until_s:
            heapq.heappush(self._due, (until_s, job))
        self._until_s[job] = until_s

    def drop(self, job: str) -> None:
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

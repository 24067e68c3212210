"""How the jobs that are seen to loop just now spend their accelerators."""

import heapq


class Looping:
    """Accelerators' worth of time, by job. A job that stops reporting loops drops out."""

    def __init__(self) -> None:
        self.accelerators: dict[str, float] = {}
        self.colliding: dict[str, float] = {}
        self.holding: dict[str, float] = {}
        self._until_s: dict[str, float] = {}  # uptimes
        self._due: list[tuple[float, str]] = []  # a heap, with each job of `_until_s` once

    def note(
        self, job: str, accelerators: int, colliding: float, holding: float, until_s: float
    ) -> None:
        """`colliding` and `holding` are shares of its loop."""
        self.accelerators[job] = accelerators
        self.colliding[job], self.holding[job] = accelerators * colliding, accelerators * holding
        if job not in self._until_s:
            heapq.heappush(self._due, (until_s, job))
        self._until_s[job] = until_s

    def drop(self, job: str) -> None:
        for by_job in self.accelerators, self.colliding, self.holding:
            by_job.pop(job, None)

    def expire(self, uptime_s: float) -> None:
        while self._due and self._due[0][0] < uptime_s:
            _, job = heapq.heappop(self._due)
            if self._until_s[job] < uptime_s:
                del self._until_s[job]
                self.drop(job)
            else:
                heapq.heappush(self._due, (self._until_s[job], job))

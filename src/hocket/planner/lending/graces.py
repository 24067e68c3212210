"""By how much borrowers can put off an owner's start."""

import math
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from hocket.model.job import Request


class Slack(NamedTuple):
    """What the promised starts leave to borrowers."""

    most_grace_s: float
    gone_by_s: float  # one that its time limit ends by then may have any grace

    def allows(self, request: Request, now_s: float) -> bool:
        return request.grace_s <= self.most_grace_s or request.killed_s(now_s) <= self.gone_by_s


class Graces:
    """Of some borrowers."""

    def __init__(self) -> None:
        self._counts = Counter[float]()
        self._jobs: dict[str, tuple[float, float]] = {}  # its grace, and when it is killed anyway

    def __contains__(self, name: str) -> bool:
        return name in self._jobs

    @property
    def longest_s(self) -> float:
        return max(self._counts, default=0.0)

    @property
    def distinct_s(self) -> Iterable[float]:
        return self._counts.keys()

    def gone_s(self, evicted_s: float) -> float:
        """When all will have left, if they are evicted then."""
        each = (min(evicted_s + grace_s, killed_s) for grace_s, killed_s in self._jobs.values())
        return max(evicted_s, max(each, default=evicted_s))

    def note(self, request: Request, started_s: float = math.inf) -> None:
        if (known := self._jobs.get(request.name)) is None or known[0] != request.grace_s:
            self.forget(request.name)
            self._counts[request.grace_s] += 1
        self._jobs[request.name] = request.grace_s, request.killed_s(started_s)

    def forget(self, name: str) -> None:
        if name in self._jobs:
            grace_s, _ = self._jobs.pop(name)
            self._counts[grace_s] -= 1
            if not self._counts[grace_s]:
                del self._counts[grace_s]

"""How long jobs run, learned from those that have ended, and so when each server will be free.

Users' time limits are loose, but often loose by much the same factor. A line fitted to the
logarithms of limit and run time finds that factor, and goes flat where limits say nothing.
"""

import math

import numpy as np

from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.planner.compiled import Floats

MEMORY = 500  # jobs
_FIRST_GUESS_S = 3600.0
_ENOUGH = 5  # jobs that must have ended before the first guess is dropped
_FIRST_LOOSENESS = 3.0
_CUT_SHORT = 0.3  # a run below this share of the typical one probably crashed, and counts less
_VAGUE = 1.0  # the deviation of the logarithm of a run time about which nothing is known


class Lifetimes:
    def __init__(self, servers: int) -> None:
        self._sums = np.zeros(6)  # of 1, x, y, xx, xy and yy, for x the limit and y the run time
        self._centre = (0.0, -math.log(_FIRST_LOOSENESS))
        self._slope, self._deviation = 1.0, _VAGUE / 2
        self._typical_s = _FIRST_GUESS_S
        self._ran_s, self._ended = 0.0, 0.0  # of the jobs that have ended, fading with age
        self._running, self._starts_s = 0, 0.0  # how many still run, and the sum of their starts
        self._started_s = np.zeros(servers)  # of the last job to start on each server
        self._limit_s = np.full(servers, np.inf)

    def started(self, request: Request, placement: Placement, at_s: float) -> None:
        self._running += 1
        self._starts_s += at_s
        self._started_s[list(placement.servers)] = at_s
        self._limit_s[list(placement.servers)] = request.time_limit_s or np.inf

    def ended(self, request: Request, started_s: float, at_s: float) -> None:
        ran_s = max(at_s - started_s, 1.0)
        self._running -= 1
        self._starts_s -= started_s
        self._ran_s = self._ran_s * (1 - 1 / MEMORY) + ran_s
        self._ended = self._ended * (1 - 1 / MEMORY) + 1
        if self._ended >= _ENOUGH:
            # The first to end are the short ones, so at first those that still run count too.
            running_s = max(0.0, self._running * at_s - self._starts_s) * (1 - self._ended / MEMORY)
            self._typical_s = (self._ran_s + running_s) / self._ended
        if request.time_limit_s:
            weight = min(1.0, ran_s / (_CUT_SHORT * self._typical_s))
            self._fit(math.log(request.time_limit_s), math.log(ran_s), weight)

    def expected_s(self, request: Request) -> float:
        if not request.time_limit_s:
            return self._typical_s
        return float(self._from_limit(np.array(request.time_limit_s)))

    def confidence(self, request: Request) -> float:
        """1 if the job's run time is known exactly, and 0 if it could be anything."""
        return max(0.0, 1 - self._deviation / _VAGUE) if request.time_limit_s else 0.0

    def left_s(self, now_s: float) -> Floats:
        """By server, how much longer its job is expected to run."""
        limited = np.isfinite(self._limit_s)
        expected_s = np.full(len(limited), self._typical_s)
        expected_s[limited] = self._from_limit(self._limit_s[limited])
        age_s = now_s - self._started_s
        doubt = np.where(limited, self._deviation, _VAGUE)
        overrun_s = 0.7 * doubt * age_s**2 / np.maximum(age_s, expected_s)
        left_s: Floats = np.maximum(expected_s - age_s, 0) + overrun_s + 1
        return left_s

    def limits_end_s(self) -> Floats:
        """By server, when its job's time limit ends."""
        ends_s: Floats = self._started_s + self._limit_s
        return ends_s

    def _from_limit(self, limit_s: Floats) -> Floats:
        x, y = self._centre
        guess_s: Floats = np.minimum(limit_s, np.exp(y + self._slope * (np.log(limit_s) - x)))
        return guess_s

    def _fit(self, x: float, y: float, weight: float) -> None:
        """The first guesses count as one job each."""
        self._sums *= 1 - weight / MEMORY
        self._sums += weight**2 * np.array((1, x, y, x * x, x * y, y * y))
        count = float(self._sums[0])
        _, x, y, xx, xy, yy = (self._sums / count).tolist()
        xx, xy, yy = xx - x * x, xy - x * y, yy - y * y
        self._centre = (x, y)
        self._slope = slope = min(1.0, max(0.0, (count * xy + 1) / (count * xx + 1)))
        residue = max(0.0, yy - 2 * slope * xy + slope**2 * xx)
        self._deviation = math.sqrt((count * residue + (_VAGUE / 2) ** 2) / (count + 1))

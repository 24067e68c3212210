"""How long jobs run, learned from those that have ended.

Users' time limits are loose, but often loose by much the same factor. A line fitted to the
logarithms of limit and run time finds that factor, and goes flat where limits say nothing.
"""

import math

import numpy as np

from hocket.model.job import Request

MEMORY = 500  # jobs
_FIRST_GUESS_S = 3600.0
_FIRST_LOOSENESS = 3.0


class Lifetimes:
    def __init__(self) -> None:
        self._sums = np.zeros(5)  # of 1, x, y, x * x and x * y, for x the limit and y the run time
        self._line = (0.0, -math.log(_FIRST_LOOSENESS), 1.0)  # a point on it, and its slope
        self._typical_s, self._ended = _FIRST_GUESS_S, 0

    def learn(self, request: Request, ran_s: float) -> None:
        ran_s = max(ran_s, 1.0)
        self._ended = min(self._ended + 1, MEMORY)
        self._typical_s += (ran_s - self._typical_s) / self._ended
        if request.time_limit_s is not None:
            x, y = math.log(request.time_limit_s), math.log(ran_s)
            self._sums = self._sums * (1 - 1 / MEMORY) + (1, x, y, x * x, x * y)
            count = self._sums[0]
            _, x, y, xx, xy = (self._sums / count).tolist()
            slope = (count * (xy - x * y) + 1) / (count * (xx - x * x) + 1)
            self._line = (float(x), float(y), min(1.0, max(0.0, float(slope))))

    def expected_s(self, request: Request) -> float:
        if request.time_limit_s is None:
            return self._typical_s
        x, y, slope = self._line
        guess_s = math.exp(y + slope * (math.log(request.time_limit_s) - x))
        return min(guess_s, request.time_limit_s)

"""How long holes of each size stay idle at this site, learned by watching them.

What is left of a hole may be filled at once, or may suit no job and stand idle until a neighbour
ends. That depends on the sizes of the site's jobs and racks, and on whether the rack's links are
taken, so it is measured and not assumed. Time counts only while some job is waiting.
"""

import numpy as np

from hocket.planner.compiled import Flags, Floats, Ints

LARGEST = 16  # holes of this many servers or more count as one kind
MEMORY = 200  # holes of a kind


class Waste:
    def __init__(self, racks: int) -> None:
        self._kind = np.zeros(racks, np.int64)
        self._seconds, self._holes = np.zeros(2 * (LARGEST + 1)), np.ones(2 * (LARGEST + 1))
        self._now_s = 0.0

    def lasts_s(self) -> Floats:
        """[idle servers, whether the links are mostly taken]: until such a hole next changes."""
        return (self._seconds / self._holes).reshape(-1, 2)

    def pass_time(self, now_s: float, wanted: bool) -> None:
        if wanted:
            racks = np.bincount(self._kind, minlength=len(self._holes))
            self._seconds += racks * max(0.0, now_s - self._now_s)
        self._now_s = now_s

    def see(self, idle: Ints, taken: Flags, wanted: bool) -> None:
        """By rack."""
        kind = 2 * np.minimum(idle, LARGEST) + taken
        if wanted:
            self._holes += np.bincount(kind[kind != self._kind], minlength=len(self._holes))
            fading = np.minimum(1, MEMORY / self._holes)
            self._seconds *= fading
            self._holes *= fading
        self._kind = kind

"""The cost of placed jobs as lines over the uptime. In whole microseconds they add up exactly."""

from collections import defaultdict
from typing import NamedTuple

from msgspec import Struct


class Group(NamedTuple):
    user: str
    tenant: str
    borrows: bool
    for_cores: bool


class Line(Struct, frozen=True, gc=False):
    at_zero_us: int = 0
    slope: int = 0

    def at(self, uptime_s: float) -> float:
        return max(0, self.at_zero_us + self.slope * round(1e6 * uptime_s)) / 1e6

    def plus(self, other: "Line", sign: int = 1) -> "Line":
        return Line(self.at_zero_us + sign * other.at_zero_us, self.slope + sign * other.slope)


NO_LINE = Line()


class Meter:
    """The lines for the next reading of usage, as far as they are worked out. See `readings`."""

    def __init__(self, placed: list[str]) -> None:
        self.unseen = placed  # jobs
        self.stale: set[str] = set()  # jobs that have changed since
        self.lines: dict[str, tuple[Group, Line]] = {}  # by job
        self.sums = defaultdict[Group, Line](Line)
        self.credit = 0  # of work, in jobs

"""The cluster over the last day, as the API gives it."""

from msgspec import Struct

from hocket.model.api import Goodput


class Interval(Struct, frozen=True):
    """Means over a few minutes."""

    from_s: float
    to_s: float
    goodput: Goodput
    queued_jobs: float
    held_jobs: float


class Trends(Struct, frozen=True):
    intervals: list[Interval]  # oldest first; those that no running replica saw are left out

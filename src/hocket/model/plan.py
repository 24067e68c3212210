"""What the planner decides for a job: where it runs, and when and which way it sends."""

from msgspec import Struct

MOST_LAPS = 4  # jobs keep step if neither period is more than this many of their common beat


class Placement(Struct, frozen=True, omit_defaults=True, gc=False):
    servers: tuple[int, ...]  # in order of node rank
    slots: tuple[int, ...]  # the accelerators held, the same on each of those servers
    flows: int = 0  # between two of those servers; 0 for the cluster's `flows_per_pair`


class Turns(Struct, frozen=True, gc=False):
    """An absolute grid: bursts may begin at `shift_ms + k * period_ms` from time 0."""

    period_ms: float
    shift_ms: float
    slip_ms: float  # a job this late for its turn still takes it
    loop_ms: float = 0.0  # the job's own, unhindered, by which its gate judges what turns cost it
    burst_ms: float = 0.0  # likewise, by which it foresees that it will be late

    def keeps_step_with(self, other: "Turns") -> bool:
        """Whether the two grids repeat together within a few periods."""
        shorter_ms, longer_ms = sorted((self.period_ms, other.period_ms))
        return any(laps * shorter_ms % longer_ms == 0 for laps in range(1, MOST_LAPS + 1))


class Pin(Struct, frozen=True, array_like=True, gc=False):
    """The spines for the flows from one server to another, which take them in turn."""

    source: int
    destination: int
    spines: tuple[int, ...]


class Plan(Struct, frozen=True, omit_defaults=True, gc=False):
    """A job's turns and pinned spines.

    It replaces the last plan whole, and an empty one runs free.
    """

    turns: Turns | None = None
    pins: tuple[Pin, ...] = ()

"""When a task began and ended. `attempts.measuring` says where that comes from."""

from msgspec import Struct


class Times(Struct, frozen=True, array_like=True, gc=False):
    """A task's, from its start on.

    The uptime stands still while all replicas are down. So the task's start by the uptime moves
    back when its server says how long it has really run, and may then lie before its placement.
    """

    began_s: float  # a date
    began_uptime_s: float
    ran_s: float | None = None  # none: it has not ended
    ended_s: float = 0.0  # a date, if it has
    is_early: bool = False  # its agent was still starting it then, so it really began later
    is_least: bool = False  # it was lost with no record, and may have run for longer

    @property
    def has_ended(self) -> bool:
        return self.ran_s is not None

    @property
    def ended_uptime_s(self) -> float:
        return self.began_uptime_s + (self.ran_s or 0.0)

    def ran_by_s(self, uptime_s: float) -> float:
        """How long it had run by then, if nothing has ended it unheard."""
        since_s = max(0.0, uptime_s - self.began_uptime_s)
        return since_s if self.ran_s is None else min(since_s, self.ran_s)


class Downtime(Struct, frozen=True, array_like=True, gc=False):
    """An outage of the scheduler."""

    lasted_s: float = 0.0
    missed_s: float = 0.0  # the part that the uptime lacks, going by the dates


NO_DOWNTIME = Downtime()

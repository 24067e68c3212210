"""What the state knows of the history, which is on the replicas' disks.

The history is a row of *records*: each finished job, and an hourly reading of usage. Their
*serials* count from 1 in the order of the log. A record's *chain* is a hash of it and of all before
it. So the last one's `Link` tells whether a disk holds this site's history, and all of it.
"""

from collections.abc import Iterable

from msgspec import Struct

from hocket.model.api import JobState
from hocket.model.audit import Change
from hocket.scheduler.core.state.spent import Spent

READING_S = 3600.0
KEY_PERIODS = 4
KEY_GAP_S = 86_400.0


class KeyDates(Struct, frozen=True, array_like=True):
    """A few periods that cover some keys' dates.

    The latest date alone would not do: one from a wrong clock would cover all new keys for years.
    """

    periods: tuple[tuple[float, float], ...] = ()

    def covers(self, date_s: float) -> bool:
        return any(first_s <= date_s <= last_s for first_s, last_s in self.periods)

    def including(self, dates_s: Iterable[float]) -> "KeyDates":
        periods: list[tuple[float, float]] = []
        for first_s, last_s in sorted([*self.periods, *((each, each) for each in dates_s)]):
            if periods and first_s <= periods[-1][1] + KEY_GAP_S:
                periods[-1] = periods[-1][0], max(periods[-1][1], last_s)
            else:
                periods.append((first_s, last_s))
            if len(periods) > KEY_PERIODS:
                periods[:2] = [(periods[0][0], periods[1][1])]
        return KeyDates(tuple(periods))


class Link(Struct, frozen=True, array_like=True):
    serial: int = 0
    chain: int = 0


class Correction(Struct, frozen=True, array_like=True, gc=False):
    """See `corrections`."""

    user: str
    tenant: str
    since_s: float
    until_s: float
    spent: Spent

    def share_before(self, at_s: float) -> float:
        if at_s >= self.until_s:
            return 1.0
        return (at_s - self.since_s) / (self.until_s - self.since_s) if at_s > self.since_s else 0.0


class Reading(Struct, frozen=True, omit_defaults=True):
    """All usage up to a moment, that of running jobs included. It also carries the `audit` log."""

    at_s: float
    uptime_s: float
    spent: dict[str, dict[str, Spent]]  # by user, then tenant
    changes: tuple[Change, ...] = ()  # since the last reading, oldest first
    changed_in: int = 0  # the serial of the last earlier reading that has any
    corrections: tuple[Correction, ...] = ()  # of what `spent` has gained since the last reading
    has_usage: bool = True  # or else it is only for the audit log


class Mark(Struct, frozen=True, array_like=True):
    """Sums up the records up to one."""

    link: Link = Link()
    uptime_s: float = 0.0  # when that one left the state
    keys: KeyDates = KeyDates()
    ended: dict[JobState, int] = {}  # jobs


class HistoryMarks(Struct, frozen=True):
    days: tuple[Mark, ...] = ()  # the last mark of each day
    expired: Mark = Mark()  # what is no longer kept
    deleted: int = 0  # a day behind that, since a backup that is being made may need the rest
    holes: dict[int, Link] = {}  # records that were given up: by the last, the one before the first
    lost_keys: KeyDates = KeyDates()  # those that may have been in a hole
    readings: dict[int, Reading] = {}  # that are still in the state, by serial
    hour: int = -1  # of the last reading
    corrected: dict[int, float] = {}  # by serial, the earliest date that a reading corrects
    forks: tuple[int, ...] = ()  # the last serial at each restore; other records once followed
    # The last record whose array's dropped elements may be missing from the marks, as under 0.3.
    uncounted: int | None = None  # none: the head
    changes: tuple[Change, ...] = ()  # this and the next: for the next reading
    changed_in: int = 0

    @property
    def head(self) -> Mark:
        """Of the last record that has left the state."""
        return self.days[-1] if self.days else self.expired

    @property
    def last_uncounted(self) -> int:
        return self.head.link.serial if self.uncounted is None else self.uncounted

    def count(self, state: JobState) -> int:
        return self.head.ended.get(state, 0) - self.expired.ended.get(state, 0)

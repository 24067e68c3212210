"""The site's own rate of faults: how often its hardware ends an attempt, for each of its servers.

It is a count of faults over the time that tasks have run. Both fade, so that a site that gets
better or worse is followed, and both start from a prior that a new site soon outweighs.
"""

from msgspec import Struct

DAY_S = 86_400.0
PRIOR_RATE = 0.004 / DAY_S  # published rates run from 0.002 to 0.007 a day
PRIOR_FAULTS = 4.0  # the prior weighs as much as this many
HALF_LIFE_S = 14 * DAY_S
PERIOD_S = 600.0
# One cause may end thousands of attempts, as when the site loses its power. So a period counts at
# most a few faults more than so many times the expected number.
SURPRISE_FAULTS, SURPRISE_TIMES = 2.0, 10.0


class FaultRate(Struct):
    faults: float = 0.0
    task_s: float = 0.0
    period: int = 0  # the latest, numbered by the uptime
    recent_faults: float = 0.0  # those of `faults` that fell in that period

    @property
    def a_server_second(self) -> float:
        return (PRIOR_FAULTS + self.faults) / (PRIOR_FAULTS / PRIOR_RATE + self.task_s)

    def count_time(self, tasks: int, since_s: float, now_s: float) -> None:
        self.task_s += tasks * max(0.0, now_s - since_s)
        if (period := int(now_s // PERIOD_S)) > self.period:
            # Unlike a power, a division gives the same bits on every replica.
            fading = 1 + (period - self.period) * PERIOD_S * 0.693 / HALF_LIFE_S
            self.faults, self.task_s = self.faults / fading, self.task_s / fading
            self.period, self.recent_faults = period, 0.0

    def count_fault(self, tasks: int) -> None:
        """`tasks` is how many the site runs."""
        expected = self.a_server_second * tasks * PERIOD_S
        if self.recent_faults + 1 <= SURPRISE_FAULTS + SURPRISE_TIMES * expected:
            self.faults += 1
            self.recent_faults += 1

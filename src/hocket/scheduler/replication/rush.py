"""Whether servers are changing by the thousand, as when a large site comes back after an outage.

An entry needs several turns of the event loop to reach the log, and the servers' next reports wait
for it. Work that nobody awaits takes a slice of each turn, and so would set the pace of their
return. During a *rush* such work makes way: the first digest, the readers' indexes and telemetry.
See journal/time-at-peak.md.
"""

import math

from hocket.scheduler.timeouts import RUSH_LINGERS_S, now_s

SERVERS_A_SECOND = 500  # that join or change, at least
LEAST_SERVERS = 250


class Rush:
    def __init__(self) -> None:
        self._calm_s = -math.inf  # when the servers so far would be through, at that rate

    @property
    def is_on(self) -> bool:
        return self._calm_s > now_s() + LEAST_SERVERS / SERVERS_A_SECOND

    def note(self, servers: int, at_s: float) -> None:
        calm_s = max(self._calm_s, at_s) + servers / SERVERS_A_SECOND
        self._calm_s = min(calm_s, at_s + RUSH_LINGERS_S)

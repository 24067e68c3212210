"""A task's time limit, which its shim enforces alone, and which may change while it runs."""

import time

from hocket.agent.shim.orders import Orders
from hocket.agent.timeouts import EARLIEST_NOTICE_S

END_VARIABLE = "SLURM_JOB_END_TIME"  # as of when a process starts

_FOREVER_S = 1e9
_YEAR_S = 365 * 86_400  # which Slurm gives for no limit


class TimeLimit:
    def __init__(self, orders: Orders) -> None:
        self.version, self.limit_s = orders["limit_version"], orders["time_limit_s"]
        self._variables = orders["environment"] if orders["batch"] else {}
        self._began_s = time.monotonic()
        self._has_given_notice = False
        self.may_differ = self.version > 1  # another server of the job may have a later one

    def begin(self) -> None:
        self._began_s = time.monotonic()
        self._export()

    def change(self, version: int, limit_s: float | None) -> None:
        if version <= self.version:
            return
        self.may_differ |= self.is_reached() or (limit_s or _FOREVER_S) < (
            self.limit_s or _FOREVER_S
        )
        if not self.is_reached():
            self._has_given_notice &= (limit_s or _FOREVER_S) <= (self.limit_s or _FOREVER_S)
            self.version, self.limit_s = version, limit_s
            self._export()

    def _export(self) -> None:
        began_s = time.time() - self.ran_s
        self._variables["SLURM_JOB_START_TIME"] = str(int(began_s))
        self._variables[END_VARIABLE] = str(int(began_s + (self.limit_s or _YEAR_S)))

    @property
    def ran_s(self) -> float:
        return time.monotonic() - self._began_s

    def run_s_at(self, at_s: float) -> float:
        """How long the task will have run by then, on the monotonic clock."""
        return min(max(1.0, at_s - self._began_s), _FOREVER_S)

    @property
    def left_s(self) -> float:
        return (self.limit_s or _FOREVER_S) - self.ran_s

    def is_reached(self) -> bool:
        return self.left_s <= 0

    def take_notice(self, before_s: float) -> bool:
        """True once the end is that near, and once more for each time that it is put off."""
        had_given, self._has_given_notice = self._has_given_notice, self._is_near(before_s)
        return self._has_given_notice and not had_given

    def quiet_s(self, before_s: float) -> float:
        """Until that notice is due, or else the end."""
        return self.left_s - (0.0 if self._has_given_notice else self._notice_s(before_s))

    def _is_near(self, before_s: float) -> bool:
        return self.left_s <= self._notice_s(before_s)

    def _notice_s(self, before_s: float) -> float:
        """One that is due at once is put off, since the job must first set its handler."""
        limit_s = self.limit_s or _FOREVER_S
        return before_s if before_s < limit_s else limit_s - min(limit_s / 2, EARLIEST_NOTICE_S)

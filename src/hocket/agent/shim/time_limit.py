"""A task's time limit, which its shim enforces alone, and which may change while it runs."""

import time

from hocket.agent.timeouts import EARLIEST_NOTICE_S

_FOREVER_S = 1e9


class TimeLimit:
    def __init__(self, version: int = 1, limit_s: float | None = None) -> None:
        self._version, self.limit_s = version, limit_s
        self._began_s = time.monotonic()
        self._has_given_notice = False

    def begin(self) -> None:
        self._began_s = time.monotonic()

    def change(self, version: int, limit_s: float | None) -> None:
        if version > self._version:
            self._version, self.limit_s = version, limit_s

    @property
    def ran_s(self) -> float:
        return time.monotonic() - self._began_s

    @property
    def left_s(self) -> float:
        return (self.limit_s or _FOREVER_S) - self.ran_s

    def is_reached(self) -> bool:
        return self.left_s <= 0

    def take_notice(self, before_s: float) -> bool:
        """True once the end is that near, and again if it has been put off and nears anew."""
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

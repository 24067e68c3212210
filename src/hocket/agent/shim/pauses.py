"""How long the shim itself has stood still, as when its whole server was paused.

The job could not use that time either, so it counts against no grace, save limit or client.
"""

import threading
import time

from hocket.agent.timeouts import WATCHDOG_S

_LEAST_PAUSE_S = 3 * WATCHDOG_S


class Pauses:
    """A long gap between two looks is a pause. The `watchdog` looks all the time."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._seen_s = self._woke_s = time.monotonic()
        self._total_s = 0.0

    def total_s(self) -> float:
        with self._lock:
            before_s, self._seen_s = self._seen_s, time.monotonic()
            if (gap_s := self._seen_s - before_s) > _LEAST_PAUSE_S:
                self._total_s, self._woke_s = self._total_s + gap_s, self._seen_s
            return self._total_s

    def woke_s(self) -> float:
        """When the last one ended."""
        self.total_s()
        return self._woke_s


PAUSES = Pauses()

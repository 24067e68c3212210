"""How long each silent server has been silent, by this replica's own monotonic clock.

The log says whether a server is silent. It cannot say for how long, since its times come from
clocks that may be stepped. Time in which this replica was paused or out of touch does not count,
since the server may have been trying to reach it.
"""

from hocket.scheduler.core.servers.watchdog import SWEEP_S
from hocket.scheduler.core.state.state import Changes, State


class Silences:
    def __init__(self) -> None:
        self._noticed: dict[int, tuple[float, float]] = {}  # by server: which silence, and when
        self._watching_since_s = self._watched_s = 0.0

    def changed(self, state: State, changes: Changes | None, now_s: float) -> None:
        for number in changes.replaced_servers if changes else range(len(state.servers)):
            server, known = state.servers[number], self._noticed.get(number)
            if server.replica is not None:
                self._noticed.pop(number, None)
            elif known is None or known[0] != server.silent_since_s:
                self._noticed[number] = server.silent_since_s, now_s

    def watch(self, now_s: float) -> None:
        """Updates the durations. Call it at every sweep in which the replica is in touch."""
        if now_s - self._watched_s >= 2 * SWEEP_S:
            self._watching_since_s = now_s
        self._watched_s = now_s

    def lasted_s(self, server: int) -> float:
        if server not in self._noticed:
            return 0.0
        return max(0.0, self._watched_s - max(self._noticed[server][1], self._watching_since_s))

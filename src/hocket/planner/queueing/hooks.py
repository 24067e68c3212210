"""By how much the servers' health checks, epilogs and prologs can put off a start."""

from collections import Counter


class Hooks:
    def __init__(self) -> None:
        self.longest_s = 0.0
        self._by_server: dict[int, float] = {}
        self._counts = Counter[float]()

    def note(self, server: int, hooks_s: float) -> None:
        if (old_s := self._by_server.get(server, 0.0)) != hooks_s:
            self._by_server[server] = hooks_s
            self._counts = self._counts - Counter([old_s]) + Counter([hooks_s])
            self.longest_s = max(self._counts)

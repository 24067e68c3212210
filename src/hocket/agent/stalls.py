"""Notices a rank that has stopped looping. A job is hung when all its servers say so.

A stall is seen on the spot and reported, and is never inferred from reports that do not come. Time
counts only while the agent is running and connected. So a rank that waits for a network that is
down is not blamed, and has its full time again once the network is back.
"""

import logging
from collections.abc import Callable, Hashable, Iterable

from hocket.agent.events import RankId, RankStalled
from hocket.agent.loops import Progress, gate_progress, read_longest_pause, write_longest_pause
from hocket.model.messages import PING_EVERY_S, Launch

TIMES_LONGEST_PAUSE = 4
ABSENCE_S = 10.0  # between two looks; it takes less to move to another replica

log = logging.getLogger(__name__)


class Watch:
    """Of one rank. It has no I/O and no clock."""

    def __init__(self, least_s: float, longest_pause_s: float, now_s: float) -> None:
        self.longest_pause_s = longest_pause_s  # 0 until the rank is known to loop
        self.stalled_s = 0.0  # the time that it has outstayed; 0 while it gets on
        self._least_s = least_s
        self._token: Hashable = None
        self._moved_s: float | None = None  # none until its first loop, so start-up is no pause
        self._looked_s = now_s

    def look(self, progress: Progress | None, now_s: float) -> None:
        """With no `progress` nothing can be seen, which counts as an absence."""
        if self._moved_s is not None and (not progress or now_s - self._looked_s > ABSENCE_S):
            self._moved_s = now_s
        self._looked_s = now_s
        if progress is None:
            self.stalled_s = 0.0
            return
        quiet_s = 0.0 if self._moved_s is None else now_s - self._moved_s
        limit_s = max(self._least_s, TIMES_LONGEST_PAUSE * self.longest_pause_s)
        if progress.token != self._token:
            self._token, self._moved_s, self.stalled_s = progress.token, now_s, 0.0
            if progress.is_habit:
                self.longest_pause_s = max(self.longest_pause_s, quiet_s, PING_EVERY_S)
        elif self.longest_pause_s and quiet_s > limit_s:
            self.stalled_s = limit_s


class Stalls:
    def __init__(
        self,
        channel_of: Callable[[RankId], int | None],
        traffic_of: Callable[[RankId], Progress | None],
    ) -> None:
        """A rank's gate shows its progress. If it has none, its traffic may."""
        self._channel_of = channel_of
        self._traffic_of = traffic_of
        self._watches: dict[RankId, Watch] = {}

    def look(self, launches: Iterable[Launch], now_s: float) -> list[RankStalled]:
        """Returns what has changed."""
        watches, self._watches, news = self._watches, {}, []
        for launch in launches:
            name = RankId(launch.job, launch.attempt)
            if (channel := self._channel_of(name)) is None:
                continue
            watch = self._watches[name] = watches.get(name) or Watch(
                launch.spec.hung_after_s, read_longest_pause(channel), now_s
            )
            stalled_s, longest_pause_s = watch.stalled_s, watch.longest_pause_s
            watch.look(gate_progress(channel) or self._traffic_of(name), now_s)
            if watch.longest_pause_s != longest_pause_s:
                write_longest_pause(channel, watch.longest_pause_s)
            if watch.stalled_s != stalled_s:
                log.info("Saw that %s %s.", name, "has stalled" if watch.stalled_s else "goes on")
                news.append(RankStalled(name, watch.stalled_s))
        return news

"""What a tuned Slurm site does: `--switches` with a wait.

A job starts only in the fewest racks that could ever hold it, the largest such job first. Once the
first in the queue has been passed over for four hours, best-fit's rules apply until it has started.
"""

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import Decision
from hocket.planner.policies.baselines import BACKFILL_DEPTH, DECISIONS_PER_CALL, BestFit

PATIENCE_S = 4 * 3600.0


class Switches(BestFit):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self._seen_s: dict[str, float] = {}  # when each job came among those that are looked at

    def decide(self, now_s: float) -> list[Decision]:
        decisions: list[Decision] = []
        self.busy = False
        while not self.busy and (front := self._look(now_s)):
            if now_s - self._seen_s[front[0].name] < PATIENCE_S:
                chosen = self._largest_compact(front)
            elif self.slots.fits(front[0].accelerators):
                chosen = front[0]
            else:
                return decisions + self._backfill(front[0], now_s)
            if chosen is None:
                break
            decisions += self.start(chosen, now_s)
            self.busy = len(decisions) >= DECISIONS_PER_CALL
        return decisions

    def _look(self, now_s: float) -> list[Request]:
        front = self._front(BACKFILL_DEPTH)
        self._seen_s = {request.name: self._seen_s.get(request.name, now_s) for request in front}
        return front

    def _largest_compact(self, front: list[Request]) -> Request | None:
        """The earliest of the largest jobs that fit in the fewest racks possible."""
        usable, idle = (
            np.sort(servers)[::-1].cumsum()
            for servers in (self.slots.usable_by_rack, self.slots.idle_counts)
        )
        for size in sorted({request.accelerators for request in front}, reverse=True):
            servers = self.cluster.servers_for(size)
            if self.slots.fits(size) and (
                servers == 1 or idle[usable.searchsorted(servers)] >= servers
            ):
                return next(request for request in front if request.accelerators == size)
        return None

"""The company that a job may expect in a rack later: a sample of the racks seen lately.

The sample is kept over time, since at any one moment there may be no job between racks at all.
Until racks have been seen, it holds pieces of a job that nothing is known about.
"""

import numpy as np

from hocket.planner.compiled import Floats
from hocket.planner.network import traffic
from hocket.planner.network.fabric import Fabric
from hocket.planner.network.features import Features, crossing_flows
from hocket.planner.network.traffic import Traffic

RACKS = 12
SENDERS = 8  # of each
RENEWED = 2  # racks, at each look


class Neighbours:
    def __init__(self, fabric: Fabric, usual: Features, seed: int) -> None:
        lanes = 2 * fabric.width
        self.fabric = fabric._replace(
            lane_gbps=np.full((RACKS, lanes), np.median(fabric.lane_gbps))
        )
        self.traffic = traffic.empty_traffic(RACKS, lanes, SENDERS, RACKS * SENDERS)
        self._random = np.random.default_rng(seed)
        self._oldest = 0
        self.spanning = 0.5  # the share of servers whose jobs send between racks
        columns = (usual.servers, usual.servers, usual.loop_ms, usual.burst_ms, 0, 1)
        for share in (np.arange(RACKS) + 0.5) / RACKS:
            pattern = usual.patterns[np.searchsorted(usual.chances.cumsum(), share)]
            flows, gbps = crossing_flows(usual, int(pattern), usual.servers // 2)
            per_lane = np.bincount(np.arange(flows) % fabric.width, minlength=fabric.width)
            sent = np.repeat(per_lane, 2) * gbps / self.fabric.lane_gbps[0]
            self._replace_oldest(np.array([columns], float), sent[None] / max(1, sent.max()))

    def look(self, real: Traffic, spanning: float) -> None:
        self.spanning += (max(0.1, spanning) - self.spanning) * RENEWED / RACKS
        busy = np.flatnonzero(real.senders)
        for rack in self._random.permutation(busy)[:RENEWED]:
            count = min(SENDERS, real.senders[rack])
            self._replace_oldest(real.jobs[real.row[rack, :count]], real.sent[rack, :count])

    def _replace_oldest(self, jobs: Floats, sent: Floats) -> None:
        rack, self._oldest = self._oldest, (self._oldest + 1) % RACKS
        self.traffic.senders[rack] = 0
        for sender, job in enumerate(jobs):
            self.traffic.jobs[rack * SENDERS + sender] = job
            traffic.enter(
                self.traffic, rack * SENDERS + sender, np.array([rack]), sent[sender][None].copy()
            )

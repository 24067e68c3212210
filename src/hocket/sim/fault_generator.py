"""Random faults for any cluster.

Servers' fault rate, repair times, relapses and mix of causes are statistics of StepFun's
InfiniteHBD trace (Apache-2.0): 584 faults of 400 servers in 348 days. What each cause does to a
job, how long a part is sick first, and everything about racks and links are assumptions.
"""

import math
from collections.abc import Callable, Iterator
from operator import attrgetter
from random import Random

import numpy as np
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.sim.faults import Fault, How

HOUR_S, DAY_S = 3600, 86_400
HISTORY_S = 200 * DAY_S  # drawn before time 0, so that the usual share starts under repair

SERVER_FAULTS_A_DAY = 0.003  # 0.0042 with relapses
RACK_FAULTS_A_DAY = 0.0005
LINK_FAULTS_A_DAY = 0.0004
RELAPSE_SHARE = 0.31  # of servers' repairs
SLOW_LINK_SHARE, SLOW_LINK_SPEED = 0.2, 0.1
SLOW_SERVER_SPEEDS = 0.5, 0.9
WARNED_S, SLOW_S, SICK_SIGMA = HOUR_S / 2, 4 * HOUR_S, 0.7  # log-normal, with these medians
RACK_REPAIR_S = HOUR_S, 6 * HOUR_S

# Hours, by quantile.
REPAIR_H = {0: 0.02, 0.1: 0.23, 0.25: 2.05, 0.5: 20.4, 0.75: 76, 0.9: 312, 0.99: 1700, 1: 3000}
RELAPSE_H = {0: 0.05, 0.29: 1, 0.57: 6, 0.72: 24, 1: 168}

# Faults in the trace, by how they end a job and what shows beforehand.
CAUSES: dict[tuple[How, str], int] = {
    ("crash", "nothing"): 310,
    ("hang", "nothing"): 149,
    ("dead", "nothing"): 21,
    ("dead", "warning"): 63,
    ("crash", "slowness"): 41,
}


def draw_faults(cluster: Cluster, until_s: float, seed: int, rate: float = 1) -> tuple[Fault, ...]:
    """At `rate` times the usual rate. Repairs are as much faster, so the same share is broken."""
    draw = _Draw(Random(seed), until_s, rate)
    faults = [fault for server in range(cluster.servers) for fault in draw.of_server(server)]
    for rack in range(cluster.racks):
        faults += draw.of_rack(rack)
        if cluster.spines > 2:  # or two racks that each lost a link might share no spine
            faults += draw.of_links(rack, cluster.spines)
    felt = (fault for fault in faults if fault.back_s > 0 and fault.begins_s < until_s)
    return tuple(sorted(felt, key=attrgetter("begins_s")))


class _Draw:
    def __init__(self, random: Random, until_s: float, rate: float) -> None:
        self._random, self._until_s, self._rate = random, until_s, rate

    def of_server(self, server: int) -> Iterator[Fault]:
        for sound_s, fault in self._spells(SERVER_FAULTS_A_DAY, self._repair_s, RELAPSE_SHARE):
            [(how, sign)] = self._random.choices(list(CAUSES), list(CAUSES.values()))
            if sign == "warning":
                fault = self._sick_first(fault, sound_s, WARNED_S, 1.0)
            elif sign == "slowness":
                speed = round(self._random.uniform(*SLOW_SERVER_SPEEDS), 2)
                fault = self._sick_first(fault, sound_s, SLOW_S, speed)
            yield replace(fault, server=server, how=how)

    def of_rack(self, rack: int) -> Iterator[Fault]:
        spells = self._spells(RACK_FAULTS_A_DAY, lambda: self._random.uniform(*RACK_REPAIR_S))
        return (replace(fault, rack=rack) for _, fault in spells)

    def of_links(self, rack: int, spines: int) -> Iterator[Fault]:
        """One of a rack's links is bad at a time."""
        for sound_s, fault in self._spells(LINK_FAULTS_A_DAY * spines, self._repair_s):
            if self._random.random() < SLOW_LINK_SHARE:
                fault = self._sick_first(fault, sound_s, SLOW_S, SLOW_LINK_SPEED)
            yield replace(fault, rack=rack, spine=self._random.randrange(spines))

    def _spells(
        self, a_day: float, repair_s: Callable[[], float], relapse_share: float = 0.0
    ) -> Iterator[tuple[float, Fault]]:
        """One part's faults, each with the time since which the part had been sound."""
        sound_s, relapses = round(-HISTORY_S / self._rate), False
        while sound_s < self._until_s:
            gap_s = self._from(RELAPSE_H) if relapses else self._random.expovariate(a_day / DAY_S)
            out_s = sound_s + math.ceil(gap_s / self._rate)
            back_s = out_s + math.ceil(repair_s() / self._rate)
            yield sound_s, Fault(out_s=out_s, back_s=back_s)
            sound_s, relapses = back_s, self._random.random() < relapse_share

    def _sick_first(self, fault: Fault, sound_s: float, median_s: float, speed: float) -> Fault:
        lasts_s = round(median_s * self._random.lognormvariate(0, SICK_SIGMA))
        return replace(fault, sick_s=max(sound_s, fault.out_s - lasts_s), speed=speed)

    def _repair_s(self) -> float:
        return self._from(REPAIR_H)

    def _from(self, hours: dict[float, float]) -> float:
        logs = np.log(list(hours.values()))
        return HOUR_S * math.exp(np.interp(self._random.random(), list(hours), logs))

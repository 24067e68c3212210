"""The demo: six jobs on a fabric where they must share links, first running free, then timed."""

import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.trial import GBPS, Emulation, Loops, Trial, at_least
from hocket.model.job import Profile

# A job of five servers leaves one idle in a rack. So a job of two must take two of those, and
# share the links of two racks with the jobs that are there. The kernel's hash decides which of
# their flows meet, so each run differs. All loops are alike, so any that meet can take turns.
CLUSTER = lab_cluster(racks=8, servers_per_rack=3, spines=2, link_gbps=GBPS)
JOBS = (
    Emulation("vision-a", 5, Profile(384, 0.45, GBPS), seed=1),
    Emulation("speech-a", 5, Profile(388, 0.44, GBPS), seed=2),
    Emulation("vision-c", 5, Profile(392, 0.43, GBPS), seed=3),
    Emulation("speech-c", 5, Profile(396, 0.45, GBPS), seed=4),
    Emulation("vision-b", 2, Profile(404, 0.44, GBPS), seed=5),
    Emulation("speech-b", 2, Profile(408, 0.44, GBPS), seed=6),
)
SETTLING_LOOPS = 3  # in which each job moves to its turn, once; too few loops follow to outweigh it


class Demo(NamedTuple):
    free: Loops
    timed: Loops
    neighbours: list[tuple[Emulation, Emulation]]


def run_demo(phase_s: float, loopback: bool, tell: Callable[[str], None]) -> Demo:
    tell(f"Starting a lab: a store, 3 replicas and {CLUSTER.servers} servers in racks of 3.")
    if loopback:
        tell(
            "Loopback has no rate limits, so bursts do not slow each other and timing cannot gain."
        )
    with Lab(CLUSTER, Path(tempfile.mkdtemp(prefix="hocket-demo-")), loopback=loopback) as lab:
        trial = Trial(lab)
        tell(f"Submitting {len(JOBS)} jobs that compute, then send real bytes.")
        trial.start(JOBS)
        tell(f"Timing is off. The jobs run free for {phase_s:g} s.")
        free = trial.run(timing=False, until=_after(phase_s))
        neighbours = list(trial.neighbours())
        for first, second in neighbours:
            tell(f"  Probes show that {first.name} and {second.name} share a link.")
        tell(
            f"Timing is on. The same jobs move to their turns, then run for another {phase_s:g} s."
        )
        trial.run(timing=True, until=at_least(SETTLING_LOOPS))
        return Demo(free, trial.run(timing=True, until=_after(phase_s)), neighbours)


def _after(duration_s: float) -> Callable[[Loops], bool]:
    end_s = time.monotonic() + duration_s
    return lambda _: time.monotonic() >= end_s

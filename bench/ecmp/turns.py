"""What timing gains on spines that the hash chose, when all is well and when it is not.

Six jobs lie between each of three pairs of racks, so their flows must share the four spines. They
run free and are then timed, on the same connections, so both halves have the same luck of the hash.
"""

import os
import random
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Literal

from bench.ecmp.crowding import Places, start_scattered
from bench.lab import CORES_FOR_A_LAB, open_lab
from hocket.lab.lab import lab_cluster
from hocket.lab.trial import GBPS, Emulation, Slowdown, at_least
from hocket.model.job import DEFAULT_JITTER, Profile

Trouble = Literal["none", "jitter", "overload", "heedless", "clock", "ungated"]

FAMILIES_MS = (300, 400, 500)  # one for each pair of racks
JOBS_A_PAIR = 6
CLUSTER = lab_cluster(2 * len(FAMILIES_MS), JOBS_A_PAIR, spines=4, link_gbps=GBPS)
HOGS_A_CORE = 2

# For two jobs of each pair of racks.
_FLAGS: dict[Trouble, tuple[str, ...]] = {
    "heedless": ("--gate=heedless",),
    "clock": ("--clock-error-ms=100",),
    "ungated": ("--gate=none",),
}


def draw_places(seed: int, trouble: Trouble) -> Places:
    draws, places = random.Random(seed), {}
    jitter = 0.15 if trouble == "jitter" else DEFAULT_JITTER
    for pair, family_ms in enumerate(FAMILIES_MS):
        for index in range(JOBS_A_PAIR):
            loop_ms, burst_share = family_ms * draws.uniform(0.97, 1.03), draws.uniform(0.26, 0.32)
            job = Emulation(
                f"{family_ms}{'abcdef'[index]}",
                2,
                Profile(loop_ms, burst_share, GBPS, jitter),
                draws.getrandbits(32),
                declared=False,
                flags=_FLAGS.get(trouble, ()) if index < 2 else (),
            )
            places[job] = [rack * JOBS_A_PAIR + index for rack in (2 * pair, 2 * pair + 1)]
    return places


def run(trouble: Trouble, seed: int, loops: int) -> dict[str, float]:
    with ExitStack() as stack:
        if trouble == "overload":
            stack.enter_context(_few_cores(seed))
        trial = start_scattered(
            stack.enter_context(open_lab(CLUSTER, "hocket")), draw_places(seed, trouble)
        )
        for _ in range(HOGS_A_CORE * len(os.sched_getaffinity(0)) if trouble == "overload" else 0):
            hog = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            stack.callback(hog.kill)
        free, timed = (trial.run(timing=on, until=at_least(loops)) for on in (False, True))
    took_turn = [bool(loop.period_ms) for each in timed.values() for loop in each]
    free_mean, timed_mean = Slowdown.of(free).mean, Slowdown.of(timed).mean
    return {
        "gain": free_mean / timed_mean,
        "free": free_mean,
        "timed": timed_mean,
        "in_turn": sum(took_turn) / len(took_turn),
    }


@contextmanager
def _few_cores(seed: int) -> Iterator[None]:
    """Confines this thread, and all that it starts, to a few cores."""
    cores = sorted(os.sched_getaffinity(0))
    first = seed * CORES_FOR_A_LAB
    os.sched_setaffinity(0, {cores[(first + n) % len(cores)] for n in range(CORES_FOR_A_LAB)})
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)

"""What steering gains: rings with one server in each of their racks, and a spine for every flow."""

import random
from statistics import fmean

from bench.ecmp.crowding import Places, start_scattered
from bench.ecmp.switches import SpineCounters
from bench.lab import open_lab
from hocket.lab.lab import lab_cluster
from hocket.lab.trial import GBPS, Emulation, Slowdown, at_least
from hocket.model.cluster import Routing
from hocket.model.job import Profile

RACKS, SPINES = 6, 4
RINGS = [(6,), (3, 3), (2, 4), (3, 3)]  # each takes one server of every rack


def draw_places(seed: int) -> Places:
    draws = random.Random(seed)
    places: dict[Emulation, list[int]] = {}
    for layer, sizes in enumerate(RINGS):
        racks = draws.sample(range(RACKS), RACKS)
        for size in sizes:
            profile = Profile(draws.uniform(300, 800), draws.uniform(0.35, 0.5), GBPS)
            name, job_seed = f"ring{len(places)}", draws.getrandbits(32)
            job = Emulation(name, size, profile, job_seed, declared=False, flags=("--gate=none",))
            places[job] = [racks.pop() * SPINES + layer for _ in range(size)]
    return places


def run(routing: Routing, seed: int, loops: int) -> dict[str, float]:
    """The mean slowdown, and the share of the planned spines that the switches really saw."""
    cluster = lab_cluster(RACKS, SPINES, spines=SPINES, routing=routing, link_gbps=GBPS)
    with open_lab(cluster, "hocket") as lab:
        assert lab.fabric
        counters = SpineCounters(cluster, lab.fabric)
        trial = start_scattered(lab, draw_places(seed))
        slowdown = Slowdown.of(trial.run(timing=False, until=at_least(loops)))
        pins = (pin for job in trial.ids for pin in trial.status(job).plan.pins)
        planned = {(pin.source, pin.destination): pin.spines[0] for pin in pins}
        obeyed = fmean(planned.get(flow) == spine for flow, spine in counters.spines().items())
        return {"mean": slowdown.mean, "obeyed": obeyed}

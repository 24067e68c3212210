"""Random sites whose tenants all want more than their shares, each with jobs of its own kind."""

from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from hocket.sim.generator import generate
from hocket.sim.sites import random_preset
from hocket.sim.workload import JobSpec, Workload

MOST_SERVERS = 256
HOUR_S = 3600
SIZES = {  # how often each number of accelerators is asked for
    "small": {1: 1, 2: 1, 4: 2, 8: 6, 16: 2},
    "medium": {8: 2, 16: 3, 24: 1, 32: 4, 64: 2},
    "large": {64: 3, 96: 1, 128: 3, 256: 1},
    "mixed": {2: 3, 8: 6, 16: 4, 32: 3, 48: 1, 64: 2, 128: 1},
}
MEDIANS_H = {"small": (2, 4, 8), "medium": (1, 2, 6), "large": (0.5, 2, 5), "mixed": (1, 3, 6)}
GREED = (1.5, 1.5, 2, 3, 6)  # what a user asks for, over the user's share


class Contested(NamedTuple):
    workload: Workload
    shares: dict[str, int]


def contested_site(number: int, seed: int, measured_h: float) -> Contested:
    """The number draws the fabric and the tenants, and the seed their jobs."""
    random, preset = Random(f"tenants {number}"), random_preset(number)
    racks = max(4, min(preset.racks, MOST_SERVERS // preset.servers_per_rack))
    preset = replace(preset, racks=racks, warm_up_h=measured_h / 5, measured_h=measured_h)
    kinds = [*random.sample(list(SIZES), 3), *random.choices(list(SIZES), k=random.randint(0, 3))]
    shares = {f"{kind}{n}": random.choice((1, 2, 3, 5, 8)) for n, kind in enumerate(kinds)}
    jobs: list[JobSpec] = []
    for kind, tenant in zip(kinds, shares, strict=True):
        for user in range(users := random.randint(1, 4)):
            share = shares[tenant] / sum(shares.values()) / users
            habits = replace(
                preset,
                sizes=SIZES[kind if user % 2 == 0 else random.choice(list(SIZES))],
                median_h=random.choice(MEDIANS_H[kind]),
                long_share=random.choice((0, 0, 0.02)),
                load=share * random.choice(GREED),
                backlog=10,
            )
            own = generate(habits, random.getrandbits(32) + seed)
            jobs += (replace(job, tenant=tenant, user=f"{tenant}-{user}") for job in own.jobs)
    Random(seed).shuffle(jobs)
    jobs.sort(key=lambda job: job.submit_s)
    named = tuple(replace(job, name=f"job{n:05}") for n, job in enumerate(jobs))
    return Contested(replace(own, jobs=named), shares)

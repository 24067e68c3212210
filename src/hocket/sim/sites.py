"""Random sites. Each draws its own fabric, load and habits, so that no one setting suits all."""

import math
from collections.abc import Mapping
from random import Random
from typing import NamedTuple, Self

from msgspec.structs import replace

from hocket.model.cluster import Routing
from hocket.sim.generator import generate
from hocket.sim.presets import Preset
from hocket.sim.workload import Workload

SERVERS = (120, 800)
FEWEST_RACKS = 4
RACK_SIZES = (4, 4, 6, 8, 10, 10, 16, 16, 18, 25, 32, 64)
THINNEST_LINK = 1 / 8  # of a server's speed
MOST_JOBS = 5000
ROOMY_EVERY = 3  # one site in so many is only 60 to 90% full
MIXED_EVERY = 4  # and one in so many mixes jobs of minutes with jobs of days
UNUSUAL_SHARE = 1 / 4  # of sites: most of their layouts are not the frameworks' defaults
HELD_OUT_SEED = 1000  # from here on twice as many are unusual, and nothing may be tuned on them

_ROUTINGS: dict[Routing, int] = {"hashed": 11, "probed": 5, "sprayed": 4}
_USUAL_SERVERS = (2, 4, 8, 16, 32, 64, 128, 256)
_ODD_SERVERS = (3, 5, 6, 10, 12, 18, 20, 24, 28, 36, 48, 60, 96)


class Site(NamedTuple):
    """What a site has, whether its jobs are generated or come from a log."""

    servers_per_rack: int
    spines: int
    oversubscription: float
    routing: Routing
    flows_per_pair: int
    load: float
    no_limit_share: float
    unusual_share: float  # of its recipes

    @classmethod
    def draw(cls, random: Random, number: int) -> Self:
        roomy = number % ROOMY_EVERY == ROOMY_EVERY - 1
        unusual = random.random() < UNUSUAL_SHARE * (2 if number >= HELD_OUT_SEED else 1)
        return cls(
            servers_per_rack=random.choice(RACK_SIZES),
            spines=random.choice((1, 1, 2, 4, 4, 5, 8, 12, 16, 20, 32, 50)),
            oversubscription=random.choice((1, 2, 2, 3, 4, 4, 4, 5, 7, 8)),
            routing=random.choices(list(_ROUTINGS), list(_ROUTINGS.values()))[0],
            flows_per_pair=random.choice((1, 1, 2, 4, 4, 8, 8, 16)),
            load=random.uniform(0.6, 0.9) if roomy else random.triangular(0.95, 1.5, 1.05),
            no_limit_share=random.choice((0, 0, 0.5, 1, 1)),
            unusual_share=0.8 if unusual else 0.1,
        )

    def buildable(self) -> Self:
        """With no more spines than leave its links a speed at which links are made."""
        most = int(self.servers_per_rack / self.oversubscription / THINNEST_LINK)
        return self._replace(spines=min(self.spines, most))


def random_site(seed: int) -> Workload:
    return generate(random_preset(seed), seed)


def random_preset(seed: int) -> Preset:
    """One that would have too many jobs to simulate quickly gets fewer racks, or longer jobs."""
    preset = _drawn_preset(seed)
    while len(generate(preset, seed).jobs) > MOST_JOBS:
        if preset.racks * preset.servers_per_rack > 2 * SERVERS[0] and preset.racks > FEWEST_RACKS:
            preset = replace(preset, racks=max(FEWEST_RACKS, preset.racks * 2 // 3))
        else:
            preset = replace(
                preset, median_h=1.5 * preset.median_h, long_share=1.5 * preset.long_share
            )
    return preset


def _drawn_preset(seed: int) -> Preset:
    random = Random(f"site {seed}")
    site = Site.draw(random, seed).buildable()
    racks = max(FEWEST_RACKS, int(_log_uniform(random, *SERVERS) / site.servers_per_rack))
    preset = Preset(
        **site._asdict(),
        sizes=_sizes(random, racks * site.servers_per_rack, odd=site.unusual_share > 0.5),
        racks=racks,
        warm_up_h=8,
        measured_h=40,
        rhythm=random.choice((0, 0.3, 0.6)),
        sweep_share=random.choice((0, 0, 0.02)),
        median_h=_log_uniform(random, 0.7, 4),
        dying_share=random.choice((0, 0.1, 0.25)),
        limit_factor=random.choice(((1.2, 2), (2, 4), (1.5, 10))),
        recipe_share=random.uniform(0.6, 0.95),
        meshes=True,
        gbps=random.choice(((160, 400), (240, 300), (140, 320), (280, 400))),
        stoppable_share=random.choice((0.5, 0.7, 0.7, 0.9)),
    )
    if seed % MIXED_EVERY:
        return preset
    minutes, long_share = random.uniform(5, 20), random.uniform(0.04, 0.1)
    return replace(
        preset, warm_up_h=36, measured_h=84, median_h=minutes / 60, long_share=long_share
    )


def _sizes(random: Random, servers: int, odd: bool) -> Mapping[int, float]:
    """By accelerators. The larger a job, the rarer, and none has more than a third of the site."""
    most, fall = servers * random.uniform(0.1, 1 / 3), random.uniform(0.4, 1.1)
    weights = dict.fromkeys(_USUAL_SERVERS, 1.0) | dict.fromkeys(_ODD_SERVERS, 0.6 if odd else 0.15)
    spanning = {8 * size: weight / size**fall for size, weight in weights.items() if size <= most}
    small = sum(spanning.values()) * _log_uniform(random, 0.3, 2.5)
    return {1: 0.2 * small, 2: 0.15 * small, 4: 0.15 * small, 8: 0.5 * small} | spanning


def _log_uniform(random: Random, least: float, most: float) -> float:
    return math.exp(random.uniform(math.log(least), math.log(most)))

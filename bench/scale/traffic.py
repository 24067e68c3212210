"""Who submits what. A few users, recipes and jobs are far busier than the rest."""

import math
from bisect import bisect
from collections.abc import Sequence
from itertools import accumulate
from random import Random
from typing import TypeVar

from msgspec import json

from bench.scale.fake_jobs import Truth
from hocket.model.job import Pattern, Profile
from hocket.model.spec import JobSpec

T = TypeVar("T")

USERS = [f"user{number:03}" for number in range(500)]
TENANTS = 30
POPULAR_LOOPS_MS = (400.0, 400.0, 400.0, 800.0, 400.0, 400.0)  # alike, so that many can be timed
RECIPE_SHARE = 0.95
UNDECLARED_SHARE = 0.1

# How often each number of accelerators is asked for: 20,000 jobs fill 90% of 12,000 servers.
SIZES = {1: 780, 2: 140, 4: 25, 8: 10, 16: 150, 32: 12, 48: 4, 64: 2, 128: 0.5, 256: 0.2, 512: 0.1}

_ZIPF = list(accumulate(1 / rank for rank in range(1, 200_001)))


class Traffic:
    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self._recipes = [self._profile(loop_ms) for loop_ms in POPULAR_LOOPS_MS]

    def popular(self, options: Sequence[T]) -> T:
        """Zipf's law: the second is half as likely as the first, the third a third, and so on."""
        count = min(len(options), len(_ZIPF))
        return options[bisect(_ZIPF, self.random.uniform(0, _ZIPF[count - 1]), hi=count - 1)]

    def job(
        self, accelerators: int | None = None, lasts_s: float | None = None
    ) -> tuple[str, JobSpec]:
        random, user = self.random, self.popular(USERS)
        accelerators = accelerators or random.choices(list(SIZES), list(SIZES.values()))[0]
        recipe = self.popular(self._recipes) if random.random() < RECIPE_SHARE else self._profile()
        loop_ms = round(recipe.iteration_ms * random.gauss(1, 0.02), 1)
        profile = Profile(loop_ms, recipe.comm_fraction, recipe.gbps)
        patterns: list[Pattern] = ["ring", "grid", "all_to_all"]
        pattern = random.choices(patterns, [70, 15, 15])[0] if accelerators >= 32 else "ring"
        run = f"{random.getrandbits(32):08x}"
        truth = json.encode(Truth(profile, lasts_s)).decode()
        return user, JobSpec(
            command=("python", "train.py", f"--config=sweeps/{run}.yaml", truth),
            accelerators=accelerators,
            name=f"sweep-{run}",
            env={"RUN_ID": run, "NCCL_DEBUG": "WARN"},
            workdir=f"/home/{user}/models",
            pattern=pattern,
            stages=2 if pattern == "grid" else 1,
            declared=None if random.random() < UNDECLARED_SHARE else profile,
            tenant=f"team{int(user[-3:]) % TENANTS:02}",
            time_limit_s=3600.0 * random.choice((4, 8, 12, 24, 48)),
        )

    def arrivals_s(self, per_s: float, for_s: float) -> list[float]:
        """Moments at random, so that they bunch as independent users' do."""
        return sorted(self.random.uniform(0, for_s) for _ in range(round(per_s * for_s)))

    def _profile(self, loop_ms: float | None = None) -> Profile:
        return Profile(
            iteration_ms=loop_ms or math.exp(self.random.uniform(math.log(200), math.log(2000))),
            comm_fraction=round(self.random.uniform(0.3, 0.45), 2),
            gbps=round(self.random.uniform(240, 300)),
        )

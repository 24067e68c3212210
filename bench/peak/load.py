"""What the site's teams run, borrow, wait for and reserve."""

from collections.abc import Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from bench.peak.shape import PEOPLE, Shape
from bench.scale.rig import ACCELERATORS
from bench.scale.traffic import Traffic
from hocket.model import hostlist
from hocket.model.calendar_api import NewReservation
from hocket.model.pool import DEFAULT_POOL
from hocket.model.spec import JobSpec

Job = tuple[str, JobSpec]  # with its user

HOUR_S = 3600.0
TEAMS = [f"team{number:02}" for number in range(20)]
MEMBERS = PEOPLE[:200]
OWNER, UNLIMITED, VISITORS = PEOPLE[200], "large", "visitors"  # these tenants may have it all
BYSTANDER = PEOPLE[201]

# How often each number of accelerators is asked for.
OWNED_SIZES = {1: 40, 8: 35, 16: 15, 64: 7, 256: 2.5, 1024: 0.5}
LENT_SIZES = {1: 25, 2: 15, 4: 15, 8: 40, 16: 4, 64: 1}
OWNED_SHARE, LENT_SHARE, STOPPABLE_SHARE = 0.62, 0.34, 0.2
LARGEST_SHARE = 0.05  # of its pool, that a job asks for
GRACE_S, SAVE_LIMIT_S, SHORT_LIMIT_S = 10.0, 30.0, 600.0
LIMITS_S = 12 * HOUR_S, 24 * HOUR_S, 48 * HOUR_S

# At the full size, 200,000 jobs wait.
WAITING = "waits"  # their name
OVER_QUOTA, CHAINS, CHAIN_LENGTH, ELEMENTS, ARRAY_SIZE = 60_000, 10_000, 4, 100_000, 1000
EXCLUDING, EXCLUSIONS = 20_000, 300  # jobs of those over their quotas, and different lists

SHUTDOWN_AFTER_S = 30 * HOUR_S  # so jobs with the longest limit cannot start
ENTRIES = 16
REPAIRED, RESERVED = 500, 10_000  # servers


class Load:
    def __init__(self, shape: Shape, traffic: Traffic, haste: float) -> None:
        self._shape, self._traffic, self._random = shape, traffic, traffic.random
        self.grace_s = haste * GRACE_S

    def job(self, accelerators: int, lasts_s: float | None = None, **fields: Any) -> JobSpec:
        """It asks for cores and memory, as nearly all batch scripts do."""
        spec, slots = self._traffic.job(accelerators, lasts_s)[1], min(accelerators, ACCELERATORS)
        cores, memory_gib = self._random.choice(((4, 16.0), (8, 64.0), (12, 120.0)))
        usual = {"cores": slots * cores, "memory_gib": slots * memory_gib, "grace_s": self.grace_s}
        return replace(spec, **usual | fields)

    def plain_owner(self, servers: int, lasts_s: float | None = None, **fields: Any) -> JobSpec:
        usual = {"tenant": UNLIMITED, "time_limit_s": LIMITS_S[0], "pattern": "ring", "stages": 1}
        return self.job(servers * ACCELERATORS, lasts_s, **usual | fields)

    def visit(self, accelerators: int | None, lasts_s: float, **fields: Any) -> Job:
        """A short job, which no quota holds back."""
        user, spec = self._traffic.job(accelerators, lasts_s)
        return user, replace(spec, tenant=VISITORS, time_limit_s=SHORT_LIMIT_S, **fields)

    def owners(self) -> list[Job]:
        """Beside the wide job. The widest come first, and so need not wait for room."""
        jobs: list[Job] = []
        for pool, servers in self._shape.pools.items():
            left = OWNED_SHARE * len(servers) - self._shape.wide * (pool == DEFAULT_POOL)
            jobs += self._filling(pool, left, OWNED_SIZES)
        return sorted(jobs, key=lambda job: -job[1].accelerators)

    def borrowers(self) -> list[Job]:
        jobs: list[Job] = []
        for pool, servers in self._shape.pools.items():
            jobs += self._filling(pool, LENT_SHARE * len(servers), LENT_SIZES, borrow=True)
        return sorted(jobs, key=lambda job: -job[1].accelerators)

    def over_quota(self, exclusions: int) -> list[Job]:
        """`exclusions` is how many different lists they have at the full size."""
        shape, pools, jobs = self._shape, self._shape.pools, []
        names = list(map(shape.cluster().server_name, range(max(1, shape.scaled(exclusions)))))
        for _ in range(shape.scaled(OVER_QUOTA)):
            (pool,) = self._random.choices(list(pools), list(map(len, pools.values())))
            excludes = pool == DEFAULT_POOL and self._random.random() < EXCLUDING / OVER_QUOTA
            exclude = self._random.choice(names) if excludes else None
            size = self._size(pool, OWNED_SIZES)
            jobs.append(self._of_a_team(size, pool=pool, name=WAITING, exclude=exclude))
        return jobs

    def arrays(self) -> list[Job]:
        count = max(len(TEAMS), self._shape.scaled(ELEMENTS // ARRAY_SIZE))
        array = f"0-{self._shape.scaled(ELEMENTS) // count - 1}"
        users = MEMBERS[:count]
        return [self._of_a_team(ACCELERATORS, user, name=WAITING, array=array) for user in users]

    def calendar(self, now_s: float, entries: int) -> Iterator[NewReservation]:
        """Two entries at least, of which none begins during a run."""
        shape, name_of = self._shape, self._shape.cluster().server_name

        def entry(name: str, after_s: float, **fields: Any) -> NewReservation:
            return NewReservation(name, now_s + after_s, duration_s=8 * HOUR_S, **fields)

        yield entry("shutdown", SHUTDOWN_AFTER_S, maintenance=True)
        for number in range(repairs := entries - 2):
            first = number * shape.servers // repairs
            servers = range(first, first + max(1, shape.scaled(REPAIRED)))
            named = hostlist.compress(map(name_of, servers))
            yield entry(f"repair{number}", (40 + number) * HOUR_S, maintenance=True, servers=named)
        count = shape.scaled(RESERVED)
        yield entry("paper", 72 * HOUR_S, count=count, pool=DEFAULT_POOL, tenants=(TEAMS[1],))

    def _filling(
        self, pool: str, servers: float, sizes: Mapping[int, float], **fields: Any
    ) -> Iterator[Job]:
        left = int(servers * ACCELERATORS)
        while left > 0:
            if (size := self._size(pool, sizes)) <= left:
                left -= size
                yield self._of_a_team(size, pool=pool, **fields)

    def _size(self, pool: str, sizes: Mapping[int, float]) -> int:
        most = LARGEST_SHARE * len(self._shape.pools[pool]) * ACCELERATORS
        fitting = {size: weight for size, weight in sizes.items() if size <= most}
        return self._random.choices(list(fitting), list(fitting.values()))[0]

    def _of_a_team(self, accelerators: int, user: str = "", **fields: Any) -> Job:
        user = user or self._random.choice(MEMBERS)
        if self._random.random() < STOPPABLE_SHARE:
            fields |= {"stoppable": True, "checkpoint": "run/last", "save_limit_s": SAVE_LIMIT_S}
        tenant, limit_s = TEAMS[MEMBERS.index(user) % len(TEAMS)], self._random.choice(LIMITS_S)
        return user, self.job(accelerators, tenant=tenant, time_limit_s=limit_s, **fields)

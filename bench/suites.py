"""Suites of varied sites: generated ones, and weeks of public logs on random fabrics.

There are two. Tune on the first. The held-out one has other seeds, other weeks and more unusual
layouts, and is only for judging. bench/README.md says where the logs come from.
"""

import math
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from hocket.sim.importing.assumptions import Assumptions
from hocket.sim.importing.formats import read_log
from hocket.sim.importing.importer import DAY_S, import_log
from hocket.sim.importing.rows import Log
from hocket.sim.sites import FEWEST_RACKS, HELD_OUT_SEED, RACK_SIZES, SERVERS, Site, random_site
from hocket.sim.workload import JobSpec, Workload, save_workload

GENERATED = 14
WARM_UP_DAYS, MEASURED_DAYS = 2, 7
JOBS = (250, 6000)
MOST_DRAWS = 1000


class Source(NamedTuple):
    files: str  # a pattern
    sites: int
    scales: tuple[float, ...]  # accelerators for each that the log counts
    largest: tuple[float, ...]  # in the log's units; larger jobs are cut down to it
    tenant_share: float = 1.0  # each site keeps a sample of them, so that a short log gives many


# Theta's smallest jobs have 128 nodes. ThetaGPU's log counts servers, of which it has 24.
SOURCES = {
    "itp": Source("itp-*", 8, (1, 2, 4, 8), (64,), 0.6),
    "the": Source("theta-*", 9, (1 / 4, 1 / 2, 1), (1024, 1024, 2048, 4096)),
    "gpu": Source("thetagpu-*", 5, (8, 32, 64, 128, 256), (4, 8, 24)),
}


def write(folder: Path, logs: Path | None, held_out: bool) -> dict[str, int]:
    """Writes a suite, and returns how many jobs each site has."""
    jobs = {}
    for name, workload in _suite(logs, held_out):
        save_workload(workload, folder / name)
        jobs[name] = len(workload.jobs)
    return jobs


def _suite(logs: Path | None, held_out: bool) -> Iterator[tuple[str, Workload]]:
    first = held_out * HELD_OUT_SEED
    for seed in range(first, first + GENERATED):
        yield f"gen-{seed:02}", random_site(seed)
    for prefix, source in SOURCES.items():
        read = [read_log(path) for path in sorted(logs.glob(source.files))] if logs else []
        for number in range(source.sites if read else 0):
            seed = first + number
            random, log = Random(f"{prefix} {seed}"), read[number % len(read)]
            site = Site.draw(random, seed)
            yield f"{prefix}-{seed:02}", _week(log, source, site, held_out, random)


def _week(log: Log, source: Source, site: Site, held_out: bool, random: Random) -> Workload:
    """A week from the log's first half, or its second, drawn again until it suits the site."""
    days = WARM_UP_DAYS + MEASURED_DAYS
    first_s = log.jobs[len(log.jobs) // 100].submit_s  # a log may begin with a few outliers
    half_s = (log.jobs[-1].submit_s - first_s) / 2
    largest = random.choice(source.largest)
    jobs = [  # without their waits, or the logged site's backlog would come too
        job._replace(wait_s=None, accelerators=min(job.accelerators, largest), servers=0)
        for job in log.jobs
    ]
    tenants = sorted({job.tenant for job in jobs})
    for _ in range(MOST_DRAWS):
        kept = set(random.sample(tenants, math.ceil(source.tenant_share * len(tenants))))
        logged = [job for job in jobs if job.tenant in kept]
        from_s = first_s + held_out * half_s + random.uniform(0, half_s - days * DAY_S)
        if sum(0 <= job.submit_s - from_s <= days * DAY_S for job in logged) < JOBS[0]:
            continue
        drawn = site.buildable()._asdict()
        assumed = Assumptions(
            **{name: value for name, value in drawn.items() if name != "no_limit_share"},
            from_day=max(0, from_s - logged[0].submit_s) / DAY_S,
            days=days,
            scale=random.choice(source.scales),
            seed=random.randrange(10**6),
        )
        workload = import_log(log._replace(jobs=logged), assumed).workload
        workload = replace(workload, from_s=WARM_UP_DAYS * DAY_S)
        if _suits(workload, site):
            return replace(workload, jobs=tuple(_limited(j, site, random) for j in workload.jobs))
        site = site._replace(servers_per_rack=random.choice(RACK_SIZES))
    raise SystemExit(f"no week of {source.files} suits {site}")


def _suits(workload: Workload, site: Site) -> bool:
    cluster, from_s, to_s = workload.cluster, workload.from_s, workload.to_s
    work_s = sum(
        job.accelerators
        * max(0, min(job.submit_s + job.worth_ms / 1000, to_s) - max(job.submit_s, from_s))
        for job in workload.jobs
    )
    return (
        len(workload.jobs) <= JOBS[1]
        and cluster.racks >= FEWEST_RACKS
        and cluster.servers <= SERVERS[1]
        and math.isclose(work_s / (cluster.accelerators * (to_s - from_s)), site.load, rel_tol=0.05)
    )


def _limited(job: JobSpec, site: Site, random: Random) -> JobSpec:
    """The log's own limit, or else a loose one in whole hours, on the site's share of jobs."""
    loose_s = 3600 * math.ceil(job.worth_ms / 3.6e6 * random.uniform(1.2, 4))
    limited = random.random() >= site.no_limit_share
    return replace(job, time_limit_s=(job.time_limit_s or loose_s) if limited else None)

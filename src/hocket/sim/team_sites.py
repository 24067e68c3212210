"""Random sites with teams, and borrowers for any workload.

Work roughly follows the quotas, which leave a little of the site over. Some kinds of job always
borrow, and others mostly when their team's quota looks full.
"""

import heapq
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from random import Random

from msgspec.structs import replace

from hocket.sim import habits
from hocket.sim.fault_generator import draw_faults
from hocket.sim.generator import generate
from hocket.sim.presets import Preset
from hocket.sim.sites import random_preset
from hocket.sim.workload import JobSpec, Workload

LOAD = 1.1
GUARANTEED = 0.95  # of the site
TEAMS = 4, 12
STOPPABLE_SHARE, URGENT_SHARE = 0.35, 0.05
ALWAYS_BORROW, BORROW_IF_FULL = 0.1, 0.6  # of recipes, and of the other jobs
GRACES_S = 30.0, 120.0, 120.0
CHECKPOINTS_S = 1800.0, 3600.0, 3600.0, 7200.0
NEVER_SAVE, NEVER_SAVE_UNDER_S = 0.5, 8 * 3600.0  # of the jobs that are shorter, and not stoppable
ENDLESS_SHARE = 1 / 7  # of the site


def team_site(seed: int) -> Workload:
    """No job declares anything, and no flows are seen. Every other site has faults."""
    return with_teams(team_preset(seed), seed, has_faults=seed % 2 == 1)


def team_preset(seed: int) -> Preset:
    return replace(random_preset(seed), load=LOAD, stoppable_share=0.0)


def with_teams(preset: Preset, seed: int, has_faults: bool = False) -> Workload:
    workload, random = generate(preset, seed).blind(), Random(f"teams {seed}")
    cluster, width = workload.cluster, workload.cluster.accelerators_per_server
    teams = [f"team{number:02}" for number in range(random.randint(*TEAMS))]
    shares = [random.uniform(0.7, 1.3) / (1 + rank) for rank in range(len(teams))]
    servers = GUARANTEED * cluster.servers / sum(shares)
    quotas = {it: width * max(1, int(servers * s)) for it, s in zip(teams, shares, strict=True)}
    jobs = habits.with_checkpoints(workload.jobs, cluster, 1.0, random)
    jobs = [_with_habits(job, random) for job in _shared_out(jobs, quotas, random)]
    faults = draw_faults(cluster, workload.to_s, seed) if has_faults else None
    faults = faults and tuple(fault for fault in faults if not fault.link)
    jobs = list(_borrowing(jobs, quotas, random))
    return replace(workload, jobs=tuple(jobs), quotas=quotas, faults=faults)


def with_endless_borrowers(workload: Workload, grace_s: float) -> Workload:
    """Jobs of one server that never end, and save when they are evicted."""
    width = workload.cluster.accelerators_per_server
    job = JobSpec("", 0, width, 10**9, 2000, 0.3, 100, save_s=grace_s, load_s=90, recipe="endless")
    job = replace(job, tenant="borrowers", borrow=True, grace_s=grace_s, checkpoint_s=None)
    count = int(ENDLESS_SHARE * workload.cluster.servers)
    endless = (replace(job, name=f"endless{number}") for number in range(count))
    return replace(workload, jobs=(*endless, *workload.jobs))


def _shared_out(jobs: list[JobSpec], quotas: dict[str, int], random: Random) -> Iterator[JobSpec]:
    """A job goes to a team whose quota would hold two of it, the likelier the less that has had."""
    work_ms = Counter[str]()
    for job in jobs:
        roomy = [it for it in quotas if 2 * job.accelerators <= quotas[it]] or list(quotas)[:1]
        drawn = random.choices(roomy, [quotas[it] for it in roomy], k=2)
        tenant = min(drawn, key=lambda it: work_ms[it] / quotas[it])
        work_ms[tenant] += round(job.accelerators * job.worth_ms)
        yield replace(job, tenant=tenant)


def _with_habits(job: JobSpec, random: Random) -> JobSpec:
    if random.random() < STOPPABLE_SHARE:
        return job
    is_short = job.worth_ms < 1000 * NEVER_SAVE_UNDER_S
    every_s = None if is_short and random.random() < NEVER_SAVE else random.choice(CHECKPOINTS_S)
    return replace(job, save_s=None, checkpoint_s=every_s)


def _borrowing(
    jobs: Sequence[JobSpec], quotas: dict[str, int], random: Random
) -> Iterator[JobSpec]:
    """A quota looks full if it would be, had every earlier owner started at once."""
    ends, held = defaultdict[str, list[tuple[float, int]]](list), Counter[str]()
    for job in jobs:
        own, quota = ends[job.tenant], quotas[job.tenant]
        while own and own[0][0] <= job.submit_s:
            held[job.tenant] -= heapq.heappop(own)[1]
        always = zlib.crc32((job.recipe or job.name).encode()) / 2**32 < ALWAYS_BORROW
        is_full = held[job.tenant] + job.accelerators > quota
        if always or job.accelerators > quota or (is_full and random.random() < BORROW_IF_FULL):
            yield replace(job, borrow=True, grace_s=random.choice(GRACES_S), priority=0)
        else:
            heapq.heappush(own, (job.submit_s + job.worth_ms / 1000, job.accelerators))
            held[job.tenant] += job.accelerators
            yield replace(job, priority=int(random.random() < URGENT_SHARE))

"""From a log's jobs to a workload, with a sentence for each thing that had to be assumed."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.errors import HocketError
from hocket.model.resources import ServerSize
from hocket.model.words import count, listing
from hocket.scheduler.planning.pool_cluster import PoolCluster
from hocket.sim import habits
from hocket.sim.cpu_load import CpuJob
from hocket.sim.habits import Traffic
from hocket.sim.importing.assumptions import Assumptions
from hocket.sim.importing.pools import chosen_pool, of_one_pool
from hocket.sim.importing.rows import Log, LoggedJob
from hocket.sim.importing.sizes import held_by, width_in
from hocket.sim.importing.teams import borrows, check_borrowing, with_quotas
from hocket.sim.layouts import draw_layout
from hocket.sim.score import Wait
from hocket.sim.workload import JobSpec, Workload
from hocket.site.cluster_file import MOST_RACKS, MOST_SERVERS

DAY_S = 86_400
WARM_UP_SHARE = 1 / 7
RATE = (0.35, 0.8)  # of a server's speed
POPULAR_SHARE = 0.7  # of the recipes: they train one of a few popular models


class Imported(NamedTuple):
    workload: Workload
    notes: dict[str, str]  # by subject: what the log gave, and what was assumed
    logged_wait: Wait | None  # none if the log has no waits


def import_log(log: Log, assumed: Assumptions) -> Imported:
    check_borrowing(log.jobs, assumed)
    log, pool_note = of_one_pool(log, assumed.cluster, assumed.pool)
    if assumed.cluster:
        own = _one_pool(assumed.cluster, assumed.pool)
        assumed, size = replace(assumed, cluster=own), ServerSize.of(own.pool(None))
    else:
        size = ServerSize(width_in(log.jobs))
    width = size.slots
    scale = assumed.scale * (width if log.unit == "server" else 1)
    begin_s = _begin_s(log.jobs, assumed)
    logged, to_s = _period(log.jobs, begin_s, assumed.days)
    sized = [job._replace(accelerators=held_by(job, scale, size)) for job in logged]
    room = assumed.cluster.accelerators if assumed.cluster else MOST_SERVERS * width
    if not (fitting := [job for job in sized if job.accelerators <= room]):
        raise HocketError(f"no job fits the cluster's {room:,} accelerators")
    cluster = assumed.cluster or _cluster_for(fitting, to_s, width, assumed)

    random = Random(assumed.seed)
    jobs = habits.with_recipes(list(_with_traffic(fitting, cluster, assumed, random)), random)
    jobs = habits.with_checkpoints(jobs, cluster, assumed.stoppable_share, random)
    in_period = [job for job in log.cpu_jobs if 0 <= job.submit_s - begin_s <= to_s]
    cpu_jobs = tuple(it for job in in_period if (it := _cpu_job(job, begin_s)).fits(cluster))
    workload = Workload(cluster, tuple(jobs), to_s * WARM_UP_SHARE, to_s, cpu_jobs=cpu_jobs)
    workload, teams_note = with_quotas(workload, assumed)
    left_out = log.skipped + Counter(
        {
            "outside the period": len(log.jobs) - len(logged) + len(log.cpu_jobs) - len(in_period),
            "larger than the cluster": len(sized) - len(fitting) + len(in_period) - len(cpu_jobs),
        }
    )
    notes = {
        "rows": f"{len(log.jobs) + len(log.cpu_jobs) + log.skipped.total():,} read,"
        f" {len(jobs) + len(cpu_jobs):,} kept, {left_out.total():,} left out",
        "CPU jobs": f"{len(cpu_jobs):,} of those kept used no accelerator" * bool(cpu_jobs),
        "left out": ", ".join(f"{number:,} {why}" for why, number in left_out.items()),
        "unreadable": listing([f"line {n} ({why})" for n, why in log.unreadable.items()], most=4),
        "columns": log.columns,
        "pool": pool_note,
        "jobs": _jobs_note(workload, (begin_s - log.jobs[0].submit_s) / DAY_S),
        "teams": teams_note,
        "sizes": f"each {log.unit} in the log is taken as {scale:g} of the accelerators, {width} to"
        f" a server; {_rounding_note(logged, sized, scale)}",
        "fabric": _fabric_note(cluster, _load(fitting, cluster.accelerators, to_s), assumed),
        **_habit_notes(fitting, cluster, assumed),
    }
    said = {subject: note for subject, note in notes.items() if note}
    return Imported(workload, said, _logged_wait(fitting, workload))


def _one_pool(site: Cluster, name: str | None) -> Cluster:
    pool = chosen_pool(site, name if site.pools[1:] else None)
    if not any(site.pool_of(server) == pool for server in range(site.servers)):
        raise HocketError(f"the pool {pool.name} has no servers; choose another with --pool")
    cluster = PoolCluster(site, pool.name).cluster if site.pools[1:] else site
    if not all(cluster.link_gbps):
        raise HocketError("a simulated link cannot be down; take it out of the cluster's [links]")
    return cluster


def _rounding_note(logged: Sequence[LoggedJob], sized: Sequence[LoggedJob], scale: float) -> str:
    more = [b.accelerators - a.accelerators * scale for a, b in zip(logged, sized, strict=True)]
    note = f"{count(sum(map(bool, more)), 'job')} had to be rounded up"
    if not any(more):
        return note
    more_s = sum(each * job.run_s for each, job in zip(more, logged, strict=True))
    share = more_s / sum(job.accelerators * scale * job.run_s for job in logged)
    return (
        f"{note}, to whole servers or for cores and memory, as Hocket would. That takes"
        f" {share:.1%} more accelerator time than in your log. Every policy gets those sizes, so"
        " take that from any gain that `hocket compare` shows"
    )


def _cpu_job(job: LoggedJob, begin_s: float) -> CpuJob:
    servers = int(job.servers) or 1
    each = math.ceil(job.cores / servers), job.memory_gib / servers or None
    whose = job.tenant or "default", job.user
    return CpuJob(job.submit_s - begin_s, job.run_s, *each, servers, 0, *whose)


def _begin_s(jobs: Sequence[LoggedJob], assumed: Assumptions) -> float:
    if assumed.from_day is not None:
        return jobs[0].submit_s + assumed.from_day * DAY_S
    earliest_s = jobs[-1].submit_s - assumed.days * DAY_S
    return next(job.submit_s for job in jobs if job.submit_s >= earliest_s)


def _period(
    jobs: Sequence[LoggedJob], begin_s: float, days: float
) -> tuple[list[LoggedJob], float]:
    """Its jobs and its length. Earlier jobs that had not ended arrive at 0, with what was left."""
    length_s = min(days * DAY_S, jobs[-1].submit_s - begin_s)
    chosen = []
    for job in jobs:
        left_s = min(job.run_s, job.submit_s + (job.wait_s or 0) + job.run_s - begin_s)
        if left_s > 0 and job.submit_s - begin_s <= length_s:
            limit_s = job.time_limit_s and max(job.time_limit_s - (job.run_s - left_s), 1.0)
            submit_s = max(0.0, job.submit_s - begin_s)
            wait_s = job.wait_s and max(0.0, job.submit_s + job.wait_s - begin_s - submit_s)
            chosen.append(
                job._replace(submit_s=submit_s, run_s=left_s, wait_s=wait_s, time_limit_s=limit_s)
            )
    if jobs[-1].submit_s == jobs[0].submit_s:
        raise HocketError("all the log's jobs arrive at one moment, so it has no period to replay")
    if length_s <= 0 or not chosen:
        span = (jobs[-1].submit_s - jobs[0].submit_s) / DAY_S
        raise HocketError(f"no job arrives in that period; the log spans {span:.1f} days")
    return chosen, length_s


def _logged_wait(jobs: Sequence[LoggedJob], workload: Workload) -> Wait | None:
    """As a simulated wait is measured: jobs that start in the window, or are queued at its end."""
    waits_s = [
        min(job.wait_s, workload.to_s - job.submit_s)
        for job in jobs
        if job.wait_s is not None and job.submit_s + job.wait_s >= workload.from_s
    ]
    return Wait.of(waits_s) if waits_s else None


def _load(jobs: Sequence[LoggedJob], accelerators: int, to_s: float) -> float:
    """The work that the jobs would do in the period if none had to wait, over the capacity."""
    work_s = sum(job.accelerators * min(job.run_s, to_s - job.submit_s) for job in jobs)
    return work_s / (accelerators * to_s)


def _cluster_for(
    jobs: Sequence[LoggedJob], to_s: float, width: int, assumed: Assumptions
) -> Cluster:
    rack = assumed.servers_per_rack * width
    largest = max(job.accelerators for job in jobs)
    racks = max(round(_load(jobs, rack, to_s) / assumed.load), math.ceil(largest / rack))
    if racks > MOST_RACKS or racks * assumed.servers_per_rack > MOST_SERVERS:
        raise HocketError(
            f"the log needs {racks:,} racks of {assumed.servers_per_rack:,} servers, which is more"
            " than a cluster can have; check its sizes, or give --scale or --cluster"
        )
    return Cluster.regular(
        racks,
        assumed.servers_per_rack,
        spines=assumed.spines,
        oversubscription=assumed.oversubscription,
        accelerators_per_server=width,
        server_gbps=assumed.server_gbps,
        routing=assumed.routing,
        hash_known=False,
        flows_per_pair=assumed.flows_per_pair,
        flows_seen=assumed.flows_seen,
    )


def _with_traffic(
    jobs: Sequence[LoggedJob], cluster: Cluster, assumed: Assumptions, random: Random
) -> Iterator[JobSpec]:
    """Jobs send alike if they share an owner and a name or, unnamed, a size and a time limit."""

    def fresh() -> Traffic:
        gbps = RATE[0] * cluster.server_gbps, RATE[1] * cluster.server_gbps
        return Traffic.draw(random, gbps)._replace(shape=draw_layout(random, assumed.unusual_share))

    models = [fresh() for _ in range(habits.POPULAR_MODELS)]
    known: dict[object, Traffic] = {}
    for number, job in enumerate(jobs):
        owner = job.user or job.tenant
        kind = owner, job.recipe or (job.accelerators, job.time_limit_s)
        if kind not in known:
            common = random.random() < POPULAR_SHARE
            known[kind] = habits.popular(random, models) if common else fresh()
        traffic = known[kind]
        servers, loop_ms = cluster.servers_for(int(job.accelerators)), round(traffic.iteration_ms)
        spec = JobSpec(
            name=f"job{number:05}",
            submit_s=job.submit_s,
            accelerators=int(job.accelerators),
            iterations=math.ceil(job.run_s * 1000 / loop_ms),
            iteration_ms=loop_ms,
            comm_fraction=traffic.comm_fraction,
            gbps=traffic.gbps,
            time_limit_s=job.time_limit_s if assumed.time_limits else None,
            declared=None,
            pattern_declared=False,
            recipe=f"{owner}/{job.recipe}" if job.recipe else None,
            tenant=job.tenant or job.user or "default",
        )
        if borrows(job, assumed):
            spec = replace(spec, borrow=True, grace_s=assumed.grace_s)
        yield habits.shaped(spec, traffic.shape, servers)


def _jobs_note(workload: Workload, from_day: float) -> str:
    limited = sum(job.time_limit_s is not None for job in workload.jobs)
    return (
        f"{len(workload.jobs):,} from day {from_day:.1f} of the log to day"
        f" {from_day + workload.to_s / DAY_S:.1f}, {limited:,} with a time limit. Their run"
        " times are taken as those on a network that holds nothing back"
    )


def _fabric_note(cluster: Cluster, load: float, assumed: Assumptions) -> str:
    offered = f"offered {load:.0%} of the work that it can do"
    if assumed.cluster:
        return f"your cluster file's {cluster.servers:,} servers, {offered}"
    return (
        f"assumed: {count(cluster.racks, 'rack')} of {assumed.servers_per_rack} servers at"
        f" {cluster.server_gbps:g} Gbit/s, {assumed.oversubscription:g} to 1 over {cluster.spines}"
        f" spines, {cluster.routing}, {count(cluster.flows_per_pair, 'flow')} between two servers,"
        f" {offered}. Give your own with --cluster"
    )


def _habit_notes(
    jobs: Sequence[LoggedJob], cluster: Cluster, assumed: Assumptions
) -> dict[str, str]:
    loops = "loops of {:g} to {:g} ms".format(*habits.LOOP_MS)
    bursts = "bursts of {:.0%} to {:.0%} of a loop".format(*habits.COMM_FRACTION)
    rates = "{:g} to {:g} Gbit/s".format(*(share * cluster.server_gbps for share in RATE))
    named = sum(bool(job.recipe) for job in jobs)
    return {
        "traffic": f"assumed: {loops}, {bursts} at {rates}; each recipe has a parallel"
        " layout of replicas, shards, experts or pipeline stages, in"
        f" {assumed.unusual_share:.0%} of them an unusual one. The scheduler is not told",
        "recipes": f"assumed: jobs send alike if they share an owner and a name ({named:,} have"
        f" one), or else a size and a time limit; {habits.MISLEADING_SHARE:.0%} of recipes mislead",
        "checkpoints": f"assumed: {assumed.stoppable_share:.0%} of jobs can be stopped, saving in"
        f" about {habits.SAVE_S} s, {habits.SAVE_S_PER_DOUBLING} s more for each doubling of their"
        f" servers, and loading in {habits.LOAD_OVER_SAVE} times that",
    }

"""Which of a log's jobs belong to the one pool that is simulated.

Jobs that could never share a server must not share a queue. Partitions often overlap, so a job goes
by its cluster and its type of GPU, or else by the type that its partition's other jobs have.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable

from hocket.model.cluster import Cluster
from hocket.model.errors import HocketError
from hocket.model.pool import Pool
from hocket.model.words import count, listing
from hocket.sim.importing.rows import Log, LoggedJob
from hocket.site.gpu_names import is_same_model

OF_OTHER_POOLS = "of other pools"
_NO_GPUS = "no GPUs"


def of_one_pool(log: Log, site: Cluster | None, name: str | None) -> tuple[Log, str]:
    """The log with only those jobs, and a note that says which they are."""
    type_of = _types(log)
    if site and len(site.pools) > 1:
        pool = chosen_pool(site, name)
        kept = {it for it in _places(log) if _pool_of(site, it[1], type_of(*it)) == pool}
        taken = f"the pool {pool.name}"
    else:
        kept, taken = _one_kind(log, type_of, site.pools[0] if site else None, name)
    jobs, cpu_jobs = (
        [it for it in some if _place(it) in kept] for some in (log.jobs, log.cpu_jobs)
    )
    if not jobs:
        raise HocketError(f"no job is of {taken}; the log has {_names(_places(log))}")
    left_out = len(log.jobs) + len(log.cpu_jobs) - len(jobs) - len(cpu_jobs)
    note = ""
    if left_out:
        others = _names(_places(log) - kept, but_for=kept)
        note = f"took {taken}, and not {count(left_out, 'job')} of {others}"
    elif len(partitions := sorted({job.partition for job in jobs})) > 1:
        note = f"assumed: the partitions {listing(partitions)} share all servers"
    skipped = log.skipped + Counter({OF_OTHER_POOLS: left_out})
    note += "; choose with --pool" * bool(note)
    return log._replace(jobs=jobs, cpu_jobs=cpu_jobs, skipped=skipped), note


def chosen_pool(site: Cluster, name: str | None) -> Pool:
    """By default the first that has accelerators."""
    pools = [pool for pool in site.pools if pool.accelerators_per_server]
    for pool in pools:
        if name in (None, pool.name):
            return pool
    raise HocketError(f"--pool can be {listing([pool.name for pool in pools], most=32) or 'none'}")


_Place = tuple[str, str, str]  # a job's cluster, partition and type of GPU, as far as the log says


def _place(job: LoggedJob) -> _Place:
    return job.cluster, job.partition, job.gpu_type


def _places(log: Log) -> set[_Place]:
    return {_place(job) for job in (*log.jobs, *log.cpu_jobs)}


def _types(log: Log) -> Callable[[str, str, str], str]:
    """Gives a place's type. That is empty if it is not known."""
    work_s = defaultdict[tuple[str, str], Counter[str]](Counter)
    for job in log.jobs:
        work_s[job.cluster, job.partition][job.gpu_type] += _work_s(job) if job.gpu_type else 0

    def type_of(cluster: str, partition: str, own: str) -> str:
        found = work_s.get((cluster, partition))
        return own or (found.most_common(1)[0][0] if found else _NO_GPUS)

    return type_of


def _work_s(job: LoggedJob) -> int:
    return 1 + int(job.accelerators * job.run_s)


def _pool_of(site: Cluster, partition: str, gpu_type: str) -> Pool | None:
    """As `sbatch` chooses, but a partition or a type that is no pool's is not refused."""
    named = [pool for pool in site.pools if pool.name == partition]
    if gpu_type == _NO_GPUS or (named and not gpu_type):
        return next(iter(named), None)
    if not gpu_type:
        return chosen_pool(site, None)
    return next((pool for pool in (*named, *site.pools) if _has(pool, gpu_type)), None) or next(
        iter(named), None
    )


def _has(pool: Pool, gpu_type: str) -> bool:
    return is_same_model(pool.accelerator, gpu_type) or is_same_model(pool.name, gpu_type)


def _one_kind(
    log: Log, type_of: Callable[[str, str, str], str], pool: Pool | None, name: str | None
) -> tuple[set[_Place], str]:
    """Of the kinds that were named, or fit the pool, the one with the most work."""
    places = _places(log)
    if name and not (pool and name == pool.name and not any(name in it for it in places)):
        places = {it for it in places if name in (*it, type_of(*it))}
    elif pool and (fitting := {it for it in places if _has(pool, type_of(*it))}):
        places = fitting
    work_s = Counter[tuple[str, str]]()
    for job in log.jobs:
        if (place := _place(job)) in places:
            work_s[job.cluster, type_of(*place)] += _work_s(job)
    if not work_s:
        return set(), name or ""
    kind = work_s.most_common(1)[0][0]
    kept = {it for it in places if (it[0], type_of(*it)) == kind}
    return kept, name or " on ".join(filter(None, reversed(kind))) or _names(kept)


def _names(places: Iterable[_Place], but_for: Iterable[_Place] = ()) -> str:
    names = {name for it in places for name in it} - {name for it in but_for for name in it}
    return listing(sorted(names - {""}), most=12) or "no partition or type of GPU"

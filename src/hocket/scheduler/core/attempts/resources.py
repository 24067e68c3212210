"""Admitting a job that asks for cores, memory or an image. `model.resources` has the rule.

The planner counts only slots, so a job is admitted by the smallest server of its pool. One server
could then have such jobs refused for all. So a server that has far less than most is *undersized*:
it does not count, and takes no jobs.
"""

from collections import Counter

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import PENDING
from hocket.model.arrays import id_order
from hocket.model.plan import Placement
from hocket.model.pool import Pool
from hocket.model.resources import ServerSize
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import FormerSizes
from hocket.scheduler.core.state.state import State

LEAST_PART = 1 / 32  # of what most of its pool have; sound servers may differ sixteenfold


def spare_slots(state: State, spec: JobSpec) -> int:
    """The slots that a job must reserve beyond its accelerators. Refuses one that cannot fit."""
    if not (spec.cores or spec.memory_gib):
        return 0
    pool = state.ledger.cluster.pool(spec.pool)
    size = smallest(state, pool)
    if (spec.cores and not size.cores) or (spec.memory_gib and not size.memory_gib):
        raise Refused(
            "impossible",
            "no job can ask for cores or memory, since it is not known how much a server has; "
            "an operator can say so with `hocket pool`",
        )
    slots = size.slots_for(spec) if spec.accelerators else 0
    if slots > size.slots or not size.holds(spec.cores or 0, spec.memory_gib or 0.0):
        wanted = words.resources(spec.cores, spec.memory_gib)
        has = words.resources(spec.cores and size.cores, spec.memory_gib and size.memory_gib)
        where = f" of the pool {pool.name}" if len(state.ledger.cluster.pools) > 1 else ""
        raise Refused(
            "impossible", f"the job needs {wanted} and a server{where} has {has} for jobs"
        )
    return max(0, slots - spec.accelerators)


def check_margin(state: State, spec: JobSpec) -> str:
    """Refuses a CPU job that any training could make fail. Says so if one could slow it."""
    if spec.accelerators or (spec.may_run_again and not keeps_to_margin(state, spec)):
        return ""
    size = smallest(state, state.ledger.cluster.pool(spec.pool))
    held, margin = size.held(spec.cores or 0, spec.memory_gib or 0.0, 0), size.margin
    if not size.fits_margin(held):
        raise Refused(
            "impossible",
            f"a job without a GPU can keep only {words.size(margin.memory_mib / 1024)} of memory "
            "when a training comes; ask for less, for a GPU or for a pool that has none, or let it "
            f"start again with {'--requeue' if spec.batch else '--restarts'}"
            + " outside a set"
            * bool(spec.part),
        )
    kept = words.count(margin.cores, "core")
    return f"It has no GPU, so beside a training it is sure of only {kept}." * (
        held.cores > margin.cores
    )


def keeps_to_margin(state: State, spec: JobSpec) -> bool:
    """A checkpoint lets a CPU job outlive a fault, but only restarts let a training end it.

    None ends a part, or a set's own training could keep it from ever starting.
    """
    return spec.may_run_again and not (spec.accelerators or (spec.restarts and not spec.part))


def exceeds_margin(state: State, spec: JobSpec) -> bool:
    if spec.accelerators:
        return False
    size = smallest(state, state.ledger.cluster.pool(spec.pool))
    return not size.fits_margin(size.held(spec.cores or 0, spec.memory_gib or 0.0, 0))


def count_again(state: State, job: Job, placement: Placement) -> bool:
    """Changes what a job asks of the planner, if these servers have shrunk too far for it.

    It reserves more slots. False if there is nothing more to try, so that the same placement is
    never refused twice.
    """
    spec, cluster = job.spec, state.ledger.cluster
    if not (spec.accelerators and (spec.cores or spec.memory_gib)):
        return False
    size = ServerSize.of(cluster.pool(spec.pool))
    machines = (state.servers[number].machine for number in placement.servers)
    found = {(machine.cores, machine.memory_gib) for machine in machines}
    slots = max(size.capped(*each).slots_for(spec) for each in found)
    if not len(placement.slots) < slots <= size.slots:
        return False
    state.put_job(replace(job, spare_slots=slots - spec.accelerators, standing=None, room=()))
    return True


def with_fewest_slots(state: State, job: Job) -> Job:
    """A waiting job, without the spare slots that no server of its pool needs any longer.

    A drained or fenced one counts, since a job that has to ask again loses its latest start.
    """
    if not job.spare_slots:
        return job
    spec = job.spec
    size = ServerSize.of(pool := state.ledger.cluster.pool(spec.pool))
    sizes = state.counters.of_pool[pool.name].by_found_size
    for found in sizes.keys() - undersized_sizes(state, pool):
        size = size.capped(*found)
    return replace(job, spare_slots=min(job.spare_slots, size.slots_for(spec) - spec.accelerators))


def note_growth(state: State) -> bool:
    """After a repair, has the `agenda` count queued jobs' slots again, from the front."""
    if not state.changes.has_grown:
        return False
    jobs = [job for job in state.by_state["queued"].values() if job.spare_slots]
    jobs.sort(key=lambda job: (job.queued_uptime_s, id_order(job.id)))
    for job in reversed(jobs):
        state.follow_up(job)
    return True


def give_back_slots(state: State, job: Job) -> None:
    if job.state == "queued" and (fewest := with_fewest_slots(state, job)) != job:
        state.put_job(fewest)


def check_image(state: State, spec: JobSpec) -> None:
    if not spec.needs_runtime:
        return
    if not state.counters.of_pool[state.ledger.cluster.pool(spec.pool).name].with_runtime:
        advice = "an operator names one in site.toml, as `container_runtime`, and agents need root"
        raise Refused("impossible", f"no server of its pool has a container runtime; {advice}")


def smallest(state: State, pool: Pool) -> ServerSize:
    """What every server of the pool has at least: as declared, unless an agent has found less."""
    size, undersized = ServerSize.of(pool), undersized_sizes(state, pool)
    for found in counted_sizes(state, pool).keys() - undersized:
        size = size.capped(*found)
    return size


def counted_sizes(state: State, pool: Pool) -> Counter[tuple[int, float]]:
    """Those of the pool's servers in service. While it has none, jobs wait for the others."""
    counters = state.counters.of_pool[pool.name]
    return counters.by_size or counters.by_found_size


def with_server_size(state: State, job: Job) -> Job:
    """A job follows its pool's size only while it waits."""
    size = None if job.state in PENDING else server_size(state, job)
    return job if size == job.server_size else replace(job, server_size=size)


def server_size(state: State, job: Job) -> ServerSize:
    return job.server_size or smallest(state, state.ledger.cluster.pool(job.spec.pool))


def shown_size(state: State, job: Job) -> ServerSize:
    former, is_unrecorded = state.ledger.former_sizes, not job.server_size
    if (
        former
        and is_unrecorded
        and job.state not in PENDING
        and job.request.number < former.next_job
    ):
        return former.by_pool[state.ledger.cluster.pool(job.spec.pool).name]
    return server_size(state, job)


def note_former_sizes(state: State) -> None:
    if (ledger := state.ledger).former_sizes is None:
        sizes = {pool.name: smallest(state, pool) for pool in ledger.cluster.pools if state.servers}
        ledger.former_sizes = FormerSizes(ledger.next_job if sizes else 0, sizes)


def judge_sizes(state: State) -> None:
    """Marks the servers that an entry has made undersized, and clears the others."""
    cluster = state.ledger.cluster
    for pool in map(cluster.pool, sorted(state.changes.resized)):
        if not ((undersized := undersized_sizes(state, pool)) or state.counters.undersized):
            continue
        for number, server in enumerate(state.servers):
            if (server.size in undersized) != server.undersized and cluster.pool_of(number) == pool:
                state.put_server(number, replace(server, undersized=not server.undersized))


def undersized_sizes(state: State, pool: Pool) -> set[tuple[int, float]]:
    """Of the sizes in the pool. Neither a minority nor a pool's settings can raise the standard."""
    by_size = counted_sizes(state, pool)
    if len(by_size) < 2:
        return set()
    usual = ServerSize(0, int(_median(by_size, 0)), _median(by_size, 1))
    usual = usual.capped(
        usual.cores and pool.cores_per_server, usual.memory_gib and pool.memory_gib
    )
    return {
        (cores, memory_gib)
        for cores, memory_gib in by_size
        if cores < LEAST_PART * usual.cores or 0 < memory_gib < LEAST_PART * usual.memory_gib
    }


def _median(by_size: Counter[tuple[int, float]], part: int) -> float:
    """The lower one, if there are two."""
    left = by_size.total() / 2
    for size in sorted(by_size, key=lambda size: size[part]):
        if (left := left - by_size[size]) <= 0:
            return size[part]
    return 0.0

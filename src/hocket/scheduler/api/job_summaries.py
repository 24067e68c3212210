"""The summary of a job, as lists show it."""

from msgspec.structs import replace

from hocket.model import api, hostlist
from hocket.model.arrays import split_id
from hocket.scheduler.core.attempts import resources
from hocket.scheduler.core.state import calendar, elements, parts, queue_dates, runs
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history import summaries


def summary(
    state: State, job: Job, with_nodes: bool = False, with_runs: bool = False
) -> api.JobSummary:
    shown, started_s, counts = job.state, job.latest.started_s if job.latest.number else None, None
    if job.array:
        job = state.jobs.get(job.id, job)  # a list may be older than the counts
        shown, started_s, counts = job.state, job.progress.started_s, elements.counts(state, job)
        if not counts.keys().isdisjoint(PLACED):
            shown = "stopping" if job.cancelled else "running"
        elif not job.is_finished and "queued" not in counts and "held" in counts:
            shown = "held"
        job = _with_its_restore(state, job)
    pool = state.ledger.cluster.pool(job.spec.pool)
    first_s = job.standing.first_s if job.standing and job.state == "queued" else None
    has_nodes = with_nodes and job.state not in api.PENDING and not queue_dates.requeued_s(job)
    servers = job.placement.servers if has_nodes else ()
    names = [state.servers[number].address or state.server_name(number) for number in servers]
    whole = _whole(state, job)
    is_free = whole is job or not (whole.holds or whole.awaits)
    is_in_line = is_free and (job.state == "queued" or job.is_ready)
    is_open = job.state in api.PENDING and not job.keeps_until_s
    sizes = job.sizes(state.ledger.cluster) if is_open else ()
    bare = summaries.bare(job)
    if job.state in api.PENDING:
        queued_s = summaries.if_later(job, queue_dates.entered_s(job, state.ledger.origin_s))
        bare = replace(sized(state, job, bare), queued_s=queued_s)
    return replace(
        in_its_pool(state, bare),
        state=shown,
        started_s=started_s,
        array=counts,
        fewest_servers=pool.servers_for(sizes[-1]) if len(sizes) > 1 else 0,
        first_s=first_s and state.ledger.date_of(first_s),
        holds=holds_of(state, job),
        awaited=len(whole.awaits),
        at_array_limit=elements.awaits_the_limit(state, job),
        awaits_reservation=entry.name if (entry := calendar.awaited(state, job)) else None,
        waits_for=_waits_for(state, job) if is_in_line else None,
        nodes=hostlist.compress(names) if names else "",
        runs=runs.of(job) if with_runs else (),
    )


def sized(state: State, job: Job, shown: api.JobSummary) -> api.JobSummary:
    """Also for a job that has no record of its servers' size."""
    spec, size = job.spec, resources.shown_size(state, job)
    slots = min(job.accelerators, size.slots)
    return replace(shown, cores=size.cores_of(spec, slots), memory_gib=size.memory_of(spec, slots))


def holds_of(state: State, job: Job) -> tuple[api.Hold, ...]:
    return job.holds or _whole(state, job).holds


def _whole(state: State, job: Job) -> Job:
    """The array of a held element, a held part that a queued one waits for, or else the job."""
    if held := parts.held_up_by(state, job):
        return held
    return state.jobs.get(split_id(job.id)[0], job) if job.state == "held" else job


def _waits_for(state: State, job: Job) -> api.WaitsFor:
    """As far as the records show, since a list cannot ask the planner about each job."""
    cluster, spec = state.ledger.cluster, job.spec
    pool, least = cluster.pool(spec.pool), job.sizes(cluster)[-1]
    if job.backoff.until_s:
        return "backoff"
    if job.claim:
        return "evictions"
    limits = state.ledger.borrow_limits if spec.borrow else state.ledger.quotas
    if least and (limit := limits.get(spec.tenant)) is not None:
        held = (state.borrowed_by if spec.borrow else state.held_by)[spec.tenant]
        if held + least > limit or state.quotas_in_doubt:
            return "borrow_limit" if spec.borrow else "quota"
    servers = pool.servers_for(least) if least else spec.servers
    if state.counters.of_pool[pool.name].by_state["up"] < servers:
        return "servers"
    is_reserved = spec.reservation and calendar.own(state, job.request)
    if job.id in state.firsts or job.room or is_reserved or not least:
        return "room"
    is_behind = any(cluster.pool(state.jobs[first].spec.pool) == pool for first in state.firsts)
    return "first" if is_behind else "room"


def _with_its_restore(state: State, array: Job) -> Job:
    """The elements carry that hold, but an operator's release of the array ends it."""
    if not (held := elements.held_by_restore(state, array)) or "restore" in array.holds:
        return array
    doubt = f"{held.total():,} of its elements may have run since the backup that was restored"
    reason = ", and ".join(filter(None, [array.reason, doubt]))
    return replace(array, holds=(*array.holds, "restore"), reason=reason)


def in_its_pool(state: State, bare: api.JobSummary) -> api.JobSummary:
    pool = state.ledger.cluster.pool(bare.pool or None)
    servers = pool.servers_for(bare.accelerators) if bare.accelerators else bare.servers
    return replace(bare, pool=pool.name, servers=servers)

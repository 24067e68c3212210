"""The routes that list jobs, and the summary of one."""

import asyncio
import heapq
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from hocket.model import api, hostlist, routes
from hocket.model.arrays import element_id, id_order, parse_array, split_id
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.shares import Item, in_slices
from hocket.scheduler.core.state import calendar, elements
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history import summaries
from hocket.scheduler.history.database import searched_text
from hocket.scheduler.history.keeper import Keeper
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.telemetry.uses import JobUses
from hocket.scheduler.timeouts import HISTORY_SEARCH_S

handlers = Handlers()


@handlers.of(routes.JOBS)
async def list_jobs(call: Call[api.JobQuery]) -> api.JobList:
    query = call.input
    user = query.user if call.is_operator else call.caller.name
    if query.user not in (None, user):
        raise Refused("forbidden", "only an operator sees other users' jobs")
    query, state = replace(query, user=user), await call.replica.read()
    uses = call.replica.uses
    if query.idle:
        recent = await _idle(state, query, uses)
    elif query.array:
        array, query = await call.job(query.array), replace(query, key=None)
        recent = await _elements(state := call.replica.state, query, array)
    else:
        recent = await _jobs(state, query)
    # The history is read last, so that a job which moves there meanwhile is not missed.
    found = {one.job: one for one in recent}
    if _may_be_stored(state, query, recent):
        found |= {one.job: one for one in await _stored(call.replica.history, query)}
        recent = [found[job] for job in sorted(found, key=id_order, reverse=True)]
    shown = [with_use(uses, one) for one in recent[: query.limit]]
    return api.JobList(shown, more=len(recent) > query.limit)


def with_use(uses: JobUses, job: api.JobSummary) -> api.JobSummary:
    if job.state not in PLACED:
        return job
    return replace(job, unused_accelerators=uses.unused(job.job), use=uses.of(job.job))


async def _idle(state: State, query: api.JobQuery, uses: JobUses) -> list[api.JobSummary]:
    def listed(job_id: str) -> Job | None:
        job = state.jobs.get(job_id)
        if not job or query.user not in (None, job.user) or query.key not in (None, job.key):
            return None
        is_in_array = query.array is None or job_id.startswith(f"{query.array}_")
        return job if is_in_array and _matches(state, query, job) else None

    newest_first = sorted(uses.idle, key=id_order, reverse=True)
    return await _first(state, newest_first, listed, query.limit, query.nodes)


def _may_be_stored(state: State, query: api.JobQuery, recent: list[api.JobSummary]) -> bool:
    is_the_one = query.key and query.user and recent
    may_have_ended = not api.FINISHED.isdisjoint(api.STATES_NAMED[query.state])
    return bool(state.ledger.history.days) and may_have_ended and not (is_the_one or query.idle)


async def _stored(history: Keeper, query: api.JobQuery) -> list[api.JobSummary]:
    state, arrays = history.state, set[str]()
    if query.name and not query.array:
        async for some in in_slices(state.jobs.values()):
            arrays.update(job.id for job in some if job.array and job.spec.name == query.name)
    is_default = query.pool == state.ledger.cluster.pools[0].name
    pools = [query.pool or "", *[""] * is_default]

    def listed(queries: Queries) -> list[api.JobSummary]:
        """In another thread. A finished job's summary only looks up its pool and its servers."""
        return [
            summary(state, job, query.nodes) if isinstance(job, Job) else _in_its_pool(state, job)
            for job in queries.jobs(query, pools, arrays)
        ]

    try:
        async with asyncio.timeout(HISTORY_SEARCH_S):
            return await history.ask("surveys", listed)
    except TimeoutError:
        advice = "narrow it by dates, a name or a user"
        raise Refused("unavailable", f"the search of the history took too long; {advice}") from None


async def _jobs(state: State, query: api.JobQuery) -> list[api.JobSummary]:
    user = query.user
    renamed = await _elements_named(state, query.name, user) if query.name and not query.key else []
    apart = {job.id for job in renamed}

    def listed(job: Job) -> Job | None:
        is_shown = not job.is_element or job.id in apart
        return job if is_shown and _matches(state, query, job) else None

    jobs = _newest_first(state, user, query.key)
    if renamed:
        whole = (job for job in jobs if not job.is_element)
        jobs = heapq.merge(whole, renamed, key=lambda job: id_order(job.id), reverse=True)
    return await _first(state, jobs, listed, query.limit, query.nodes)


async def _elements_named(state: State, name: str, user: str | None) -> list[Job]:
    """Newest first, those that have this name while their array has another."""

    def is_wanted(job: Job) -> bool:
        array = state.jobs.get(split_id(job.id)[0])
        return bool(array and job.spec.name == name != array.spec.name)

    found: list[Job] = []
    async for some in in_slices(state.jobs.values()):
        found += (
            job for job in some if user in (None, job.user) and job.is_element and is_wanted(job)
        )
    return sorted(found, key=lambda job: id_order(job.id), reverse=True)


async def _elements(state: State, query: api.JobQuery, array: Job) -> list[api.JobSummary]:
    if not array.array:
        raise Refused("conflict", f"job {array.id} is not an array")

    def listed(index: int) -> Job | None:
        job_id = element_id(array.id, index)
        if not _is_older(query, job_id):
            return None
        if array.id in state.jobs:
            job = elements.known(state, job_id)
        else:
            job = elements.unmade_of(array, job_id) if array.is_finished else None
        return job if job and _matches(state, query, job) else None

    indices = list(parse_array(array.spec.array or "").indices)
    return await _first(state, reversed(indices), listed, query.limit, query.nodes)


@handlers.of(routes.QUEUE)
async def list_queue(call: Call[api.QueueQuery]) -> api.JobList:
    """An array stands for its elements. One that only waits for its own to end comes last."""
    state, arrays_seen = await call.replica.read(), set[str]()

    def listed(job: Job) -> Job | None:
        if job.is_element or job.array:
            if (array_id := split_id(job.id)[0]) in arrays_seen or array_id not in state.jobs:
                return None
            arrays_seen.add(array_id)
            job = state.jobs[array_id]
        return job if call.may_touch(job) else None

    limit = call.input.limit
    found = await _first(state, await _longest_queued_first(state), listed, limit)
    return api.JobList(found[:limit], more=len(found) > limit)


async def _longest_queued_first(state: State) -> list[Job]:
    """The state's own order is not kept by a snapshot."""
    places = []
    async for some in in_slices(state.queued()):
        places += [(bool(job.array), job.queued_uptime_s, *id_order(job.id), job) for job in some]
    return [place[-1] for place in sorted(places)]


async def _first(
    state: State,
    items: Iterable[Item],
    listed: Callable[[Item], Job | None],
    limit: int,
    with_nodes: bool = False,
) -> list[api.JobSummary]:
    """One more than the limit, if there are so many."""
    found: list[api.JobSummary] = []
    async for some in in_slices(items):
        found += (summary(state, job, with_nodes) for job in map(listed, some) if job)
        if len(found) > limit:
            break
    return found[: limit + 1]


def _newest_first(state: State, user: str | None, key: str | None) -> Iterable[Job]:
    if key:
        users = state.by_key if user is None else [user]
        found = (state.by_key.get(name, {}).get(key) for name in users)
        return map(state.job, sorted(filter(None, found), key=int, reverse=True))
    if user is None:
        return reversed(state.jobs.values())
    return map(state.jobs.__getitem__, reversed(state.by_key.get(user, {}).values()))


def _matches(state: State, query: api.JobQuery, job: Job) -> bool:
    return (
        _is_in(state, query.state, job)
        and _is_older(query, job.id)
        and query.covers(job.submitted_s, job.finished_s)
        and (query.tenant is None or query.tenant == job.spec.tenant)
        and (not query.pool or query.pool == state.ledger.cluster.pool(job.spec.pool).name)
        and (query.name is None or query.name == job.spec.name)
        and (not query.search or _is_found(query.search, job))
    )


def _is_found(search: str, job: Job) -> bool:
    return search == job.id or search.lower() in searched_text(job)


def _is_older(query: api.JobQuery, job_id: str) -> bool:
    return query.before is None or id_order(job_id) < id_order(query.before)


def _is_in(state: State, wanted: api.StateFilter | None, job: Job) -> bool:
    if job.array and wanted not in ("active", "finished"):
        array = summary(state, job)
        return not api.STATES_NAMED[wanted].isdisjoint([array.state, *(array.array or ())])
    return job.state in api.STATES_NAMED[wanted]


def summary(state: State, job: Job, with_nodes: bool = False) -> api.JobSummary:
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
    servers = job.placement.servers if with_nodes and job.state not in api.PENDING else ()
    names = [state.servers[number].address or state.server_name(number) for number in servers]
    whole = state.jobs.get(split_id(job.id)[0], job) if job.state == "held" else job  # its array
    is_in_line = job.state == "queued" or (job.is_ready and not (whole.holds or whole.awaits))
    is_open = job.state in api.PENDING and not job.keeps_until_s
    sizes = job.sizes(state.ledger.cluster) if is_open else ()
    return replace(
        _in_its_pool(state, summaries.bare(job)),
        state=shown,
        started_s=started_s,
        array=counts,
        fewest_servers=pool.servers_for(sizes[-1]) if len(sizes) > 1 else 0,
        first_s=first_s and state.ledger.date_of(first_s),
        holds=job.holds or whole.holds,
        awaited=len(whole.awaits),
        at_array_limit=elements.awaits_the_limit(state, job),
        awaits_reservation=entry.name if (entry := calendar.awaited(state, job)) else None,
        waits_for=_waits_for(state, job) if is_in_line else None,
        nodes=hostlist.compress(names) if names else "",
    )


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
    doubt = f"{len(held):,} of its elements may have run since the backup that was restored"
    reason = ", and ".join(filter(None, [array.reason, doubt]))
    return replace(array, holds=(*array.holds, "restore"), reason=reason)


def _in_its_pool(state: State, bare: api.JobSummary) -> api.JobSummary:
    pool = state.ledger.cluster.pool(bare.pool or None)
    servers = pool.servers_for(bare.accelerators) if bare.accelerators else bare.servers
    return replace(bare, pool=pool.name, servers=servers)

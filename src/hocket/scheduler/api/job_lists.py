"""The routes that list jobs. A page costs what it shows, unless its filter is a search."""

import asyncio
from bisect import bisect_left
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import islice
from typing import Any

from msgspec.structs import replace

from hocket.model import api, routes
from hocket.model.arrays import element_id, id_order, parse_array, split_id
from hocket.model.listings import MOST_ROWS, JobRow, JobRows, RowQuery
from hocket.model.parts import split_label
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.indexes.jobs import Jobs, Kind, kinds_in
from hocket.scheduler.api.job_summaries import in_its_pool, summary
from hocket.scheduler.api.shares import ITEMS_A_SLICE, Item, in_slices
from hocket.scheduler.core.state import elements, parts, rights
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history.database import searched_text
from hocket.scheduler.history.keeper import Keeper
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.telemetry.uses import JobUses
from hocket.scheduler.timeouts import HISTORY_SEARCH_S
from hocket.scheduler.turns import next_slice

MOST_MERGED = 50  # users of a tenant, beyond which it is quicker to look at everyone's jobs

handlers = Handlers()


@handlers.of(routes.JOBS)
async def list_jobs(call: Call[api.JobQuery]) -> api.JobList:
    before = call.input.before and split_label(call.input.before)[0]
    query = replace(call.input, user=whose(call, call.input.user), before=before)
    jobs = await _listed(call, query)
    array, index = split_id(query.search or "")
    if index is not None and not (query.array or query.key):  # no other list has elements
        with suppress(Refused):
            found = {it.job: it for it in jobs + await _listed(call, replace(query, array=array))}
            jobs = [found[job] for job in sorted(found, key=id_order, reverse=True)]
    shown = [with_use(call.replica.uses, one) for one in jobs[: query.limit]]
    if query.forgotten and query.state:  # 0.4 then cancels each `job`, and 12 would name a set
        shown = [replace(it, job=it.label) if it.part and not it.part.index else it for it in shown]
    return api.JobList(shown, more=len(jobs) > query.limit)


async def _listed(call: Call[api.JobQuery], query: api.JobQuery) -> list[api.JobSummary]:
    state = await call.replica.read()
    uses = call.replica.uses
    if query.idle:
        recent = await _idle(state, query, uses)
    elif query.array:
        array, query = await call.job(query.array), replace(query, key=None)
        recent = await _elements(state := call.replica.state, query, array)
    else:
        recent = await _jobs(call.indexes.jobs, query)
    state = call.replica.state
    # The history is read last, so that a job which moves there meanwhile is not missed.
    found = {one.job: one for one in recent}
    if _may_be_stored(state, query, recent):
        found |= {
            one.job: one for one in await _stored(call.replica.history, call.indexes.jobs, query)
        }
        recent = [found[job] for job in sorted(found, key=id_order, reverse=True)]
    return recent


def whose(call: Call[Any], asked: str | None) -> str | None:
    user = asked if call.is_operator else call.caller.name
    if asked not in (None, user):
        raise Refused("forbidden", "only an operator sees other users' jobs")
    return user


@handlers.of(routes.ROWS)
async def list_rows(call: Call[RowQuery]) -> JobRows:
    """An array's rows are all on one page."""
    query, rows, found = call.input, call.indexes.rows, list[JobRow]()
    if query.server is not None or not call.caller.is_person:
        return JobRows(await _rows_on_a_server(call), None)
    user, kinds = whose(call, query.user), kinds_in("pending" if query.pending else "active")
    state = await call.replica.read()
    rows.renew_some(0)  # so that it keeps those that are made here
    if query.job is not None:
        job = state.jobs.get(str(query.job))
        if job and user in (None, job.user) and not job.is_finished:
            found += rows.of(job, query.pending, query.name)
        return JobRows(found, None)
    async for numbers in newest_first(call.indexes.jobs, [user], kinds, query.before):
        ids = list(map(str, numbers))
        if query.name is None and not query.pending:
            await rows.make(ids)
        for number, job_id in zip(numbers, ids, strict=True):
            if query.name is None and (row := rows.kept(job_id)):
                found += [row] * (not query.pending)
            elif (job := call.replica.state.jobs.get(job_id)) and not job.is_finished:
                found += rows.of(job, query.pending, query.name)
                if job.array:
                    await asyncio.sleep(0)
            if len(found) >= MOST_ROWS:
                return JobRows(found, number)
    return JobRows(found, None)


async def _rows_on_a_server(call: Call[RowQuery]) -> list[JobRow]:
    query, caller = call.input, call.caller
    if not caller.is_person and query.server != caller.number:
        advice = "name it, as in `squeue -w $SLURMD_NODENAME`"
        raise Refused("forbidden", f"a hook sees only its own server's running jobs; {advice}")
    user = whose(call, query.user) if caller.is_person else query.user
    state = await call.replica.read()
    tasks = state.servers[call.server_named(str(query.server))].tasks
    jobs = filter(None, map(state.jobs.get, sorted({it.job for it in tasks}, key=id_order)[::-1]))
    return [
        row
        for job in jobs
        if user in (None, job.user) and not job.is_finished
        if query.job in (None, number := int(split_id(job.id)[0]))
        if query.before is None or number < query.before
        for row in call.indexes.rows.of(job, query.pending, query.name)
    ]


def with_use(uses: JobUses, job: api.JobSummary) -> api.JobSummary:
    if job.state not in PLACED:
        return job
    return replace(job, unused_accelerators=uses.unused(job.job), use=uses.of(job.job))


async def _idle(state: State, query: api.JobQuery, uses: JobUses) -> list[api.JobSummary]:
    def listed(job_id: str) -> Job | None:
        job = state.jobs.get(job_id)
        if not job or query.key not in (None, job.key):
            return None
        is_in_array = query.array is None or job_id.startswith(f"{query.array}_")
        return job if is_in_array and matches(state, query, job) else None

    idle = sorted(uses.idle, key=id_order, reverse=True)
    return await _first(state, idle, listed, query.limit, query.nodes, query.runs)


def _may_be_stored(state: State, query: api.JobQuery, recent: list[api.JobSummary]) -> bool:
    is_the_one = query.key and query.user and recent
    may_have_ended = not api.FINISHED.isdisjoint(api.STATES_NAMED[query.state])
    return bool(state.ledger.history.days) and may_have_ended and not (is_the_one or query.idle)


async def _stored(history: Keeper, index: Jobs, query: api.JobQuery) -> list[api.JobSummary]:
    state, arrays = history.state, set[str]()
    if query.name and not query.array:
        async for some in in_slices((await index.current()).arrays(query.user)):
            arrays.update(job.id for job in some if job.spec.name == query.name)
    is_default = query.pool == state.ledger.cluster.pools[0].name
    pools = [query.pool or "", *[""] * is_default]

    def listed(queries: Queries) -> list[api.JobSummary]:
        """In another thread. A finished job's summary only looks up its pool and its servers."""
        return [
            summary(state, job, query.nodes, query.runs)
            if isinstance(job, Job)
            else in_its_pool(state, job)
            for job in queries.jobs(query, pools, arrays)
        ]

    try:
        async with asyncio.timeout(HISTORY_SEARCH_S):
            return await history.ask("surveys", listed)
    except TimeoutError:
        advice = "narrow it by dates, a name or a user"
        raise Refused("unavailable", f"the search of the history took too long; {advice}") from None


async def _jobs(index: Jobs, query: api.JobQuery) -> list[api.JobSummary]:
    """An element is listed only by its name, and only if its array has another."""

    async def first(jobs: Iterable[Job], limit: int) -> list[api.JobSummary]:
        def listed(job: Job) -> Job | None:
            return job if matches(state, query, job) else None

        return await _first(state := index.state, jobs, listed, limit, query.nodes, query.runs)

    if query.key:
        return await first(_made_by(index.state, query.user, query.key), query.limit)
    found: list[api.JobSummary] = []
    number = split_id(query.before or "")[0]
    before = int(number) + 1 if number.isdecimal() and number[0] != "0" else None
    users = users_for(index.state, query)
    async for numbers in newest_first(index, users, kinds_in(query.state), before):
        jobs = (index.state.jobs[str(number)] for number in numbers)
        if len(found := found + await first(jobs, query.limit - len(found))) > query.limit:
            break
    if query.name:
        renamed = (await index.current()).renamed_elements(query.user, query.name)
        found += await first(sorted(renamed, key=lambda it: id_order(it.id))[::-1], query.limit)
        found.sort(key=lambda it: id_order(it.job), reverse=True)
    return found[: query.limit + 1]


def users_for(state: State, query: api.JobQuery) -> Sequence[str | None]:
    """Whose jobs may match. None stands for all."""
    if query.tenant is None or query.user:
        return [query.user]
    users = rights.users_of(state, query.tenant)
    return users if len(users) <= MOST_MERGED else [None]


async def newest_first(
    index: Jobs, users: Sequence[str | None], kinds: Sequence[Kind], before: int | None
) -> AsyncIterator[list[int]]:
    """Slices of numbers, each as of its own moment. So no job is missed, or given twice."""
    while numbers := (await index.current()).newest(users, kinds, before, ITEMS_A_SLICE):
        yield numbers
        if len(numbers) < ITEMS_A_SLICE:
            return
        before = numbers[-1]
        await next_slice()


async def _elements(state: State, query: api.JobQuery, array: Job) -> list[api.JobSummary]:
    """Those with no record differ only in their ids, so one is summed up for all."""
    if not array.array:
        raise Refused("conflict", f"job {array.id} is not an array")

    def summed_up(job_id: str) -> api.JobSummary | None:
        if array.id in state.jobs:
            job = elements.known(state, job_id)
        else:
            job = elements.unmade_of(array, job_id) if array.is_finished else None
        if not (job and matches(state, query, job)):
            return None
        return summary(state, job, query.nodes, query.runs)

    def listed(indices: Iterable[int]) -> Iterator[api.JobSummary]:
        progress = state.jobs.get(array.id, array).progress
        samples: dict[object, api.JobSummary | None] = {}
        for index in indices:
            job_id, kind = element_id(array.id, index), progress.kind_of(index)
            if kind is None or query.search:
                yield from filter(None, [summed_up(job_id)])
                continue
            if kind not in samples:
                samples[kind] = summed_up(job_id)
            if sample := samples[kind]:
                yield replace(sample, job=job_id)

    indices = list(parse_array(array.spec.array or "").indices)
    end = bisect_left(indices, True, key=lambda it: not _is_older(query, element_id(array.id, it)))
    found: list[api.JobSummary] = []
    async for some in in_slices(reversed(indices[:end])):
        if len(found := found + list(listed(some))) > query.limit:
            break
    return found[: query.limit + 1]


@handlers.of(routes.QUEUE)
async def list_queue(call: Call[api.QueueQuery]) -> api.JobList:
    """An array stands for its elements. One that only waits for its own to end comes last."""
    await call.replica.read()
    index, limit, jobs = await call.indexes.queues.current(), call.input.limit, dict[str, Job]()
    for place in index.queue(None if call.is_operator else call.caller.name):
        if job := index.state.jobs.get(str(place.number)):
            jobs[job.id] = job
        if len(jobs) > limit:
            break
    found = await _first(index.state, jobs.values(), lambda job: job, limit)
    return api.JobList(found[:limit], more=len(found) > limit)


async def _first(
    state: State,
    items: Iterable[Item],
    listed: Callable[[Item], Job | None],
    limit: int,
    with_nodes: bool = False,
    with_runs: bool = False,
) -> list[api.JobSummary]:
    """One more than the limit, if there are so many."""
    found: list[api.JobSummary] = []
    async for some in in_slices(items):
        jobs = islice(filter(None, map(listed, some)), limit + 1 - len(found))
        found += (summary(state, job, with_nodes, with_runs) for job in jobs)
        if len(found) > limit:
            break
    return found


def _made_by(state: State, user: str | None, key: str) -> Iterable[Job]:
    users = state.by_key if user is None else [user]
    found = (state.by_key.get(name, {}).get(key) for name in users)
    return map(state.job, sorted(filter(None, found), key=int, reverse=True))


def matches(state: State, query: api.JobQuery, job: Job) -> bool:
    return (
        query.user in (None, job.user)
        and _is_in(state, query.state, job)
        and _is_older(query, job.id)
        and query.covers(job.submitted_s, job.finished_s)
        and (query.tenant is None or query.tenant == job.spec.tenant)
        and (not query.pool or query.pool == state.ledger.cluster.pool(job.spec.pool).name)
        and (query.name is None or query.name == job.spec.name)
        and (not query.search or _is_found(query.search, job))
    )


def _is_found(search: str, job: Job) -> bool:
    return search in (job.id, parts.label(job)) or search.lower() in searched_text(job)


def _is_older(query: api.JobQuery, job_id: str) -> bool:
    return query.before is None or id_order(job_id) < id_order(query.before)


def _is_in(state: State, wanted: api.StateFilter | None, job: Job) -> bool:
    if job.array and wanted not in ("active", "finished"):
        array = summary(state, job)
        return not api.STATES_NAMED[wanted].isdisjoint([array.state, *(array.array or ())])
    return job.state in api.STATES_NAMED[wanted]

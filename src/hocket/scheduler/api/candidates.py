"""The route that lists jobs for a command that cancels many. Summaries would cost far more."""

import asyncio
from collections.abc import Sequence

from hocket.model import api, routes
from hocket.model.job_control import Candidate, CandidateQuery, Candidates
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.indexes.jobs import Jobs, kinds_in
from hocket.scheduler.api.job_lists import matches, whose
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.state import elements, rights
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.state import State

JOBS_A_SLICE = 500
SLICES_A_PAGE = 10
MOST_MERGED = 50  # users of a tenant, beyond which it is quicker to look at everyone's jobs

handlers = Handlers()


@handlers.of(routes.CANDIDATES)
async def candidates(call: Call[CandidateQuery]) -> Candidates:
    """Each slice is as of its own moment. So no job is missed, or given twice."""
    asked, found = call.input, list[Candidate]()
    query = api.JobQuery(asked.state, whose(call, asked.user), asked.tenant, name=asked.name)
    users, before = _users(await call.replica.read(), query), asked.before
    kinds = set(kinds_in(asked.state)).intersection(kinds_in("active"))
    for _ in range(SLICES_A_PAGE):
        index = await call.indexes.jobs.current()
        own = [it for user in users for it in index.newest(user, kinds, before, JOBS_A_SLICE)]
        numbers, state = sorted(own, reverse=True)[:JOBS_A_SLICE], index.state
        jobs = (state.jobs[str(number)] for number in numbers)
        found += (_candidate(state, query, job) for job in jobs if matches(state, query, job))
        if len(numbers) < JOBS_A_SLICE:
            return Candidates(found + _renamed_elements(index, query), None)
        before = numbers[-1]
        await asyncio.sleep(0)
    return Candidates(found, before)


def _users(state: State, query: api.JobQuery) -> Sequence[str | None]:
    """None stands for all."""
    if query.tenant is None or query.user:
        return [query.user]
    users = rights.users_of(state, query.tenant)
    return users if len(users) <= MOST_MERGED else [None]


def _candidate(state: State, query: api.JobQuery, job: Job) -> Candidate:
    if not job.array:
        shown = summary(state, job) if job.spec.part or job.is_element else None
        return Candidate(job.id, job.state in api.PENDING, job.is_placed, bool(job.awaits), shown)
    states = elements.counts(state, job).keys() & api.STATES_NAMED[query.state]
    made = elements.made(state, job, api.STATES_NAMED["active"]) if query.name else ()
    shown = summary(state, job) if any(it.spec.name != query.name for it in made) else None
    waits, is_placed = not states.isdisjoint(api.PENDING), not states.isdisjoint(PLACED)
    return Candidate(job.id, waits, is_placed, bool(job.awaits), shown)


def _renamed_elements(index: Jobs, query: api.JobQuery) -> list[Candidate]:
    own = index.renamed_elements(query.user, query.name) if query.name else ()
    wanted = (it for it in own if not it.is_finished and matches(index.state, query, it))
    return [_candidate(index.state, query, job) for job in wanted]

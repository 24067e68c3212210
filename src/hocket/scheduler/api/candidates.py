"""The route that lists jobs for a command that cancels many. Summaries would cost far more."""

from hocket.model import api, routes
from hocket.model.job_control import Candidate, CandidateQuery, Candidates
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.indexes.jobs import Jobs, kinds_in
from hocket.scheduler.api.job_lists import matches, newest_first, users_for, whose
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.state import State

JOBS_A_PAGE = 5000  # that are looked at

handlers = Handlers()


@handlers.of(routes.CANDIDATES)
async def candidates(call: Call[CandidateQuery]) -> Candidates:
    asked, index, found, seen = call.input, call.indexes.jobs, list[Candidate](), 0
    query = api.JobQuery(asked.state, whose(call, asked.user), asked.tenant, name=asked.name)
    users = users_for(await call.replica.read(), query)
    kinds = [it for it in kinds_in(asked.state) if it in kinds_in("active")]
    async for numbers in newest_first(index, users, kinds, asked.before):
        state = index.state
        jobs = (state.jobs[str(number)] for number in numbers)
        found += (_candidate(state, query, job) for job in jobs if matches(state, query, job))
        if (seen := seen + len(numbers)) >= JOBS_A_PAGE:
            return Candidates(found, numbers[-1])
    return Candidates(found + _renamed_elements(await index.current(), query), None)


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

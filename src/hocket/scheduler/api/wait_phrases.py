"""Why each of a list's jobs waits, in a few words. `reasons` has the whole story of one."""

from hocket.model import routes, words
from hocket.model.arrays import element_id
from hocket.model.planning import Waiting
from hocket.model.sharing import Waits, WaitsQuery
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

handlers = Handlers()

_PHRASES = {
    "new": "for the planner",
    "slots": "for room",
    "behind": "behind job {}",
    "share": "behind job {}, by fair share",
    "fit": "for a better place",
    "size": "for a larger size",
    "stops": "for other jobs to save and leave",
    "quota": "for its tenant's quota",
    "loan": "for idle accelerators to borrow",
    "loan limit": "since its tenant has borrowed all that it may",
    "cores": "for cores or memory",
    "margin": "for cores or memory",
    "trainings": "for cores or memory that trainings hold",
    "set aside": "since the planner has failed on it",
}


@handlers.of(routes.WAITS)
async def waits(call: Call[WaitsQuery]) -> Waits:
    state = await call.replica.read()
    listed = filter(call.may_touch, filter(None, map(state.jobs.get, call.input.jobs.split(","))))
    queued = {job.id: one for job in listed if (one := _queued(state, job))}
    reasons = await call.replica.why_waiting([job.id for job in queued.values()])
    phrases = {name: _phrase(state, job, reasons.get(job.id)) for name, job in queued.items()}
    return Waits({name: f"waits {phrase}" for name, phrase in phrases.items() if phrase})


def _queued(state: State, job: Job) -> Job | None:
    """An array waits as its next element does."""
    indices = state.arrays[job.id].by_state.get("queued") if job.id in state.arrays else None
    return state.by_state["queued"].get(element_id(job.id, min(indices)) if indices else job.id)


def _phrase(state: State, job: Job, waiting: Waiting | None) -> str:
    if (left_s := job.backoff.until_s - state.ledger.uptime_s) > 0:
        return f"{words.duration(left_s)} more after a failure"
    if job.claim:
        return "for borrowers to leave"
    if reservation := summary(state, job).awaits_reservation:
        own = calendar.own(state, job.request)
        return f"for {reservation} to {'begin' if own and own.name == reservation else 'end'}"
    if job.keeps_until_s and not (waiting and waiting.reason == "quota"):
        return "to restart on the servers that it keeps"
    return _PHRASES[waiting.reason].format(waiting.behind) if waiting else ""

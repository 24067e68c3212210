"""Held jobs: those that wait for something other than room, and so are not in the queue.

A job is held for any of these, and is queued when none is left:

    a hold by its user       until the user or an operator releases it
    a hold by an operator    until an operator does
    a restore                until an operator does, since it may have run: see `recovery`
    a revocation             until an operator does: see `rights`
    a closed tenant          until its user may use that again
    prologs that failed      until an operator releases any such job of its user
    a key that is lacking    until the leader has it: see `keys_at_hand`
    its `dependencies`       until those jobs have ended
    its array                until `arrays` lets it in
    its set's script         until that ends or is to run again, if it has run out of time itself

The planner does not know of a held job, so it earns nothing by waiting. It loses any promised
start, and joins the back of the queue. Only a restore leaves it its age.
"""

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import Hold
from hocket.scheduler.core.attempts import doubts, resources
from hocket.scheduler.core.attempts.transitions import Event, move
from hocket.scheduler.core.state import elements, parts, rights
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.plans import without_plan
from hocket.scheduler.core.state.state import State


def hold(state: State, job: Job, why: Hold | None) -> Job:
    """Holds a job that has no tasks. With no cause given, it is held for its array."""
    job = replace(without_plan(_with(job, why)), room=(), standing=None)
    job = job.with_backoff(until_s=0.0, avoid=(), avoid_until_s=0.0)
    job = replace(job, reason=why_held(state, job))
    return move(state, job, "hold", f"is held, because {job.reason or 'its array is'}")


def hold_barred(state: State, job: Job) -> None:
    """For its `rights`. An element is held for its array, which carries the hold."""
    hold(state, _with_its_bars(state, job), None)
    if job.is_element:
        array = elements.array_of(state, job)
        if any(why not in array.holds for why in rights.bars(state, array)):
            hold_barred(state, array)
    for element in elements.made(state, job, ["queued", "starting"]) if job.array else ():
        if element.is_placed:
            state.follow_up(element)
        else:
            hold(state, element, None)
        state.changes.side_effects += 1


def hold_cancelled(state: State, job: Job) -> None:
    doubt, job = state.why_it_may_run(job.id), without_plan(_with(job, "restore"))
    move(state, job, "hold", f"is cancelled, but held for now, because {doubt}")


def reconsider(state: State, job: Job, event: str | None = None) -> None:
    """Stores a held job that may have less to wait for, and queues it if that is nothing."""
    job = _with_its_bars(state, job)
    if not job.cancelled:
        job = replace(job, reason=why_held(state, job))
    if job.is_ready:
        state.follow_up(elements.array_of(state, state.put_job(job, event)))
    elif job.reason:
        state.put_job(job, event)
    elif job.array:
        state.follow_up(move(state, job, "release", event))
    else:
        enqueue(state, job, "release", event)


def enqueue(state: State, job: Job, event: Event, sentence: str | None) -> None:
    if rights.bars(state, job):
        hold_barred(state, job)
        return
    if elements.lacking_key(state, job):
        hold(state, job, "key")
        return
    job = resources.with_fewest_slots(state, job)
    job = replace(without_plan(job), reason="", revised=state.ledger.position)
    move(state, job, event, sentence)


def is_for_good(state: State, job: Job) -> bool:
    """Whether a restore holds it, and it has had its one release or can have none."""
    was_released = job.recovered.released_to is not None or doubts.may_have_run_untold(state, job)
    is_over = bool(job.recovered.ends_as) and doubts.fenced_witness(state, job) is not None
    return "restore" in job.holds and (
        is_over or was_released or doubts.is_lost(job) or job.recovered.shares_its_key
    )


def why_held(state: State, job: Job) -> str:
    """Empty if nothing of its own holds it."""
    reasons = [_why(state, job, why) for why in job.holds]
    if job.awaits:
        reasons.append(f"it waits for {words.listing([one.in_words for one in job.awaits], 4)}")
    if parts.awaits_its_script(state, job):
        reasons.append(f"{job.latest.outcome.reason}, and its set's script still runs")
    return ", and ".join(filter(None, [*reasons, job.unmet]))


def _why(state: State, job: Job, why: Hold) -> str:
    if why in ("revocation", "tenant", "prolog"):
        return rights.in_words(job, why)
    if why == "key":
        name = elements.lacking_key(state, job)
        return f"its environment is sealed with the key {name}, which the replicas lack"
    if why != "restore":
        return f"{job.user if why == 'user' else 'an operator'} put it on hold"
    return doubts.why_held(state, job)


def _with_its_bars(state: State, job: Job) -> Job:
    if job.is_element:
        return job
    bars = rights.bars(state, job)
    kept = (why for why in job.holds if why in bars or why not in rights.ENDING_BY_THEMSELVES)
    return replace(job, holds=tuple(dict.fromkeys((*kept, *bars))))


def _with(job: Job, why: Hold | None) -> Job:
    return job if why is None or why in job.holds else replace(job, holds=(*job.holds, why))

"""Held jobs: those that wait for something other than room, and so are not in the queue.

A job is held for any of these, and is queued when none is left:

    a hold by its user       until the user or an operator releases it
    a hold by an operator    until an operator does
    a restore                until an operator does, since it may have run: see `recovery`
    a revocation             until an operator does: see `revocations`
    a key that is lacking    until the leader has it: see `keys_at_hand`
    its `dependencies`       until those jobs have ended
    its array                until `arrays` lets it in

The planner does not know of a held job, so it earns nothing by waiting. It loses any promised
start, and joins the back of the queue. Only a restore leaves it its age.
"""

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import Hold
from hocket.model.dependencies import SINGLETON
from hocket.model.messages import Status
from hocket.scheduler.core.attempts import resources
from hocket.scheduler.core.attempts.transitions import Event, move
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.credentials import is_revoked
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.plans import without_plan
from hocket.scheduler.core.state.state import State

CLOCK_SLACK_S = 10.0  # a restore is refused if the replicas' clocks differ by half of this
FOR_ITS_KEY = "its key may have made a job that a restore forgot"
REVOKED = "the credentials that submitted it were revoked"


def hold(state: State, job: Job, why: Hold | None) -> Job:
    """Holds a job that has no tasks. With no cause given, it is held for its array."""
    job = replace(without_plan(_with(job, why)), room=(), standing=None)
    job = job.with_backoff(until_s=0.0, avoid=(), avoid_until_s=0.0)
    job = replace(job, reason=why_held(state, job))
    return move(state, job, "hold", f"is held, because {job.reason or 'its array is'}")


def hold_revoked(state: State, job: Job) -> None:
    """An element is held for its array, which carries the hold."""
    hold(state, job, None if job.is_element else "revocation")
    if job.is_element and "revocation" not in (array := elements.array_of(state, job)).holds:
        hold_revoked(state, array)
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
    if not job.is_element and is_revoked(state, job):
        job = _with(job, "revocation")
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
    if is_revoked(state, job):
        hold_revoked(state, job)
        return
    if elements.lacking_key(state, job):
        hold(state, job, "key")
        return
    job = resources.with_fewest_slots(state, job)
    job = replace(without_plan(job), reason="", revised=state.ledger.position)
    move(state, job, event, sentence)


def note_released(state: State, number: int, status: Status) -> None:
    """Records that a server has already run jobs that an operator released.

    The state does not know of those runs if the same backup has been restored a second time.
    """
    ledger = state.ledger
    if state.servers[number].unheard or status.untold_attempt < 1000 * ledger.restored_s:
        ledger.recovery.untold_attempt = max(ledger.recovery.untold_attempt, status.untold_attempt)
    for task in status.released:
        job = state.jobs.get(task.job)
        if job and not job.is_finished and task.attempt > job.attempt:
            job = job.with_recovered(released_to=number)
            waits = job.state == "held" and not job.cancelled
            state.put_job(replace(job, reason=why_held(state, job)) if waits else job)


def may_have_run_untold(state: State, job: Job) -> bool:
    """Whether it may be among the released jobs for which some server's list had no room.

    Their attempts are numbered from the time of their restore, and a later job is none of them.
    """
    untold = state.ledger.recovery.untold_attempt
    was_there = job.submitted_s < untold / 1000 + CLOCK_SLACK_S or (job.may_repeat and job.restored)
    return job.attempt < untold and was_there


def why_it_may_have_begun(state: State, job: Job) -> str | None:
    """Of a job that a restore holds, or of such an array's elements."""
    own = elements.held_by_restore(state, job) if job.array else [job]
    return state.why_it_may_run(job.id) if any(each.may_have_run for each in own) else None


def is_for_good(state: State, job: Job) -> bool:
    """Whether a restore holds it, and it has had its one release or can have none."""
    was_released = job.recovered.released_to is not None or may_have_run_untold(state, job)
    return "restore" in job.holds and (was_released or job.recovered.from_ticket)


def why_held(state: State, job: Job) -> str:
    """Empty if nothing of its own holds it."""
    reasons = [_why(state, job, why) for why in job.holds]
    if job.awaits:
        reasons.append(f"it waits for {words.listing([one.in_words for one in job.awaits], 4)}")
    return ", and ".join(filter(None, [*reasons, job.unmet]))


def _why(state: State, job: Job, why: Hold) -> str:
    if why == "revocation":
        return REVOKED
    if why == "key":
        name = elements.lacking_key(state, job)
        return f"its environment is sealed with the key {name}, which the replicas lack"
    if why != "restore":
        return f"{job.user if why == 'user' else 'an operator'} put it on hold"
    if job.recovered.from_ticket:
        return "a restore forgot it, and some server has yet to tell what became of it"
    if job.recovered.released_to is None and job.may_repeat:
        return why_it_may_repeat(state, job)
    if job.recovered.released_to is None:
        return "it may have run since the backup that was restored"
    server = state.server_name(job.recovered.released_to)
    return f"it was released after an earlier restore, and started on {server}"


def why_it_may_repeat(state: State, job: Job) -> str:
    is_singleton = SINGLETON in (job.spec.dependency or "")
    return FOR_ITS_KEY + ", or such a job may have its name" * is_singleton


def _with(job: Job, why: Hold | None) -> Job:
    return job if why is None or why in job.holds else replace(job, holds=(*job.holds, why))

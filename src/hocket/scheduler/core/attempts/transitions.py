"""Every change of a job's state, as three tables.

    queued -> starting -> running -> succeeded
      ^           '---------'-> stopping -> failed, cancelled
      '----------------------------'

`TRANSITIONS` has the arrows. A job that is `stopping` also has a cause: `outcome` derives it,
`OVERRIDES` says which stop may still be ordered, and `ENDINGS` says where the job goes once all its
tasks are gone.

Every placement begins a new numbered *attempt*. A *restart* is an attempt that follows a failure,
and only those count against the number that the user allowed, unless the `hardware` failed. A job
that waits for anything but room is `held`: see `holds`. An array's own record never runs, and has a
table of its own.

Only `move` changes a job's state, and only `judge` gives it a cause.
These modules decide when an event happens:

    place                       `validator`, on the planner's decision
    run and `ENDINGS`           `tasks` and `lifecycle`, on agents' reports
    stop                        `tasks`, `hangs`, `stop_proposals`, `lifecycle`
    cancel, hold, release       `job_control` (a person), `dependencies`, `arrays`, `recovery`
"""

from collections.abc import Callable
from typing import Literal, get_args

from msgspec.structs import replace

from hocket.model.api import UNSAVED, JobState
from hocket.scheduler.core.attempts import (
    crowding,
    hardware,
    orders,
    resources,
)
from hocket.scheduler.core.attempts.outcome import evidence_of
from hocket.scheduler.core.attempts.verdicts import finished_command
from hocket.scheduler.core.state import elements, parts
from hocket.scheduler.core.state.attempt import Outcome, StopCause, StopOrder
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

Event = Literal["place", "run", "stop", "succeed", "fail", "cancel", "requeue", "hold", "release"]

TRANSITIONS: dict[JobState, dict[Event, JobState]] = {
    "queued": {"place": "starting", "cancel": "cancelled", "hold": "held"},
    "starting": {
        "run": "running",
        "stop": "stopping",
        "succeed": "succeeded",  # its command ran once, and needed no other server
        "hold": "held",  # in place of a success; see `doubts`
    },
    "running": {"succeed": "succeeded", "hold": "held", "stop": "stopping"},
    "stopping": {
        "stop": "stopping",  # for a new cause
        "succeed": "succeeded",  # it had ended by itself when it was told to save
        "fail": "failed",
        "cancel": "cancelled",
        "requeue": "queued",
        "hold": "held",
    },
    "held": {
        "release": "queued",
        "cancel": "cancelled",
        "hold": "held",
        "place": "starting",  # an attempt of it is adopted
        "succeed": "succeeded",  # no later attempt was found
        "fail": "failed",  # likewise, and it cannot be released
    },
    "succeeded": {},
    "failed": {},
    "cancelled": {},
}

OF_AN_ARRAY: dict[Event, JobState] = {
    "hold": "held",
    "release": "queued",
    "succeed": "succeeded",
    "fail": "failed",
    "cancel": "cancelled",
}

# The stops that may be ordered while a job is stopping already, and the causes that they replace.
OVERRIDES: dict[StopCause, set[StopCause]] = {
    "cancellation": set(get_args(StopCause)) - {"cancellation"},
    "requeue": {"time_limit", "failure", "checkpoint", "eviction"},
}

# The last four put the job back in the queue. `doubts` may hold it in place of any.
Ending = Literal[
    "succeed",
    "fail",
    "cancel",
    "recover",  # from a fault of the hardware, after a backoff
    "restart",  # uses one of its restarts, after a backoff
    "renew",  # with a new time limit
    "requeue",  # in its old place
]
Condition = Callable[[State, Job], bool]


def _always(state: State, job: Job) -> bool:
    return True


def _may_restart(state: State, job: Job) -> bool:
    return job.may_restart


def _had_finished(state: State, job: Job) -> bool:
    """Every task had exited with 0 before the signal to save reached it."""
    return job.stops[-1].outcome == "finished"


def _was_evicted_unsaved(state: State, job: Job) -> bool:
    """It must do its work again, and could not have declined."""
    return bool(job.latest.order("eviction")) and job.stops[-1].outcome in (*UNSAVED, "lost")


def _saved_to_go_on(state: State, job: Job) -> bool:
    """A job that failed to save is not renewed, or it would repeat the same work for ever.

    Nor is one whose limit came before it had started its work, twice in a row.
    """
    never_starts = [stop.outcome for stop in job.completed_stops[-2:]] == ["unstarted"] * 2
    if not job.is_renewable or never_starts:
        return False
    outcome = job.stops[-1].outcome
    return outcome not in UNSAVED or outcome == "unconfirmed"


def was_asked_to_go_on(state: State, job: Job) -> bool:
    """Its limit came during a stop, after which it was to run again however the save went."""
    return job.is_renewable and bool(job.latest.order("checkpoint"))


def _had_little_time(state: State, job: Job) -> bool:
    """Earlier attempts had used most of its limit, so this one may have had no time to start."""
    had_little = job.limit_used_s > (job.time_left_s or 0.0)
    return job.is_renewable and had_little


def _serves_a_script(state: State, job: Job) -> bool:
    """That may yet run again, and would need it. Meanwhile `sets` holds it."""
    return bool(parts.script_of(state, job)) and not job.restored


_AFTER_FAILURE: list[tuple[Condition, Ending]] = [
    (hardware.excuses, "recover"),
    (crowding.excuses, "renew"),
    (_may_restart, "restart"),
    (_always, "fail"),
]

# By the cause of the stop, if there was one. The first row whose condition holds applies.
ENDINGS: dict[StopCause | None, list[tuple[Condition, Ending]]] = {
    None: [(_always, "succeed")],
    "cancellation": [(_always, "cancel")],
    "time_limit": [
        (_saved_to_go_on, "renew"),
        (was_asked_to_go_on, "renew"),
        (_had_little_time, "renew"),
        (_serves_a_script, "requeue"),
        (_always, "fail"),
    ],
    "failure": _AFTER_FAILURE,
    "hang": _AFTER_FAILURE,
    "checkpoint": [
        (_had_finished, "succeed"),
        (_was_evicted_unsaved, "renew"),
        (_always, "requeue"),
    ],
    "requeue": [(_always, "renew")],
    "eviction": [(_always, "renew")],
    "withdrawal": [(_always, "requeue")],
}


def move(state: State, job: Job, event: Event, sentence: str | None) -> Job:
    """Changes a job's state and stores the job. The sentence goes into its history."""
    moves = OF_AN_ARRAY if job.array else TRANSITIONS[job.state]
    job = resources.with_server_size(state, replace(job.with_claim(None), state=moves[event]))
    was_placed = state.jobs.get(job.id, job).is_placed
    job = orders.put_job(state, job, sentence)
    if job.spec.part and job.is_placed != was_placed:
        parts.note_move(state, job)
    if job.is_element:
        elements.tell_array(state, job)
    if job.id in state.dependents and job.is_finished:
        state.follow_up(job)
    return job


def may_stop(job: Job, cause: StopCause) -> bool:
    return job.stop_cause is None or job.stop_cause in OVERRIDES.get(cause, ())


def stop(state: State, job: Job, cause: StopCause, reason: str) -> Job:
    """Tells the agents to end this attempt, unless it is stopping for a cause that comes first."""
    if not may_stop(job, cause):
        return job
    if cause == "withdrawal" and job.latest.proposal:  # it must end, so it cannot decline
        cause, reason = "checkpoint", job.latest.proposal.reason
    else:
        job = orders.without_proposal(state, job)
    return judge(state, job.with_attempt(orders=(*job.latest.orders, StopOrder(cause, reason))))


def evict(state: State, job: Job, reason: str) -> None:
    """Ends an attempt whose place is needed. It cannot decline, but has its time to save."""
    if job.spec.stoppable:
        job = job.with_attempt(orders=(*job.latest.orders, StopOrder("eviction", reason)))
    stop(state, job, "checkpoint" if job.spec.stoppable else "eviction", reason)


def judge(state: State, job: Job, *ended: int) -> Job:
    """Derives the outcome anew, as after these tasks' exits, and stops the job if need be."""
    attempt, now_s = job.latest, state.ledger.uptime_s
    is_over = attempt.rows.gone == attempt.width
    some = (n for n in {0, *attempt.witnesses, *ended} if not attempt.rows[n].forgotten)
    node_ranks = range(attempt.width) if is_over else list(some)
    evidence = evidence_of(state, job, node_ranks)
    outcome = evidence.outcome()
    is_overtaken, failure = bool(attempt.proposal) and outcome.cause == "failure", outcome.reason
    if attempt.proposal and not attempt.orders and (outcome.cause or _is_past_declining(job)):
        job = job.with_attempt(orders=(StopOrder("checkpoint", attempt.proposal.reason),))
        attempt, evidence = job.latest, evidence_of(state, job, node_ranks)
        outcome = evidence.outcome()
    if not (outcome.cause or is_over):
        outcome = attempt.outcome  # an order to stop is never taken back
    elif attempt.order("failure") and _is_the_same_crash(outcome, attempt.outcome):
        outcome = attempt.outcome  # it was declared with more detail than its rows have
    job = job.with_attempt(outcome=outcome, witnesses=() if is_over else evidence.witnesses())
    # The history gets the peer's own cause when that is heard, or else this one at the end.
    is_hearsay = outcome.cause == "failure" and evidence.lacks_the_cause
    is_news = (outcome.cause, outcome.reason) != (attempt.outcome.cause, job.reason)
    if not (outcome.cause and (is_news or (is_hearsay and is_over))):
        return job
    is_saving = outcome.cause == "checkpoint"
    if attempt.proposal:  # it has been saving since then
        job = job.with_attempt(stopped_uptime_s=attempt.proposal.uptime_s, proposal=None)
    elif job.state != "stopping":
        job = job.with_attempt(stopped_uptime_s=now_s, stopped_s=state.ledger.at_s)
    doing = "is told to save a checkpoint" if is_saving else "is stopping"
    job = replace(job, reason=outcome.reason)
    sentence = None if is_hearsay and not is_over else f"{doing}, because {outcome.reason}"
    if is_overtaken and is_saving:  # so its trainers may have only their grace
        sentence = f"is stopping, because {outcome.reason}, but before it had agreed, {failure}"
    if sentence and [it.what.startswith(doing) for it in job.history[-2:]] == [True, True]:
        job = replace(job, history=job.history[:-1])  # the first cause and the latest are enough
    if attempt.outcome.lost is not None and outcome.suspect is not None:  # a blame is refuted
        refuted = f"{doing}, because {attempt.outcome.reason}"
        job = replace(job, history=tuple(it for it in job.history if it.what != refuted))
    return move(state, job, "stop", sentence)


def _is_the_same_crash(*outcomes: Outcome) -> bool:
    crashes = {(each.cause, each.exit_code, each.failed_rank) for each in outcomes}
    return len(crashes) == 1 and bool(outcomes[0].exit_code)


def _is_past_declining(job: Job) -> bool:
    rows = job.latest.rows
    return bool(rows.prepared + rows.gone == job.latest.width or rows.held or finished_command(job))


def ending(state: State, job: Job) -> Ending:
    """What becomes of a job whose last task is gone."""
    if job.set_end and job.stop_cause not in (None, "cancellation"):
        return job.set_end if job.stop_cause == "eviction" else "fail"
    return next(then for holds, then in ENDINGS[job.stop_cause] if holds(state, job))

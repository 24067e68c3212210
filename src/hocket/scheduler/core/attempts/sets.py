"""Sets: how ordinary jobs start together, and end together unless they are to fail apart.

The planner places all parts by one decision. Each then stays on `standby` until every task of every
part is ready, and all leave it in one entry. If a part loses its place before that, the others are
withdrawn, which the log can do by itself. So no part begins unless all were told to.

Parts that fail apart are ordinary jobs from then on. Otherwise:

    a part                      the others
    fails, or runs out of time  fail
    is to run again             are evicted, to start with it; the set fails if they may not
    succeeds                    go on
    is cancelled                go on, unless the set has yet to start

A batch script runs in the first part, and the others only serve its steps. They end as it does, and
the time limit of one of them ends no other. That one gives up its servers and is held, since the
script may yet run again and need it.

`settle` runs after each command that has changed such a part, so no entry leaves a set torn.
"""

from typing import Literal

from msgspec.structs import replace

from hocket.scheduler.core.attempts import (
    doubts,
    holds,
    lifecycle,
    loans,
    orders,
    tasks,
    transitions,
)
from hocket.scheduler.core.state import parts, queue_dates, rights
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

End = Literal["succeed", "fail", "cancel"]

_DONE: dict[End, str] = {"succeed": "has ended", "fail": "failed", "cancel": "was cancelled"}


def settle(state: State) -> None:
    changed = state.changes.parts
    while changed:
        job = state.jobs[changed.popitem()[0]]
        if job.is_finished or job.cancelled:
            _after_an_end(state, job)
        if any(map(_is_restored, parts.unfinished(state, job))):  # it may have missed an end
            for other in parts.of(state, job):
                if other.starts_with and (other.is_finished or other.cancelled):
                    _after_an_end(state, other)
        own = [it for it in parts.unfinished(state, job) if it.starts_with and _goes_on(it)]
        is_leaving = not all(map(_goes_on, parts.unfinished(state, job)))
        own = [_awaiting(state, _in_step_with_its_script(state, it), is_leaving) for it in own]
        for each in own:  # this look serves them all
            changed.pop(each.id, None)
        if own := [it for it in own if not parts.awaits_its_script(state, it)]:
            _keep_together(state, own)


def ended_by_cancelling(state: State, job: Job) -> list[Job]:
    """The other parts that a cancellation of this one alone would end."""
    others = _others(state, job) if job.starts_with else []
    has_the_script = job.spec.batch and parts.is_first(job)
    return others if has_the_script or not _has_started(state, job, others) else []


def _others(state: State, job: Job) -> list[Job]:
    return [it for it in parts.unfinished(state, job) if it.id != job.id and _goes_on(it)]


def _is_out_of_time(job: Job) -> bool:
    """Of a part that only serves steps, and would have failed but for its script."""
    if job.stop_cause != "time_limit" or job.is_placed or job.holds or _is_restored(job):
        return False
    return bool(job.spec.batch) and not parts.is_first(job)


def _in_step_with_its_script(state: State, job: Job) -> Job:
    if _is_out_of_time(job) and parts.awaits_its_script(state, job) != (job.state == "held"):
        if job.state == "held":
            holds.reconsider(state, job, "is queued again with its script")
        else:
            holds.hold(state, job, None)
    return state.jobs[job.id]


def _awaiting(state: State, job: Job, awaits_a_part: bool) -> Job:
    """None begins again beside a part that is leaving, so none is placed until that has gone."""
    if job.is_placed or job.backoff.awaits_a_part == awaits_a_part:
        return job
    return state.put_job(replace(job.with_backoff(awaits_a_part=awaits_a_part), standing=None))


def _goes_on(job: Job) -> bool:
    return not (job.cancelled or job.set_end)


def _has_begun(job: Job) -> bool:
    """Whether its present attempt may have."""
    return job.is_placed and not job.latest.standby


def _is_restored(job: Job) -> bool:
    return job.restored or job.may_have_run


def _has_run(job: Job) -> bool:
    return job.latest.closed is not None and not job.latest.never_ran


def _after_an_end(state: State, job: Job) -> None:
    others, end = _others(state, job), _end_of(job)
    is_called_off = end == "cancel" and not _has_started(state, job, others)
    if _has_ended_its_set(job) or (
        is_called_off and not any(_is_in_doubt(state, it) for it in others)
    ):
        _end(state, others, end, f"part {parts.label(job)} of its set {_DONE[end]}")
        return
    if is_called_off:  # unless an attempt is still found
        return
    for other in others:
        has_missed_the_end = job.set_end and other.may_have_run  # so it is never released alone
        if other.starts_with > len(others) and not has_missed_the_end:
            state.put_job(other.with_backoff(starts_with=len(others)))


def _end_of(job: Job) -> End:
    return "cancel" if job.cancelled else "fail" if job.state == "failed" else "succeed"


def _has_ended_its_set(job: Job) -> bool:
    """Whatever the other parts are doing."""
    spec, has_failed = job.spec, _end_of(job) == "fail" and not job.set_end
    assert spec.part
    if spec.batch and parts.is_first(job):
        return job.is_finished or job.cancelled
    return has_failed and (
        job.stop_cause != "time_limit" if spec.batch else not spec.part.fail_apart
    )


def _has_started(state: State, cancelled: Job, others: list[Job]) -> bool:
    """Whether the set had, when this part was cancelled. After a restore, any attempt shows it."""
    has_left = any(it.starts_with < cancelled.starts_with for it in others)  # as it was cancelled
    found = parts.of(state, cancelled) if any(map(_is_restored, others)) else ()
    return has_left or any(map(_has_begun, (*others, *found))) or any(map(_has_run, found))


def _is_in_doubt(state: State, job: Job) -> bool:
    return job.may_have_run and state.why_it_may_run(job.id) is not None


def _may_be_told_late(state: State, job: Job) -> bool:
    """By a fenced server, as it returns."""
    if not job.may_have_run:
        return False
    if job.latest.held_end_s and not job.recovered.found:
        return doubts.fenced_witness(state, job) is not None
    return doubts.has_a_fenced_server_to_hear(state)


def _end(state: State, own: list[Job], end: End, reason: str) -> None:
    for job in own:
        if end != "cancel" and (_is_in_doubt(state, job) or _may_be_told_late(state, job)):
            continue  # until it is adopted, or known to run nowhere
        if end == "fail" and job.may_have_run and job.latest.held_end_s:
            job = replace(job, reason=job.latest.outcome.reason or reason)
            lifecycle.finish(state, job, "fail", job.latest.held_end_s)
        elif end != "cancel" and _is_out_of_time(job):
            job, attempt = transitions.move(state, job, "hold", None), job.latest
            ended_s = queue_dates.requeued_s(job) or state.ledger.at_s
            lifecycle.finish(state, replace(job, reason=attempt.outcome.reason), "fail", ended_s)
        elif end == "cancel" or not _has_begun(job):
            lifecycle.cancel(
                state, job.with_backoff(cancelled_with_its_set=end == "cancel"), reason
            )
        else:
            job = orders.put_job(state, job.with_backoff(set_end=end))
            transitions.stop(state, job, "eviction", reason)


def _keep_together(state: State, own: list[Job]) -> None:
    part = own[0].spec.part
    assert part
    away = [job for job in own if not (job.state in ("starting", "running") or job.claim)]
    if any(job.restored for job in own):
        away = [job for job in away if _has_surely_left(state, job, own)]
    if part.fail_apart and any(_has_begun(job) or _has_run(job) for job in own):
        for job in own:
            _let_begin(state, state.put_job(job.with_backoff(starts_with=0)))
    elif away:
        _call_back(state, own, min(away, key=lambda job: job.stop_cause == "eviction"))
    elif all(_has_begun(job) or _is_ready(job) for job in own):
        if any(job.is_placed and not _goes_on(job) for job in parts.unfinished(state, own[0])):
            return  # none begins again beside what is left of a part that was cancelled
        for job in own:
            if job.latest.standby and (why := rights.objection(state, job)):
                tasks.withdraw(state, job, why)
                return
        for job in own:
            _let_begin(state, job)


def _has_surely_left(state: State, job: Job, own: list[Job]) -> bool:
    """Whether a restored part's last attempt is over, and was placed with those that still run."""
    is_last = not (_is_in_doubt(state, job) or job.recovered.found or job.recovered.ends_as)
    is_theirs = all(it.latest.placed_s == job.latest.placed_s for it in filter(_has_begun, own))
    return bool(job.latest.held_end_s) and is_last and is_theirs


def _is_ready(job: Job) -> bool:
    attempt = job.latest
    return job.state == "starting" and attempt.standby and attempt.rows.ready == attempt.width


def _let_begin(state: State, job: Job) -> None:
    if _is_ready(job):
        orders.put_job(state, job.with_attempt(standby=False))


def _call_back(state: State, own: list[Job], away: Job) -> None:
    """The others follow a part that waits, or is about to."""
    who = f"part {parts.label(away)} of its set"
    is_out_of_line = any(job.state == "held" or job.backoff.until_s for job in own)
    for job in own:
        if job.state == "queued" and is_out_of_line and (job.standing or job.room):
            job = state.put_job(replace(job, standing=None, room=()))
        if job.claim:
            loans.give_up(state, job, f"{who} has no place")
        elif job.state == "starting" and job.latest.standby:
            tasks.withdraw(state, job, f"{who} could not start")
    running = [job for job in own if _has_begun(job) and job.state != "stopping"]
    if not running or (away.is_placed and not _is_to_run_again(away)):
        return
    if away.stop_cause == "requeue" or all(job.may_run_again for job in running):
        for job in running:
            transitions.stop(state, job, "eviction", f"{who} is to run again")
    elif not away.is_placed:
        left = [state.jobs[job.id] for job in own]
        _end(state, left, "fail", f"{who} could not start, and the others had begun")


def _is_to_run_again(job: Job) -> bool:
    """Of a part that is stopping. If this is wrong, the others follow once it has ended."""
    if job.stop_cause not in ("failure", "hang"):
        return job.stop_cause in ("requeue", "eviction")
    return job.may_restart or (job.may_run_again and job.latest.outcome.lost is not None)

"""What moves a job from its placement to its end, along the tables in `transitions`.

An attempt is over only when every task is proven gone (see `tasks`), and the next never begins
before then.
"""

import math

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import Done, StopOutcome
from hocket.model.batch import Batch
from hocket.model.job import LEAVING_SLACK_S
from hocket.model.plan import Plan
from hocket.scheduler.core.attempts import (
    backoff,
    bad_servers,
    billing,
    checkpoints,
    crowding,
    doubts,
    hardware,
    holds,
    late_evidence,
    late_tickets,
    outages,
    rooms,
    run_records,
    save_advice,
    taps,
    vacating,
)
from hocket.scheduler.core.attempts.transitions import (
    Ending,
    Event,
    ending,
    may_stop,
    move,
    stop,
)
from hocket.scheduler.core.state import elements, leaving
from hocket.scheduler.core.state.attempt import NO_OUTCOME
from hocket.scheduler.core.state.commands import (
    PartialRelease,
    Refused,
    Requeue,
)
from hocket.scheduler.core.state.costs import Cost, cost_of
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.plans import put_plan
from hocket.scheduler.core.state.state import State

LITTLE_TIME_S = 1800.0  # an attempt that is shorter may spend most of it loading

_OUTCOMES: dict[Event, str] = {"succeed": "succeeded", "fail": "failed", "cancel": "was cancelled"}


def cancel(state: State, job: Job, reason: str) -> None:
    job = replace(job, cancelled=True, reason=reason)
    state.changes.servers |= state.orphaned_on(job.id)
    if job.is_placed:
        stop(state, job, "cancellation", reason)
    elif job.may_have_run and state.why_it_may_run(job.id):
        holds.hold_cancelled(state, job)
    else:
        finish(state, job, "cancel")


def release_partly(state: State, command: PartialRelease) -> None:
    if command.job not in state.partly_gone or state.jobs[command.job].attempt != command.attempt:
        return
    job = state.put_job(state.jobs[command.job].with_attempt(partly_released=True))
    if job.plan.turns:  # the planner forgets the job, so nobody would update or end its turns
        put_plan(state, job, Plan(pins=job.plan.pins))


def requeue(state: State, command: Requeue) -> Done:
    job = elements.shown(state, command.job)
    if job.spec.batch and not job.spec.stoppable:
        return _run_again(state, job, job.spec.batch, command.by)
    if why := leaving.way_out(state.ledger, job, "requeue").why_not:
        raise Refused("conflict", f"job {job.id} cannot be requeued, because {why}")
    vacating.vacate(state, job, "requeue", f"{command.by} requeued it")
    saved_s = state.ledger.uptime_s - job.latest.begun_uptime_s + job.leaving_s + LEAVING_SLACK_S
    is_near_its_end = (job.time_left_s or math.inf) < saved_s and not job.is_renewable
    unless = "Unless it declines" + ", or reaches its time limit first" * is_near_its_end
    return Done(f"Job {job.id} is asked to save. {unless}, it will be queued again.")


def _run_again(state: State, job: Job, batch: Batch, by: str) -> Done:
    """Slurm's requeue. The script has saved what it needs to, and gets only its grace period."""
    if not batch.requeue:
        raise Refused("conflict", f"job {job.id} was submitted with --no-requeue")
    if job.is_placed and job.restored:
        raise Refused(
            "conflict", f"job {job.id} cannot be requeued, because it comes from a backup"
        )
    if not (job.is_placed and may_stop(job, "requeue")):
        raise Refused(
            "conflict", f"job {job.id} {words.in_state(job.state)}, and so cannot be requeued"
        )
    stop(state, job, "requeue", f"{by} requeued it")
    return Done(f"Job {job.id} is being stopped, and will then be queued with a new time limit.")


def end_attempt(state: State, job: Job) -> None:
    keeps_servers, time_limit_s = rooms.is_earned(state, job), job.time_left_s
    job = crowding.with_backoff(state, taps.note_end(state, job))
    job = backoff.with_crash_counted(backoff.after_attempt(_settle(state, job), keeps_servers))
    if hardware.has_ended_soundly(state, job):
        job = job.with_backoff(soon_faults=0, crashes=0, wait_s=0.0)
    elif not hardware.came_soon(job):
        job = job.with_backoff(soon_faults=0)
    end = ending(state, job := doubts.with_what_was_told(state, job))
    if end == "fail" and doubts.is_end_unknown(state, job):
        end = "requeue"  # which holds it for an operator
    must_wait = doubts.must_wait(state, job, end)
    if must_wait or end not in _OUTCOMES:
        job = run_records.with_latest(state, job, was_evicted(job), time_limit_s)
    if end == "succeed":
        job = replace(job.with_attempt(outcome=NO_OUTCOME), reason="")
    elif end in ("fail", "cancel"):
        job = replace(job, reason=job.reason + _what_was_left_out(state, job))
    else:
        job = outages.begin(state, job)
    ended_s = min(job.latest.ended_s, state.ledger.at_s)
    if must_wait or end not in _OUTCOMES:
        job = job.with_totals(requeued=(job.latest.number, ended_s))
    if job.restored and (must_wait or end not in _OUTCOMES):
        job = job.with_attempt(held_end_s=ended_s)
        state.changes.doubted.append(job.id)
    job = replace(job, latest=job.latest.without_rows())
    bad_servers.acquit(state, job)
    state.changes.ended.append(job.id)
    if must_wait and end == "cancel":
        holds.hold_cancelled(state, job)
    elif must_wait and end in _OUTCOMES:
        job = job.with_attempt(outcome=replace(job.latest.outcome, reason=job.reason))
        holds.hold(state, job.with_recovered(ends_as=end), "restore")
    else:
        _go_on(state, job, end, ended_s, keeps_servers)


def _go_on(state: State, job: Job, end: Ending, ended_s: float, keeps_servers: bool) -> None:
    match end:
        case "succeed" | "fail" | "cancel":
            finish(state, job, end, ended_s)
        case "recover":
            job = backoff.before_recovery(state, _after_a_fault(job))
            sentence = "is queued again with no restart used, since its hardware failed"
            _requeue(state, job, sentence, keeps_servers)
        case "restart":
            job = _with_a_new_limit(replace(job, restarts_used=job.restarts_used + 1))
            sentence = f"is queued for restart {job.restarts_used} of {job.spec.restarts}"
            _requeue(state, backoff.before_restart(state, job), sentence, keeps_servers)
        case "renew":
            limit = ", with a new time limit" * bool(job.spec.time_limit_s)
            _requeue(state, _renewed(state, job), f"is queued again{limit}")
        case "requeue":
            _requeue(state, job, "is queued again", keeps_servers)


def _renewed(state: State, job: Job) -> Job:
    """It has had its turn only if its own limit, or its own wish, ended the attempt."""
    job = _with_a_new_limit(replace(job, ran_s=0.0))
    if job.stop_cause in ("time_limit", "requeue"):
        job = replace(job, queued_uptime_s=state.ledger.uptime_s)
    if job.stop_cause == "requeue":  # or a script could go round as fast as the log
        return backoff.before_restart(state, job)
    was_owed = job.stop_cause == "time_limit" and not job.spec.requeue_at_limit
    return replace(job, restarts_used=job.restarts_used + was_owed)


def _after_a_fault(job: Job) -> Job:
    """A job that resumes from its checkpoint goes on within its time limit, as after a stop.

    With a new one it could break a start that was promised meanwhile, and would lose its servers.
    Since it has lost work, it may spend a restart on a new one if it reaches the old.
    """
    if not job.spec.lasting_checkpoint:
        return _with_a_new_limit(job)
    ran_s = job.latest.lasted_s
    resumed = checkpoints.with_limit_used(checkpoints.with_work_saved(job, ran_s), ran_s)
    least_left_s = max(LITTLE_TIME_S, 2 * job.spec.save_limit_s) * job.scale
    used_s = min(resumed.limit_used_s, (job.spec.time_limit_s or math.inf) - least_left_s)
    if used_s <= 0:
        return _with_a_new_limit(job)
    return replace(resumed, limit_used_s=used_s).with_backoff(is_owed_time=True)


def _with_a_new_limit(job: Job) -> Job:
    return replace(job, limit_used_s=0.0).with_backoff(is_owed_time=False)


def _what_was_left_out(state: State, job: Job) -> str:
    """An end that cannot be declined skips what is unsafe. A failed save has its own record."""
    for row in job.latest.rows:
        if row.exit and row.exit.fault and row.exit.save not in ("failed", "too_late"):
            return f"; on {state.server_name(row.server)}, {row.exit.fault}"
    return ""


def _settle(state: State, job: Job) -> Job:
    """Charges for an attempt that is over, and notes what it showed of servers and saves."""
    job = billing.book_attempt(state, job, cost := cost_of(state, job))
    spent = billing.spent_by(state, job)
    save_advice.count_fault(state, job)
    if (suspect := job.latest.outcome.suspect) is not None:
        bad_servers.blame(state, job, suspect)
    if job.stop_cause != "withdrawal":
        job = replace(job, standing=None)
    job = conclude_stop(state, job)
    job = _with_eviction_booked(state, job, cost) if was_evicted(job) else job
    billing.note_counts(state, job, spent)
    return job


def was_evicted(job: Job) -> bool:
    """Whether an eviction ended a borrower's latest attempt, and nothing else came first."""
    is_ordered = job.spec.borrow and job.latest.order("eviction") is not None
    had_finished = job.stop_cause == "checkpoint" and _last_save(job) == "finished"
    return is_ordered and job.stop_cause in ("eviction", "checkpoint") and not had_finished


def _last_save(job: Job) -> StopOutcome | None:
    return next((it.outcome for it in job.stops[-1:] if it.attempt == job.attempt), None)


def _with_eviction_booked(state: State, job: Job, cost: Cost) -> Job:
    """Unless it saved then, it lost all that followed the last save that it told of."""
    unsaved_s = max(0.0, cost.accelerator_s - job.latest.saved_run_s * job.latest.accelerators)
    lost_s = 0.0 if _saved_as_it_left(job) else unsaved_s
    spent, totals = state.ledger.accounts[job.user].spent, job.totals
    spent[job.spec.tenant] = spent[job.spec.tenant].evicted(lost_s)
    return job.with_totals(evictions=totals.evictions + 1, evicted_s=totals.evicted_s + lost_s)


def _saved_as_it_left(job: Job) -> bool:
    """One that is not stoppable has no record of a stop, but its shims know."""
    ends = [row.exit for row in job.latest.rows if row.exit]
    is_sound = not any(end.fault or end.cause == "lost" for end in ends)
    return _last_save(job) == "saved" or (is_sound and any(end.saved_anyway for end in ends))


def conclude_stop(state: State, job: Job) -> Job:
    return checkpoints.conclude(state, job) if checkpoints.is_under_way(job) else job


def _requeue(state: State, job: Job, sentence: str, keeps_servers: bool = False) -> None:
    if job.restored:
        holds.hold(state, job, "restore")
    elif job.is_element and elements.array_of(state, job).state == "held":
        holds.hold(state, job, None)
    else:
        job = rooms.keep(state, job) if keeps_servers else job
        if job.keeps_until_s and any(state.servers[number].usable for number in job.room):
            sentence += ", and keeps its sound servers"
        holds.enqueue(state, backoff.renew_avoidance(state, job), "requeue", sentence)


def finish(state: State, job: Job, event: Event, at_s: float | None = None) -> None:
    job = outages.end(state, job)
    job = replace(job.with_backoff(until_s=0.0), plan=Plan(job.plan.turns), room=(), standing=None)
    job = replace(
        job, finished_s=at_s or state.ledger.at_s, finished_uptime_s=state.ledger.uptime_s
    )
    job = replace(job, stored_spec=job.spec.without_secrets(), login=b"")
    job = late_evidence.hand_over(state, late_tickets.close(state, job))
    if job.latest.number or job.totals.bookings:
        job = job.with_totals(bookings=(), consumed_before=None, key_name="")
    move(state, replace(job, holds=(), awaits=()), event, _OUTCOMES[event])

"""How formats 1 and 5 stopped an attempt, and recorded a stop for a checkpoint exit by exit."""

from typing import get_args

from msgspec.structs import replace

from hocket.model.api import UNSAVED, JobStop, StopOutcome
from hocket.model.messages import Exit
from hocket.scheduler.core.attempts import checkpoints, transitions
from hocket.scheduler.core.attempts.outcome import AT_TIME_LIMIT
from hocket.scheduler.core.attempts.verdicts import Verdict
from hocket.scheduler.core.state.attempt import StopCause
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.upgrade.attempts import notes, noting, stopping, without_notes

# For each cause, the earlier ones that it replaced.
_OVERRIDES: dict[StopCause, set[StopCause]] = {
    "cancellation": {"time_limit", "withdrawal", "hang", "failure", "checkpoint", "requeue"},
    "requeue": {"time_limit", "failure", "checkpoint"},
    "time_limit": {"checkpoint", "failure"},
    "failure": {"withdrawal", "failure"},
}
_WORSE: tuple[StopOutcome, ...] = get_args(StopOutcome)
_OF_VERDICTS: dict[Verdict, StopOutcome] = {
    "finished": "finished",
    "lost": "lost",
    "unstarted": "unstarted",
    "refused": "unstarted",
}
_OF_SAVES: dict[str, StopOutcome] = {"failed": "failed", "too_late": "killed"}
_UNCHANGED = "its checkpoint path did not change"


def may_stop(job: Job, cause: StopCause) -> bool:
    return job.stop_cause is None or job.stop_cause in _OVERRIDES.get(cause, ())


def stop(state: State, job: Job, cause: StopCause, reason: str) -> Job:
    if not may_stop(job, cause):
        return job
    if job.state != "stopping":
        job = job.with_attempt(stopped_uptime_s=state.ledger.uptime_s)
    doing = "is told to save a checkpoint" if cause == "checkpoint" else "is stopping"
    return transitions.move(
        state, stopping(job, cause, reason), "stop", f"{doing}, because {reason}"
    )


def stop_to_save(state: State, job: Job, reason: str, by_planner: bool = False) -> Job:
    """At once: no job could decline."""
    return stop(state, _open(state, job, reason), "checkpoint", reason)


def stop_at_time_limit(state: State, job: Job, reason: str, so_far: StopOutcome) -> Job:
    if not job.spec.requeue_at_limit or notes(job).open_stop:
        return stop(state, job, "time_limit", reason)
    fault = job.reason if job.stop_cause == "failure" and so_far in UNSAVED else ""
    job = _amend(_open(state, job, AT_TIME_LIMIT), outcome=so_far, fault=fault)
    job = stop(state, job, "time_limit", reason)
    due_s = job.latest.placed_uptime_s + (job.time_left_s or 0.0)
    return job.with_attempt(stopped_uptime_s=min(job.latest.stopped_uptime_s, due_s))


def _open(state: State, job: Job, reason: str) -> Job:
    number = job.stops[-1].number + 1 if job.stops else 1
    record = JobStop(number, job.attempt, state.ledger.at_s, reason)
    return noting(job, open_stop=record, checkpoint_changed=False, had_trainers=False)


def _amend(job: Job, **fields: object) -> Job:
    record = notes(job).open_stop
    assert record
    return noting(job, open_stop=replace(record, **fields))


def task_left(state: State, job: Job, number: int, end: Exit, verdict: Verdict) -> Job:
    """A stop's outcome was that of the first of its worst tasks."""
    old, outcome = notes(job), _outcome_of(end, verdict)
    if not old.open_stop:
        worst = max(old.early_outcome, outcome, key=_WORSE.index)
        return noting(job, early_outcome=worst) if job.spec.requeue_at_limit else job
    ran_s = end.ran_s
    if ran_s is None and end.cause == "lost":
        ran_s = _until_silent_s(state, job, number)
    job = noting(
        job,
        checkpoint_changed=old.checkpoint_changed or end.checkpoint_changed,
        had_trainers=old.had_trainers or end.save == "in_time",
        counted_s=min((each for each in (old.counted_s, ran_s) if each is not None), default=None),
    )
    if _WORSE.index(outcome) <= _WORSE.index(old.open_stop.outcome):
        return job
    fault = (end.fault if end.save else end.detail) if outcome in UNSAVED else ""
    where = fault and f"on {state.server_name(number)}, {fault}"
    return _amend(job, outcome=outcome, fault=where, output=end.output)


def _outcome_of(end: Exit, verdict: Verdict) -> StopOutcome:
    if verdict in _OF_VERDICTS:
        return _OF_VERDICTS[verdict]
    if end.save:
        return _OF_SAVES.get(end.save, "saved")
    return "finished" if verdict == "requeued" or end.ended_by is not None else "failed"


def _until_silent_s(state: State, job: Job, number: int) -> float | None:
    since_s, back_s = state.servers[number].silent_since_s, state.servers[number].connected_s
    if since_s <= job.latest.placed_uptime_s or since_s < back_s < state.ledger.uptime_s:
        return None
    return max(0.0, since_s - job.latest.launched_uptime_s)


def conclude_in_format_5(state: State, job: Job) -> Job:
    if (old := notes(job)).open_stop and old.open_stop.outcome == "saved":
        if not old.had_trainers:
            job = _amend(job, outcome="unstarted", fault="")
        elif not job.spec.lasting_checkpoint:
            job = _amend(job, outcome="unconfirmed", fault="it names no --checkpoint")
        elif not old.checkpoint_changed:
            job = _amend(job, outcome="failed", fault=_UNCHANGED)
    return _close(state, job)


def conclude_in_format_1(state: State, job: Job) -> Job:
    """A clean exit counted as a save, and only a save used up any of the time limit."""
    if (old := notes(job)).open_stop and old.open_stop.outcome == "saved":
        if old.checkpoint_changed or not job.spec.checkpoint:
            return _close(state, noting(job, counted_s=None))
        job = _amend(job, outcome="failed", fault=_UNCHANGED)
    return replace(_close(state, job), limit_used_s=job.limit_used_s)


def _close(state: State, job: Job) -> Job:
    old, job = notes(job), without_notes(job)
    if not old.open_stop:
        return job
    stops = (*(replace(each, output="") for each in job.stops), old.open_stop)
    job = replace(job, stops=stops[-checkpoints.STOPS_KEPT :])
    return checkpoints.charge(state, job, [] if old.counted_s is None else [old.counted_s])

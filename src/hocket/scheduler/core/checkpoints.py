"""The record of a job's stops for a checkpoint: why, how each ended, and what it cost.

An exit code cannot tell a job that saved from one that finished: on their signal Lightning exits
with 0, and submitit with 255. So a job that was signalled always runs again, and it has succeeded
only if every rank had ended well before the signal reached it.
"""

from typing import get_args

from msgspec.structs import replace

from hocket.model.api import JobStop, StopOutcome
from hocket.model.messages import Exit
from hocket.scheduler.core.records import Job
from hocket.scheduler.core.state import State

STOPS_KEPT = 10

_WORSE: tuple[StopOutcome, ...] = get_args(StopOutcome)


def begin(state: State, job: Job, reason: str) -> Job:
    number = job.stops[-1].number + 1 if job.stops else 1
    record = JobStop(number, job.attempt, state.ledger.at_s, reason)
    return replace(job, stops=(*job.stops, record)[-STOPS_KEPT:])


def is_under_way(job: Job) -> bool:
    return bool(job.stops) and job.stops[-1].took_s is None


def rank_left(job: Job, end: Exit) -> Job:
    """A stop's outcome is that of its worst rank."""
    outcome = max(job.stops[-1].outcome, _outcome(end), key=_WORSE.index)
    return _amend(job, outcome=outcome)


def _outcome(end: Exit) -> StopOutcome:
    if end.save == "too_late":
        return "killed"
    if end.cause == "lost":
        return "lost"
    return "finished" if end.is_success else "saved"


def conclude(state: State, job: Job) -> Job:
    """Once every rank is gone. The time limit allows for loading, which the job did not ask for."""
    outcome, took_s = job.stops[-1].outcome, state.ledger.uptime_s - job.stopped_uptime_s
    cost = 0.0 if outcome == "finished" else took_s * job.spec.accelerators
    job = _amend(job, took_s=took_s, accelerator_s=cost)
    if outcome != "finished":
        spent = state.ledger.accounts[job.user].spent
        spent[job.spec.tenant] = spent[job.spec.tenant].stopped(cost)
    if outcome != "saved":
        return job
    loading_s = min(job.spec.save_limit_s, job.lasted_s / 2)
    limit_used_s = job.limit_used_s + job.lasted_s - loading_s
    return replace(job, ran_s=job.ran_s + job.lasted_s, limit_used_s=limit_used_s)


def resume(state: State, job: Job) -> Job:
    """Notes how long a job that is placed again had waited since its stop."""
    if not job.stops or job.stops[-1].attempt != job.attempt:
        return job
    since_s = state.ledger.uptime_s - job.stopped_uptime_s
    return _amend(job, waited_s=since_s - (job.stops[-1].took_s or 0.0))


def _amend(job: Job, **fields: object) -> Job:
    return replace(job, stops=(*job.stops[:-1], replace(job.stops[-1], **fields)))

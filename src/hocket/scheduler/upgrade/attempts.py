"""An attempt that began under format 1 or 5, with what the old rules noted of its exits."""

from typing import Any

from msgspec.structs import asdict, replace

from hocket.model.api import JobStop, StopOutcome
from hocket.scheduler.core.attempts.outcome import AT_TIME_LIMIT
from hocket.scheduler.core.state.attempt import Attempt, StopCause, StopOrder
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.upgrade.sentences import with_its_cause


class OldAttempt(Attempt, frozen=True):
    """Its other fields are always right for today's rules, which may take over after any entry."""

    command_finished: bool = False  # it runs once, and has ended well by its own will
    left_steps: bool = False  # but had not seen all its steps end
    forgotten_task: int | None = None  # the node rank of one whose exit a restore forgot
    failed: tuple[int, float] | None = None  # the rank of the first process to fail, and when
    crashed_s: float | None = None  # when one did, if a silent server has the blame for now
    first_failed: tuple[int, float] | None = None  # the earliest, heard while that lasts
    awaits_cause: bool = False  # it fails on the word of a shim whose own exit is still to come

    open_stop: JobStop | None = None  # for a checkpoint
    checkpoint_changed: bool = False  # during that stop
    had_trainers: bool = False  # a trainer exited cleanly during that stop
    counted_s: float | None = None  # how long it had run by then, as its shims counted
    early_outcome: StopOutcome = "finished"  # of tasks that left before that stop was known


def notes(job: Job) -> OldAttempt:
    attempt = job.latest
    return attempt if isinstance(attempt, OldAttempt) else OldAttempt(**asdict(attempt))


def noting(job: Job, **facts: Any) -> Job:
    """The job with these fields of its `OldAttempt`, or of that attempt's outcome."""
    outcome = job.latest.outcome
    of_outcome = {name: facts.pop(name) for name in outcome.__struct_fields__ if name in facts}
    attempt = replace(notes(job), **facts)
    outcome = replace(outcome, **of_outcome, failed_rank=attempt.failed and attempt.failed[0])
    return replace(job, latest=replace(attempt, outcome=outcome))


def without_notes(job: Job) -> Job:
    fields = (getattr(job.latest, name) for name in Attempt.__struct_fields__)
    return replace(job, latest=Attempt(*fields))


def stopping(job: Job, cause: StopCause, reason: str) -> Job:
    """The job with this outcome so far, and with orders that hold today's rules to it."""
    orders = [StopOrder(cause, reason)]
    if (stop := notes(job).open_stop) and stop.reason != AT_TIME_LIMIT and cause != "checkpoint":
        orders.insert(0, StopOrder("checkpoint", stop.reason))
    job = noting(replace(job, reason=reason), cause=cause, reason=reason, orders=tuple(orders))
    return with_its_cause(job)

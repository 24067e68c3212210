"""From the facts of a task's exit to what they prove, as one table. docs/outcomes.md has it too.

A job has succeeded only if every task is `finished`. That needs proof that it ended by its own
will: an exit code of 0, and none of the facts above that row. `exits` says what each other verdict
does to the job.
"""

from collections.abc import Callable
from typing import Literal

from hocket.model.messages import Exit
from hocket.scheduler.core.state.records import Job

Verdict = Literal[
    "finished",
    "requeued",  # its script asked to run again
    "lost",  # a server went away with some of its work
    "unstarted",
    "refused",  # it was being stopped, and so could not start a step
    "signalled",  # to save
    "out of time",
    "stopped",  # it left well but had been told to, or another server's shim ended it
    "failed",
]


def _only_waited(job: Job, end: Exit) -> bool:
    """The job's command has finished on its first server, and this other one was no part of that.

    It was told to end only afterwards. If it was lost, the job had no step open or cut short. It
    has no process of its own, so an exit code means that its container has failed under its steps.
    """
    if not job.command_finished or end.save or end.code or end.cause == "time_limit":
        return False
    return end.cause != "lost" or not (job.left_steps or end.cut_short)


def _requeues(job: Job, end: Exit) -> bool:
    """A job that does so as part of its save is only stopped, and keeps its place in the queue."""
    is_saving = job.stop_cause == "checkpoint" and end.save
    return bool(end.requeue and job.spec.batch and job.spec.batch.requeue and not is_saving)


# The first row whose condition holds applies.
VERDICTS: list[tuple[Callable[[Job, Exit], bool], Verdict]] = [
    (_requeues, "requeued"),
    (_only_waited, "finished"),
    (lambda _, end: end.cause == "lost" or end.cut_short == "step_lost", "lost"),
    (lambda _, end: end.cause == "unstarted", "unstarted"),
    (lambda _, end: end.cut_short == "step_refused" and not end.checkpoint_changed, "refused"),
    (lambda _, end: end.save is not None, "signalled"),
    (lambda _, end: end.cause == "time_limit", "out of time"),
    (lambda _, end: end.ended_by is not None, "stopped"),
    (lambda _, end: (end.cause, end.code) != ("exited", 0), "failed"),
    (lambda _, end: end.cut_short is not None, "stopped"),
    (lambda _, end: True, "finished"),
]


def verdict_on(job: Job, end: Exit) -> Verdict:
    return next(verdict for holds, verdict in VERDICTS if holds(job, end))

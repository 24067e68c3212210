"""From the facts of a task's exit to what they prove, as one table. docs/outcomes.md has it too.

A job has succeeded only if every task is `finished`. That needs proof that it ended by its own
will: an exit code of 0, and none of the facts above that row. `outcome` says what the other
verdicts do to the job.
"""

from collections.abc import Callable, Iterable
from typing import Literal, NamedTuple

from hocket.model.messages import Exit
from hocket.scheduler.core.state.attempt import Row
from hocket.scheduler.core.state.job import Job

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


class EndedTask(NamedTuple):
    node_rank: int
    row: Row
    exit: Exit
    verdict: Verdict

    @property
    def code(self) -> int | None:
        """Its exit code, unless it ended against its will."""
        return None if self.verdict in ("lost", "refused", "stopped") else self.exit.code


class _Context(NamedTuple):
    """What a verdict needs to know beside the task's own exit."""

    may_requeue: bool
    is_saving: bool
    has_after_save: bool
    finished_command: Exit | None
    may_be_lost: bool = False  # by `--no-kill`


def _only_waited(context: _Context, end: Exit) -> bool:
    """The job's command has finished on its first server, and this other one was no part of that.

    Any step that it was told to end was one that the command had left behind. If it was lost, no
    step was open. It has no process of its own, so an exit code means that its container failed,
    or its `--after-save`. If the job has that command, no server can be done without.

    With `--no-kill` the script answers for any step that is lost.
    """
    if context.may_be_lost and end.cause == "lost":
        return True
    command = context.finished_command
    if not command or end.save or end.code or end.cause == "time_limit":
        return False
    if end.cause == "lost":
        return not (command.left_steps or end.cut_short or context.has_after_save)
    return command.left_steps or end.cut_short != "told"


def _requeues(context: _Context, end: Exit) -> bool:
    """A job that does so as part of its save is only stopped, and keeps its place in the queue."""
    return end.requeue and context.may_requeue and not (context.is_saving and end.save)


# The first row whose condition holds applies.
VERDICTS: list[tuple[Callable[[_Context, Exit], bool], Verdict]] = [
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


def ended_tasks(job: Job, node_ranks: Iterable[int]) -> list[EndedTask]:
    """Those of these tasks of the job's latest attempt that are gone."""
    context, rows = _context(job, finished_command(job)), job.latest.rows
    of_others = context._replace(may_be_lost=True) if goes_on_without_others(job) else context
    needed = rows[0].server, job.latest.outcome.lost  # a loss that has stopped the job stays why
    return [
        EndedTask(
            node_rank,
            row,
            row.exit,
            _verdict(context if row.server in needed else of_others, row.exit),
        )
        for node_rank in node_ranks
        if (row := rows[node_rank]).exit
    ]


def goes_on_without_others(job: Job) -> bool:
    """Whether it now needs only its first server. Its script begins last, once all are there."""
    return job.spec.outlives_servers and job.latest.rows[0].started


def finished_command(job: Job) -> Exit | None:
    """The exit of a command that runs once, if it has ended well by its own will."""
    end = job.latest.rows[0].exit if job.spec.runs_once else None
    return end if end and _verdict(_context(job, None), end) == "finished" else None


def _context(job: Job, command: Exit | None) -> _Context:
    is_saving = bool(job.latest.order("checkpoint"))
    return _Context(job.may_requeue, is_saving, bool(job.spec.after_save), command)


def _verdict(context: _Context, end: Exit) -> Verdict:
    for holds, verdict in VERDICTS:
        if holds(context, end):
            return verdict
    raise AssertionError("the last row always holds")

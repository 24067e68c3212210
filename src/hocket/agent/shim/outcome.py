"""How a task has ended, as its shim records it. The agent reads that as a `model.messages.Exit`.

An exit code of 0 does not prove that a job is done: many leave with it when they are interrupted.
So the record also has every fact that may have made the job leave, and the scheduler's `verdicts`
say what they mean. They are taken once, when the job's work ends or is told to. What happens later,
while its leftovers are cleared away, changes none of them.
"""

import signal
from typing import NotRequired, TypedDict

SO_FAR = "so_far"  # the key of a line of the record that stands only if the shim then dies


class Saved(TypedDict, total=False):
    """How a save went. `model.messages.Exit` describes the fields, here and below."""

    save: str
    saved_anyway: bool
    checkpoint_changed: bool
    may_be_partial: bool
    fault: str
    traps: str
    output: str
    ran_s: float


class Circumstances(TypedDict, total=False):
    cut_short: str
    lost_peer: int
    ended_by: int
    left_steps: bool
    requeue: bool
    signalled: str


class LostOutput(TypedDict, total=False):
    lost_output: str
    short_log: bool


class Witnessed(TypedDict, total=False):
    gaps: list[tuple[int, float, float]]
    pause: tuple[None, float, float]
    last_seen: list[tuple[int, float]]
    began_s: float


class ExitRecord(Saved, Circumstances, LostOutput, Witnessed):
    cause: str
    code: int | None
    detail: str
    rank: NotRequired[int]
    warning: NotRequired[str]
    worker_signalled: NotRequired[bool]
    failed_s: NotRequired[float]
    also_failed: NotRequired[list[int]]
    quiet_s: NotRequired[float]
    out_of_memory_gib: NotRequired[float]


SUCCESS = ExitRecord(cause="exited", code=0, detail="")
SHUT_DOWN = ExitRecord(cause="lost", code=None, detail="its shim got SIGTERM, as in a shutdown")


def exit_record(
    failure: ExitRecord | None,
    limit: ExitRecord | None,
    is_shut_down: bool,
    saved: Saved,
    circumstances: Circumstances,
) -> ExitRecord:
    """`limit` is given if a job that may save has reached its time limit. The first row applies."""
    is_save_cut_short = is_shut_down and saved.get("save") in ("failed", "too_late")
    rows = [
        limit if saved and not is_save_cut_short else None,  # it was signalled
        SHUT_DOWN if is_shut_down else None,
        limit if failure or "cut_short" in circumstances else None,  # or else it finished after all
        failure,
    ]
    return {**next(filter(None, rows), SUCCESS), **saved, **circumstances}


def describe_exit(who: str, code: int) -> ExitRecord:
    if code > 0:
        return ExitRecord(cause="exited", code=code, detail=f"{who} exited with {code}")
    detail = f"{who} ended by signal {-code} ({signal.strsignal(-code)})"
    return ExitRecord(cause="exited", code=128 - code, detail=detail)

"""How a task has ended, as its shim records it. The agent reads that as a `model.messages.Exit`."""

import signal
from typing import NotRequired, TypedDict


class Saved(TypedDict, total=False):
    """How a save went. `model.messages.Exit` describes the fields."""

    save: str
    checkpoint_changed: bool
    fault: str
    output: str


class Blame(TypedDict, total=False):
    rank: int
    failed_s: float


class ExitRecord(Saved, Blame):
    cause: str
    code: int | None
    detail: str
    out_of_memory_gib: NotRequired[float]
    requeue: NotRequired[bool]


SUCCESS = ExitRecord(cause="exited", code=0, detail="")
SHUT_DOWN = ExitRecord(cause="lost", code=None, detail="its shim got SIGTERM, as in a shutdown")


def describe_exit(who: str, code: int) -> ExitRecord:
    if code > 0:
        return ExitRecord(cause="exited", code=code, detail=f"{who} exited with {code}")
    detail = f"{who} ended by signal {-code} ({signal.strsignal(-code)})"
    return ExitRecord(cause="exited", code=128 - code, detail=detail)

"""P13: only a stoppable job is stopped, and that costs it no work that it could have saved."""

from collections.abc import Iterator

from tests.faults.checkers.jobs import DESTROYING
from tests.faults.history import History, Process
from tests.faults.records import SAVE_LIMIT_S


def stops_lose_nothing(history: History) -> Iterator[str]:
    for key, made in history.acknowledged.items():
        views = [call.seen for call in history.calls_of[key] if call.seen]
        succeeded = {seen.attempt for seen in views if seen.state == "succeeded"}
        failed = {seen.attempt for seen in views if seen.state == "failed"}
        for attempt in {p.started.attempt for p in history.processes_of[key]} | failed:
            if (made.job, attempt) not in history.told_to_save:
                continue
            if not (made.order and made.order.stoppable):
                yield f"job {made.job} was told to save, though it is not stoppable"
            elif attempt in failed:
                yield f"job {made.job} was told to save, and is said to have failed"
        for process in history.processes_of[key]:
            if process.signalled_s is None:
                continue
            if process.started.attempt in succeeded:
                yield f"{process} was told to save, and is said to have succeeded"
            deaf = made.order and made.order.deaf
            if not (process.exited or deaf or _had_cause_to_die(history, process)):
                yield f"{process} was killed while it saved"


def _had_cause_to_die(history: History, process: Process) -> bool:
    """A cancellation, or the loss of one of its servers, leaves a job only its grace."""
    started = process.started
    by_s = (process.signalled_s or 0.0) + SAVE_LIMIT_S
    if any(c.verb == "cancel" and c.sent_s < by_s for c in history.calls_of[started.key]):
        return True
    return bool(history.struck(started.servers, started.at_s, by_s, DESTROYING | {"pause job"}))

"""A training is ended at its time limit: no sooner, and not much later.

No schedule stops a training that has a limit, so each attempt has the whole of it.
"""

import math
from collections.abc import Iterator

from tests.faults.checkers.deadlines import LATE_LIMIT_S
from tests.faults.history import History
from tests.faults.records import SAVE_LIMIT_S, TRAINING_GRACE_S


def limits_are_kept(history: History) -> Iterator[str]:
    for key, order, training in history.trainings():
        if training.limit_s is None:
            continue
        time_to_leave_s = TRAINING_GRACE_S + SAVE_LIMIT_S * 1.25 * order.stoppable  # with the hold
        for process in history.processes_of[key]:
            lived_s = process.last_sign_s - process.started.at_s
            if lived_s > training.limit_s + time_to_leave_s + LATE_LIMIT_S:
                yield f"{process} lived for {lived_s:.1f} s, with a limit of {training.limit_s:g} s"
        end = history.end_of(key)
        is_blamed = end and end.state == "failed" and "time limit" in end.reason
        if end and is_blamed and not reached_its_limit(history, key, end.attempt):
            yield f"job {history.acknowledged[key].job} failed for a limit that it had not reached"


def reached_its_limit(history: History, key: str, attempt: int) -> bool:
    """Whether a training's attempt lasted that long, from when an agent first heard of it."""
    order = history.orders.get(key)
    if not (order and order.training and order.training.limit_s and key in history.acknowledged):
        return False
    heard_s = history.first_ordered_s.get((history.acknowledged[key].job, attempt), math.inf)
    gang = history.gang(key, attempt)
    if len(gang) < order.servers or any(process.finished_s for process in gang):
        until_s = history.over_s(key, attempt)  # its script was at work, and not its trainers
    else:
        until_s = max(process.last_sign_s for process in gang)
    return until_s >= heard_s + order.training.limit_s


def was_sent_back(history: History, key: str, attempt: int) -> bool:
    """A training's attempt uses no restart if it was requeued, by its user or at its limit."""
    order = history.orders.get(key)
    if not (order and order.training):
        return False
    if order.training.requeues and reached_its_limit(history, key, attempt):
        return True
    from_s = min((p.started.at_s for p in history.gang(key, attempt)), default=math.inf)
    asked = (c for c in history.calls_of[key] if c.verb == "requeue" and c.outcome != "refused")
    return any(from_s < c.answered_s and c.sent_s < history.over_s(key, attempt) for c in asked)

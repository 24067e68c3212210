"""Only a borrower is evicted, and its owner gets its slots in time.

P2 and P3 judge whether an evicted attempt overlaps its successor or the owner, and `quotas` whether
a quota or a limit on borrowing is passed.
"""

import math
from collections.abc import Iterator
from typing import get_args

from tests.faults.checkers.deadlines import EVICTING_S
from tests.faults.history import History, Process
from tests.faults.records import SAVE_LIMIT_S, FaultKind, Order

WARNED = 143  # the exit code of a process that got its warning, and is not stoppable


def only_borrowers_are_evicted(history: History) -> Iterator[str]:
    for process in history.processes:
        order = history.orders.get(process.started.key)
        is_warned = process.exited and process.exited.code == WARNED
        if order and is_warned and not (order.borrow or _had_cause_to_end(history, order, process)):
            yield f"{process} was ended, though it does not borrow"
    for window in history.windows("eviction"):
        for key, made in history.acknowledged.items():
            if window.began_s < made.sent_s < window.ended_s and made.order and made.order.exclude:
                starts_s = (process.started.at_s for process in history.processes_of[key])
                waited_s = min(starts_s, default=math.inf) - made.answered_s
                if waited_s > SAVE_LIMIT_S + EVICTING_S:
                    yield f"job {made.job} waited {waited_s:.1f} s for borrowers to leave"


def _had_cause_to_end(history: History, order: Order, process: Process) -> bool:
    """It was cancelled, its order allows an end, a peer failed, or a fault met its servers."""
    started = process.started
    calls, end = history.calls_of[started.key], history.end_of(started.key)
    if any(call.verb == "cancel" for call in calls) or not end or end.state == "cancelled":
        return True
    gang, servers = history.gang(started.key, started.attempt), set(started.servers)
    for part, job, attempt in history.beside(started.key, started.attempt):
        if part in history.sharing_its_fate(started.key):
            gang += history.gang(part, attempt)
            servers |= history.ordered_to[job, attempt]
    has_failed = any(each.exited and each.exited.code not in (0, WARNED) for each in gang)
    from_s, to_s = min(call.sent_s for call in calls), process.last_sign_s
    is_fenced = any(it.server in servers and it.at_s < to_s for it in history.fences)
    is_restored = any(it.detail == "a restore" and from_s < it.began_s for it in history.faults)
    is_struck = history.struck(servers, from_s, to_s, get_args(FaultKind))
    may_end = order.training or order.restart_if_hung
    return bool(may_end or has_failed or is_fenced or is_restored or is_struck)

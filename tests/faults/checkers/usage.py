"""Usage is true: each job's charge fits the outside records, and the books are the sum of those."""

import math
from collections.abc import Iterator
from itertools import pairwise

from hocket.model.api import FINISHED
from hocket.scheduler.timeouts import CLOCKS_KEPT_S
from tests.faults.history import History, Process, grouped
from tests.faults.records import SLOTS, Charged, FaultKind

DECAY = 1e-4  # what a half-life of a year takes in an hour
ROUNDING_S = 0.1
AGE_ROUNDING_S = 1.0  # an agent rounds its tasks' ages up, and only true dates undo that
LOG_LAG_S = 1.0  # with no fault: between two entries, or from an entry's time until its commit
DATING_S = 0.25  # a busy leader reads an entry's date and its uptime so far apart
# The last two do so by a fence.
_MAY_LOSE_A_TASK: list[FaultKind] = ["kill", "power cut", "shutdown", "pause", "partition"]


def usage_is_charged_once(history: History) -> Iterator[str]:
    """No failover or outage switches fair share off, forgets usage or charges it twice."""
    books = grouped(history.charges, lambda charge: (charge.tenant, charge.of_cores))
    for (tenant, _), charges in books.items():
        if not all(charge.on for charge in charges):
            yield "fair share was shown as off"
        for old, new in pairwise(charges):
            if new.accelerator_s < old.accelerator_s * (1 - DECAY) - ROUNDING_S:
                yield f"{tenant}'s usage fell by {old.accelerator_s - new.accelerator_s:.1f} s"
        if any(ending.ended_s < charges[-1].sent_s for ending in history.windows("ending")):
            yield from _wrong_sums(history, charges[-1])
    for key, order in history.orders.items() if books else ():
        if (end := history.end_of(key)) and not (order.elements or order.cores):
            least_s, most_s = _least_s(history, key), _most_s(history, key)
            yield from _wrong_charge(f"{key} was charged", end.accelerator_s, least_s, most_s)


def _wrong_sums(history: History, last: Charged) -> Iterator[str]:
    """No answer shows a CPU job's own charge, so their sum has only bounds."""
    keys = [
        key
        for key, order in history.orders.items()
        if order.tenant == last.tenant and not order.elements and bool(order.cores) == last.of_cores
    ]
    if last.of_cores:
        least_s = sum(_least_s(history, key) for key in keys)
        most_s = sum(_most_s(history, key) for key in keys)
    else:
        least_s = most_s = sum(end.accelerator_s for end in map(history.end_of, keys) if end)
    if last.held:
        yield f"{last.tenant} is still charged for {last.held} accelerators at the end"
    yield from _wrong_charge(f"{last.tenant} was charged", last.accelerator_s, least_s, most_s)
    if not agrees_with_usage(last):
        figures = f"{last.usage_s:.1f} s in `usage`, and {last.accelerator_s:.1f} s in `shares`"
        yield f"{last.tenant} has {figures}"


def agrees_with_usage(charge: Charged) -> bool:
    return _is_within(charge.accelerator_s, charge.usage_s, charge.usage_s)


def _is_within(charged_s: float, least_s: float, most_s: float) -> bool:
    return least_s * (1 - DECAY) - ROUNDING_S <= charged_s <= most_s + ROUNDING_S


def _wrong_charge(words: str, charged_s: float, least_s: float, most_s: float) -> Iterator[str]:
    if not _is_within(charged_s, least_s, most_s):
        yield f"{words} {charged_s:.1f} s for a use of {least_s:.1f} to {most_s:.1f} s"


def _life_s(history: History, key: str) -> tuple[float, float]:
    """From when it was first sent until it was first shown as ended."""
    calls = history.calls_of[key]
    ends_s = (call.answered_s for call in calls if call.seen and call.seen.state in FINISHED)
    return min(call.sent_s for call in calls), min(ends_s, default=math.inf)


def _has_true_dates(history: History, key: str) -> bool:
    from_s, to_s = _life_s(history, key)
    steps = (each for each in history.faults if each.kind == "clock step" and each.replicas)
    return not any(each.began_s < to_s and each.ended_s + CLOCKS_KEPT_S > from_s for each in steps)


def _is_calm(history: History, from_s: float, to_s: float) -> bool:
    outages = (f for f in history.faults if f.replicas or (f.kind == "partition" and not f.servers))
    return not any(each.began_s < to_s and each.ended_s > from_s for each in outages)


def _least_s(history: History, key: str) -> float:
    """Its processes' lives.

    An outage of the scheduler is charged on an agent's word, as far as the dates agree. So it may
    be left out if that word or a clock failed.
    """
    (_, heard_s), has_true_dates = _life_s(history, key), _has_true_dates(history, key)

    def is_counted(process: Process) -> bool:
        from_s, to_s = process.started.at_s, process.last_sign_s + LOG_LAG_S
        is_untold = history.struck([process.started.server], from_s, heard_s, _MAY_LOSE_A_TASK)
        return _is_calm(history, from_s, to_s) or (has_true_dates and not is_untold)

    return sum(
        (history.orders[key].cores or len(it.started.slots)) * (it.last_sign_s - it.started.at_s)
        for it in filter(is_counted, history.processes_of[key])
    )


def _most_s(history: History, key: str) -> float:
    """From when it was last seen to wait until it was seen to have ended, or less by its dates."""
    order, calls, end = history.orders[key], history.calls_of[key], history.end_of(key)
    if not (attempts := max((call.seen.attempt for call in calls if call.seen), default=0)):
        return 0.0
    sent_s, to_s = _life_s(history, key)
    waits = ((c.sent_s - LOG_LAG_S, c.sent_s) for c in calls if c.seen and not c.seen.attempt)
    held_s = to_s - max([sent_s, *(wait[0] for wait in waits if _is_calm(history, *wait))])
    if not _has_true_dates(history, key):
        held_s += attempts * AGE_ROUNDING_S
    elif end and end.lasted_s and attempts == 1:
        held_s = min(held_s, end.lasted_s + DATING_S)
    width = order.servers * SLOTS if order.servers > 1 else order.processes
    return (order.servers * order.cores or width) * held_s

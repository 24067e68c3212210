"""P16, and fair share's books."""

import math
from collections.abc import Iterator
from itertools import pairwise

from hocket.model.api import FINISHED
from hocket.model.usage import COUNT_S
from tests.faults.history import History, Process, grouped
from tests.faults.records import CORES, SLOTS

DECAY = 1e-4  # what a half-life of a year takes in an hour
ROUNDING_S = 0.1
_MAY_LOSE_A_TASK = "kill", "power cut", "shutdown", "pause", "partition"  # the last two by a fence


def jobs_keep_to_their_servers(history: History) -> Iterator[str]:
    """P16. A job runs only in its pool, and never on a server that it excludes."""
    pool_of = dict(enumerate(history.setup.pool_of))
    for process in history.processes:
        if order := history.orders.get(process.started.key):
            if pool_of.get(process.started.server) != order.pool:
                yield f"{process} ran outside its pool"
            if process.started.server in order.exclude:
                yield f"{process} ran on a server that it excludes"


def cpu_jobs_keep_to_the_margin(history: History) -> Iterator[str]:
    """P3. They hold no slot, and together no more than an eighth of a server's cores."""

    def cores(process: Process) -> int:
        return order.cores if (order := history.orders.get(process.started.key)) else 0

    for own in grouped(filter(cores, history.processes), lambda it: it.started.server).values():
        for process in own:
            alive = (it for it in own if it.started.at_s <= process.started.at_s <= it.last_sign_s)
            if (held := sum(map(cores, alive))) > CORES // 8:
                yield f"{process} took its server's CPU jobs to {held} cores"
            if process.started.slots:
                yield f"{process} was given a slot"


def sizes_are_of_the_range(history: History) -> Iterator[str]:
    """A job has a size that it asked for, and keeps the first unless it is resizable."""
    for key, order in history.orders.items():
        sizes = sorted({len(process.started.servers) for process in history.processes_of[key]})
        if not all((order.least_servers or order.servers) <= it <= order.servers for it in sizes):
            yield f"{key} ran on {sizes} servers, which it did not ask for"
        elif len(sizes) > 1 and not order.resizable:
            yield f"{key} ran on {sizes} servers, and is not resizable"


def usage_is_charged_once(history: History) -> Iterator[str]:
    """No failover or outage switches fair share off, forgets usage or charges it twice."""
    books = grouped(history.charges, lambda charge: (charge.tenant, charge.of_cores))
    for (tenant, of_cores), charges in books.items():
        if not all(charge.on for charge in charges):
            yield "fair share was shown as off"
        for old, new in pairwise(charges):
            if new.accelerator_s < old.accelerator_s * (1 - DECAY) - ROUNDING_S:
                yield f"{tenant}'s usage fell by {old.accelerator_s - new.accelerator_s:.1f} s"
        last = charges[-1]
        if any(ending.ended_s < last.sent_s for ending in history.windows("ending")):
            least_s, most_s = _bounds_s(history, tenant, of_cores, last.sent_s)
            if last.held:
                yield f"{tenant} is still charged for {last.held} accelerators at the end"
            if not least_s * (1 - DECAY) - ROUNDING_S <= last.accelerator_s <= most_s:
                span = f"{least_s:.0f} to {most_s:.0f}"
                yield f"{tenant} was charged {last.accelerator_s:.0f} s for a use of {span} s"


def _bounds_s(history: History, tenant: str, of_cores: bool, end_s: float) -> tuple[float, float]:
    """At least its processes' lives, and at most its jobs', from their submissions to their ends.

    Usage is brought up to date every few seconds. An outage of the scheduler is charged on an
    agent's word, as far as the dates agree. So it may be left out if that word or a clock failed.
    """
    outages = [f for f in history.faults if f.replicas or (f.kind == "partition" and not f.servers)]

    def is_counted(process: Process, heard_s: float) -> bool:
        from_s, to_s = process.started.at_s, process.last_sign_s
        is_calm = not any(each.began_s < to_s and each.ended_s > from_s for each in outages)
        is_told = not any(
            each.began_s < heard_s and each.ended_s > from_s
            for each in history.faults
            if each.kind == "clock step"
            or (process.started.server in each.servers and each.kind in _MAY_LOSE_A_TASK)
        )
        return (is_calm or is_told) and to_s < end_s - 3 * COUNT_S

    least_s = most_s = 0.0
    for key, order in history.orders.items():
        if order.tenant == tenant and not order.elements and bool(order.cores) == of_cores:
            calls, processes = history.calls_of[key], history.processes_of[key]
            ends_s = [c.answered_s for c in calls if c.seen and c.seen.state in FINISHED]
            for it in processes:
                if is_counted(it, min(ends_s, default=math.inf)):
                    held = order.cores or len(it.started.slots)
                    least_s += held * (it.last_sign_s - it.started.at_s)
            waited_s = [c.sent_s for c in calls if c.seen and not c.seen.attempt]
            from_s = max([min(call.sent_s for call in calls), *waited_s])
            if any(call.seen and call.seen.attempt for call in calls):
                width = order.servers * SLOTS if order.servers > 1 else order.processes
                width = order.servers * order.cores or width
                most_s += width * (min(ends_s, default=math.inf) - from_s)
    return least_s, most_s

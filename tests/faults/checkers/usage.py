"""Usage is true: each job's charge fits the outside records, and the books are the sum of those.

What is booked never falls. The rest is an estimate for running jobs, which may.
A fenced task may be short only while its job says so, and its user pays the rest once its server
is back with its disk.
"""

import math
from collections.abc import Iterator

from hocket.agent.timeouts import CULPRIT_S, FAREWELL_S
from hocket.model.api import FINISHED
from hocket.scheduler.core.attempts.measuring import NOTICED_S
from hocket.scheduler.timeouts import CLOCKS_KEPT_S
from tests.faults.checkers.deadlines import FAILOVER_S, RECOVERY_S
from tests.faults.history import History, Process, grouped
from tests.faults.records import SLOTS, Charged, Fault, FaultKind, Seen

DECAY = 1e-4  # what a half-life of a year takes in an hour
ROUNDING_S = 0.1
PROMISED_S = 1.0  # by so much the charge for a task that was lost may be off
LOG_LAG_S = 1.0  # with no fault, from an entry's time until its commit
TIDYING_S = CULPRIT_S + FAREWELL_S  # a shim's own waits, once its job's processes have exited
BELIEVED_S = 2 * NOTICED_S + FAILOVER_S  # a reading may be so old, if an election comes between

_ENDS_A_SHIM: list[FaultKind] = ["power cut", "shutdown", "kill job"]
_AGES_A_RECORD: list[FaultKind] = ["old disk", "full disk", "read-only disk", "hung disk"]
_STOPS_A_RECORD: list[FaultKind] = ["empty disk", "damaged disk", "kill job", "pause job"]


def usage_is_charged_once(history: History) -> Iterator[str]:
    """No failover or outage switches fair share off, forgets usage or charges it twice."""
    books = grouped(history.charges, lambda charge: (charge.tenant, charge.of_cores))
    for charges in books.values():
        if not all(charge.on for charge in charges):
            yield "fair share was shown as off"
        yield from _falls(charges)
        if any(ending.ended_s < charges[-1].sent_s for ending in history.windows("ending")):
            yield from _wrong_sums(history, charges[-1])
    for key, order in history.orders.items() if books else ():
        if (end := history.end_of(key)) and not order.elements:
            least_s = _least_s(history, key, math.inf if end.is_measured else -math.inf)
            most_s = _most_s(history, key)
            charged_s = _charge_s(end, bool(order.cores))
            yield from _wrong_charge(f"{key} was charged", charged_s, least_s, most_s)


def _charge_s(end: Seen, of_cores: bool) -> float:
    return end.core_s if of_cores else end.accelerator_s


def _falls(charges: list[Charged]) -> Iterator[str]:
    """Fair share has all that was booked before it last counted, as its figure then shows."""
    counted_s = 0.0
    for earlier, old, new in zip([None, *charges], charges, charges[1:], strict=False):
        if new.booked_s < old.booked_s:
            yield f"{new.tenant}'s booked usage fell by {old.booked_s - new.booked_s:.1f} s"
        if new.usage_s < new.booked_s:
            yield f"{new.tenant} is shown less usage than is booked"
        if earlier and new.accelerator_s != old.accelerator_s:
            counted_s = earlier.booked_s
        if not _is_within(new.accelerator_s, counted_s, math.inf):
            yield f"{new.tenant}'s usage fell {counted_s - new.accelerator_s:.1f} s below its books"


def _wrong_sums(history: History, last: Charged) -> Iterator[str]:
    own = (
        key for key, it in history.orders.items() if it.tenant == last.tenant and not it.elements
    )
    ends = {key: end for key in own if (end := history.end_of(key))}
    sum_s = sum(_charge_s(end, last.of_cores) for end in ends.values()) + last.late_s
    least_s = most_s = 0.0
    for key, end in ends.items():
        if bool(history.orders[key].cores) == last.of_cores and _met_a_fence(history, key):
            charged_s = _charge_s(end, last.of_cores)
            least_s += max(0.0, _least_s(history, key, last.sent_s) - charged_s)
            if not end.is_measured:
                most_s += min(_most_s(history, key) - charged_s, _most_unrecorded_s(history, key))
    yield from _wrong_charge(f"{last.tenant} was later charged", last.late_s, least_s, most_s)
    if last.held:
        yield f"{last.tenant} is still charged for {last.held} accelerators at the end"
    yield from _wrong_charge(f"{last.tenant} was charged", last.accelerator_s, sum_s, sum_s)
    if not agrees_with_usage(last):
        figures = f"{last.usage_s:.1f} s in `usage`, and {last.accelerator_s:.1f} s in `shares`"
        yield f"{last.tenant} has {figures}"
    if last.booked_s != last.usage_s:
        yield f"{last.tenant} has {last.usage_s - last.booked_s:.1f} s that were never booked"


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


def _fences_s(history: History, server: int, from_s: float, to_s: float) -> list[float]:
    fences = *history.fences, *history.power_offs
    return [it.at_s for it in fences if it.server == server and from_s <= it.at_s <= to_s]


def _was_fenced(history: History, server: int, from_s: float, to_s: float) -> bool:
    return bool(_fences_s(history, server, from_s, to_s))


def _back_s(history: History, server: int, after_s: float) -> float:
    """When it was next given a job, so that its new agent had told all that it knew."""
    later = (it for it in history.verdicts_on[server] if it.verdict == "accept")
    firsts_s = history.first_ordered_s
    news = (it for it in later for one in it.launches if firsts_s[one.job, one.attempt] > after_s)
    return min((it.at_s for it in news), default=math.inf)


def _met_a_fence(history: History, key: str) -> bool:
    servers = {process.started.server for process in history.processes_of[key]}
    servers.update(*(call.seen.servers for call in history.calls_of[key] if call.seen))
    return any(_was_fenced(history, server, *_life_s(history, key)) for server in servers)


def _met_a_restart(history: History, from_s: float, to_s: float) -> bool:
    """Whether a replica may have started in that time. Any fault of its disk comes with a start."""
    lived_through = "clock step", "pause", "stutter", "partition"
    faults = (it for it in history.faults if it.replicas and it.kind not in lived_through)
    return any(it.began_s < to_s and it.ended_s + CLOCKS_KEPT_S > from_s for it in faults)


def _least_s(history: History, key: str, back_by_s: float) -> float:
    """Its processes' lives, with the records of the fenced servers that were back by then."""
    return sum(_recorded_s(history, it, back_by_s) for it in history.processes_of[key])


def _recorded_s(history: History, process: Process, back_by_s: float) -> float:
    size = history.orders[process.started.key].cores or len(process.started.slots)
    return size * max(0.0, _recorded_until_s(history, process, back_by_s) - process.started.at_s)


def _most_unrecorded_s(history: History, key: str) -> float:
    """What its fenced tasks can have used, beyond what is charged with no record."""
    order, total_s = history.orders[key], 0.0
    size = order.cores or (SLOTS if order.servers > 1 else order.processes)
    for (job, attempt), servers in history.ordered_to.items():
        if history.key_of.get(job) != key:
            continue
        from_s = history.first_ordered_s[job, attempt] - history.setup.slack_s
        for server in servers:
            if fences_s := _fences_s(history, server, from_s, history.over_s(key, attempt)):
                there = (it for it in history.gang(key, attempt) if it.started.server == server)
                paid_s = sum(_recorded_s(history, it, -math.inf) for it in there)
                total_s += size * (max(fences_s) + history.setup.slack_s - from_s) - paid_s
    return total_s


def _recorded_until_s(history: History, process: Process, back_by_s: float) -> float:
    started, last_s = process.started, process.last_sign_s
    over_s = history.over_s(started.key, started.attempt)
    fences_s = _fences_s(history, started.server, started.at_s, over_s)
    is_unrecorded = bool(fences_s)
    if fences_s and (back_s := _back_s(history, started.server, max(fences_s))) <= back_by_s:
        is_unrecorded, last_s, over_s = False, min(last_s, *fences_s), max(over_s, back_s)

    def met(kinds: list[FaultKind]) -> bool:
        return bool(history.struck([started.server], started.at_s, over_s, kinds))

    if not (fences_s or met(_ENDS_A_SHIM)):
        return last_s
    if aging := history.struck([started.server], started.at_s, over_s, _AGES_A_RECORD):
        kept_s = min(started.at_s if it.kind == "old disk" else it.began_s for it in aging)
        heard_s = min([last_s, *(it.began_s for it in _last_faults(history, process))])
        last_s = min(last_s, max(kept_s, heard_s - BELIEVED_S))
    if aging or is_unrecorded or met(_STOPS_A_RECORD):
        last_s = min(last_s, _unheard_from_s(history, process))
    return last_s - PROMISED_S


def _last_faults(history: History, process: Process) -> Iterator[Fault]:
    """Those that may have kept its server from the log, back from its death to the last calm."""
    started, from_s = process.started, process.last_sign_s
    for fault in sorted(history.faults, key=lambda fault: -fault.ended_s):
        is_near = fault.ended_s >= max(started.at_s, from_s - RECOVERY_S)
        if is_near and (started.server in fault.servers or not fault.servers):
            from_s = min(from_s, fault.began_s)
            yield fault


def _unheard_from_s(history: History, process: Process) -> float:
    """When its server may last have been heard. An outage proves nothing."""
    return min((it.began_s for it in _last_faults(history, process)), default=math.inf)


def _most_s(history: History, key: str) -> float:
    """By its client's answers, by its attempts' own records, and by its dates."""
    order, calls, end = history.orders[key], history.calls_of[key], history.end_of(key)
    if not (attempts := max((call.seen.attempt for call in calls if call.seen), default=0)):
        return 0.0
    (sent_s, to_s), job = _life_s(history, key), next(call.job for call in calls if call.job)
    tried = {number: it for (name, number), it in history.ordered_to.items() if name == job}
    servers = set().union(*tried.values(), *(call.seen.servers for call in calls if call.seen))
    may_be_lost = bool(history.struck(servers, sent_s, to_s, _ENDS_A_SHIM)) or any(
        _was_fenced(history, server, sent_s, to_s) for server in servers
    )
    if may_be_lost and not _has_true_dates(history, key) and _met_a_restart(history, sent_s, to_s):
        held_s = math.inf  # with no record, only the dates can measure that outage
    elif may_be_lost:
        held_s = to_s - _last_wait_s(history, key, LOG_LAG_S)  # it may count from its placement
    else:
        held_s = to_s - _last_wait_s(history, key, 0.0)
        if len(tried) == attempts:  # or else an audit file has been lost
            held_s = min(held_s, sum(_held_s(history, key, job, number) for number in tried))
    if end and end.lasted_s is not None and attempts == 1 and _has_true_dates(history, key):
        held_s = min(held_s, end.lasted_s)
    width = order.servers * SLOTS if order.servers > 1 else order.processes
    return (order.servers * order.cores or width) * held_s


def _last_wait_s(history: History, key: str, lag_s: float) -> float:
    """When it was last known to wait. In an outage, a placement's time may be far older."""
    outages = [f for f in history.faults if f.replicas or (f.kind == "partition" and not f.servers)]
    calls = history.calls_of[key]
    waits_s = (
        call.sent_s - lag_s
        for call in calls
        if call.seen and not call.seen.attempt
        if not (lag_s and any(f.began_s < call.sent_s < f.ended_s + lag_s for f in outages))
    )
    return max([min(call.sent_s for call in calls), *waits_s])


def _held_s(history: History, key: str, job: str, attempt: int) -> float:
    """From an agent's first order until its processes had exited, or else until it was over."""
    gang, until_s = history.gang(key, attempt), history.over_s(key, attempt)
    from_s = history.first_ordered_s[job, attempt] - history.setup.slack_s
    servers = {process.started.server for process in gang}
    is_struck = any(
        it.began_s <= until_s and it.ended_s >= from_s and servers.intersection(it.servers)
        for it in history.faults
    )
    has_left_nothing = all(it.exited for it in gang) and not history.orders[key].orphan
    if servers == history.ordered_to[job, attempt] and has_left_nothing and not is_struck:
        until_s = min(until_s, max(process.last_sign_s for process in gang) + TIDYING_S)
    return until_s - from_s

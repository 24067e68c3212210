"""P15: a job waits for its holds, its dependencies and its array's limit, and for nothing else."""

import math
from collections import Counter
from collections.abc import Iterator

from hocket.model.api import FINISHED, JobState
from tests.faults.history import History, Process
from tests.faults.records import Call, DependencyKind, Order, Seen, Verb


def waits_are_kept(history: History) -> Iterator[str]:
    for key, order in history.orders.items():
        complaints = {
            *_dependencies(history, key, order),
            *_starts_while_held(history, key, order),
            *_shown_holds(history, key, order),
            *_updates(history, key, order),
            *(_array(history, key, order) if order.elements else ()),
        }
        job = next((call.job for call in history.calls_of[key] if call.job), key)
        yield from (f"job {job} {complaint}" for complaint in sorted(complaints))


def is_doomed(history: History, key: str, by_s: float = math.inf) -> bool:
    """A job that it depends on had ended by then, and not as it asked."""
    return any(
        _is_unmet(kind, history.end_of(other)) and _unfinished_until_s(history, other) < by_s
        for kind, other in _parents(history, history.orders.get(key, Order()))
    )


def _parents(history: History, order: Order) -> list[tuple[DependencyKind, str]]:
    return [(kind, history.key_of[job]) for kind, job in order.after]


def _is_unmet(kind: DependencyKind, end: Seen | None) -> bool:
    return bool(end) and kind == ("afternotok" if end and end.state == "succeeded" else "afterok")


def _processes(history: History, key: str) -> list[Process]:
    return [process for each in history.elements(key) for process in history.processes_of[each]]


def _unfinished_until_s(history: History, key: str) -> float:
    shown_s = [c.sent_s for c in history.calls_of[key] if c.seen and c.seen.state not in FINISHED]
    return max([*shown_s, *(p.last_sign_s for p in _processes(history, key))], default=-math.inf)


def _dependencies(history: History, key: str, order: Order) -> Iterator[str]:
    for process in history.processes_of[key]:
        for (kind, other), (_, job) in zip(_parents(history, order), order.after, strict=True):
            if process.started.at_s < _unfinished_until_s(history, other):
                yield f"started before job {job} had ended"
            if _is_unmet(kind, history.end_of(other)):
                yield f"started, though {kind}:{job} was not met"


def _tried(history: History, key: str, verb: Verb) -> list[Call]:
    return [c for c in history.calls_of[key] if c.verb == verb and c.outcome != "refused"]


def _confirmed_holds(history: History, key: str, order: Order) -> list[Call]:
    """With the submission, if that held it. Such a hold comes before any release."""
    holds = [call for call in _tried(history, key, "hold") if call.outcome == "done"]
    return [Call("submit", key, -math.inf, -math.inf)] * order.hold + holds


def _may_be_released(history: History, hold: Call, by_s: float) -> bool:
    return any(
        release.sent_s < by_s and (release.outcome == "unknown" or release.answered_s > hold.sent_s)
        for release in _tried(history, hold.key, "release")
    )


def _starts_while_held(history: History, key: str, order: Order) -> Iterator[str]:
    """A hold is confirmed only if the job waits. An array's reaches the elements that do."""
    for hold in _confirmed_holds(history, key, order):
        if "_" in key and hold.verb == "submit":
            continue  # that hold is its array's
        for process in _processes(history, key):
            it = process.started
            was_waiting = hold.verb == "submit" or any(
                call.sent_s > hold.answered_s and call.seen and call.seen.attempt < it.attempt
                for call in history.calls_of[it.key]
            )
            if not order.elements:
                was_waiting |= it.at_s > hold.answered_s or not (order.restarts or order.stoppable)
            if was_waiting and not _may_be_released(history, hold, it.at_s):
                yield "started while it was held"


def _may_be_held(history: History, key: str, order: Order, look: Call) -> bool:
    releases = (call for call in _tried(history, key, "release") if call.outcome == "done")
    released_s = max((r.sent_s for r in releases if r.answered_s < look.sent_s), default=-math.inf)
    return any(
        hold.sent_s < look.answered_s
        and (hold.outcome == "unknown" or hold.answered_s >= released_s)
        for hold in (*_confirmed_holds(history, key, order), *_tried(history, key, "hold"))
    )


def _shown_holds(history: History, key: str, order: Order) -> Iterator[str]:
    array, _, index = key.partition("_")
    confirmed = _confirmed_holds(history, key, Order() if index else order)
    kin = {array, *history.elements(key)} - {key}  # an element's array, or an array's elements
    with_kin = (index and order.hold) or any(_tried(history, each, "hold") for each in kin)
    for call in history.calls_of[key]:
        if not (call.verb == "status" and (seen := call.seen)) or seen.cancelled:
            continue
        in_force = (hold for hold in confirmed if hold.answered_s < call.sent_s)
        is_waiting = "queued" not in seen.elements if seen.elements else seen.state == "held"
        is_held = (is_waiting and seen.holds) or seen.state in FINISHED
        if not is_held and any(not _may_be_released(history, h, call.answered_s) for h in in_force):
            yield f"was shown as {seen.state}, with holds {seen.holds}, after a confirmed hold"
        may_be_held = _may_be_held(history, array, order, call)  # an element shows its array's hold
        may_be_held |= bool(index) and _may_be_held(history, key, Order(), call)
        is_explained = may_be_held or (not seen.holds and (order.after or with_kin))
        is_restored = "restore" in seen.holds and _has_gone_back(history)
        if seen.state == "held" and not (is_explained or is_restored):
            yield f"was shown as held, though nothing held it: {seen.reason}"


def _has_gone_back(history: History) -> bool:
    is_restored = any(fault.detail == "a restore" for fault in history.faults)
    return is_restored or bool(history.windows("forgettable"))


def _updates(history: History, key: str, order: Order) -> Iterator[str]:
    """The load gives only more time, once, to a job that would run into the limit that it has."""
    if order.time_limit_s is None:
        return
    updates, end = _tried(history, key, "update"), history.end_of(key)
    done = [update for update in updates if update.outcome == "done"]
    for call in history.calls_of[key]:
        if call.verb == "status" and call.seen:
            limits = {one.time_limit_s for one in updates if one.sent_s < call.answered_s}
            if not any(one.answered_s < call.sent_s for one in done):
                limits.add(order.time_limit_s)
            if call.seen.time_limit_s not in limits:
                yield f"was shown with a limit of {call.seen.time_limit_s} s, and not of {limits}"
    if end and done and end.state == "failed" and "time limit" in end.reason:
        yield "ran with its old time limit after a confirmed update"
    if end and not updates and end.state == "succeeded":
        yield "ran beyond its time limit, though no update of that had taken effect"


def _array(history: History, key: str, order: Order) -> Iterator[str]:
    processes, views = _processes(history, key), history.calls_of[key]
    for process in processes if order.at_once else ():
        at_s = process.started.at_s
        alive = {p.started.key for p in processes if p.started.at_s <= at_s <= p.last_sign_s}
        if len(alive) > order.at_once:
            yield f"ran {len(alive)} elements at once, over its limit of {order.at_once}"
    ends = [history.end_of(element) for element in history.elements(key)]
    states = Counter(end.state for end in ends if end)
    busy_s = max(_unfinished_until_s(history, element) for element in history.elements(key))
    for call in views:
        if (seen := call.seen) is None:
            continue
        if sum((seen.elements or {}).values()) != order.elements:
            yield f"has {order.elements} elements, and showed {seen.elements}"
        if seen.state in FINISHED and call.answered_s < busy_s:
            yield f"was shown as {seen.state} before its last element had ended"
        due = _end_of_array(history, key, seen, states), states
        if seen.state in FINISHED and all(ends) and (seen.state, seen.elements) != due:
            yield f"ended as {seen.state} with {seen.elements}, and its elements as {states}"


def _end_of_array(history: History, key: str, seen: Seen, states: Counter[JobState]) -> str:
    if seen.cancelled or is_doomed(history, key):  # P9 judges whether that was asked for
        return "cancelled"
    return next((state for state in ("failed", "cancelled") if states[state]), "succeeded")

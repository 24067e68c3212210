"""P8 to P10: what clients are told is true, and stays true.

A job only moves forward, through attempts and the states of each. So its calls are linearizable
if no answer shows less than one that came back before it was asked, and none shows what had not
yet been asked for. The log's position, which views of the cluster show, orders all jobs at once.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

from hocket.model.api import FINISHED
from tests.faults.checkers.deadlines import LATE_ANSWER_S
from tests.faults.checkers.plans import accepts_on
from tests.faults.checkers.waits import is_doomed
from tests.faults.history import History, grouped
from tests.faults.records import Call

_STAGES = ("starting", "running", "stopping", "queued")  # of one attempt; then finished


def refused_never_runs(history: History) -> Iterator[str]:
    """P8. Every call ends in time, and a job whose every submission was refused does not exist."""
    for call in history.calls:
        if (took_s := call.answered_s - call.sent_s) > call.within_s + LATE_ANSWER_S:
            yield f"a {call.verb} that was given {call.within_s:g} s took {took_s:.1f} s"
        if call.order and call.order.changed and call.outcome == "done":
            yield f"the key {call.key} was acknowledged for a second, different job"
    for key, calls in history.calls_of.items():
        outcomes = {call.outcome for call in calls if call.verb == "submit"}
        if outcomes == {"refused"} and (history.processes_of[key] or any(c.seen for c in calls)):
            yield f"the key {key} was refused, and yet made a job"
    for process in history.processes:
        if process.started.changed:
            yield f"{process} ran a command that was sent under a used key"


def linearizable(history: History) -> Iterator[str]:
    """P9. Submit, cancel and status agree with one order of events, and with the processes."""
    for earlier, later in _going_back(_cluster_views(history), lambda call: call.position):
        yield f"replica {later.replica} showed position {later.position} after {earlier.position}"
    for job, calls in grouped((c for c in history.calls if c.job), lambda c: c.job).items():
        if len(keys := {call.key for call in calls}) > 1:
            yield f"job {job} stands for each of the keys {sorted(keys)}"
    for key, calls in history.calls_of.items():
        if answered := [call for call in calls if call.job and call.outcome == "done"]:
            for complaint in (*_disorder(calls, answered), *_untruths(history, key, answered)):
                yield f"job {answered[0].job} {complaint}"


def _disorder(calls: list[Call], answered: list[Call]) -> Iterator[str]:
    first = answered[0]
    if len(jobs := {call.job for call in answered}) > 1:
        yield f"has a key that made jobs {sorted(jobs)}"
    made = [call for call in answered if call.verb == "submit" and not call.duplicate]
    if len(made) > 1 or (made and made[0].sent_s > first.answered_s):
        yield "was made anew when it already existed"
    if any(call.code == "not_found" and call.sent_s > first.answered_s for call in calls):
        yield "was not found after it had been shown"
    views = [call for call in answered if call.seen]
    versions = [call for call in views if call.seen and call.seen.version is not None]
    for earlier, later in (
        *_going_back(views, _progress),
        *_going_back(views, lambda call: call.seen and call.seen.cancelled),
        *_going_back(versions, lambda call: call.seen and call.seen.version),
    ):
        yield f"was shown as {later.seen} after {earlier.seen}"
    if len(ends := {c.seen.state for c in views if c.seen and c.seen.state in FINISHED}) > 1:
        yield f"ended as each of {sorted(ends)}"


def _untruths(history: History, key: str, answered: list[Call]) -> Iterator[str]:
    cancels = [c for c in history.calls_of[key] if c.verb == "cancel" and c.outcome != "refused"]
    processes = history.processes_of[key]
    for call in answered:
        if (seen := call.seen) is None:
            continue
        if call.verb == "cancel" and not (seen.cancelled or seen.state in FINISHED):
            yield f"was {seen.state} and not cancelled in the answer to its cancellation"
        is_asked = any(cancel.sent_s < call.answered_s for cancel in cancels)
        if seen.cancelled and not (is_asked or is_doomed(history, key, call.answered_s)):
            yield "was shown as cancelled before anyone had asked"
        if seen.cancelled and any(p.started.attempt > seen.attempt for p in processes):
            yield "began a new attempt after it was cancelled"
        after_s = call.answered_s + history.setup.slack_s
        if seen.state in FINISHED and any(p.last_sign_s > after_s for p in processes):
            yield f"was shown as {seen.state} while a process of it still ran"
            return


def _progress(call: Call) -> tuple[int, int]:
    assert call.seen
    state = call.seen.state
    if state == "held" or (call.seen.elements and state not in FINISHED):
        state = "queued"  # P15 judges when a job may be held, and what an array shows
    return call.seen.attempt, len(_STAGES) if state in FINISHED else _STAGES.index(state)


def _going_back(calls: Sequence[Call], level: Callable[[Call], Any]) -> Iterator[tuple[Call, Call]]:
    """Pairs whose second was sent after the first came back, and shows less. Takes them sorted."""
    answered_s = [call.answered_s for call in calls]
    highest: list[Call] = list(accumulate(calls, partial(max, key=level)))
    for call in calls:
        before = bisect_left(answered_s, call.sent_s)
        if before and level(call) < level(highest[before - 1]):
            yield highest[before - 1], call


def _cluster_views(history: History) -> list[Call]:
    return [call for call in history.calls if call.verb == "cluster" and call.outcome == "done"]


def caught_up_first(history: History) -> Iterator[str]:
    """P10. A node that has lost its memory neither votes, answers nor obeys until it catches up.

    The other checkers judge the same records, old and empty disks included.
    """
    for window in history.windows("no quorum"):
        for call in history.calls:
            inside = window.began_s < call.sent_s and call.answered_s < window.ended_s
            if inside and (call.outcome == "done" or call.code == "not_found"):
                yield f"a {call.verb} was answered while no intact majority could meet"
    forgetful = [fault for fault in history.faults if fault.kind in ("old disk", "empty disk")]
    for earlier, later in _going_back(_cluster_views(history), lambda call: call.position):
        if any(earlier.answered_s < f.ended_s and f.began_s < later.answered_s for f in forgetful):
            yield f"after a disk was lost, replica {later.replica} answered from before it"
    for server in list(history.verdicts_on):
        accepts = [one for one in accepts_on(history, server) if one.position is not None]
        for old, new in pairwise(accepts):
            if new.incarnation != old.incarnation and (new.position or 0) <= (old.position or 0):
                yield f"a new agent of server {server} obeyed an order from before its start"

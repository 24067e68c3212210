"""What moves an array along: its elements enter the queue, in order, until all have ended.

Only a few are in the queue at a time, since the planner looks no further among jobs that are alike.
The next enters as one is placed, and takes the array's place in the queue, just as if all had been
there from the start. That is fair only if it waited behind its like, so each priority has its own
few. And an element that had to wait for the array's limit is queued as of now.

An array that takes lent servers back must claim them all within seconds, and each batch needs a
round of the planner. So while its elements hold claims, each batch is twice as large as the last.
"""

from bisect import bisect_left
from collections.abc import Callable
from itertools import chain

from msgspec.structs import replace

from hocket.model import words
from hocket.model.arrays import MOST_ELEMENTS, Indices, element_id
from hocket.scheduler.core.attempts import doubts, holds, late_tickets, lifecycle
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.array_index import turn, waits_for_a_place
from hocket.scheduler.core.state.array_progress import Dropped
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

MOST_QUEUED = 100  # of one array and priority
MOST_ADDED = 700  # to those, one for each element that claims lent slots
STOPPED_A_STEP = 100  # elements of an array that is cancelled


def advance(state: State, array: Job, has_room: Callable[[State, Job], bool]) -> bool:
    """Queues one element, stops some, or ends the array, if it is time to. Says whether it did."""
    if (first := array.progress.stopping_from) is not None:
        _stop_some(state, array, first)
        return True
    index, unmade, limit = state.arrays[array.id], array.progress.unmade, elements.limit_of(array)
    if not (len(index) or unmade.count):
        _end(state, array)
        return True
    waiting = index.ready[:1] + ([turn(array, unmade.first)] if _free_unmade(array) else [])
    if array.state == "held" or not waiting or (limit and state.admitted(array.id) >= limit):
        return False
    minus_priority, next_index = min(waiting)
    if index.queued_at[-minus_priority] >= MOST_QUEUED + min(index.claiming, MOST_ADDED):
        return False
    if next_index in unmade and not has_room(state, array):
        return False
    ahead = len(index) - len(index.ready) + sum(array.progress.ended.values())
    since_s = state.ledger.uptime_s if limit and ahead >= limit else array.queued_uptime_s
    job = elements.find(state, element_id(array.id, next_index))
    job = replace(job, queued_uptime_s=max(since_s, job.queued_uptime_s))
    holds.enqueue(state, job, "release", "is queued")
    return True


def _stop_some(state: State, array: Job, first: int) -> None:
    """By index and in any state, since one that ran at the cancellation may be queued by now."""
    indices = sorted(chain.from_iterable(state.arrays[array.id].by_state.values()))
    some = indices[(place := bisect_left(indices, first)) : place + STOPPED_A_STEP + 1]
    following = some.pop() if len(some) > STOPPED_A_STEP else None
    state.put_job(replace(array, array=replace(array.progress, stopping_from=following)))
    for index in some:
        if not (element := state.jobs[element_id(array.id, index)]).cancelled:
            lifecycle.cancel(state, element, array.reason)
    state.changes.side_effects += len(some)


def backlogs(state: State) -> dict[str, int]:
    """By an array's last queued element, how many more are kept out only by `MOST_QUEUED`."""
    found = {}
    for name, index in state.arrays.items():
        if index.queued_at.total() >= MOST_QUEUED:
            array, latest = state.jobs[name], sorted(index.by_state["queued"], reverse=True)
            queued = (state.jobs[element_id(name, each)] for each in latest)
            room = (elements.limit_of(array) or MOST_ELEMENTS) - state.admitted(name)
            waiting = len(index.ready) + _free_unmade(array)
            found[next(filter(waits_for_a_place, queued)).id] = min(waiting, max(0, room))
    return found


def _free_unmade(array: Job) -> int:
    return 0 if array.progress.doubt else array.progress.unmade.count


def hold_for_restore(state: State, array: Job) -> None:
    """Holds the elements that have no record, since any of them may have run."""
    if (first := elements.first_unmade(array)) and not array.cancelled:
        doubt = doubts.why_held(state, first)
        state.put_job(replace(array, array=replace(array.progress, doubt=doubt)))
        for job_id in sorted(
            job for it in state.orphaned_on(array.id) for job in state.orphans[it]
        ):
            if job_id.startswith(f"{array.id}_"):
                recorded(state, job_id)


def recorded(state: State, job_id: str) -> Job | None:
    """A job that a server tells of. If it is an element that a restore holds, it gets a record."""
    if job_id not in state.jobs and (job := elements.known(state, job_id)) and job.holds:
        return elements.find(state, job_id)
    return state.jobs.get(job_id)


def drop_unmade(state: State, array: Job, reason: str) -> Job:
    """Cancels the elements that have no record, which then never get one."""
    if (unmade := array.progress.unmade).count:
        late_tickets.close_unmade(state, array)
        dropped = Dropped(unmade, state.ledger.at_s, state.ledger.uptime_s, reason, array.terms)
        progress = replace(array.progress, unmade=Indices(), dropped=dropped, doubt="")
        array = replace(array, array=progress.with_ended("cancelled", unmade.count))
    state.follow_up(array)
    return state.put_job(array)


def _end(state: State, array: Job) -> None:
    """An array succeeds only if every element did. Its end has the date of their last."""
    ended, first = array.progress.ended, array.progress.first_failed
    of_all = f"of its {words.count(sum(ended.values()), 'element')}"
    dropped_s = array.progress.dropped.at_s if array.progress.dropped else 0.0
    at_s = min(state.ledger.at_s, max(array.progress.finished_s, dropped_s))
    if array.cancelled or array.unmet:
        lifecycle.finish(state, replace(array, reason=array.unmet or array.reason), "cancel", at_s)
    elif failed := ended.get("failed"):
        reason = f"{failed:,} {of_all} failed, and job {first} was the first"
        lifecycle.finish(state, replace(array, reason=reason), "fail", at_s)
    elif cancelled := ended.get("cancelled"):
        reason = f"{cancelled:,} {of_all} {'was' if cancelled == 1 else 'were'} cancelled"
        lifecycle.finish(state, replace(array, reason=reason), "cancel", at_s)
    else:
        lifecycle.finish(state, replace(array, reason=""), "succeed", at_s)

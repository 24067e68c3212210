"""Finds the parts of a job's set. `model.parts` says how they are numbered."""

import math

from hocket.model.api import JobState
from hocket.model.messages import PlacedPart
from hocket.model.parts import MOST_PARTS
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import Changes, State

LATEST_SCRIPT_S = 60.0  # after a part with the same limit; any later, and one limit was changed


def of(state: State, job: Job) -> list[Job]:
    """Those that the state still has, in order. Any other job is alone."""
    if not (part := job.spec.part):
        return [job]
    return [state.jobs[name] for name in part.jobs(job.id) if name in state.jobs]


def of_the_set(state: State, number: str) -> list[Job]:
    """Likewise by the set's number, even once its first part is in the history. Else empty."""
    if job := state.jobs.get(number):
        return of(state, job) if is_first(job) else []
    for index in range(1, MOST_PARTS) if number.isdecimal() else ():
        job = state.jobs.get(str(int(number) + index))
        if job and job.spec.part and job.spec.part.index == index:
            return of(state, job)
    return []


def unfinished(state: State, job: Job) -> list[Job]:
    return [each for each in of(state, job) if not each.is_finished]


def held_up_by(state: State, job: Job) -> Job | None:
    """A held part without which this queued one cannot start."""
    own = of(state, job) if job.starts_with and job.state == "queued" else ()
    return next((each for each in own if each.holds or each.awaits), None)


def state_with_its_set(state: State, job: Job) -> JobState:
    """A part that waits for others to stop, or for a hold to end, is as far along as they are."""
    own = of(state, job) if job.starts_with and not job.is_placed else ()
    begun = (it for it in own if it.is_placed and not (it.latest.standby or it.cancelled))
    return (next(begun, None) or held_up_by(state, job) or job).state


def script_of(state: State, job: Job) -> Job | None:
    """Of a part that only serves a script's steps, the part that has the script, if it goes on."""
    if not (job.spec.batch and job.spec.part and job.spec.part.index):
        return None
    script = state.jobs.get(job.spec.part.first(job.id))
    return script if script and not (script.is_finished or script.cancelled) else None


def awaits_its_script(state: State, job: Job) -> bool:
    """Whether it has run out of time while its script runs. It ends or returns with that."""
    if job.stop_cause != "time_limit" or job.is_placed or job.is_finished or job.restored:
        return False
    script = script_of(state, job)
    return bool(script and script.is_placed and not script.latest.standby)


def _is_to_end_too(state: State, script: Job) -> bool:
    """Each part counts its limit from its own start, and the script's comes a little later."""
    left_s = script.time_left_s or math.inf
    ends_s = script.latest.begun_uptime_s + left_s
    return script.state == "stopping" or any(
        (it.time_left_s or 0) >= left_s and ends_s <= it.latest.stopped_uptime_s + LATEST_SCRIPT_S
        for it in of(state, script)
        if awaits_its_script(state, it)
    )


def has_a_script(job: Job) -> bool:
    return bool(job.spec.batch) and is_first(job)


def note_move(state: State, job: Job) -> None:
    """A part has got a place, or left it.

    Each launch that may have begun says where the others are. Those jobs are listed, and not their
    servers, so that the many readers of an entry's changes have no work for each of those.
    """
    for other in of(state, job):
        if other.is_placed and not other.latest.standby:
            state.changes.relisted.add(other.id)
            if has_a_script(other):
                state.changes.servers.add(other.placement.servers[0])


def relisted(state: State, changes: Changes) -> list[Job]:
    """The parts whose servers are to be told, for that reason."""
    return [job for name in changes.relisted if (job := state.jobs.get(name)) and job.is_placed]


def for_a_script(state: State, job: Job, node_rank: int) -> tuple[PlacedPart, ...]:
    """`placed`, for a task of the part that has one. Empty if it is to keep its last list.

    A script goes on without a part that leaves its list, so one that is to end is not told.
    """
    if _is_to_end_too(state, job):
        return ()
    return placed(state, job, None if node_rank == 0 else 1)


def placed(state: State, job: Job, most_peers: int | None = 1) -> tuple[PlacedPart, ...]:
    return tuple(
        PlacedPart(
            it.spec.part.index,
            it.spec.name,
            it.id,
            it.key,
            it.attempt,
            it.placement.slots[: len(it.placement.slots) - it.spare_slots],
            it.latest.peers[: 1 if it is job else most_peers],
        )
        for it in of(state, job)
        if it.is_placed and it.spec.part
    )


def is_first(job: Job) -> bool:
    return job.spec.part is not None and job.spec.part.index == 0


def label(job: Job) -> str:
    return job.spec.part.label(job.id) if job.spec.part else job.id

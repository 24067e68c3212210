"""Finds the parts of a job's set. `model.parts` says how they are numbered."""

from hocket.model.messages import PlacedPart
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


def of(state: State, job: Job) -> list[Job]:
    """Those that the state still has, in order. Any other job is alone."""
    if not (part := job.spec.part):
        return [job]
    return [state.jobs[name] for name in part.jobs(job.id) if name in state.jobs]


def unfinished(state: State, job: Job) -> list[Job]:
    return [each for each in of(state, job) if not each.is_finished]


def held_up_by(state: State, job: Job) -> Job | None:
    """A held part without which this queued one cannot start."""
    own = of(state, job) if job.starts_with and job.state == "queued" else ()
    return next((each for each in own if each.holds or each.awaits), None)


def placed(state: State, job: Job, node_rank: int) -> tuple[PlacedPart, ...]:
    """For the launch of this task."""
    most_peers = None if job.spec.batch and is_first(job) and node_rank == 0 else 1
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

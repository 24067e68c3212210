"""Loads a snapshot, or a job of the history, whichever release stored it."""

from hocket.model.formats import STATE, Decoder
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.snapshot import Jobs, Loader, Part

_PART = Decoder[Part](STATE, "the store's snapshot", Part, stored=True)


def snapshot_loader() -> Loader:
    return Loader(_PART)


def finished_job(data: bytes) -> Job:
    """From a part of a snapshot that holds only that job, as the history keeps it."""
    part = _PART.decode(data)
    assert isinstance(part, Jobs)
    return part.jobs[0]

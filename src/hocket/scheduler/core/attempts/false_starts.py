"""Restarts that are ended as hung before they have looped. Each may only have been computing."""

from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

MOST_DOUBLINGS = 6  # of the time that the next is given


def is_starting_again(job: Job) -> bool:
    return bool(job.habits.startup_s) and not job.latest.looped


def is_excused(state: State, job: Job) -> bool:
    """Its hang uses no restart, as long as the next attempt gets more time."""
    return is_starting_again(job) and job.habits.false_starts < MOST_DOUBLINGS

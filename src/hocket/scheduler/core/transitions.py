"""A job's life as two tables: the changes of its state, and what follows each way to be stopped.

    queued -> starting -> running -> succeeded
      ^           '---------'-> stopping -> failed, cancelled
      '----------------------------'

Every placement begins a new numbered *attempt*. A *restart* is an attempt that follows a failure,
and only those count against the number that the user allowed.
"""

from typing import Literal

from msgspec.structs import replace

from hocket.model.api import JobState
from hocket.scheduler.core.records import Job, StopCause
from hocket.scheduler.core.state import State

Event = Literal["place", "run", "stop", "succeed", "fail", "cancel", "requeue", "hold", "release"]

TRANSITIONS: dict[JobState, dict[Event, JobState]] = {
    "queued": {"place": "starting", "cancel": "cancelled", "hold": "held"},
    "starting": {"run": "running", "stop": "stopping"},
    "running": {"succeed": "succeeded", "stop": "stopping"},
    "stopping": {
        "stop": "stopping",  # for a new cause
        "succeed": "succeeded",  # it had ended by itself when it was told to save
        "fail": "failed",
        "cancel": "cancelled",
        "requeue": "queued",
        "hold": "held",
    },
    "held": {"release": "queued", "cancel": "cancelled", "hold": "held"},
    "succeeded": {},
    "failed": {},
    "cancelled": {},
}

# What becomes of a stopping job once every task is gone.
Sequel = Literal[
    "cancel",
    "fail",
    "restart",  # it is queued if it has a restart left, and otherwise fails
    "requeue",  # it is queued, and uses none of its restarts
]

SEQUELS: dict[StopCause, Sequel] = {
    "cancellation": "cancel",
    "time_limit": "fail",  # unless it asked to be requeued then, and has saved
    "failure": "restart",
    "hang": "restart",
    "checkpoint": "requeue",
    "withdrawal": "requeue",  # it becomes a failure unless every task proves to be unstarted
}


def move(state: State, job: Job, event: Event, sentence: str) -> Job:
    """The only way for a job to change its state. The sentence goes into its history."""
    return state.put_job(replace(job, state=TRANSITIONS[job.state][event]), sentence)

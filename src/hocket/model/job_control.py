"""What the HTTP API takes to change a job, an array or one of its elements."""

from typing import Annotated

from msgspec import Meta, Struct

from hocket.model.api import Input, JobSummary, StateFilter
from hocket.model.spec import Line, Name, Priority, Program, TimeLimit

MOST_CANCELLATIONS = 64


class Cancellation(Input, frozen=True):
    """With a state, only a job that is then in it is cancelled, or such elements of an array."""

    state: StateFilter | None = None


class Cancellations(Cancellation, frozen=True):
    jobs: Annotated[tuple[Name, ...], Meta(max_length=MOST_CANCELLATIONS)] = ()  # in this order


class Cancelled(Struct, frozen=True):
    """A job that is left out was refused, and is not cancelled. Cancel it alone to learn why."""

    jobs: dict[str, JobSummary]


class JobRelease(Input, frozen=True):
    """A job whose size a restore has forgotten needs `accelerators`, and no other takes it."""

    accelerators: Annotated[int, Meta(ge=1, le=10**9)] | None = None


class JobUpdate(Input, frozen=True):
    """A change to a job that is queued or held. What is left out stays as it is."""

    priority: Priority | None = None
    time_limit_s: TimeLimit | None = None  # of a running job too, which only an operator extends
    name: Line | None = None
    trainer: Program | None = None  # of a running job too


class JobChange(JobUpdate, frozen=True):
    """A change to a job, which may build on how it then is. What is left out stays as it is."""

    longer_by_s: Annotated[float, Meta(ge=-1e9, le=1e9)] | None = None  # is added to its time limit

"""What the HTTP API takes to change a job, an array or one of its elements."""

from typing import Annotated

from msgspec import Meta, Struct

from hocket.model.api import Input, JobSummary, StateFilter
from hocket.model.spec import Line, Name, Priority, Program, TimeLimit

MOST_CANCELLATIONS = 500


class Cancellation(Input, frozen=True):
    """With a state, only a job that is then in it is cancelled, or such elements of an array."""

    state: StateFilter | None = None


class Cancellations(Cancellation, frozen=True):
    jobs: Annotated[tuple[Name, ...], Meta(max_length=MOST_CANCELLATIONS)] = ()  # in this order
    brief: bool = False  # a job that has then ended may be answered for by its name alone


class Cancelled(Struct, frozen=True):
    """A job that is left out is not cancelled. If it was refused, cancel it alone to learn why."""

    jobs: dict[str, JobSummary]
    ended: list[str] = []  # further jobs, each in the state `cancelled` and of no set or array
    unreached: list[str] = []  # those of the left out that were not tried; send them again together


class CandidateQuery(Input, frozen=True):
    """As in a `JobQuery`, of unfinished jobs only."""

    state: StateFilter = "active"
    user: Name | None = None
    tenant: Name | None = None
    name: Line | None = None
    before: Annotated[int, Meta(ge=1, le=2**62)] | None = None  # as the last page gave it


class Candidate(Struct, frozen=True, omit_defaults=True, gc=False):
    """What it takes to cancel many jobs in the right order. An array stands for its elements."""

    job: str
    waits: bool = False
    is_placed: bool = False
    follows: bool = False  # it awaits another job
    # Of a part of a set. Also of an array or element, if the wanted name tells them apart.
    summary: JobSummary | None = None


class Candidates(Struct, frozen=True):
    jobs: list[Candidate]  # a page may be empty though more follow
    before: int | None  # for the next page, if there is one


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

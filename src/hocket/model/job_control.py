"""What the HTTP API takes to change a job, an array or one of its elements."""

from hocket.model.api import Input, StateFilter
from hocket.model.spec import Line, Priority, Program, TimeLimit


class Cancellation(Input, frozen=True):
    """With a state, only a job that is then in it is cancelled, or such elements of an array."""

    state: StateFilter | None = None


class JobUpdate(Input, frozen=True):
    """A change to a job that is queued or held. What is left out stays as it is."""

    priority: Priority | None = None
    time_limit_s: TimeLimit | None = None  # of a running job too, which only an operator extends
    name: Line | None = None
    trainer: Program | None = None  # of a running job too

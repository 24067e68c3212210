"""Requests to all the tasks of a running attempt: list the steps of its sruns, or signal it.

Only shims know steps, so nothing of this is in the log. A request covers a page of servers, from
its `node_rank` on, so that it ends in time however wide the job is.
"""

from typing import Literal

from msgspec import Struct

from hocket.model.api import Input
from hocket.model.steps import Position, StepName, StepSignal, ToStep

SERVERS_A_PAGE = 256
EVERY_STEP = "*"  # in place of a step's name, for a shim

JobSignal = Literal[StepSignal, "SIGABRT", "SIGALRM", "SIGURG", "SIGXCPU"]
Receivers = Literal[
    "tasks",  # those of its sruns, or the processes of a job that has no script
    "script",  # and none of that script's children
    "all",  # the tasks, the script and its children
]


class StepQuery(Input, frozen=True):
    attempt: Position | None = None  # none: the latest
    node_rank: Position = 0


class SignalJob(ToStep, frozen=True):
    signal: JobSignal
    key: StepName  # requests that share one send one signal
    to: Receivers = "tasks"
    step: Position | None = None  # only the tasks of the srun with this number
    from_inside: bool = False  # the job sends it itself, so what follows is by its own will


class LocalStep(Struct, frozen=True):
    """What one srun runs on one server."""

    number: int  # its SLURM_STEP_ID
    name: str
    started_s: float  # by that server's clock
    tasks: int


class LocalSteps(Struct, frozen=True):
    steps: list[LocalStep]


class RunningSteps(Struct, frozen=True):
    by_node_rank: dict[int, list[LocalStep]]  # after a signal, those that it reached
    silent: list[int]  # node ranks that did not answer; a signal fails instead

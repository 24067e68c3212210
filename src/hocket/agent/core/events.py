"""What goes into the agent's state machine besides messages, and what comes out of it."""

from typing import Literal, NamedTuple

from msgspec import Struct

from hocket.model.messages import Desired, Exit, Launch, Meeting, NewEpoch, PlacedPart, Pong, Status
from hocket.model.plan import Turns
from hocket.model.use import Consumed

Hook = Literal["prolog", "epilog"]


class TaskId(NamedTuple):
    """One server's part of one attempt of a job, however many processes that is."""

    job: str
    attempt: int

    def __str__(self) -> str:
        return f"job {self.job}, attempt {self.attempt}"


class Lifetime(NamedTuple):
    """A task's, by the present boot clock, which gives an earlier boot negative times."""

    began_s: float
    ended_s: float | None = None
    ended_unseen: bool = False  # that is only its last sign of life
    is_only_its_end: bool = False  # its start is not known


class Survivor(Struct, frozen=True):
    """A task that an earlier agent started."""

    task: TaskId
    slots: tuple[int, ...]
    version: int = 0  # of the plan that its gates have
    exit: Exit | None = None
    stalled_s: float = 0.0  # as the last agent reported it
    meeting: Meeting | None = None
    ticket: bytes = b""
    lifetime: Lifetime | None = None  # none: no record of it is left
    submission: bytes = b""


class KeptEnd(Struct, frozen=True):
    """What outlasts a task, in case a restore forgets how it ended."""

    task: TaskId
    exit: Exit
    lifetime: Lifetime | None = None
    ticket: bytes = b""
    floor: tuple[int, int] = 0, 0  # the epoch and position by which the log had recorded it
    submission: bytes = b""
    unconfirmed: bool = False  # as in `TaskStatus`
    consumed: Consumed | None = None


class EndsRead(Struct, frozen=True):
    """Those that earlier agents have kept, the oldest first."""

    ends: list[KeptEnd]


class Disconnected(Struct, frozen=True):
    """The connection to a replica has ended, or could not be made."""


class TaskStarted(Struct, frozen=True):
    task: TaskId
    lifetime: Lifetime | None = None


class TaskLasted(Struct, frozen=True):
    """The task's trial period (see `ramp_up`) is over. It may have ended meanwhile."""

    task: TaskId


class TaskPutOff(Struct, frozen=True):
    """The server cannot start anything just now. No process was made, so it may be tried again."""

    task: TaskId


class TaskLooped(Struct, frozen=True):
    """It has looped often enough to be expected to go on."""

    task: TaskId
    ungated: bool = False  # only its traffic shows that


class TaskStalled(Struct, frozen=True):
    task: TaskId
    stalled_s: float  # it has made no loop for this long at least; 0: it goes on again


class TaskHeld(Struct, frozen=True):
    """It is ending for good, and its wrappers are frozen."""

    task: TaskId


class TaskAtLimit(Struct, frozen=True):
    """Its shim must know at once whether the scheduler is still heard. See `shim.ending`."""

    task: TaskId


class TaskAnswered(Struct, frozen=True):
    """It has prepared for a proposed stop, or declined it. It may decline after it has prepared."""

    task: TaskId
    stop: int
    declined: str = ""  # "cause; cure"; empty: it has prepared


class TaskObjects(Struct, frozen=True):
    """Why it would decline a stop now. Empty if it would not."""

    task: TaskId
    why: str


class TaskWarns(Struct, frozen=True):
    """What may be a mistake of its submitter's. Empty if nothing is."""

    task: TaskId
    warning: str


class TaskTimes(Struct, frozen=True):
    """What its trainer has measured. Each is 0 until that is known."""

    task: TaskId
    save_stall_s: float = 0.0  # for each save after which it trains on
    expected_run_s: float = 0.0  # in all, by the steps that are left
    saved_run_s: float = 0.0  # so much of its run is in a checkpoint; only a borrower says


class TaskTookLimit(Struct, frozen=True):
    """Its shim has this version of the time limit. It takes no other once it has reached one."""

    task: TaskId
    version: int


class TaskGone(Struct, frozen=True):
    """Every process of the task is proven gone. It may never have started."""

    task: TaskId
    exit: Exit
    lifetime: Lifetime | None = None  # none: it never began, or no record of that is left


class Unready(Struct, frozen=True):
    """Why the server should get no new jobs. Empty once it is ready again."""

    why: str
    lacks_a_gpu: bool = False


class Unaccounted(Struct, frozen=True):
    """What may hold a slot, and is missing from the inventory. Empty once there is nothing."""

    what: str


class HealthCheckDue(Struct, frozen=True):
    pass


class HealthChecked(Struct, frozen=True):
    failure: str  # what the check printed; empty if it passed


class HookEnded(Struct, frozen=True):
    task: TaskId
    failure: str = ""  # empty if it passed


HealthEvent = HealthCheckDue | HealthChecked | HookEnded
LimitEvent = TaskTookLimit | TaskAtLimit
StopEvent = TaskAnswered | TaskObjects | TaskWarns | TaskTimes | TaskHeld | LimitEvent
TaskEvent = TaskStarted | TaskLasted | TaskPutOff | TaskLooped | TaskStalled | StopEvent | TaskGone
Event = (
    Desired
    | Pong
    | NewEpoch
    | Disconnected
    | TaskEvent
    | Unready
    | Unaccounted
    | HealthEvent
    | EndsRead
)


class StartTask(Struct, frozen=True):
    launch: Launch


class CallOffStart(Struct, frozen=True):
    """The task is no longer wanted. If it is too late for that, it starts and is then stopped."""

    task: TaskId


class LetBegin(Struct, frozen=True):
    """Every server of the job has started its task, so the shim need not wait for them."""

    task: TaskId


class GiveUpOnPeers(Struct, frozen=True):
    """A restore has forgotten the job or a task, so nobody will start any that it still lacks."""

    task: TaskId


class PassOverPeers(Struct, frozen=True):
    """The shim is not to wait for an answer from the launch's settled peers."""

    launch: Launch


class ApplyPlan(Struct, frozen=True):
    launch: Launch


class SetTimeLimit(Struct, frozen=True):
    task: TaskId
    version: int
    time_limit_s: float | None


class KeepTicket(Struct, frozen=True):
    """A task's ticket has changed since it began, and the next agent is to have the new one."""

    task: TaskId
    ticket: bytes


class NameTrainer(Struct, frozen=True):
    """The job's `--trainer` has changed, or may have while no agent ran."""

    task: TaskId
    trainer: str | None


class ListParts(Struct, frozen=True):
    """A part of the job's set has got or lost its place, or may have while no agent ran."""

    task: TaskId
    parts: tuple[PlacedPart, ...]


class PrepareStop(Struct, frozen=True):
    """Have its trainers save and park, and freeze the rest. The answer is `TaskAnswered`.

    A new agent repeats the order, and gets the same answer.
    """

    task: TaskId
    stop: int


class CallOffStop(Struct, frozen=True):
    """Thaw and unpark. It does nothing to a task that is not prepared, or is ending for good."""

    task: TaskId


class StopTask(Struct, frozen=True):
    """End it. This cannot be declined or called off."""

    task: TaskId
    why: str
    save: bool = False  # give it time to write a checkpoint
    is_evicted: bool = False


class ForgetTask(Struct, frozen=True):
    """Deletes what is kept of a task, whose exit the scheduler has recorded."""

    task: TaskId
    kept: KeptEnd | None = None


class CheckHealth(Struct, frozen=True):
    accelerators: int  # that the server should have


class BeginHooks(Struct, frozen=True):
    """Run its prolog, and keep what its epilog will need. The answer is `HookEnded`."""

    launch: Launch


class RunEpilog(Struct, frozen=True):
    task: TaskId


class ForgetHooks(Struct, frozen=True):
    task: TaskId


class Leave(Struct, frozen=True):
    """Close this connection, and try another replica."""

    why: str


class AuditedLaunch(Struct, frozen=True):
    job: str
    attempt: int
    version: int
    turns: Turns | None
    stop: bool
    save: bool = False
    standby: bool = False


class Audit(Struct, frozen=True):
    """A line for the audit file, to be written before the instructions that follow it."""

    verdict: Literal["accept", "reject"]
    incarnation: str
    epoch: int
    position: int | None  # none: only an epoch was heard
    launches: tuple[AuditedLaunch, ...] = ()
    why: str = ""


TaskInstruction = (
    StartTask
    | CallOffStart
    | LetBegin
    | GiveUpOnPeers
    | PassOverPeers
    | ApplyPlan
    | KeepTicket
    | NameTrainer
    | ListParts
    | SetTimeLimit
    | PrepareStop
    | CallOffStop
    | StopTask
    | ForgetTask
)
CheckInstruction = CheckHealth | BeginHooks | RunEpilog | ForgetHooks
Instruction = TaskInstruction | CheckInstruction | Status | Leave | Audit  # a status is to be sent

"""Steps: further commands that are run inside a running attempt, on one of its servers.

The task's shim starts a step's processes and keeps their streams. Nothing else holds any state, so
a client may go on through another replica or a new agent. For that, every request is safe to
repeat: the client names the step, input has offsets, events are numbered and signals have keys.
"""

import hashlib
from typing import Annotated, Generic, Literal, TypeVar

from msgspec import DecodeError, Meta, Raw, Struct, json

from hocket.model.api import Input, Problem
from hocket.model.containers import ContainerOptions
from hocket.model.messages import StepVerb
from hocket.model.spec import (
    ABANDONED_AFTER_S,
    MOST_VARIABLES,
    AbandonedAfter,
    Image,
    LongText,
    Name,
    Text,
    Variable,
    Window,
)

KEY_VARIABLE = "HOCKET_STEP_KEY"  # a file with which a job's own processes start steps
SOCKET_VARIABLE = "HOCKET_STEP_SOCKET"  # at which a job of one server reaches its shim
VISITOR_VARIABLE = "HOCKET_VISITOR"  # set for what has come into a job from outside
PARTS_VARIABLE = "HOCKET_PARTS_FILE"  # as in the shim, which cannot import this
PORT_OFFSET = 437  # a job of several servers reaches each shim this far above its task's port
IN_ANOTHER_PART = (1 << 20) - 1  # for a lost step, as the highest node rank that a shim takes
SHELL = "shell"  # the name of the step that an interactive job's command runs as
ENDING, SHUT_DOWN = "the job is ending", "its server is being shut down"  # in a shim's refusals

MAX_REQUEST_BYTES = 4 << 20  # to a shim: twice what Linux usually lets a command have
MAX_WRITE_BYTES = 64 * 1024

StepName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{1,32}$(?!\n)")]
Variables = Annotated[dict[Variable, LongText], Meta(max_length=2 * MOST_VARIABLES)]
Position = Annotated[int, Meta(ge=0, le=2**62)]
StepSignal = Literal[
    "SIGHUP", "SIGINT", "SIGQUIT", "SIGKILL", "SIGUSR1", "SIGUSR2", "SIGTERM", "SIGCONT"
]
Answer = TypeVar("Answer")
Where = TypeVar("Where", bound="ToStep")


class StepContainer(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A container that ends with its step. With a name it stays, for the job's later steps."""

    image: Image | None = None  # none: that of the last step on this server with the name
    name: Name | None = None
    options: ContainerOptions = ContainerOptions()  # with no `workdir`, it starts in the image's
    yielding: tuple[Variable, ...] = ()  # the variables that the image's replace

    def __post_init__(self) -> None:
        if not (self.image or self.name):
            raise ValueError("a container needs an image or a name")


class StepSpec(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A command to be run as the job's user, within the job's limits."""

    command: Annotated[tuple[Text, ...], Meta(min_length=1, max_length=1024)]
    env: Variables = {}  # laid over the job's
    workdir: Text | None = None  # none: the job's
    # One entry for each process: what it adds to `env`.
    processes: Annotated[tuple[Variables, ...], Meta(min_length=1, max_length=256)] = ({},)
    input: bool = False  # the first process reads what is written to the step, and not /dev/null
    terminal: Window | None = None  # its one process gets a terminal of this size
    abandoned_after_s: AbandonedAfter = ABANDONED_AFTER_S  # with no request, it is hung up
    # What srun has locked for it. An earlier step with any of these is killed first.
    claims: Annotated[tuple[StepName, ...], Meta(max_length=256)] = ()
    container: StepContainer | None = None  # in a batch script or a shell that has no image

    def __post_init__(self) -> None:
        if not (self.command and self.command[0]):
            raise ValueError("the command is empty")
        if self.terminal and len(self.processes) > 1:
            raise ValueError("a step with a terminal has one process")


class ToStep(Input, frozen=True, kw_only=True):
    """Where a step runs. It never moves to another attempt."""

    attempt: Position
    node_rank: Position = 0


class StartStep(ToStep, frozen=True):
    """One name starts one step, however often it is sent."""

    spec: StepSpec


class ReadStep(ToStep, frozen=True):
    """Waits up to a second for events. Those before `first` are dropped, to make room for more."""

    first: Position = 0


class WriteStep(ToStep, frozen=True):
    offset: Position = 0  # of `data`, in all of the step's input
    data: Annotated[bytes, Meta(max_length=MAX_WRITE_BYTES)] = b""
    close: bool = False  # the input ends after `data`


class SignalStep(ToStep, frozen=True):
    """A signal, a new size for the terminal, or neither, which only keeps the step alive."""

    signal: StepSignal | None = None
    process: Position | None = None  # none: all
    key: StepName | None = None  # requests that share one send one signal
    window: Window | None = None


class Output(Struct, frozen=True, tag="output"):
    process: int
    stream: Literal["stdout", "stderr"]  # a terminal has only the first
    data: bytes


class Ended(Struct, frozen=True, tag="ended"):
    """A process's last event."""

    process: int
    code: int  # 128 + N for signal N


class StepEvents(Struct, frozen=True):
    events: list[Output | Ended]  # numbered from the `first` that was asked for
    complete: bool = False  # no more will follow
    failed_s: dict[int, float] = {}  # by the server's clock, of the processes that end here badly


class Written(Struct, frozen=True):
    offset: int  # up to which the input has been taken; the rest must be sent again
    closed: bool = False  # it takes no more


class Accepted(Struct, frozen=True):
    """The request has been carried out."""


class News(Struct, frozen=True):
    """What the job itself tells the shim on its first server. See `client.step_news`."""

    what: Literal["open", "over", "refused", "lost", "warned", "finished", "asking"]
    node_rank: Position = 0  # of the step that was refused or lost
    is_gone: bool = False  # with `lost`: so is that server's shim, and not only the step
    counts_a_step: bool = False  # with `asking`: it needs the number of the job's next step
    has_lost_output: bool = False  # with `asking`: a file did not take a step's output
    parts: tuple[int, ...] = ()  # with `open`: the later components in which it has steps
    # With `over`: when the first of those steps' processes failed, by the job's clock, if one did.
    failed_s: float = 0.0
    quiet_s: float = 0.0  # for how long they had printed nothing by then; see `client.standstill`


class Heard(Struct, frozen=True):
    has_finished: bool = False  # in answer to `warned`: the job's command has ended well
    lost: tuple[int, ...] = ()  # to `asking`: the node ranks that the job goes on without
    is_signalled: bool = False  # to `asking`: the job is ending, and its script cannot go on
    step_number: int | None = None  # to `counts_a_step`, which a shim of 0.5 passes over
    is_ending: bool = False  # to `asking`: the job's processes may have been told to end
    parts: tuple[int, ...] = ()  # to `over`: the later components in which others have steps open


class ShimRequest(Struct, frozen=True):
    """What a shim is sent, as a line of JSON. It refuses one that is meant for another job."""

    verb: StepVerb | Literal["tell", "lost", "stop"]
    step: StepName
    body: Raw  # the `ToStep`, the `News`, the launch's settled peers, or orders about stops
    job: Name
    key: str  # of the job's submission, since a restored backup may use a job's number again
    user: str = ""  # empty from the job's own processes
    for_visitor: bool = False  # from a process that has `VISITOR_VARIABLE`
    from_node_rank: Position = 0  # of the asker's own server, if it is in the job


class _ShimReply(Struct, Generic[Answer], frozen=True):
    answer: Answer | None = None
    problem: Problem | None = None


def encode_problem(problem: Problem) -> bytes:
    return json.encode(_ShimReply[None](problem=problem))


def decode_reply(line: bytes, gives: type[Answer]) -> Answer | Problem:
    try:
        reply = json.decode(line, type=_ShimReply[gives])  # type: ignore[valid-type]
    except (DecodeError, UnicodeError, RecursionError):
        reply = _ShimReply()
    return reply.answer or reply.problem or Problem("unknown", "the shim's answer was cut short")


def server_name(key: str) -> str:
    """What a job's TLS greeting asks for at a shim's port, to show at once that it has the key."""
    return hashlib.sha256(f"server name {key}".encode()).hexdigest()[:32]

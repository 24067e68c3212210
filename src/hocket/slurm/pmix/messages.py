"""What srun and the PMIx servers of its step tell each other, one line of JSON each."""

from msgspec import Struct, json


class Setup(Struct, frozen=True, tag=True):
    """The first that a server is sent."""

    namespace: str
    hosts: list[str]
    ranks: list[list[int]]  # by node
    node: int  # its own
    as_root: bool  # its tasks take themselves for root, in their container


class Ready(Struct, frozen=True, tag=True):
    variables: dict[int, dict[str, str]]  # by rank


class Failed(Struct, frozen=True, tag=True):
    """In place of `Ready`."""

    why: str


class Joined(Struct, frozen=True, tag=True):
    """The first of a server's tasks has connected to it."""


class Exited(Struct, frozen=True, tag=True):
    """To the task's server, which answers with `Left`."""

    rank: int


class Left(Struct, frozen=True, tag=True):
    rank: int
    has_joined: bool
    has_finalized: bool


class Deserted(Struct, frozen=True, tag=True):
    """A task's MPI program has ended without finalizing, though the task itself may go on."""

    rank: int


class Fence(Struct, frozen=True, tag=True):
    """A server's part of a collective. Its `Reply` has all the parts, joined."""

    request: int
    ranks: tuple[int, ...]  # empty for all
    data: bytes


class Fetch(Struct, frozen=True, tag=True):
    """Asks for what a rank has published. srun passes it on to that rank's server."""

    request: int
    rank: int


class Reply(Struct, frozen=True, tag=True):
    request: int
    packed: bytes | None  # by zlib; none: it has failed


ToServer = Setup | Exited | Fetch | Reply
FromServer = Ready | Failed | Joined | Left | Deserted | Fence | Fetch | Reply

TO_SERVER = json.Decoder[ToServer](ToServer)
FROM_SERVER = json.Decoder[FromServer](FromServer)


def line_of(message: ToServer | FromServer) -> bytes:
    return json.encode(message) + b"\n"

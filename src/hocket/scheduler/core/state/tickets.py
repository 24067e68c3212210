"""A *ticket*: what the log would need to know of an attempt, if it ever forgot that.

Each launch has one, sealed so that no server can invent or read it. The agent keeps the latest with
the task, and then with its exit. `recovery.adoption` turns tickets into jobs.

A ticket is small, and says too little to run its job. So if that may run again, its first few
launches also have its *submission*, which an agent shows only if the backup lacks the job.

Agents keep tickets across upgrades, so a field may be added to either, but never changed.
"""

import zlib
from itertools import accumulate, pairwise
from typing import Literal

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from hocket.model.kept import Kept
from hocket.model.messages import TaskStatus
from hocket.model.spec import JobSpec
from hocket.model.tap import Tap
from hocket.model.use import Consumed
from hocket.scheduler.core.state.attempt import StopCause
from hocket.scheduler.core.state.sealing import Keys
from hocket.scheduler.core.state.spent import Booking

MOST_SPEC_BYTES = 600  # so that the tickets of a full server fit one status
MOST_COMMAND_LETTERS = 256
MOST_LISTED = 32  # numbers; more are compressed
MOST_KEEPERS = 8  # servers of an attempt, that get its submission
NO_SCRIPT = "#!/bin/sh\necho 'A restore has forgotten this script.' >&2\nexit 1\n"

Numbers = tuple[int, ...] | bytes  # see `packed`


class Ticket(Struct, frozen=True, omit_defaults=True, gc=False):
    job: str
    attempt: int
    server: int  # the only one that may show it
    user: str
    key: str
    spec: JobSpec  # see `abridged`
    submitted_s: float
    placed_s: float
    servers: Numbers
    slots: tuple[int, ...] = ()
    seat: int = 0  # on that server, in place of those
    gang_port: int = 0
    orders: tuple[tuple[StopCause, str], ...] = ()  # to stop, with their reasons
    # These are as in the job's record when the attempt was placed.
    recipe: str = ""
    spare_slots: int = 0
    withdrawn: int = 0
    restarts_used: int = 0
    limit_used_s: float = 0.0
    charged_s: float = 0.0
    is_owed_time: bool = False
    set_end: Literal["succeed", "fail"] | None = None  # what an order from its set means
    limit_version: int = 1  # of the time limit in its spec
    bookings: tuple[Booking, ...] = ()  # which date the last of `charged_s`
    queued_s: float = 0.0  # when the job had last entered the queue
    consumed: Consumed | None = None
    tap: Tap | Literal["none"] | None = None  # of this attempt; release 0.5 did not say
    evictions: int = 0  # this and the next: of its earlier attempts
    evicted_s: float = 0.0


class Submission(Struct, frozen=True, omit_defaults=True, gc=False):
    """A job's, or its array's. The parts are as `admission.split` made them."""

    job: str
    user: str
    key: str
    spec: JobSpec
    script: bytes = b""
    pieces: dict[bytes, bytes] = {}  # of its login, in order
    credentials: tuple[str, int] | None = None


class Sighting(Struct, frozen=True, array_like=True, gc=False):
    task: TaskStatus
    uptime_s: float  # when that was true
    seat: int = 0
    may_be_fenced: bool = False  # its server, since the backup and before its end was heard
    consumed: Consumed | None = None  # if it has ended
    at_s: float = 0.0  # the date of `uptime_s`; release 0.5 kept none

    def age_s(self, uptime_s: float, date_s: float) -> float:
        """The uptime may miss an outage, and the date may step back."""
        return max(uptime_s - self.uptime_s, date_s - (self.at_s or date_s))


class Found(Struct, frozen=True, gc=False):
    """An attempt that is known from its tickets, and cannot be adopted until a server reports."""

    ticket: Ticket
    awaits: int  # that server
    sightings: dict[int, Sighting] = {}  # by server
    is_late: bool = False  # its first ticket came after a fence, so the others' may too


_DECODER, _OF_SUBMISSIONS = msgpack.Decoder(Ticket), msgpack.Decoder(Submission)


def sealed(ticket: Ticket, keys: Keys) -> bytes:
    return keys.seal("ticket", msgpack.encode(ticket))


def opened(sealed: bytes, keys: Keys) -> Ticket | None:
    """None if it is damaged, or another site's."""
    try:
        return _DECODER.decode(keys.open("ticket", sealed) or b"")
    except DecodeError:
        return None


def opened_submission(sealed: bytes, keys: Keys) -> Submission | None:
    try:
        return _OF_SUBMISSIONS.decode(keys.open("submission", sealed) or b"")
    except DecodeError:
        return None


def abridged(spec: JobSpec) -> JobSpec:
    """Enough to show a job and judge its end, but not to run it."""
    spec = spec.without_secrets()
    if spec.batch:
        spec = replace(spec, batch=replace(spec.batch, script=NO_SCRIPT))
    if len(msgpack.encode(spec)) > MOST_SPEC_BYTES:
        spec = replace(spec, env={}, pass_env=(), exclude=None, dependency=None, container=None)
        spec = replace(spec, after_save=None)
    if len(msgpack.encode(spec)) > MOST_SPEC_BYTES:
        spec = replace(spec, workdir=None, output=None, error=None, command=_start(spec.command))
    return spec


def _start(command: tuple[str, ...]) -> tuple[str, ...]:
    kept = tuple("\0".join(command)[:MOST_COMMAND_LETTERS].split("\0"))
    return kept if kept == command else (*kept, "...")


def packed(numbers: tuple[int, ...]) -> Numbers:
    return numbers if len(numbers) <= MOST_LISTED else _compressed(numbers)


def unpacked(numbers: Numbers) -> tuple[int, ...]:
    if isinstance(numbers, tuple):
        return numbers
    return tuple(accumulate(msgpack.decode(zlib.decompress(numbers))))


@Kept
def _compressed(numbers: tuple[int, ...]) -> bytes:
    return zlib.compress(msgpack.encode([b - a for a, b in pairwise((0, *numbers))]))

"""The version of each format that outlives a process or crosses the network.

Data of another version is refused, never guessed at. Raise a number with any change that would make
one release misread what another wrote. For `STATE`, that includes a change to what a command does.
What an earlier release left in the store is still read, but its replicas are not talked to.
"""

from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from msgspec import msgpack

from hocket.model.errors import HocketError

Message = TypeVar("Message")

_MOST_VERSION = 127  # a message with no version begins with a higher byte

_encoder = msgpack.Encoder()


class FormatMismatch(HocketError):
    pass


@dataclass(frozen=True)
class Format:
    version: int
    advice: str  # what to do about a mismatch
    earlier: tuple[int, ...] = ()  # versions whose stored data can still be read

    def check(self, what: str, found: int | None) -> None:
        if found != self.version:
            has = "no format version" if found is None else f"format version {found}"
            raise FormatMismatch(
                f"{what} has {has}, but this release of Hocket needs version {self.version}; "
                f"{self.advice}"
            )

    def check_message(self, what: str, data: bytes) -> None:
        self.check(what, data[0] if data and data[0] <= _MOST_VERSION else None)

    def check_stored(self, what: str, data: bytes) -> None:
        if not data or data[0] not in self.earlier:
            self.check_message(what, data)

    def encode(self, message: object) -> bytes:
        """One byte for the version, and then MessagePack."""
        return bytes([self.version]) + _encoder.encode(message)


class Decoder(Generic[Message]):
    """Reads what `Format.encode` wrote. `what` names such a message in a refusal."""

    def __init__(self, format_: Format, what: str, kind: Any, *, stored: bool = False) -> None:
        self._format, self._what = format_, what
        self._check = format_.check_stored if stored else format_.check_message
        self._decoder: msgpack.Decoder[Message] = msgpack.Decoder(kind)

    def decode(self, data: bytes, /) -> Message:
        if not data or data[0] != self._format.version:
            self._check(self._what, data)
        return self._decoder.decode(memoryview(data)[1:])


# The log, snapshots and so backups; and what replicas send each other, which goes into the log.
STATE = Format(9, "run the release that wrote it, on every replica", earlier=(1, 5, 6, 7, 8))
AGENT_PROTOCOL = Format(7, "run the same release on the agents and the replicas")
SUPERVISORS = Format(3, "run the same release on every replica")  # of the store: reports and orders
AGENT_DISK = Format(
    6,
    "let the server's jobs end under the release that wrote it, then delete it",
    earlier=(1, 2, 3, 4, 5),
)
API = Format(1, "use a client of the same release as the replicas")  # the 1 in /v1

"""Sends a large spec once on each connection, and not with every launch of every `Desired`.

A server may run over a hundred jobs, each with a whole environment and a script. Such a spec goes
ahead in a frame of its own, once for all the elements of an array, and launches have its number.
Both ends forget it when no launch of a `Desired` has that number, and when the connection closes.
"""

import zlib
from collections.abc import Iterator
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.arrays import split_id
from hocket.model.frames import FrameError
from hocket.model.messages import BulkySpec, Desired, Launch, ToAgent
from hocket.model.spec import JobSpec

MOST_INLINE_BYTES = 4096

_STAND_IN = JobSpec(("false",))

_Sent = dict[str, list[BulkySpec]]  # by job, or by array


class Packed(NamedTuple):
    spec: JobSpec
    submission: bytes
    data: bytes  # both
    checksum: int


_latest: Packed | None = None


def packed(spec: JobSpec, submission: bytes) -> Packed:
    """A wide job's servers are told one after another, and share the very same spec."""
    global _latest
    if not (_latest and _latest.spec is spec and _latest.submission == submission):
        data = msgpack.encode((spec, submission))
        _latest = Packed(spec, submission, data, zlib.crc32(data))
    return _latest


class BulkySpecSender:
    """The replica's end of one connection."""

    __slots__ = ("_count", "_sent")

    def __init__(self) -> None:
        self._sent: _Sent = {}
        self._count = 0

    def split(self, desired: Desired) -> tuple[list[BulkySpec], Desired]:
        """The specs to send first, and then the message without its bulky ones."""
        earlier, self._sent, count = self._sent, {}, self._count
        launches = tuple(self._lightened(one, earlier) for one in desired.launches)
        news = [one for specs in self._sent.values() for one in specs if one.number > count]
        return news, replace(desired, launches=launches)

    def _lightened(self, launch: Launch, earlier: _Sent) -> Launch:
        name = split_id(launch.job)[0]
        known = *self._sent.get(name, ()), *earlier.get(name, ())
        parts = launch.spec, launch.submission
        if not (bulky := next((it for it in known if (it.spec, it.submission) == parts), None)):
            if len(packed(*parts).data) <= MOST_INLINE_BYTES:
                return launch
            self._count += 1
            bulky = BulkySpec(self._count, *parts)
        if bulky not in self._sent.setdefault(name, []):
            self._sent[name].append(bulky)
        return replace(launch, spec=_STAND_IN, submission=b"", bulky_spec=bulky.number)


class BulkySpecReceiver:
    """The agent's end of one connection."""

    def __init__(self) -> None:
        self._known: dict[int, BulkySpec] = {}

    def join(self, messages: Iterator[ToAgent]) -> Iterator[ToAgent]:
        """The messages as they were before they were split. Raises `FrameError`."""
        for message in messages:
            if isinstance(message, BulkySpec):
                self._known[message.number] = message
            elif isinstance(message, Desired):
                numbers = {one.bulky_spec for one in message.launches}
                self._known = {n: bulky for n, bulky in self._known.items() if n in numbers}
                yield replace(message, launches=tuple(map(self._whole, message.launches)))
            else:
                yield message

    def _whole(self, launch: Launch) -> Launch:
        if not launch.bulky_spec:
            return launch
        if bulky := self._known.get(launch.bulky_spec):
            return replace(launch, spec=bulky.spec, submission=bulky.submission, bulky_spec=0)
        raise FrameError(f"job {launch.job} came without its spec")

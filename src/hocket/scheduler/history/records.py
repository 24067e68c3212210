"""A record of the history as it is stored and sent: sealed, so that damage shows.

A record is never written anew. One of an earlier format is migrated whenever it is read.
"""

import hashlib
import zlib
from collections.abc import Mapping
from typing import NamedTuple

from msgspec import Struct, msgpack

from hocket.model.errors import HocketError
from hocket.model.formats import STATE, Decoder
from hocket.scheduler.core.state.digest import hash_record
from hocket.scheduler.core.state.history_marks import HistoryMarks, Link, Reading
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.snapshot import Jobs
from hocket.scheduler.upgrade.migration import history_record

_READING = Decoder[Reading](STATE, "the history", Reading)
_JOBS = Decoder[Jobs](STATE, "the history", Jobs)


class DamagedRecord(HocketError):
    def __init__(self, serial: int) -> None:
        super().__init__(f"record {serial} of the history is damaged")
        self.serial = serial


class DamagedFile(HocketError):
    def __init__(self) -> None:
        super().__init__("the tables of the history's file disagree")


class Span(NamedTuple):
    """The records that a history must have."""

    head: Link
    expired: int
    holes: Mapping[int, Link]

    @classmethod
    def of(cls, marks: HistoryMarks) -> "Span":
        return cls(marks.head.link, marks.expired.link.serial, marks.holes)

    def first_from(self, link: Link) -> Link | None:
        """This record, or if it was given up, the next older one. None if that has expired."""
        while link.serial in self.holes:
            link = self.holes[link.serial]
        return link if link.serial > self.expired else None


class Envelope(Struct, frozen=True, array_like=True):
    link: Link
    previous: Link
    is_job: bool
    body: bytes
    script: str  # the name of the job's, if that is kept apart

    def content(self) -> Job | Reading:
        body = history_record(self.body)
        return _JOBS.decode(body).jobs[0] if self.is_job else _READING.decode(body)


class Record(NamedTuple):
    envelope: Envelope
    sealed: bytes
    content: Job | Reading


_ENVELOPE = msgpack.Decoder(Envelope)


def after(previous: Link, content: Job | Reading, script: str = "") -> Record:
    """Every replica gets the same link, though the bytes may differ."""
    hashed = b"%d %d" % (previous.chain, hash_record(previous.serial, content))
    chain = int.from_bytes(hashlib.blake2b(hashed, digest_size=8).digest(), signed=True)
    return seal(previous, Link(previous.serial + 1, chain), content, script)


def seal(previous: Link, link: Link, content: Job | Reading, script: str = "") -> Record:
    body = STATE.encode(Jobs([content]) if isinstance(content, Job) else content)
    envelope = Envelope(link, previous, isinstance(content, Job), body, script)
    return Record(envelope, zlib.compress(msgpack.encode(envelope), 1), content)


def unsealed(sealed: bytes | None, serial: int = 0) -> bytes:
    try:
        return zlib.decompress(sealed or b"")
    except (zlib.error, TypeError):
        raise DamagedRecord(serial) from None


def envelope_of(sealed: bytes | None, serial: int = 0) -> Envelope:
    """With a serial, it must be that record's."""
    envelope = _ENVELOPE.decode(unsealed(sealed, serial))
    if serial not in (0, envelope.link.serial):
        raise DamagedRecord(serial)
    return envelope

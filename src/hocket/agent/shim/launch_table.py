"""The launch table: which task last began on each slot, since this machine booted.

A shim writes its entry before it forks. So a launch that is not in the table has never begun,
and a new agent may start it. One entry a slot is enough, because the log gives a slot to the next
launch only when it is done with the last.

The table is one file under /run, which cannot come back old as a disk can. It is there whole or
not at all. A new one gets a new random id, and the log believes the table only if it has the id
that the server last registered with.
"""

import fcntl
import json
import math
import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

_CELL_BYTES = 4096  # a page, so that a kill cannot leave half of one. The first is the header.
_NOTE = struct.Struct("2q3d")  # at the end of a cell: a tag, and the `StallNote` of that task
_CONTACT = struct.Struct("2d")  # at the end of the header; see `note_contact`
_TEXT_BYTES = _CELL_BYTES - _NOTE.size
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class LaunchEntry(NamedTuple):
    """A task, and how its processes are recognised."""

    job: str
    attempt: int
    slots: list[int]
    tag: int
    cgroup: str | None


class StallNote(NamedTuple):
    """What an agent has seen of a task's progress, kept for the next agent."""

    token: int  # changes whenever the task makes progress
    quiet_s: float  # since it last did
    longest_pause_s: float
    stalled_s: float


class _Header(NamedTuple):
    boot: str
    owner: str
    id: str


class LaunchTable:
    """The open table. Its file is also the lock against a second agent, and is never closed."""

    def __init__(self, path: Path, owner: str) -> None:
        """Opens the table. A new `owner`, meaning another site or server, gives it a new id."""
        self.path = path
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        fcntl.lockf(self.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        old = _read_header(self.descriptor)
        self.is_complete = old is not None
        if old and old.owner == owner:
            self._header = old
        else:
            self._header = _Header(_BOOT_ID.read_text(), owner, os.urandom(8).hex())
        if old is None:
            os.ftruncate(self.descriptor, 0)
        _write_cell(self.descriptor, 0, old and self._header)

    @property
    def id(self) -> str:
        return self._header.id

    @property
    def owner(self) -> str:
        return self._header.owner

    def is_settled(self) -> bool:
        """False while an earlier agent's shim has yet to write its entry.

        A shim inherits this second lock from its agent, and lets go of it after the write.
        """
        with suppress(BlockingIOError):
            fcntl.flock(self.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            for table in self._abandoned():
                fcntl.flock(table, fcntl.LOCK_SH | fcntl.LOCK_NB)
            return True
        return False

    def declare_complete(self) -> None:
        """Marks the table as complete: no task from before it was made runs without an entry."""
        _write_cell(self.descriptor, 0, self._header)
        self.is_complete = True

    def entries(self) -> list[LaunchEntry]:
        return _read_entries(self.descriptor)

    def reserve(self, entry: LaunchEntry) -> None:
        """Allocates the entry's space, so that the shim's write cannot fail for lack of it."""
        _write_cell(self.descriptor, _cell_of(entry), None)

    def forget(self, entry: LaunchEntry) -> None:
        if _read_cell(self.descriptor, _cell_of(entry)) == list(entry):
            self.reserve(entry)

    def stall_note(self, entry: LaunchEntry) -> StallNote | None:
        record = os.pread(self.descriptor, _NOTE.size, _note_at(entry))
        tag, *fields = _NOTE.unpack(record.ljust(_NOTE.size, b"\0"))
        return StallNote(*fields) if tag == entry.tag else None

    def keep_stall_note(self, entry: LaunchEntry, note: StallNote) -> None:
        os.pwrite(self.descriptor, _NOTE.pack(entry.tag, *note), _note_at(entry))

    def note_contact(self, since_s: float, until_s: float) -> None:
        """Tells the shims that clients could reach them throughout this monotonic time."""
        with suppress(OSError):
            os.pwrite(self.descriptor, _CONTACT.pack(since_s, until_s), _TEXT_BYTES)

    def abandoned_entries(self) -> list[LaunchEntry]:
        tables = filter(_read_header, self._abandoned())
        return [entry for table in tables for entry in _read_entries(table)]

    def _abandoned(self) -> Iterator[int]:
        """The other tables in this folder that no running agent holds, each open in its turn."""
        for path in set(self.path.parent.glob(f"*{self.path.suffix}")) - {self.path}:
            with suppress(FileNotFoundError, BlockingIOError, PermissionError), path.open() as file:
                os.lockf(file.fileno(), os.F_TEST, 0)
                yield file.fileno()


def write_entry(table: int, entry: LaunchEntry) -> None:
    _write_cell(table, _cell_of(entry), entry)


def contact_s(table_file: str, after_s: float) -> float:
    """For how long since this moment the agent is known to have had a replica, without a break."""
    with suppress(OSError, struct.error), Path(table_file).open("rb", buffering=0) as file:
        since_s, until_s = _CONTACT.unpack(os.pread(file.fileno(), _CONTACT.size, _TEXT_BYTES))
        return float(until_s - max(since_s, after_s))
    return 0.0


def _cell_of(entry: LaunchEntry) -> int:
    return 1 + min(entry.slots)


def _note_at(entry: LaunchEntry) -> int:
    return _cell_of(entry) * _CELL_BYTES + _TEXT_BYTES


def _read_header(table: int) -> _Header | None:
    header = _Header(*fields) if (fields := _read_cell(table, 0)) else None
    return header if header and header.boot == _BOOT_ID.read_text() else None


def _read_entries(table: int) -> list[LaunchEntry]:
    count = math.ceil(os.fstat(table).st_size / _CELL_BYTES)
    cells = (_read_cell(table, cell) for cell in range(1, count))
    return [LaunchEntry(*fields) for fields in cells if fields]


def _read_cell(table: int, cell: int) -> Any:
    return json.loads(os.pread(table, _TEXT_BYTES, cell * _CELL_BYTES).rstrip(b"\0") or "null")


def _write_cell(table: int, cell: int, fields: LaunchEntry | _Header | None) -> None:
    text = json.dumps(fields).encode()
    assert len(text) <= _TEXT_BYTES
    os.pwrite(table, text.ljust(_TEXT_BYTES, b"\0"), cell * _CELL_BYTES)

"""The file between one process's tap and its shim. `nccl/tap.c` has the same layout.

A tap makes its file in the folder that `HOCKET_TAP` names. It lists its communicators there, and
writes each finished transfer to a ring. The shim writes one order. Nobody takes a lock or waits:
each record and the order end in a checksum, and a reader that falls behind loses records.

Times are microseconds since the Unix epoch.
"""

import fcntl
import os
import stat
import struct
from pathlib import Path
from typing import NamedTuple

FOLDER_VARIABLE = "HOCKET_TAP"
LIBRARIES_VARIABLE = "HOCKET_TAP_FOR"  # the words for those that the site has proved
FILE_PREFIX = "hocket-tap-"  # its process keeps it open, and locked
GLOO, ANY_NCCL = "gloo", "any"  # a version of NCCL is a word such as 2.28.9

WINDOWS = 8  # in one order
MOST_HOLD_US = 10_000_000  # whatever the order says


class Header(NamedTuple):
    magic: int  # written last
    records: int  # that have been begun
    pid: int
    nccl_version: int  # as in 22809; 0 for gloo
    hides_holds: int  # 1 if the job's compute goes on during a hold


class Order(NamedTuple):
    """The *marker* is a transfer of this key, after that long a silence of the key.

    One that is ready within a window is held until the window's end. So an order runs out by
    itself, and the tap knows no rule. A new order also applies to a hold that is under way.
    """

    key: int = 0
    quiet_us: int = 0
    windows: tuple[tuple[int, int], ...] = ()  # each from a time, and until a later one

    def release_us(self, ready_us: int) -> int:
        return next((end for start, end in self.windows if start <= ready_us < end), ready_us)


class Communicator(NamedTuple):
    """One rank of a communicator that spans servers. A process may have several ranks of one."""

    name: int  # the same in all its ranks, and never 0
    rank: int
    ranks: int
    issued: int  # collectives so far; the program may be far ahead of the network
    is_open: int


class Transfer(NamedTuple):
    """What one collective, send or receive moved to or from one peer. It may come in parts."""

    key: int  # from its kind, size and number of ranks, so the same in every loop; never 0
    number: int  # a collective's place in `issued`; sends and receives have a count of their own
    communicator: int
    rank: int
    peer: int  # a rank of that communicator
    sent_bytes: int  # 0 for what was received
    ready_us: int  # when its first bytes could have gone; 0 for what was received
    held_us: int
    done_us: int


MAGIC = 0x3170_6174_6B63_6F68  # "hocktap1"
COMMUNICATORS, RECORDS = 512, 16384

HEADER = struct.Struct(f"{len(Header._fields)}q")
ORDER = struct.Struct(f"{2 + 2 * WINDOWS + 1}q")  # and a checksum
COMMUNICATOR = struct.Struct(f"{len(Communicator._fields)}q")
RECORD = struct.Struct(f"{len(Transfer._fields) + 1}q")  # and a checksum
ORDER_OFFSET = HEADER.size
COMMUNICATORS_OFFSET = ORDER_OFFSET + ORDER.size
RECORDS_OFFSET = COMMUNICATORS_OFFSET + COMMUNICATORS * COMMUNICATOR.size
FILE_BYTES = RECORDS_OFFSET + RECORDS * RECORD.size

_CHECKSUM_MASK = (1 << 63) - 1


def checksum(words: tuple[int, ...], place: int = 0) -> int:
    """A record's also covers its place in the count, so one from the last lap is not taken."""
    return sum(words, place + 1) & _CHECKSUM_MASK


def nccl_name(version: int) -> str:
    return f"{version // 10000}.{version // 100 % 100}.{version % 100}"


class TapReader:
    """The shim's end. The job owns the file and may shrink it, so it is never mapped."""

    def __init__(self, path: Path, owner: int) -> None:
        """Raises `OSError` or `ValueError` unless it is that account's tap file, and ready."""
        self._descriptor = os.open(path, os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK | os.O_NOCTTY)
        status = os.fstat(self._descriptor)
        is_own = stat.S_ISREG(status.st_mode) and (status.st_uid, status.st_nlink) == (owner, 1)
        if not is_own or (header := self._header()).magic != MAGIC:
            self.close()
            raise ValueError(f"{path} is not a tap's file")
        self.pid, self.hides_holds = header.pid, bool(header.hides_holds)
        self.library = nccl_name(header.nccl_version) if header.nccl_version else GLOO
        self.lost = 0  # transfers that were overwritten before they were read
        self._next = 0

    def __enter__(self) -> "TapReader":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        os.close(self._descriptor)

    def communicators(self) -> list[Communicator]:
        table = self._read(COMMUNICATORS_OFFSET, COMMUNICATORS * COMMUNICATOR.size)
        return [Communicator(*row) for row in COMMUNICATOR.iter_unpack(table) if row[2] > 0]

    def new_transfers(self) -> list[Transfer]:
        """In the order in which they ended."""
        begun = self._header().records
        if begun - self._next > RECORDS * 3 // 4:  # the oldest would be overwritten as we read
            self.lost += begun - RECORDS // 2 - self._next
            self._next = begun - RECORDS // 2
        first, count = self._next % RECORDS, max(0, begun - self._next)
        wrapped = max(0, first + count - RECORDS)
        rows = self._read(RECORDS_OFFSET + first * RECORD.size, (count - wrapped) * RECORD.size)
        rows += self._read(RECORDS_OFFSET, wrapped * RECORD.size)
        transfers = []
        for place, row in enumerate(RECORD.iter_unpack(rows), self._next):
            if row[-1] != checksum(words := row[:-1], place):
                break  # it is being written
            transfers.append(Transfer._make(words))
        self._next += len(transfers)
        return transfers

    def give(self, order: Order) -> None:
        times = [time_us for window in order.windows[:WINDOWS] for time_us in window]
        words = order.key, order.quiet_us, *times, *[0] * (2 * WINDOWS - len(times))
        os.pwrite(self._descriptor, ORDER.pack(*words, checksum(words)), ORDER_OFFSET)

    def has_ended(self) -> bool:
        """Whether its process is gone, with any that it forked."""
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def _header(self) -> Header:
        return Header._make(HEADER.unpack(self._read(0, HEADER.size)))

    def _read(self, offset: int, size_bytes: int) -> bytes:
        return os.pread(self._descriptor, size_bytes, offset).ljust(size_bytes, b"\0")

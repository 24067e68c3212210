"""A tap's end of its file, for a tap in Python. It does what `nccl/tap.c` does."""

import fcntl
import mmap
import os
import struct
import tempfile
import threading
import time

from hocket.gate import tap_file
from hocket.gate.tap_file import (
    COMMUNICATOR,
    HEADER,
    MOST_HOLD_US,
    ORDER,
    RECORD,
    Communicator,
    Header,
    Order,
    Transfer,
    checksum,
)

_LOOK_EVERY_US = 50_000  # at the order, during a hold
_WORD = struct.Struct("q")


def now_us() -> int:
    return time.time_ns() // 1000


class TapWriter:
    """Any thread may use it."""

    def __init__(self, folder: str, hides_holds: bool = False) -> None:
        """Raises `OSError` if there is no such folder, or no room in it."""
        descriptor, _ = tempfile.mkstemp(prefix=tap_file.FILE_PREFIX, dir=folder)
        with os.fdopen(descriptor, "r+b"):  # the mapping keeps it open, and locked
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.posix_fallocate(descriptor, 0, tap_file.FILE_BYTES)
            self._map = mmap.mmap(descriptor, tap_file.FILE_BYTES)
        HEADER.pack_into(self._map, 0, *Header(0, 0, os.getpid(), 0, hides_holds))
        _WORD.pack_into(self._map, 0, tap_file.MAGIC)
        self._lock = threading.Lock()
        self._places: dict[tuple[int, int], int] = {}  # in the table of communicators
        self._records = self._marker_seen_us = 0

    def describe(self, communicator: Communicator) -> None:
        """Lists it, or brings it up to date."""
        with self._lock:
            place = self._places.setdefault(communicator[:2], len(self._places))
        if place < tap_file.COMMUNICATORS:
            offset = tap_file.COMMUNICATORS_OFFSET + place * COMMUNICATOR.size
            self._map[offset : offset + COMMUNICATOR.size] = COMMUNICATOR.pack(*communicator)

    def hold(self, key: int, ready_us: int) -> int:
        """Waits for the turn if this transfer is the marker. Returns how long it waited."""
        if not (order := self._order()) or order.key != key:
            return 0
        silence_us, self._marker_seen_us = ready_us - self._marker_seen_us, ready_us
        if silence_us < order.quiet_us or order.release_us(ready_us) <= ready_us:
            return 0
        give_up_s = time.monotonic() + MOST_HOLD_US / 1e6
        while order.key == key and time.monotonic() < give_up_s:
            if (left_us := order.release_us(ready_us) - now_us()) <= 0:
                break
            time.sleep(min(left_us, _LOOK_EVERY_US) / 1e6)
            order = self._order() or order
        self._marker_seen_us = now_us()
        return max(0, self._marker_seen_us - ready_us)

    def write(self, transfer: Transfer) -> None:
        if transfer.key == _WORD.unpack_from(self._map, tap_file.ORDER_OFFSET)[0]:
            self._marker_seen_us = transfer.done_us
        with self._lock:
            place, self._records = self._records, self._records + 1
            offset = tap_file.RECORDS_OFFSET + place % tap_file.RECORDS * RECORD.size
            RECORD.pack_into(self._map, offset, *transfer, checksum(transfer, place))
            self._map[_WORD.size : 2 * _WORD.size] = _WORD.pack(self._records)

    def _order(self) -> Order | None:
        """None while it is being written."""
        row = ORDER.unpack_from(self._map, tap_file.ORDER_OFFSET)
        windows = tuple(zip(row[2:-1:2], row[3:-1:2], strict=True))
        return Order(row[0], row[1], windows) if row[-1] == checksum(row[:-1]) else None

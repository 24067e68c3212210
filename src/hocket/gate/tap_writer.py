"""A tap's end of its file, for a tap in Python. It does what `nccl/tap.c` does."""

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
    LEASE_US,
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


def turn_for(order: Order, at_us: int, last_turn_us: int) -> int:
    earliest_us = max(
        at_us - order.slip_us, last_turn_us + order.period_us // 2, order.first_turn_us
    )
    return earliest_us + (order.shift_us - earliest_us) % order.period_us


class TapWriter:
    """Any thread may use it."""

    def __init__(self, folder: str, hides_holds: bool = False) -> None:
        """Raises `OSError` if there is no such folder, or no room in it."""
        descriptor, _ = tempfile.mkstemp(prefix=tap_file.FILE_PREFIX, dir=folder)
        with os.fdopen(descriptor, "r+b"):
            os.posix_fallocate(descriptor, 0, tap_file.FILE_BYTES)
            self._map = mmap.mmap(descriptor, tap_file.FILE_BYTES)
        HEADER.pack_into(self._map, 0, *Header(0, 0, os.getpid(), 0, hides_holds))
        _WORD.pack_into(self._map, 0, tap_file.MAGIC)
        self._lock = threading.Lock()
        self._places: dict[tuple[int, int], int] = {}  # in the table of communicators
        self._records = self._marker_seen_us = self._turn_us = 0

    def describe(self, communicator: Communicator) -> None:
        """Lists it, or brings it up to date."""
        with self._lock:
            place = self._places.setdefault(communicator[:2], len(self._places))
        if place < tap_file.COMMUNICATORS:
            offset = tap_file.COMMUNICATORS_OFFSET + place * COMMUNICATOR.size
            self._map[offset : offset + COMMUNICATOR.size] = COMMUNICATOR.pack(*communicator)

    def hold(self, key: int, ready_us: int) -> int:
        """Waits for the turn if this transfer is the marker. Returns how long it waited."""
        if (order := self._order()).key != key:
            return 0
        silence_us, self._marker_seen_us = ready_us - self._marker_seen_us, ready_us
        if not _is_in_force(order, key, ready_us):
            return 0
        most_us = min(order.most_hold_us, MOST_HOLD_US)
        if silence_us >= order.quiet_us and not 0 < self._turn_us - ready_us <= most_us:
            last_turn_us = self._turn_us if self._turn_us <= ready_us else 0
            turn_us = turn_for(order, ready_us, last_turn_us)
            self._turn_us = turn_us if turn_us - ready_us <= most_us else 0
        at_us, turn_us = ready_us, self._turn_us
        if not 0 < turn_us - ready_us <= most_us:
            return 0
        while ready_us <= at_us < turn_us and _is_in_force(self._order(), key, at_us):
            time.sleep(min(turn_us - at_us, _LOOK_EVERY_US) / 1e6)
            at_us = now_us()
        if at_us < turn_us:
            self._turn_us = 0
        self._marker_seen_us = at_us
        return max(0, at_us - ready_us)

    def write(self, transfer: Transfer) -> None:
        if transfer.key == _WORD.unpack_from(self._map, tap_file.ORDER_OFFSET)[0]:
            self._marker_seen_us = transfer.done_us
        with self._lock:
            place, self._records = self._records, self._records + 1
            offset = tap_file.RECORDS_OFFSET + place % tap_file.RECORDS * RECORD.size
            RECORD.pack_into(self._map, offset, *transfer, checksum(transfer, place))
            self._map[_WORD.size : 2 * _WORD.size] = _WORD.pack(self._records)

    def _order(self) -> Order:
        row = ORDER.unpack_from(self._map, tap_file.ORDER_OFFSET)
        return Order._make(row[:-1]) if row[-1] == checksum(row[:-1]) else Order()


def _is_in_force(order: Order, key: int, at_us: int) -> bool:
    return order.key == key and order.period_us > 0 and 0 < order.expires_us - at_us <= LEASE_US

"""A wall clock that can be stepped for one node. A job's process imports this, so it is small."""

import mmap
import os
import struct
import time

_AHEAD = struct.Struct("d")
_true_time = time.time


class SteppedClock:
    """Every process that opens the same file has the same clock."""

    monotonic = staticmethod(time.monotonic)
    sleep = staticmethod(time.sleep)

    def __init__(self, records: str | os.PathLike[str], node: str) -> None:
        descriptor = os.open(f"{os.fspath(records)}/clock-{node}", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, _AHEAD.size)
        self._shared = mmap.mmap(descriptor, _AHEAD.size)
        os.close(descriptor)

    def time(self) -> float:
        return _true_time() + float(_AHEAD.unpack(self._shared)[0])

    def set_ahead(self, ahead_s: float) -> None:
        self._shared[:] = _AHEAD.pack(ahead_s)

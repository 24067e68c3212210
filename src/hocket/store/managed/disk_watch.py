"""Whether a member can do its part. One that cannot counts as missing, like one that is off.

Otherwise the others would wait for its promise, or choose it for their seed, for ever. A voter that
applies the log is its own proof. For any other, a small file is written now and then, by a thread
that may never come back. If it comes back late the disk is only slow, as while a seed is written,
and gets longer next time. And a member that fails at its work stays away for a while, longer each
time, since the others wait for it whenever it is back.
"""

import contextlib
import math
import os
import shutil
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from hocket.store.managed.wal import FILE_BYTES
from hocket.store.timeouts import DISK_PROBE_S, FIRST_ABSENCE_S, HUNG_S, LONGEST_ABSENCE_S

LEAST_ROOM_BYTES = FILE_BYTES  # etcd cannot start with less


def lacks_room(error: str) -> bool:
    return any(words in error.lower() for words in ("no space left", "quota exceeded"))


class DiskWatch:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._probe: threading.Thread | None = None
        self._probed_s = -math.inf  # when the last probe began
        self._slowest_s = 0.0  # of the probes that finished since the member last voted
        self._refusal = ""  # that the last probe met
        self._room_bytes = math.inf
        self._failure = ""
        self._failure_room_bytes = math.inf
        self._away_until_s, self._absence_s = 0.0, FIRST_ABSENCE_S
        self._ending_since_s = math.inf

    def fault(self, needs_room: bool) -> str:
        """Why the member counts as missing, if it does. It never waits for the disk."""
        now_s, probing = time.monotonic(), self._probe and self._probe.is_alive()
        if not probing and now_s - self._probed_s > DISK_PROBE_S:
            self._probe, self._probed_s = threading.Thread(target=self._write, daemon=True), now_s
            self._probe.start()
        patience_s = min(max(HUNG_S, 2 * self._slowest_s), LONGEST_ABSENCE_S)
        if probing and now_s - self._probed_s > patience_s:
            return "its disk does not finish writes"
        if now_s - self._ending_since_s > HUNG_S:
            return "its etcd cannot be ended, as when a disk has hung"
        if self._refusal:
            return f"its disk takes no writes ({self._refusal})"
        if needs_room and self._room_bytes < LEAST_ROOM_BYTES:
            return "its disk is full"
        has_more_room = self._room_bytes > self._failure_room_bytes + LEAST_ROOM_BYTES
        if now_s < self._away_until_s and not (has_more_room and lacks_room(self._failure)):
            return f"it failed, and will try again: {self._failure}"
        return ""

    def note_failure(self, error: str) -> None:
        self._failure, self._away_until_s = error, time.monotonic() + self._absence_s
        self._absence_s = min(2 * self._absence_s, LONGEST_ABSENCE_S)
        self._failure_room_bytes = math.inf  # until the next probe
        self._probed_s = min(self._probed_s, time.monotonic() - DISK_PROBE_S)

    def note_success(self) -> None:
        self._refusal, self._away_until_s, self._absence_s = "", 0.0, FIRST_ABSENCE_S
        self._slowest_s = 0.0

    @contextlib.contextmanager
    def ending_etcd(self) -> Iterator[None]:
        self._ending_since_s = time.monotonic()
        try:
            yield
        finally:
            self._ending_since_s = math.inf

    def _write(self) -> None:
        try:
            folder = next(f for f in (self._folder, *self._folder.parents) if f.exists())
            self._room_bytes = shutil.disk_usage(folder).free
            self._failure_room_bytes = min(self._failure_room_bytes, self._room_bytes)
            with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
                file.write(b"probe")
                os.fsync(file.fileno())
            self._refusal = ""
            self._slowest_s = max(self._slowest_s, time.monotonic() - self._probed_s)
        except FileNotFoundError:
            pass  # the disk is being swapped
        except OSError as error:
            self._refusal = error.strerror or str(error)

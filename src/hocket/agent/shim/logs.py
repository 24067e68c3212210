"""A task's output on disk: a few segments, each named for the offset at which it begins.

The oldest segment is dropped when a new one begins. Offsets count all that was ever printed, even
what a full disk did not take, so a reader can follow a log and tell when it has missed a part. A
task has one log of all its processes, and if they are several, a shorter one of each. They are
synced before its exit is reported, and only then is their folder sealed with an empty file. So a
log that a crash or an old disk has cut short has no seal.
"""

import os
import selectors
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.outcome import LostOutput

SEGMENT_BYTES = 16 << 20
PROCESS_SEGMENT_BYTES = 2 << 20
SEGMENTS = 5  # the last may be nearly empty
MOST_SEGMENTS = 64  # short ones, since each gap begins another
SEAL = "sealed"
_TAIL_BYTES = 1 << 15
_ADDING = threading.Lock()


class Log:
    """The log of the process with this rank, or else of the whole task."""

    def __init__(self, folder: Path, rank: int | None = None) -> None:
        self._folder = folder
        self._suffix = "log" if rank is None else f"rank{rank}"
        self._segment_bytes = SEGMENT_BYTES if rank is None else PROCESS_SEGMENT_BYTES
        self._start = self._end = 0
        self.fault = ""  # why some output was not kept

    def resume(self) -> None:
        """Goes on at the end of what another writer has left."""
        self._start = max(self._starts(), default=0)
        self._end = self._end_of(self._start)

    def append(self, data: bytes) -> None:
        """A full or wiped disk costs output, and never the job."""
        try:
            if self._end_of(self._start) != self._end:
                self.fault = self.fault or "its folder was emptied"
                self._start = self._end
            if self._end - self._start >= self._segment_bytes:
                self._start = self._end
            if self._start == self._end:
                self._folder.mkdir(0o700, parents=True, exist_ok=True)
                self._drop_old()
            with self._segment(self._start).open("ab") as segment:
                segment.write(data)
        except OSError as error:
            self.fault = self.fault or str(error.strerror)
        self._end += len(data)

    def sync(self) -> bool:
        """True if its end is on the disk."""
        if not self._end:
            return True
        try:
            for path in *map(self._segment, self._kept()), self._folder, self._folder.parent:
                _sync(path)
            if self._end_of(self._start) == self._end:
                return True
            self.fault = self.fault or "its folder was emptied"
        except OSError as error:
            self.fault = self.fault or str(error.strerror)
        return False

    def read(self, offset: int, limit_bytes: int) -> tuple[int, bytes, int]:
        """Where the first kept bytes at or after an offset begin, those bytes, and the log's end.

        A negative offset counts back from the end.
        """
        starts = self._starts()
        end = self._end_of(starts[-1]) if starts else 0
        if offset < 0:
            offset = max(0, end + offset)
        for start in starts if offset < end else ():
            with suppress(FileNotFoundError), self._segment(start).open("rb") as segment:
                at = max(offset, start)
                segment.seek(at - start)
                if data := segment.read(min(limit_bytes, end - at)):
                    return at, data, end
        return max(offset, end), b"", end

    def _drop_old(self) -> None:
        newer = newer_bytes = 0
        for start in reversed(self._starts()):
            size_bytes = self._end_of(start) - start
            has_enough = newer_bytes >= (SEGMENTS - 1) * self._segment_bytes
            if has_enough or newer >= MOST_SEGMENTS or not size_bytes:
                self._segment(start).unlink()
            newer, newer_bytes = newer + bool(size_bytes), newer_bytes + size_bytes

    def _kept(self) -> list[int]:
        return [start for start in self._starts() if self._end_of(start) > start]

    def _segment(self, start: int) -> Path:
        return self._folder / f"{start}.{self._suffix}"

    def _starts(self) -> list[int]:
        return sorted(int(path.stem) for path in self._folder.glob(f"*.{self._suffix}"))

    def _end_of(self, start: int) -> int:
        try:
            return start + self._segment(start).stat().st_size
        except FileNotFoundError:
            return start


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def add_to_log(folder: Path, data: bytes) -> LostOutput:
    """For once `copy_to_logs` has ended."""
    with _ADDING:
        (log := Log(folder)).resume()
        log.append(data)
        return _loss_of([log], log.sync())


def copy_to_logs(
    pipes: Mapping[int, int],
    folder: Path,
    tails: dict[int, bytes],
    hear: Callable[[bytes], None] = lambda _: None,
) -> LostOutput:
    """Drains the ranks' pipes until all have closed. `tails` gets their ends, and needs no disk."""
    whole = Log(folder)
    own = {rank: [Log(folder, rank)] if len(pipes) > 1 else [] for rank in pipes}
    with selectors.PollSelector() as open_pipes:
        for rank, pipe in pipes.items():
            open_pipes.register(pipe, selectors.EVENT_READ, rank)
        while open_pipes.get_map():
            for ready, _ in open_pipes.select():
                if data := os.read(ready.fd, 1 << 16):
                    tails[ready.data] = (tails.get(ready.data, b"") + data)[-_TAIL_BYTES:]
                    hear(data)
                    for log in whole, *own[ready.data]:
                        log.append(data)
                else:
                    open_pipes.unregister(ready.fd)
    logs = [whole, *(log for some in own.values() for log in some)]
    have_ends = [log.sync() for log in logs]
    if all(have_ends):
        with suppress(OSError):
            (folder / SEAL).touch(0o600)
            _sync(folder / SEAL)
    return _loss_of(logs, all(have_ends))


def _loss_of(logs: list[Log], have_ends: bool) -> LostOutput:
    if not (fault := next((log.fault for log in logs if log.fault), "")):
        return LostOutput()
    loss = LostOutput(lost_output=f"its log could not be kept in full ({fault})")
    return loss if have_ends else {**loss, "short_log": True}

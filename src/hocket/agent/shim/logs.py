"""A task's output on disk: a few segments, each named for the offset at which it begins.

The oldest segment is dropped when a new one begins. Offsets count all that was ever kept, so a
reader can follow a log and tell when it has missed a part. A task has one log of all its processes,
and if they are several, a shorter one of each. Standard library only, for the shim.
"""

import os
import selectors
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

SEGMENT_BYTES = 16 << 20
PROCESS_SEGMENT_BYTES = 2 << 20
SEGMENTS = 4


class Log:
    """The log of the process with this rank, or else of the whole task."""

    def __init__(self, folder: Path, rank: int | None = None) -> None:
        self._folder = folder
        self._suffix = "log" if rank is None else f"rank{rank}"
        self._segment_bytes = SEGMENT_BYTES if rank is None else PROCESS_SEGMENT_BYTES
        self._start = self._end = 0

    def append(self, data: bytes) -> None:
        """A full or wiped disk costs output, and never the job."""
        with suppress(OSError):
            is_full = self._end - self._start >= self._segment_bytes
            if is_full or self._end_of(self._start) != self._end:
                self._start = self._end
            if self._start == self._end:
                self._folder.mkdir(0o700, parents=True, exist_ok=True)
                for old in [at for at in self._starts() if at < self._start][: 1 - SEGMENTS]:
                    self._segment(old).unlink()
            with self._segment(self._start).open("ab", buffering=0) as segment:
                self._end += segment.write(data)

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
        return offset, b"", end

    def _segment(self, start: int) -> Path:
        return self._folder / f"{start}.{self._suffix}"

    def _starts(self) -> list[int]:
        return sorted(int(path.stem) for path in self._folder.glob(f"*.{self._suffix}"))

    def _end_of(self, start: int) -> int:
        try:
            return start + self._segment(start).stat().st_size
        except FileNotFoundError:
            return start


def copy_to_logs(pipes: Mapping[int, int], folder: Path) -> None:
    """Drains the processes' pipes, which are given by rank, until they have all closed."""
    whole = Log(folder)
    with selectors.PollSelector() as open_pipes:
        for rank, pipe in pipes.items():
            logs = [whole, Log(folder, rank)] if len(pipes) > 1 else [whole]
            open_pipes.register(pipe, selectors.EVENT_READ, logs)
        while open_pipes.get_map():
            for ready, _ in open_pipes.select():
                if data := os.read(ready.fd, 1 << 16):
                    for log in ready.data:
                        log.append(data)
                else:
                    open_pipes.unregister(ready.fd)

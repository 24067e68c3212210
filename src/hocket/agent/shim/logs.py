"""A task's output on disk: a few segments, each named for the offset at which it begins.

The oldest segment is dropped when a new one begins. Offsets count all that was ever kept, so a
reader can follow a log and tell when it has missed a part. Standard library only, for the shim.
"""

import os
from contextlib import suppress
from pathlib import Path

SEGMENT_BYTES = 16 << 20
SEGMENTS = 4


def copy_to_log(source: int, folder: Path) -> None:
    """Drains a pipe until it closes. A full or wiped disk costs output, and never the job."""
    start = end = 0
    while data := os.read(source, 1 << 16):
        with suppress(OSError):
            if end - start >= SEGMENT_BYTES or _end_of(folder, start) != end:
                start = end
            if start == end:
                folder.mkdir(0o700, parents=True, exist_ok=True)
                for old in [at for at in _starts(folder) if at < start][: 1 - SEGMENTS]:
                    _segment(folder, old).unlink()
            with _segment(folder, start).open("ab", buffering=0) as segment:
                end += segment.write(data)


def read_log(folder: Path, offset: int, limit_bytes: int) -> tuple[int, bytes, int]:
    """Where the first kept bytes at or after an offset begin, those bytes, and the log's end.

    A negative offset counts back from the end.
    """
    starts = _starts(folder)
    end = _end_of(folder, starts[-1]) if starts else 0
    if offset < 0:
        offset = max(0, end + offset)
    for start in starts if offset < end else ():
        with suppress(FileNotFoundError), _segment(folder, start).open("rb") as segment:
            at = max(offset, start)
            segment.seek(at - start)
            if data := segment.read(min(limit_bytes, end - at)):
                return at, data, end
    return offset, b"", end


def _segment(folder: Path, start: int) -> Path:
    return folder / f"{start}.log"


def _starts(folder: Path) -> list[int]:
    return sorted(int(path.stem) for path in folder.glob("*.log"))


def _end_of(folder: Path, start: int) -> int:
    try:
        return start + _segment(folder, start).stat().st_size
    except FileNotFoundError:
        return start

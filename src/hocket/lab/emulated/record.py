"""What each process of an emulated job writes down about itself, one JSON object a line.

Benchmarks and promise checkers judge these records, and not the scheduler's word. Every process
has a file of its own. One that was killed leaves no `Exited`, and may leave half a last line.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct


class Started(Struct, frozen=True, tag=True):
    at_ms: float  # since the Unix epoch, like every moment here
    job: str
    attempt: int
    rank: int
    pid: int
    server: int
    servers: tuple[int, ...]  # the job's, in order of node rank
    slots: tuple[int, ...]


class Looped(Struct, frozen=True, tag=True):
    number: int
    began_ms: float  # when the burst began
    compute_ms: float
    hold_ms: float
    burst_ms: float
    version: int
    period_ms: float  # 0 when it ran free
    shift_ms: float
    slip_ms: float
    planned_period_ms: float = 0.0  # even if it ran free

    @property
    def loop_ms(self) -> float:
        return self.compute_ms + self.hold_ms + self.burst_ms


class Exited(Struct, frozen=True, tag=True):
    at_ms: float
    code: int


Entry = Started | Looped | Exited

_DECODER = msgspec.json.Decoder[Entry](Entry)


class Record(NamedTuple):
    started: Started
    loops: list[Looped]
    exited: Exited | None


class Recorder:
    """Writes one process's records. Without a folder it records nothing."""

    def __init__(self, folder: Path | None, started: Started) -> None:
        self._file = None
        if folder is not None:
            folder.mkdir(parents=True, exist_ok=True)
            name = f"{started.job}.{started.attempt}.{started.rank}.{started.pid}.jsonl"
            self._file = (folder / name).open("ab", buffering=0)
        self.write(started)

    def write(self, entry: Entry) -> None:
        if self._file is not None:
            self._file.write(msgspec.json.encode(entry) + b"\n")


def read_records(folder: Path, job: str = "*") -> Iterator[Record]:
    """Reads the records in a folder. It is safe to call while the jobs run."""
    for path in sorted(folder.glob(f"{job}.*.jsonl")):
        whole_lines, _, _ = path.read_bytes().rpartition(b"\n")
        match _DECODER.decode_lines(whole_lines):
            case [Started() as started, *entries]:
                loops = [entry for entry in entries if isinstance(entry, Looped)]
                exited = next((entry for entry in entries if isinstance(entry, Exited)), None)
                yield Record(started, loops, exited)

"""Failpoints: places inside a node at which it kills or pauses itself, once, for a given job.

Some faults must land between two lines, which no signal from outside can be sure to do. A wire is
armed by a file. The first node to come by takes the file away, and leaves its name.
"""

import os
import signal
from contextlib import suppress
from pathlib import Path
from typing import Literal

Point = Literal[
    "before power-off",
    "after power-off",
    "before commit",  # of the job's submission
    "after commit",
    "before placing",  # any job: the leader has checked that it leads, and has yet to append
    "in mid-snapshot",  # a leader has stored a chunk, and has yet to publish it
    "while joining",  # a replica has added its learner and removed its voter, and has yet to run
    "before recording",
    "before spawning",
    "after spawning",
]


class Tripwires:
    def __init__(self, records: Path) -> None:
        self._records = records

    def arm(self, point: Point, key: str, action: signal.Signals) -> None:
        self._file(point, "tripped").unlink(missing_ok=True)
        self._file(point, "new").write_text(f"{action.value} {key}")
        self._file(point, "new").rename(self._file(point, "armed"))

    def disarm(self) -> None:
        for file in self._records.glob("wire-*"):
            file.unlink(missing_ok=True)

    def tripped_by(self, point: Point) -> str | None:
        with suppress(FileNotFoundError):
            return self._file(point, "tripped").read_text()
        return None

    def cross(self, point: Point, node: str, subject: object) -> None:
        """`subject` is what the node is working on; the wire's key is looked for in its text."""
        with suppress(FileNotFoundError):
            action, _, key = self._file(point, "armed").read_text().partition(" ")
            if key in str(subject):
                self._file(point, "armed").unlink()
                self._file(point, "tripped").write_text(node)
                os.kill(os.getpid(), int(action))

    def _file(self, point: Point, state: str) -> Path:
        return self._records / f"wire-{point.replace(' ', '-')}.{state}"

"""The files in which an agent keeps its tasks' ends. `core.kept_ends` says how many, and why.

Until format 5 an end was a file in its log's folder. It is read there until that is removed.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from time import time

import msgspec

from hocket.agent.core.events import KeptEnd, Lifetime, TaskId
from hocket.agent.core.kept_ends import LEAST_KEPT, has_room
from hocket.agent.executor import lifetimes
from hocket.agent.executor.durable_files import replace_durably, sync
from hocket.agent.shim.stopwatch import Reading, boot_s
from hocket.model.messages import ENDS_KEPT_S, Exit
from hocket.model.use import Consumed

_IN_A_LOG = "success"


class _StoredEnd(msgspec.Struct, omit_defaults=True):
    job: str
    attempt: int
    exit: Exit
    reading: Reading | None = None
    ticket: bytes = b""
    floor: tuple[int, int] = 0, 0
    age_s: int = 0  # in place of the reading, in format 4: how long it ran, rounded up
    ended_unseen: bool = False
    submission: bytes = b""
    unconfirmed: bool = False
    consumed: Consumed | None = None

    def lifetime(self, written_s: float) -> Lifetime | None:
        if self.reading or not self.age_s:
            return self.reading and lifetimes.until(self.reading, self.ended_unseen)
        ended_s = boot_s() - (time() - written_s)
        return Lifetime(ended_s - self.age_s, ended_s)


def write(file: Path, end: KeptEnd) -> None:
    """Returns once it is durable."""
    stored = _StoredEnd(*end.task, end.exit, None, end.ticket, end.floor)
    stored.submission, stored.unconfirmed = end.submission, end.unconfirmed
    stored.consumed, lifetime = end.consumed, end.lifetime
    if lifetime and lifetime.ended_s is not None and not lifetime.is_only_its_end:
        stored.reading = Reading.at(lifetime.began_s, lifetime.ended_s)
        stored.ended_unseen = lifetime.ended_unseen
    replace_durably(file, msgspec.json.encode(stored))


def read(file: Path) -> KeptEnd | None:
    with suppress(OSError, msgspec.DecodeError):  # earlier formats did not sync it
        it = msgspec.json.decode(file.read_bytes(), type=_StoredEnd)
        task, lifetime = TaskId(it.job, it.attempt), it.lifetime(file.stat().st_mtime)
        papers = it.ticket, it.floor, it.submission
        return KeptEnd(task, it.exit, lifetime, *papers, it.unconfirmed, it.consumed)
    return None


def read_all(ends: Path, logs: Path) -> list[KeptEnd]:
    """The oldest first."""
    files = _newest_first([*logs.glob(f"*/{_IN_A_LOG}"), *ends.glob("*.[0-9]*")])
    return list(filter(None, (read(file) for _, file in reversed(files))))


def take_from_log(log_folder: Path, ends: Path) -> None:
    """Call it before that folder is removed."""
    with suppress(FileNotFoundError, FileExistsError):
        sync(log_folder / _IN_A_LOG)
        (ends / log_folder.name).hardlink_to(log_folder / _IN_A_LOG)
        sync(ends)


def prune(ends: Path) -> None:
    total_bytes = 0
    for count, (found, file) in enumerate(_newest_first(ends.glob("*")), 1):
        total_bytes += found.st_size
        is_old = count > LEAST_KEPT and found.st_mtime < time() - ENDS_KEPT_S
        if is_old or not has_room(count, total_bytes):
            file.unlink(missing_ok=True)


def _newest_first(files: Iterable[Path]) -> list[tuple[os.stat_result, Path]]:
    found = []
    for file in files:
        with suppress(OSError):
            found.append((file.stat(), file))
    return sorted(found, key=lambda each: each[0].st_mtime_ns, reverse=True)

"""The history's folder, and the threads that work on it so that the replica's never waits."""

import asyncio
import logging
import os
import shutil
import sqlite3
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import count
from pathlib import Path
from typing import Literal, TypeVar

from hocket.model.errors import HocketError
from hocket.scheduler.history import salvage
from hocket.scheduler.history.database import Database
from hocket.scheduler.history.records import Span
from hocket.store.managed.disk import sync

logger = logging.getLogger(__name__)

T = TypeVar("T")
Lane = Literal["writes", "lookups", "surveys"]

FOLDER, FILE = "history", "history.db"
OLDEST_SQLITE = (3, 24)
SPARED_BYTES = 500_000_000  # of the disk, for the store's member, without which nothing works
LEAST_QUOTA_BYTES = 1_000_000_000  # so that a disk which something else fills keeps few users out
TIMES_THE_FREE = 9  # that one user may hold, which is nine tenths of what the others leave

_THREADS: dict[Lane, int] = {"writes": 1, "lookups": 2, "surveys": 2}
_STEPS_BETWEEN_LOOKS = 1_000_000  # of a query, at whether anyone still waits for it
_SALVAGED_A_STEP = 2_000


class Disk:
    def __init__(self, folder: Path) -> None:
        _check_sqlite()
        self.file = folder / FILE
        self._lanes = {lane: ThreadPoolExecutor(n, "history") for lane, n in _THREADS.items()}
        self._database: Database | None = None  # for writes
        self._opened: os.stat_result
        self._salvaged: dict[Path, int] = {}  # the last serial that was looked for in each file

    async def write(self, work: Callable[[Database], T]) -> T:
        """In one transaction, which is on the disk when this returns."""
        return await self._run("writes", lambda: self._write(work))

    async def read(self, lane: Lane, work: Callable[[Database], T]) -> T:
        given_up = threading.Event()

        def read() -> T:
            with closing(Database.open(self.file, "ro")) as database, database.transaction():
                database.sql.set_progress_handler(given_up.is_set, _STEPS_BETWEEN_LOOKS)
                return work(database)

        try:
            return await self._run(lane, read)
        finally:
            given_up.set()

    async def set_aside(self) -> None:
        """Keeps a damaged file under another name. The next write begins anew."""
        await self._run("writes", self._set_aside)

    async def salvage(self, span: Span) -> bool:
        """Copies some records from a file that was set aside. Returns whether there was one."""
        return await self._run("writes", lambda: self._salvage(span))

    def check_room(self, database: Database) -> None:
        """What has expired leaves room inside the file, which takes nothing more of the disk."""
        free_bytes = shutil.disk_usage(self.file.parent).free
        if free_bytes + database.reusable_bytes() < SPARED_BYTES:
            raise OSError(f"its disk has only {free_bytes // 10**6} MB free")

    def users_over_quota(self, database: Database) -> tuple[str, ...]:
        """So that one user's flood leaves room for others. The file never shrinks."""
        free_bytes = shutil.disk_usage(self.file.parent).free - SPARED_BYTES
        free_bytes = max(0, free_bytes) + database.reusable_bytes()
        quota_bytes = max(LEAST_QUOTA_BYTES, TIMES_THE_FREE * free_bytes)
        return database.users_over(quota_bytes) if self.file.stat().st_size > quota_bytes else ()

    def close(self) -> None:
        self._lanes["writes"].submit(self._close)
        for lane in self._lanes.values():
            lane.shutdown(wait=False)

    async def _run(self, lane: Lane, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._lanes[lane], work)

    def _write(self, work: Callable[[Database], T]) -> T:
        try:
            with (database := self._open()).transaction():
                return work(database)
        except sqlite3.Error:
            self._close()
            raise

    def _open(self) -> Database:
        """Again if the file was deleted or replaced, since what is written to that is lost."""
        with suppress(FileNotFoundError):
            if self._database and os.path.samestat(self.file.stat(), self._opened):
                return self._database
        self._close()
        self.file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._database = Database.open(self.file, "rwc")
        self._opened = self.file.stat()
        self._database.made()
        sync(self.file.parent.parent)
        return self._database

    def _close(self) -> None:
        if database := self._database:
            self._database = None
            database.close()

    def _set_aside(self) -> None:
        self._close()
        _rename(self.file, "salvaging")
        logger.error("The history's file is damaged. Copying what can be read to a new one.")

    def _salvage(self, span: Span) -> bool:
        if (file := min(self.file.parent.glob("salvaging-*.db"), default=None)) is None:
            return False
        first = self._salvaged.get(file, span.expired) + 1
        page = salvage.readable(file, serials := range(first, first + _SALVAGED_A_STEP))
        if page and (page.records or first <= span.head.serial):
            self._write(self.check_room)
            self._write(lambda database: database.take(page, span))
            self._salvaged[file] = serials[-1]
        else:
            self._salvaged.pop(file, None)
            logger.info("The damaged file is kept as %s.", _rename(file, "damaged"))
        return True


def _check_sqlite() -> None:
    with closing(sqlite3.connect(":memory:")) as sql, suppress(sqlite3.OperationalError):
        if sqlite3.sqlite_version_info >= OLDEST_SQLITE and sql.execute("SELECT json(0)"):
            return
    raise HocketError(
        "the history needs SQLite 3.24 or later with its JSON functions, and this Python has "
        f"{sqlite3.sqlite_version}"
    )


def _rename(file: Path, prefix: str) -> Path:
    names = (file.with_name(f"{prefix}-{number}.db") for number in count(1))
    new = next(name for name in names if not name.exists())
    for suffix in "-wal", "-shm", "":
        with suppress(FileNotFoundError):
            Path(f"{file}{suffix}").rename(f"{new}{suffix}")
    sync(file.parent)
    return new

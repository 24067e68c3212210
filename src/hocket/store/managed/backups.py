"""The backups that a supervisor has been sent to restore.

A restore stops every member. So the supervisor first takes its own copy and unpacks that, while
the store still runs, and nothing is stopped for a file that it cannot read or has no room for.
"""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import AsyncIterable, AsyncIterator, Collection
from pathlib import Path

from hocket.model.errors import HocketError
from hocket.store.managed.disk import sync
from hocket.store.managed.seed import unpack

MOST_BYTES = 2**34  # twice etcd's largest quota
_PREFIX, _WHOLE = "restoring-", "whole-backup-"


def whole_backups(folder: Path) -> dict[Path, float]:
    """Those that were kept for the replica to read and delete, and when each came."""
    return {file: file.stat().st_mtime for file in folder.glob(f"{_WHOLE}*")}


class Backups:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._arriving: set[Path] = set()

    @contextlib.asynccontextmanager
    async def receive(self, chunks: AsyncIterable[bytes]) -> AsyncIterator[Path]:
        """The copy, which must be named in an order by the time that this is left."""
        async with self._copy(chunks, MOST_BYTES, "it is larger than any store") as copy:
            (trial := copy.with_name("trial")).mkdir()
            await unpack(copy, trial, {})
            await asyncio.to_thread(shutil.rmtree, trial)
            yield copy

    async def keep_whole(self, chunks: AsyncIterable[bytes]) -> None:
        """A backup with all that follows the store's part. It may take a third of what is free."""
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        free_bytes = (await asyncio.to_thread(shutil.disk_usage, self._folder)).free
        async with self._copy(chunks, free_bytes // 3, "its disk has too little free") as copy:
            await asyncio.to_thread(sync, copy)
            copy.rename(self._folder / f"{_WHOLE}{copy.parent.name.removeprefix(_PREFIX)}")
            await asyncio.to_thread(sync, self._folder)

    @contextlib.asynccontextmanager
    async def _copy(
        self, chunks: AsyncIterable[bytes], most_bytes: int, if_larger: str
    ) -> AsyncIterator[Path]:
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        folder = Path(tempfile.mkdtemp(dir=self._folder, prefix=_PREFIX))
        self._arriving.add(folder)
        try:
            with (copy := folder / "backup").open("wb") as file:
                async for chunk in chunks:
                    if file.tell() > most_bytes:
                        raise HocketError(if_larger)
                    await asyncio.to_thread(file.write, chunk)
            yield copy
        finally:
            self._arriving.discard(folder)

    async def discard_all_but(self, ordered: Collection[str]) -> None:
        kept = self._arriving | {Path(copy).parent for copy in ordered}
        for folder in set(self._folder.glob(f"{_PREFIX}*")) - kept:
            await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)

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
from hocket.store.managed.seed import unpack

MOST_BYTES = 2**34  # twice etcd's largest quota
_PREFIX = "restoring-"


class Backups:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._arriving: set[Path] = set()

    @contextlib.asynccontextmanager
    async def receive(self, chunks: AsyncIterable[bytes]) -> AsyncIterator[Path]:
        """The copy, which must be named in an order by the time that this is left."""
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        folder = Path(tempfile.mkdtemp(dir=self._folder, prefix=_PREFIX))
        self._arriving.add(folder)
        try:
            with (copy := folder / "backup").open("wb") as file:
                async for chunk in chunks:
                    if file.tell() > MOST_BYTES:
                        raise HocketError("it is larger than any store")
                    await asyncio.to_thread(file.write, chunk)
            (trial := folder / "trial").mkdir()
            await unpack(copy, trial, {})
            await asyncio.to_thread(shutil.rmtree, trial)
            yield copy
        finally:
            self._arriving.discard(folder)

    async def discard_all_but(self, ordered: Collection[str]) -> None:
        kept = self._arriving | {Path(copy).parent for copy in ordered}
        for folder in set(self._folder.glob(f"{_PREFIX}*")) - kept:
            await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)

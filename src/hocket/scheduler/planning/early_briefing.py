"""The briefing of a starting replica's planner, beside the loading of its snapshot.

Loading, making the planner's views and taking those in are each seconds of one core. So a process
of its own, the `briefer`, reads the same snapshot and makes the views. The replica only passes them
on. It then gets the briefer's `Feed`, and tells that what it has replayed meanwhile.

This only saves time. After anything unusual it is dropped, and the planner is briefed as ever.
"""

import asyncio
import logging
import os
import pickle
import struct
import sys
from collections.abc import AsyncIterator, Sequence
from typing import Any

from msgspec import Raw, msgpack

from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.planning.feed import Feed
from hocket.scheduler.planning.planner_process import Round
from hocket.scheduler.timeouts import PLANNER_HUNG_S
from hocket.site import linux

logger = logging.getLogger(__name__)

BRIEFER = "hocket.scheduler.planning.briefer"
LEAST_BYTES = 1_000_000  # of a snapshot as stored. With less, starting a process costs more
MOST_ENTRIES_AHEAD = 50_000  # as while the planner compiles

# Down the pipe, of each piece that is added to the file: whether it is the last, and its size.
PIECE = struct.Struct("=?Q")

Settings = tuple[int, int]  # as in `driver`


class EarlyBriefing:
    def __init__(self, position: int) -> None:
        self.settings: Settings | None = None  # of the snapshot, once the replica has it
        self._position = position
        self._since: list[Changes] = []
        self._is_dropped = False
        self._is_decided = asyncio.Event()  # the replica has loaded a state, or it is dropped
        self._process: asyncio.subprocess.Process | None = None
        self._file, self._read_bytes = -1, 0
        self._feed: Feed | None = None

    async def start(self, sealed_chunks: Sequence[bytes]) -> None:
        try:
            self._file = linux.memfd_create("briefing")
            with open(self._file, "wb", closefd=False) as file:  # noqa: ASYNC230 (it is in memory)
                file.write(msgpack.encode(sealed_chunks))
            command = sys.executable, "-P", "-m", BRIEFER, str(self._file)
            self._read_bytes = os.fstat(self._file).st_size
            self._process = await asyncio.create_subprocess_exec(
                *command,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=asyncio.subprocess.PIPE,
                pass_fds=[self._file],
            )
        except OSError as error:
            self._give_up(str(error))

    def note(self, changes: Changes | None, position: int, settings: Settings) -> None:
        """Of each entry that the replica applies, and each snapshot that it loads."""
        if self._is_dropped:
            return
        if changes is None and self.settings is None and position == self._position:
            self.settings = settings
            self._is_decided.set()
        elif changes and settings == self.settings and len(self._since) < MOST_ENTRIES_AHEAD:
            self._since.append(changes)
        else:
            self.drop()

    async def rounds(self) -> AsyncIterator[Round]:
        """Their contents stay encoded. It ends early if it is dropped."""
        is_first = True
        while piece := await self._next_piece():
            encoded: Any = Raw(piece)
            yield Round(cluster=encoded) if is_first else Round(facts=encoded)
            is_first = False

    async def feed(self) -> Feed | None:
        """For a planner that has played all the `rounds`. It has the news since the snapshot."""
        await self._is_decided.wait()
        if self._is_dropped or not self._feed:
            return None
        for changes in self._since:
            self._feed.note(changes)
        return self._feed

    def drop(self) -> None:
        self._is_dropped, self._since = True, []
        self._is_decided.set()
        if self._file >= 0:
            os.close(self._file)
            self._file = -1
        if self._process and self._process.returncode is None:
            self._process.kill()

    async def _next_piece(self) -> bytes | None:
        if self._is_dropped or not (self._process and self._process.stdout):
            return None
        try:
            async with asyncio.timeout(PLANNER_HUNG_S):
                header = await self._process.stdout.readexactly(PIECE.size)
        except (TimeoutError, EOFError):
            self._give_up("its process died or hung")
        if self._is_dropped:
            return None
        is_last, size_bytes = PIECE.unpack(header)
        piece = os.pread(self._file, size_bytes, self._read_bytes)
        self._read_bytes += size_bytes
        if is_last:
            self._feed = pickle.loads(piece)
        return None if is_last else piece

    def _give_up(self, why: str) -> None:
        if not self._is_dropped:
            logger.warning("Not briefing the planner while the state loads: %s.", why)
        self.drop()

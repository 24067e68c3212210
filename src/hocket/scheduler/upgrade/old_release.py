"""Has release 0.4 replay an earlier log, in a process of its own.

Users and agents have acted on what each entry did, so only the rules of its time may apply it. The
result depends on nothing but the log, so every replica gets the same state. Nothing is written to
the store, so a crash at any moment costs only time.
"""

import asyncio
import hashlib
import logging
import sys
from asyncio.subprocess import PIPE
from collections.abc import Sequence
from pathlib import Path

from msgspec import msgpack

from hocket.model.formats import STATE
from hocket.model.frames import HEADER_BYTES
from hocket.scheduler.core.state.snapshot import Loader
from hocket.scheduler.core.state.state import State
from hocket.scheduler.upgrade import migration

logger = logging.getLogger(__name__)

ARCHIVE = Path(__file__).with_name("release_0_4.pyz")
ARCHIVE_SHA256 = "be27a2ebade57785629cdf78b4b26a0e49dadba3b238bae51e84cd2b10a67650"


class ReplayFailed(Exception):
    pass


def is_earlier_entry(entry: bytes) -> bool:
    return entry[0] in STATE.earlier


def is_earlier_snapshot(chunks: Sequence[bytes]) -> bool:
    return bool(chunks) and chunks[0][HEADER_BYTES] in STATE.earlier


async def upgraded(chunks: Sequence[bytes], entries: Sequence[bytes]) -> State:
    """Today's state, after an earlier release's snapshot, if any, and its entries since."""
    logger.info("Opening an earlier release's state, with %d entries of its log.", len(entries))
    loader = Loader()
    for piece in migration.snapshot(await replayed(chunks, entries)):
        loader.feed(piece)
        await asyncio.sleep(0)  # so that the replica's member of the store is looked after
    return loader.finish()


async def replayed(chunks: Sequence[bytes], entries: Sequence[bytes]) -> bytes:
    """A snapshot of format 7."""
    _check_archive()
    process = await asyncio.create_subprocess_exec(
        sys.executable, ARCHIVE, stdin=PIPE, stdout=PIPE, stderr=PIPE
    )
    try:
        snapshot, errors = await process.communicate(msgpack.encode((chunks, entries)))
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode:
        last_line = errors.decode(errors="replace").strip().rpartition("\n")[2]
        raise ReplayFailed(f"release 0.4 ended with status {process.returncode}: {last_line}")
    return snapshot


def _check_archive() -> None:
    if hashlib.sha256(ARCHIVE.read_bytes()).hexdigest() != ARCHIVE_SHA256:
        raise ReplayFailed(f"{ARCHIVE} is damaged; install Hocket again")

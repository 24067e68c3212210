"""Has the earlier releases replay their logs, each in a process of its own.

Users and agents have acted on what each entry did, so only the rules of its time may apply it. Each
release hands a snapshot to the next. The result depends only on the log and the site's key, so
every replica gets the same state. Nothing is written to the store, so a crash costs only time.
"""

import asyncio
import hashlib
import logging
import sys
from asyncio.subprocess import PIPE
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from hocket.model.formats import STATE
from hocket.model.frames import HEADER_BYTES
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS, Keys
from hocket.scheduler.core.state.snapshot import Loader
from hocket.scheduler.core.state.state import State
from hocket.scheduler.upgrade import migration

logger = logging.getLogger(__name__)


class Release(NamedTuple):
    name: str
    version: int  # of the snapshots that it writes
    archive: Path
    sha256: str


RELEASE_0_4 = Release(
    "0.4",
    7,
    Path(__file__).with_name("release_0_4.pyz"),
    "be27a2ebade57785629cdf78b4b26a0e49dadba3b238bae51e84cd2b10a67650",
)
RELEASE_0_5 = Release(
    "0.5",
    8,
    Path(__file__).with_name("release_0_5.pyz"),
    "fc607e429b9e67f12146b7bc3fa60e19c200f2eac496c70503e549cf1fcadb1b",
)


class ReplayFailed(Exception):
    pass


def is_earlier_entry(entry: bytes) -> bool:
    return entry[0] in STATE.earlier


def is_earlier_snapshot(chunks: Sequence[bytes]) -> bool:
    return bool(chunks) and chunks[0][HEADER_BYTES] in STATE.earlier


async def upgraded(
    chunks: Sequence[bytes], entries: Sequence[bytes], keys: Keys = PUBLIC_KEYS
) -> State:
    """Today's state, after an earlier release's snapshot, if any, and its entries since."""
    logger.info("Opening an earlier release's state, with %d entries of its log.", len(entries))
    loader = Loader()
    for piece in migration.snapshot(await replayed(chunks, entries), keys):
        loader.feed(piece)
        await asyncio.sleep(0)  # so that the replica's member of the store is looked after
    return loader.finish()


async def replayed(chunks: Sequence[bytes], entries: Sequence[bytes]) -> bytes:
    """A snapshot of format 8."""
    older = [entry for entry in entries if entry[0] <= RELEASE_0_4.version]
    if older or (chunks and chunks[0][HEADER_BYTES] <= RELEASE_0_4.version):
        chunks = [await _run(RELEASE_0_4, chunks, older)]
    return await _run(RELEASE_0_5, chunks, entries[len(older) :])


async def _run(release: Release, chunks: Sequence[bytes], entries: Sequence[bytes]) -> bytes:
    _check_archive(release)
    process = await asyncio.create_subprocess_exec(
        sys.executable, release.archive, stdin=PIPE, stdout=PIPE, stderr=PIPE
    )
    try:
        snapshot, errors = await process.communicate(msgpack.encode((chunks, entries)))
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    last_line = errors.decode(errors="replace").strip().rpartition("\n")[2]
    if status := process.returncode:
        raise ReplayFailed(f"release {release.name} ended with status {status}: {last_line}")
    if last_line:
        logger.warning("Release %s says of its log: %s", release.name, last_line)
    return snapshot


def _check_archive(release: Release) -> None:
    if hashlib.sha256(release.archive.read_bytes()).hexdigest() != release.sha256:
        raise ReplayFailed(f"{release.archive} is damaged; install Hocket again")

"""Keeping the log short: a replica that starts must read the last snapshot and all that follows.

A byte of the log takes about twice as long to apply as a byte of a snapshot. So the leader writes
the next snapshot when the log is half the size of the last.

A full store takes no snapshot, so its log could never be cut. The log must therefore be bounded:
when it is long the leader hurries and those who submit much wait, and when it is too long all do.
Even submissions that the state machine will refuse are in the log.
"""

import asyncio
import logging
from collections import Counter
from contextlib import suppress

from msgspec import msgpack

from hocket.scheduler.core import snapshot
from hocket.scheduler.core.commands import Submit
from hocket.scheduler.leadership import Leadership
from hocket.scheduler.log import Log, Manifest
from hocket.scheduler.mirror import Mirror
from hocket.scheduler.store.gateway import OutcomeUnknown

logger = logging.getLogger(__name__)

LEAST_LOG_BYTES = 4_000_000
LONG_LOG_BYTES = 150_000_000
MOST_LOG_BYTES = 300_000_000  # the store must hold twice this, and two snapshots
SHARE_BYTES = 1_000_000  # that a user may add to a long log, through each replica
CHECK_S = 1.0
REST_S = 0.04  # after each chunk, so that a snapshot takes under a tenth of a busy leader's time


class Compaction:
    def __init__(self, log: Log, mirror: Mirror, leadership: Leadership) -> None:
        self._log = log
        self._mirror = mirror
        self._leadership = leadership
        self._sent_bytes: Counter[str] = Counter()  # by user, since the log became long

    def admits(self, submit: Submit) -> bool:
        log_bytes = self._mirror.log_bytes
        if log_bytes < LONG_LOG_BYTES:
            self._sent_bytes.clear()
            return True
        self._sent_bytes[submit.user] += len(msgpack.encode(submit))
        return self._sent_bytes[submit.user] <= SHARE_BYTES and log_bytes < MOST_LOG_BYTES

    async def run(self) -> None:
        mirror = self._mirror
        while True:
            await asyncio.sleep(CHECK_S)
            due_bytes = min(max(LEAST_LOG_BYTES, mirror.snapshot.size_bytes // 2), LONG_LOG_BYTES)
            if mirror.log_bytes < due_bytes:
                continue
            with suppress(OutcomeUnknown):
                latest = await self._log.manifest()
                if latest.position > mirror.snapshot.position:
                    mirror.snapshot, mirror.log_bytes = latest, 0
                elif self._leadership.leading and latest == mirror.snapshot:
                    await self._write(latest)

    async def _write(self, old: Manifest) -> None:
        mirror = self._mirror
        new, covered_bytes = Manifest(mirror.position), mirror.log_bytes
        chunks = snapshot.encode(mirror.state)
        if not await self._log.begin_snapshot(old, new.position):
            return
        for chunk in chunks:
            if not await self._insist(new.position, new.chunks, chunk):
                return
            new = Manifest(new.position, new.chunks + 1, new.size_bytes + len(chunk))
            await asyncio.sleep(REST_S if mirror.log_bytes < LONG_LOG_BYTES else 0)
        if await self._log.publish_snapshot(new):
            mirror.snapshot, mirror.log_bytes = new, mirror.log_bytes - covered_bytes
            logger.info(
                "Wrote a snapshot of %d bytes at %d, to shorten the log.",
                new.size_bytes,
                new.position,
            )

    async def _insist(self, position: int, number: int, chunk: bytes) -> bool:
        """Beginning again would waste the chunks so far, while the log grows."""
        while True:
            with suppress(OutcomeUnknown):
                return await self._log.put_chunk(position, number, chunk)
            await asyncio.sleep(CHECK_S)

"""The rate limit of one certificate at a proxy. All callers without a certificate share one.

The limit is by certificate and not by user, or a revoked certificate could use up the allowance of
its replacement.

Every stream shares the mux, and a proxy reads faster than its replica. So a caller that sent
without limit would fill the mux, and keep everyone else waiting behind it. Instead each certificate
may pass on so many bytes a round. What comes after that is held, and its socket is not read.
"""

import asyncio
import logging
import math

from hocket.scheduler.timeouts import now_s
from hocket.site.identity import Identity

MOST_OF_ONE_IDENTITY = 2048
MOST_WITHOUT_CERTIFICATE = 512  # browsers, probes and strangers
BYTES_A_ROUND = 256 * 1024
TIMES_FOR_A_RELAY = 16  # or one reader of logs would hold up all its agents' reports
ROUND_S = 0.05
COMPLAIN_EVERY_S = 1.0

logger = logging.getLogger(__name__)


class RateLimiter:
    def __init__(self, who: Identity | None) -> None:
        self._who = who
        self._streams: dict[asyncio.Transport, asyncio.Transport] = {}  # by caller, oldest first
        self._held: dict[asyncio.Transport, bytes] = {}
        times = TIMES_FOR_A_RELAY if who and who.role == "relay" else 1
        self._left_bytes = self._bytes_a_round = times * BYTES_A_ROUND
        self._round_began_s = 0.0
        self._complained_s = -math.inf

    def join(self, caller: asyncio.Transport, stream: asyncio.Transport) -> None:
        """Adds a connection.

        At the limit the oldest is closed, so idle ones keep no newcomer out.
        """
        self._streams[caller] = stream
        if len(self._streams) > (MOST_OF_ONE_IDENTITY if self._who else MOST_WITHOUT_CERTIFICATE):
            self.leave(oldest := next(iter(self._streams)))
            oldest.abort()
            if now_s() > self._complained_s + COMPLAIN_EVERY_S:
                self._complained_s = now_s()
                logger.warning(
                    "Closing the oldest connections of %s, which has too many open.",
                    self._who or "strangers",
                )

    def leave(self, caller: asyncio.Transport) -> None:
        self._streams.pop(caller, None)
        self._held.pop(caller, None)

    def pass_on(self, caller: asyncio.Transport, data: bytes) -> None:
        if self._left_bytes <= 0:
            self._held[caller] = self._held.get(caller, b"") + data
            caller.pause_reading()
            return
        self._streams[caller].write(data)
        self._left_bytes -= len(data)
        if self._left_bytes <= 0:
            asyncio.get_running_loop().call_at(self._round_began_s + ROUND_S, self._begin_round)

    def _begin_round(self) -> None:
        """Passes on what was held, shortest first, so that a health probe gets through a flood."""
        self._round_began_s, self._left_bytes = now_s(), self._bytes_a_round
        for caller in sorted(self._held, key=lambda each: len(self._held[each])):
            if self._left_bytes > 0:
                caller.resume_reading()
                self.pass_on(caller, self._held.pop(caller))

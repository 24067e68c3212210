"""A relay's call to a replica, or to another relay."""

import asyncio
import logging
import math
import ssl
from collections.abc import Callable
from typing import NoReturn

from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader
from hocket.model.messages import RelayPass
from hocket.model.relays import holder_name
from hocket.scheduler.agents.relay_messages import MAX_BATCH_BYTES, TO_RELAY, Answers, Hail, Up
from hocket.scheduler.timeouts import HEARTBEAT_S, RELAY_SILENT_S, now_s, until
from hocket.scheduler.transport.framed import Batching
from hocket.site.identity import Credential

logger = logging.getLogger(__name__)


class Uplink(Batching[Answers, Up]):
    """It is among `live` from its first answer until it closes."""

    def __init__(
        self,
        holder: int,
        live: dict[int, "Uplink"],
        hear: Callable[["Uplink", Answers], None],
        life: int,
    ) -> None:
        super().__init__(AGENT_PROTOCOL, FrameReader(TO_RELAY, MAX_BATCH_BYTES), MAX_BATCH_BYTES)
        self.holder = holder
        self.stamp = 0, 0  # the epoch and position of a replica's state
        self.admitted: frozenset[Credential] = frozenset()  # relays, by a replica
        self.relay_pass: RelayPass | None = None  # the latest, from a replica
        self.has_answered = False
        self.opened_s = self.heard_s = now_s()
        self._live = live
        self._hear = hear
        self._life = life

    def opened(self, credential: Credential) -> bool:
        self.hail()
        return str(credential.identity) == holder_name(self.holder)

    def hail(self, unreached: tuple[int, ...] = ()) -> None:
        self.put(Hail(now_s(), unreached, self._life))

    def received(self, message: Answers) -> None:
        self.heard_s, self.stamp = now_s(), (message.epoch, message.position)
        self.has_answered, self._live[self.holder] = True, self
        self._hear(self, message)

    def close(self) -> None:
        super().close()
        if self._live.get(self.holder) is self:
            del self._live[self.holder]

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.close()

    def is_dead(self) -> bool:
        return self.closed or now_s() - self.heard_s > RELAY_SILENT_S


async def keep_calling(
    host: str, port: int, tls: ssl.SSLContext, new_link: Callable[[], Uplink]
) -> NoReturn:
    loop, complaints = asyncio.get_running_loop(), set[str]()
    while True:
        try:
            async with asyncio.timeout(RELAY_SILENT_S):
                _, link = await loop.create_connection(new_link, host, port, ssl=tls)
        except OSError as error:
            why = str(error) or "it does not answer"
        else:
            try:
                await until(link.is_dead, math.inf)
            finally:
                link.close()
            why = "" if link.has_answered else "it turns this relay away; see its log"
        if why and why not in complaints:
            logger.warning("Cannot use %s:%d: %s.", host, port, why)
        complaints = complaints | {why} if why else set()
        await asyncio.sleep(HEARTBEAT_S)

"""A connection that carries framed messages. Nothing here ever waits for the other end."""

import asyncio
import logging
import math
from typing import Generic, TypeVar, cast

from hocket.model.api import MAX_BODY_BYTES
from hocket.model.batch import MOST_SCRIPT_BYTES
from hocket.model.formats import Format, FormatMismatch, Message
from hocket.model.frames import FrameError, FrameReader, frame
from hocket.model.messages import MAX_TASKS
from hocket.scheduler.timeouts import PROGRESS_WITHIN_S, RELAY_GAP_S, now_s
from hocket.site.identity import Credential, Identity, credential_of

logger = logging.getLogger(__name__)

MOST_UNSENT_TO_AGENT_BYTES = 4 * 1024 * 1024
# A reader may be so far beyond its connection's limit, while it keeps taking something.
BURST_BYTES = MAX_TASKS * (MAX_BODY_BYTES + MOST_SCRIPT_BYTES)  # every spec of a server
ITEMS_A_BATCH = 256

Item = TypeVar("Item")


class Framed(asyncio.Protocol, Generic[Message]):
    def __init__(
        self, format_: Format, reader: FrameReader[Message], most_unsent_bytes: int
    ) -> None:
        self._format = format_
        self._reader = reader
        self._most_unsent_bytes = most_unsent_bytes
        # While it is beyond that: the bytes unsent after the last write, and when it last took any.
        self._behind: tuple[int, float] | None = None
        self._transport: asyncio.Transport
        self._identity: Identity | None = None
        self.closed = False

    def opened(self, credential: Credential) -> bool:
        """Whether to go on with whoever is at the other end."""
        raise NotImplementedError

    def received(self, message: Message) -> None:
        raise NotImplementedError

    def heard_another_release(self) -> None:
        """The connection is about to be closed for that."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        from_proxy = transport.get_extra_info("credential")
        credential = from_proxy or credential_of(transport.get_extra_info("peercert"))
        self._identity = credential.identity if credential else None
        if credential is None or not self.opened(credential):
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed = True

    def data_received(self, data: bytes) -> None:
        try:
            for message in self._reader.feed(data):
                if not self.closed:
                    self.received(message)
        except (FrameError, FormatMismatch) as error:
            logger.warning("Closing the connection with %s, because: %s.", self._identity, error)
            if isinstance(error, FormatMismatch):
                self.heard_another_release()
            self.close()

    def send(self, message: object) -> None:
        self.write(frame(message, self._format))

    def write(self, data: bytes) -> None:
        if self.closed or self._transport.is_closing():
            return
        if self._has_stopped_reading(len(data)):
            logger.warning(
                "Closing the connection with %s, which does not read what it is sent.",
                self._identity,
            )
            self.close()
        else:
            self._transport.write(data)

    def _has_stopped_reading(self, more_bytes: int) -> bool:
        unsent_bytes, behind = self._transport.get_write_buffer_size(), self._behind
        if (excess_bytes := unsent_bytes - self._most_unsent_bytes) <= 0:
            self._behind = None
            return False
        progress_s = behind[1] if behind and unsent_bytes >= behind[0] else now_s()
        self._behind = unsent_bytes + more_bytes, progress_s
        return excess_bytes > BURST_BYTES or now_s() - progress_s > PROGRESS_WITHIN_S

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            self._transport.abort()


class Batching(Framed[Message], Generic[Message, Item]):
    """Sends items in order, and many in one message, since each message wakes the other end."""

    def __init__(
        self, format_: Format, reader: FrameReader[Message], most_unsent_bytes: int
    ) -> None:
        super().__init__(format_, reader, most_unsent_bytes)
        self._batch: list[Item] = []
        self._flushed_s, self._due_s = 0.0, math.inf
        self._timer: asyncio.Handle | None = None

    def wrapped(self, batch: list[Item]) -> object:
        return batch

    def put(self, item: Item, gap_s: float = RELAY_GAP_S) -> None:
        """It may wait until `gap_s` after the last message."""
        self._batch.append(item)
        if len(self._batch) >= ITEMS_A_BATCH:
            self.flush()
        elif (due_s := self._flushed_s + gap_s) < self._due_s:
            self._due_s = due_s
            if self._timer:
                self._timer.cancel()
            self._timer = asyncio.get_running_loop().call_at(due_s, self.flush)

    def flush(self) -> None:
        batch, self._batch = self._batch, []
        self._flushed_s, self._due_s = now_s(), math.inf
        if self._timer:
            self._timer.cancel()
        self.send(self.wrapped(batch))

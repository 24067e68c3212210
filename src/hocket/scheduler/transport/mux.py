"""A multiplexer: many connections, or *streams*, carried over one socket from a proxy to a replica.

The socket is always read, so that no stream holds up another. Instead each stream has a flow
control window in each direction. A writer is told to pause while more than that has not been
consumed at the other end.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from typing import Any, Literal, cast

from msgspec import Struct, msgpack

from hocket.model.frames import FrameReader, frame
from hocket.model.relays import Parcel, Share
from hocket.site.identity import Credential

WINDOW_BYTES = 64 * 1024
PIECE_OVERHEAD_BYTES = 64  # so that a window holds only so many tiny pieces
LARGE_PIECE_BYTES = range(2048, 1 << 20)
LARGE_PIECES_KEPT = 32  # by both ends, so that a repeat need not be sent

Port = Literal["people", "agents"]

logger = logging.getLogger(__name__)


class _Signal(Struct, frozen=True, tag=True, array_like=True, gc=False):
    pass


class Opened(_Signal, frozen=True):
    stream: int
    port: Port
    credential: Credential | None


class Admit(_Signal, frozen=True):
    """At which ports to let new callers in. A proxy repeats it, to show that it lives."""

    ports: frozenset[Port]


class Shares(_Signal, frozen=True):
    """The jobs on which an agent may report."""

    stream: int
    by_job: dict[str, Share]


class _Piece(_Signal, frozen=True):
    stream: int
    data: bytes
    sent_s: float = 0.0  # by the monotonic clock, which both ends share


class _Again(_Signal, frozen=True):
    """A recent large piece, for another stream. A wide job's peers go to thousands."""

    stream: int
    age: int  # in large pieces
    sent_s: float


class _Taken(_Signal, frozen=True):
    stream: int
    size_bytes: int


class _Closed(_Signal, frozen=True):
    stream: int
    abruptly: bool


_Traffic = _Piece | _Taken | _Closed
Notice = Opened | Admit | Shares | Parcel  # for the process at the other end, and not a stream
_Any = Notice | _Again | _Traffic
_BATCH: "msgpack.Decoder[list[_Any]]" = msgpack.Decoder(list[_Any])


class Mux(asyncio.Protocol):
    """One end of the socket. All that is sent in a turn of the event loop goes in one write."""

    def __init__(self, hear: Callable[["Mux", Notice], None]) -> None:
        self.streams: dict[int, Stream] = {}
        self.ended = asyncio.Event()
        self._hear = hear
        self._reader = FrameReader(_BATCH, limit_bytes=2**32)
        self._unsent: list[_Any] = []
        self._large_sent = deque[bytes](maxlen=LARGE_PIECES_KEPT)
        self._large_received = deque[bytes](maxlen=LARGE_PIECES_KEPT)
        self._flushed_s, self._due_s = 0.0, math.inf
        self._timer: asyncio.Handle | None = None
        self._transport: asyncio.Transport

    @property
    def backlog_bytes(self) -> int:
        return self._transport.get_write_buffer_size()

    def open(self, opened: Opened, protocol: asyncio.Protocol, gap_s: float = 0.0) -> "Stream":
        stream = self.streams[opened.stream] = Stream(self, opened, protocol, gap_s)
        protocol.connection_made(stream)
        return stream

    def send(self, signal: _Any, gap_s: float = 0.0) -> None:
        """Queues a message. To batch writes, it may wait until `gap_s` after the last write."""
        if isinstance(signal, _Piece) and len(signal.data) in LARGE_PIECE_BYTES:
            if signal.data in self._large_sent:
                signal = _Again(signal.stream, self._large_sent.index(signal.data), signal.sent_s)
            else:
                self._large_sent.appendleft(signal.data)
        self._unsent.append(signal)
        if (due_s := self._flushed_s + gap_s) < self._due_s:
            self._due_s = due_s
            if self._timer:
                self._timer.cancel()
            self._timer = asyncio.get_running_loop().call_at(due_s, self._flush)

    def close(self) -> None:
        self._flush()
        self._transport.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        for stream in list(self.streams.values()):
            stream.abort()
        self.ended.set()

    def data_received(self, data: bytes) -> None:
        for batch in self._reader.feed(data):
            for signal in batch:
                if isinstance(signal, _Again):
                    signal = _Piece(signal.stream, self._large_received[signal.age], signal.sent_s)
                elif isinstance(signal, _Piece) and len(signal.data) in LARGE_PIECE_BYTES:
                    self._large_received.appendleft(signal.data)
                if isinstance(signal, (Opened, Admit, Shares, Parcel)):
                    self._hear(self, signal)
                elif stream := self.streams.get(signal.stream):
                    stream.hear(signal)

    def _flush(self) -> None:
        batch, self._unsent = self._unsent, []
        self._flushed_s, self._due_s = asyncio.get_running_loop().time(), math.inf
        if batch and not self._transport.is_closing():
            self._transport.write(frame(batch))


class Stream(asyncio.Transport):
    __slots__ = (
        "_credential",
        "_gap_s",
        "_in_flight_bytes",
        "_mux",
        "_number",
        "_protocol",
        "_reading",
        "_received_bytes",
        "_sent_s",
    )

    def __init__(self, mux: Mux, opened: Opened, protocol: asyncio.Protocol, gap_s: float) -> None:
        self._mux = mux
        self._gap_s = gap_s
        self._number = opened.stream
        self._credential = opened.credential
        self._protocol: asyncio.Protocol | None = protocol  # none once it is closed
        self._reading = True
        self._in_flight_bytes = 0
        self._received_bytes = 0  # and not yet said to be taken
        self._sent_s = 0.0  # of the latest piece received

    def hear(self, signal: _Traffic) -> None:
        assert self._protocol
        if isinstance(signal, _Piece):
            self._sent_s = signal.sent_s
            self._received_bytes += len(signal.data) + PIECE_OVERHEAD_BYTES
            try:
                self._protocol.data_received(signal.data)
            except Exception:
                logger.exception("Closing one connection, because of an unexpected error.")
                self.abort()
            self._take()
        elif isinstance(signal, _Taken):
            was_full = self._in_flight_bytes > WINDOW_BYTES
            self._in_flight_bytes -= signal.size_bytes
            if was_full and self._in_flight_bytes <= WINDOW_BYTES:
                self._protocol.resume_writing()
        else:
            self._end(signal.abruptly)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._protocol:
            self._mux.send(_Piece(self._number, bytes(data), time.monotonic()), self._gap_s)
            was_full = self._in_flight_bytes > WINDOW_BYTES
            self._in_flight_bytes += len(data) + PIECE_OVERHEAD_BYTES
            if not was_full and self._in_flight_bytes > WINDOW_BYTES:
                self._protocol.pause_writing()

    def share(self, shares: dict[str, Share]) -> None:
        self._mux.send(Shares(self._number, shares), self._gap_s)

    def pause_reading(self) -> None:
        """Up to a window more may still arrive."""
        self._reading = False

    def resume_reading(self) -> None:
        self._reading = True
        self._take()

    def close(self) -> None:
        self._hang_up(abruptly=False)

    def abort(self) -> None:
        self._hang_up(abruptly=True)

    def is_closing(self) -> bool:
        return self._protocol is None

    def get_write_buffer_size(self) -> int:
        return self._in_flight_bytes

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return {"credential": self._credential, "sent_s": self._sent_s}.get(name, default)

    def _take(self) -> None:
        if self._reading and self._received_bytes >= WINDOW_BYTES // 2:
            self._mux.send(_Taken(self._number, self._received_bytes))
            self._received_bytes = 0

    def _hang_up(self, abruptly: bool) -> None:
        if self._protocol:
            self._mux.send(_Closed(self._number, abruptly))
            self._end(abruptly)

    def _end(self, abruptly: bool) -> None:
        assert self._protocol
        error = ConnectionAbortedError() if abruptly else None
        asyncio.get_running_loop().call_soon(self._protocol.connection_lost, error)
        self._protocol = None
        del self._mux.streams[self._number]

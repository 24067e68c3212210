"""The server's end of TLS, with the handshake's arithmetic done in other threads.

When a replica dies, thousands of callers come to each of the others at once. A handshake takes a
millisecond, nearly all of it inside OpenSSL and outside Python's lock. The event loop's own TLS
would spend it in the one thread that also has to commit entries and answer everyone else.
"""

import asyncio
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, cast

PATIENCE_S = 10.0  # for a handshake, and for a farewell
RECORD_BYTES = 16 * 1024
MOST_WASTED_BYTES = 2 * RECORD_BYTES  # of one read: an unfinished record, and hundreds of headers
MOST_AWAITED = 4096  # with nine bytes, a stranger can make OpenSSL set aside 128 KiB

_threads = ThreadPoolExecutor(4, "handshake")
_awaited: dict["ThreadedTls", None] = {}  # handshakes in which it is the caller's turn


class ThreadedTls(asyncio.Protocol, asyncio.Transport):
    """A protocol to the socket beneath it, and a transport to the protocol above."""

    def __init__(self, context: ssl.SSLContext, above: asyncio.Protocol) -> None:
        super().__init__()
        self._above = above
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._open = False
        self._certificate: object = None
        self._early = b""  # kept out of `_incoming`, which a thread may be reading
        self._step: asyncio.Future[bool] | None = None
        self._socket: asyncio.Transport
        self._deadline: asyncio.TimerHandle

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        self._deadline = asyncio.get_running_loop().call_later(PATIENCE_S, self.abort)
        self._await_caller()

    def connection_lost(self, exc: Exception | None) -> None:
        _awaited.pop(self, None)
        self._deadline.cancel()
        if self._step:
            self._step.cancel()
        if self._open:
            self._above.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self._open:
            self._decrypt(data)
            return
        self._early += data
        if self._step is None:
            self._begin_step()
        else:
            self._socket.pause_reading()

    def pause_writing(self) -> None:
        self._above.pause_writing()

    def resume_writing(self) -> None:
        self._above.resume_writing()

    def pause_reading(self) -> None:
        self._socket.pause_reading()

    def resume_reading(self) -> None:
        self._socket.resume_reading()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self.is_closing():
            self._tls.write(data)
            self._socket.write(self._outgoing.read())

    def close(self) -> None:
        """Once all that was written has gone, which a caller who reads nothing may not put off."""
        if not self.is_closing():
            with suppress(ssl.SSLError):
                self._tls.unwrap()
            self._socket.write(self._outgoing.read())
            self._socket.close()
            self._deadline = asyncio.get_running_loop().call_later(PATIENCE_S, self.abort)

    def abort(self) -> None:
        self._socket.abort()

    def is_closing(self) -> bool:
        return self._socket.is_closing()

    def get_write_buffer_size(self) -> int:
        return self._socket.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "peercert":
            return self._certificate
        return self._tls.context if name == "sslcontext" else default

    def _take_early(self) -> bytes:
        early, self._early = self._early, b""
        return early

    def _await_caller(self) -> None:
        """The longest silent goes first. A caller who is waiting for our threads never does."""
        _awaited[self] = None
        if len(_awaited) > MOST_AWAITED:
            oldest = next(iter(_awaited))
            del _awaited[oldest]
            oldest.abort()

    def _begin_step(self) -> None:
        _awaited.pop(self, None)
        self._incoming.write(self._take_early())
        self._step = asyncio.get_running_loop().run_in_executor(_threads, self._shake)
        self._step.add_done_callback(self._end_step)

    def _shake(self) -> bool:
        """Whether the handshake is complete."""
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

    def _end_step(self, step: asyncio.Future[bool]) -> None:
        self._step = None
        failed = step.cancelled() or step.exception()
        if self.is_closing():
            return
        self._socket.write(self._outgoing.read())
        self._socket.resume_reading()
        if failed:
            self.abort()
        elif step.result():
            self._open, self._certificate = True, self._tls.getpeercert()
            self._deadline.cancel()
            self._above.connection_made(self)
            self._decrypt(self._incoming.read() + self._take_early())
        elif self._early:
            self._begin_step()
        else:
            self._await_caller()

    def _decrypt(self, data: bytes) -> None:
        """Key updates and one-byte records are so costly that a stranger could stall the loop."""
        wasted_bytes = 0
        for start in range(0, len(data), RECORD_BYTES):
            wasted_bytes += self._incoming.write(data[start : start + RECORD_BYTES])
            wasted_bytes -= self._deliver()
            if wasted_bytes > MOST_WASTED_BYTES and not self._certificate:
                self.abort()
                return

    def _deliver(self) -> int:
        """How many bytes went to the protocol above."""
        plain_bytes = 0
        try:
            while self._incoming.pending and not self.is_closing():
                if plain := self._tls.read(RECORD_BYTES):
                    plain_bytes += len(plain)
                    self._above.data_received(plain)
                else:
                    self.abort()
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self.abort()
        return plain_bytes

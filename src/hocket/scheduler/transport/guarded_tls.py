"""The server's end of TLS, for many connections and for callers who may be hostile.

The event loop's own TLS is not used, because it sets aside a large buffer for each connection, and
lets an unauthenticated caller cause any amount of work.
"""

import asyncio
import ssl
from contextlib import suppress
from typing import Any, cast

from hocket.scheduler.timeouts import HANDSHAKE_S
from hocket.site.identity import identity_of

RECORD_BYTES = 16 * 1024
HEADER_BYTES = 5  # of a record; the last two give its length
MOST_WORK_A_READ = 256  # in records
KEY_UPDATE_WORK = 64  # or any other record that gives no plain text
MOST_AWAITED = 2048  # with nine bytes, a stranger can make OpenSSL set aside 128 KiB

_awaited: dict["GuardedTls", None] = {}  # unfinished handshakes, the longest silent first


class GuardedTls(asyncio.Protocol, asyncio.Transport):
    """A protocol to the socket beneath it, and a transport to the protocol above."""

    def __init__(self, context: ssl.SSLContext, above: asyncio.Protocol) -> None:
        super().__init__()
        self._above = above
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._open = False
        self._unfinished = b""
        self._socket: asyncio.Transport
        self._deadline: asyncio.TimerHandle

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        self._deadline = asyncio.get_running_loop().call_later(HANDSHAKE_S, self.abort)
        self._await_caller()

    def connection_lost(self, exc: Exception | None) -> None:
        _awaited.pop(self, None)
        self._deadline.cancel()
        if self._open:
            self._above.connection_lost(exc)
        self._above = asyncio.Protocol()  # or OpenSSL's memory would wait for a full collection

    def data_received(self, data: bytes) -> None:
        if self._open:
            self._decrypt(data)
        else:
            self._shake(data)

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
        """Closes once all that was written has gone, or at a deadline if nobody reads it."""
        if not self.is_closing():
            with suppress(ssl.SSLError):
                self._tls.unwrap()
            self._socket.write(self._outgoing.read())
            self._socket.close()
            self._deadline = asyncio.get_running_loop().call_later(HANDSHAKE_S, self.abort)

    def abort(self) -> None:
        self._socket.abort()

    def is_closing(self) -> bool:
        return self._socket.is_closing()

    def get_write_buffer_size(self) -> int:
        return self._socket.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "alpn":
            return self._tls.selected_alpn_protocol()
        return self._tls.getpeercert() if name == "peercert" else default

    def _await_caller(self) -> None:
        _awaited[self] = None
        if len(_awaited) > MOST_AWAITED:
            oldest = next(iter(_awaited))
            del _awaited[oldest]
            oldest.abort()

    def _shake(self, data: bytes) -> None:
        _awaited.pop(self, None)
        self._incoming.write(data)
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            self._socket.write(self._outgoing.read())
            self._await_caller()
        except ssl.SSLError:
            self._socket.write(self._outgoing.read())
            self._socket.close()
        else:
            self._open = True
            self._deadline.cancel()
            self._above.connection_made(self)
            self._decrypt(self._incoming.read())

    def _decrypt(self, data: bytes) -> None:
        """Decrypts record by record, so that no caller can make one read take long."""
        unread, start = self._unfinished + data, 0
        plain, work, going_on = list[bytes](), 0, True
        while going_on and (end := _end_of_record(unread, start)) <= len(unread):
            self._incoming.write(unread[start:end])
            start, work = end, work + 1
            try:
                plain.append(self._tls.read(RECORD_BYTES))
                going_on = bool(plain[-1])
            except ssl.SSLWantReadError:
                work += KEY_UPDATE_WORK
            except ssl.SSLError:
                going_on = False
            if work > MOST_WORK_A_READ:
                work, going_on = 0, going_on and self._is_peer()
        self._unfinished = unread[start:]
        if any(plain) and not self.is_closing():
            self._above.data_received(b"".join(plain))
        if not going_on:
            self.abort()

    def _is_peer(self) -> bool:
        """Whether the caller is a replica or a relay, which sends many small records in a pause."""
        identity = identity_of(self._tls.getpeercert())
        return identity is not None and identity.role in ("replica", "relay")


def _end_of_record(data: bytes, start: int) -> int:
    """Where the TLS record at `start` ends. That is beyond the data if its header is incomplete."""
    body = start + HEADER_BYTES
    return body + int.from_bytes(data[body - 2 : body])

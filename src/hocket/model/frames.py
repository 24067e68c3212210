"""Messages on a byte stream: four bytes of length, big end first, then that much MessagePack.

Between machines and in the store, the MessagePack is led by its format's version: see `formats`.
"""

from collections.abc import Iterator
from typing import Generic

from msgspec import DecodeError, msgpack

from hocket.model.formats import Decoder, Format, Message

HEADER_BYTES = 4
_encoder = msgpack.Encoder()


class FrameError(Exception):
    """The other end sent something oversized or malformed, so the connection must be closed."""


def frame(message: object, format_: Format | None = None) -> bytes:
    body = (format_ or _encoder).encode(message)
    return len(body).to_bytes(HEADER_BYTES) + body


class FrameReader(Generic[Message]):
    def __init__(
        self, decoder: "Decoder[Message] | msgpack.Decoder[Message]", limit_bytes: int
    ) -> None:
        self._decoder = decoder
        self._limit_bytes = limit_bytes
        self._buffer = bytearray()

    def feed(self, data: bytes) -> Iterator[Message]:
        """The messages that these bytes complete. Raises `FrameError` or `FormatMismatch`."""
        self._buffer += data
        while len(self._buffer) >= HEADER_BYTES:
            length = int.from_bytes(self._buffer[:HEADER_BYTES])
            if length > self._limit_bytes:
                raise FrameError(f"a frame of {length} bytes is over the limit")
            end = HEADER_BYTES + length
            if len(self._buffer) < end:
                return
            body = bytes(self._buffer[HEADER_BYTES:end])
            del self._buffer[:end]
            try:
                message = self._decoder.decode(body)
            except (DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise FrameError(str(error)) from error
            yield message

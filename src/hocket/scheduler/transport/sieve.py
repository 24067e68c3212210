"""Takes telemetry out of what an agent sends through a proxy. The rest passes on, undecoded."""

import asyncio
import logging
from typing import get_args

from msgspec import msgpack

from hocket.model.formats import AGENT_PROTOCOL, Decoder
from hocket.model.frames import HEADER_BYTES, FrameError, FrameReader
from hocket.model.messages import MAX_FROM_AGENT_BYTES
from hocket.scheduler.telemetry.inlet import Inlet, Measures
from hocket.site.identity import Identity

logger = logging.getLogger(__name__)

# Each is a map whose first entry is its tag. The byte before that says how many entries it has.
_TAGS = tuple(msgpack.encode({"type": kind.__name__})[1:] for kind in get_args(Measures))
_OPENING = bytes([AGENT_PROTOCOL.version])


class _OnlyMeasures(Decoder[Measures | bytes]):
    def decode(self, data: bytes, /) -> Measures | bytes:
        is_measured = data.startswith(_OPENING) and data.startswith(_TAGS, 2)
        return super().decode(data) if is_measured else data


_DECODER = _OnlyMeasures(AGENT_PROTOCOL, "the agent's message", Measures)


class Sieve(asyncio.Transport):
    def __init__(self, who: Identity, stream: asyncio.Transport, inlet: Inlet) -> None:
        self._who, self._stream, self._inlet = who, stream, inlet
        self._reader = FrameReader(_DECODER, MAX_FROM_AGENT_BYTES)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._stream.is_closing():
            return
        rest = bytearray()
        try:
            for message in self._reader.feed(bytes(data)):
                if isinstance(message, bytes):
                    rest += len(message).to_bytes(HEADER_BYTES) + message
                else:
                    self._inlet.hear(message)
        except FrameError as error:
            logger.warning("Closing the connection with %s, because: %s.", self._who, error)
            self._stream.abort()
        if rest:
            self._stream.write(rest)

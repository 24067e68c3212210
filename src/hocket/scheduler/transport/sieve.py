"""Takes telemetry out of what an agent sends through a proxy. The rest passes on, undecoded."""

import asyncio
import logging

from hocket.model.formats import AGENT_PROTOCOL, Decoder
from hocket.model.frames import HEADER_BYTES, FrameError, FrameReader
from hocket.model.messages import MAX_FROM_AGENT_BYTES, Telemetry, Uses
from hocket.scheduler.telemetry.inlet import Inlet, Measures
from hocket.site.identity import Identity

logger = logging.getLogger(__name__)

_OPENINGS = tuple(AGENT_PROTOCOL.encode(empty)[:-1] for empty in (Telemetry(()), Uses(())))


class _OnlyMeasures(Decoder[Measures | bytes]):
    def decode(self, data: bytes, /) -> Measures | bytes:
        return super().decode(data) if data.startswith(_OPENINGS) else data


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

"""Many agents' connections with one relay, over one socket and with no TLS.

A socket and a TLS session for each of 100,000 agents would take a machine's cores by themselves.
The bytes are the real ones. Run as a module, this is `hocket` with a relay that takes trunks too.
"""

import asyncio
import itertools
import ssl
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn, cast

from msgspec import msgpack

from hocket.entry_points import hocket
from hocket.model.frames import FrameReader, frame
from hocket.scheduler.transport import listening

Certificate = dict[str, Any]  # as `ssl` gives it
Item = tuple[int, Certificate | bytes | None]  # a line's number, and its opening, data or end

BATCH_S = 0.002
HANDSHAKE_S = 1 / 700  # the relay's thread sleeps for as long as a real one would compute

_DECODER = msgpack.Decoder(list[Item])


def address_of(port: int) -> str:
    return f"\0hocket-trunk-{port}"


class Line(asyncio.Transport):
    """One agent's connection."""

    def __init__(self, trunk: "Trunk", number: int, protocol: asyncio.Protocol) -> None:
        self.protocol = protocol
        self.certificate: Certificate | None = None  # the other end's, once it is open
        self._trunk, self._number = trunk, number
        trunk.lines[number] = self

    def open(self, certificate: Certificate) -> None:
        self.certificate = certificate
        self.protocol.connection_made(self)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._number in self._trunk.lines:
            self._trunk.put((self._number, bytes(data)))

    def abort(self) -> None:
        if self._trunk.lines.pop(self._number, None):
            self._trunk.put((self._number, None))
            asyncio.get_running_loop().call_soon(self.lose)

    close = abort

    def lose(self) -> None:
        if self.certificate:
            self.protocol.connection_lost(None)
        self.protocol = asyncio.Protocol()

    def is_closing(self) -> bool:
        return self._number not in self._trunk.lines

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self.certificate if name == "peercert" else default

    def get_write_buffer_size(self) -> int:
        return 0

    def pause_reading(self) -> None: ...

    def resume_reading(self) -> None: ...


class Trunk(asyncio.Protocol):
    def __init__(self) -> None:
        self.lines: dict[int, Line] = {}
        self.is_lost = asyncio.Event()
        self._reader = FrameReader(_DECODER, 2**31)
        self._batch: list[Item] = []
        self._socket: asyncio.Transport

    def greeted(self, number: int, certificate: Certificate) -> None:
        raise NotImplementedError

    def ended(self, number: int) -> None:
        if line := self.lines.pop(number, None):
            line.lose()

    def put(self, item: Item) -> None:
        if not self._batch:
            asyncio.get_running_loop().call_later(BATCH_S, self._flush)
        self._batch.append(item)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_lost.set()
        for number in list(self.lines):
            self.ended(number)

    def data_received(self, data: bytes) -> None:
        for number, what in itertools.chain.from_iterable(self._reader.feed(data)):
            if isinstance(what, bytes):
                if line := self.lines.get(number):
                    line.protocol.data_received(what)
            elif what is None:
                self.ended(number)
            else:
                self.greeted(number, what)

    def _flush(self) -> None:
        batch, self._batch = self._batch, []
        if not self._socket.is_closing():
            self._socket.write(frame(batch))


class ToRelay(Trunk):
    def __init__(self) -> None:
        super().__init__()
        self._numbers = itertools.count()
        self._calls: dict[int, asyncio.Future[None]] = {}

    async def call(self, protocol: asyncio.Protocol, own: Certificate) -> Line:
        line = Line(self, number := next(self._numbers), protocol)
        self._calls[number] = answer = asyncio.get_running_loop().create_future()
        self.put((number, own))
        try:
            await answer
        except asyncio.CancelledError:
            line.abort()
            raise
        finally:
            del self._calls[number]
        return line

    def greeted(self, number: int, certificate: Certificate) -> None:
        if (answer := self._calls.get(number)) and not answer.done():
            self.lines[number].open(certificate)
            answer.set_result(None)

    def ended(self, number: int) -> None:
        super().ended(number)
        if (answer := self._calls.get(number)) and not answer.done():
            answer.set_exception(ConnectionResetError())


class FromAgents(Trunk):
    """A call is answered with the certificate that the fleet has put in it for the relay."""

    def __init__(self, welcome: Callable[[], asyncio.Protocol | None], shaking: "Shaking") -> None:
        super().__init__()
        self._welcome, self._shaking = welcome, shaking

    def greeted(self, number: int, certificate: Certificate) -> None:
        if not (protocol := self._welcome()):
            self.put((number, None))
            return
        line = Line(self, number, protocol)

        def shake() -> None:
            if not line.is_closing():
                time.sleep(HANDSHAKE_S)
                self.put((number, certificate.pop("relay")))
                line.open(certificate)

        self._shaking.add(shake)


class Shaking:
    """The handshakes that await a relay's processor."""

    def __init__(self) -> None:
        self._waiting: deque[Callable[[], None]] = deque()

    def add(self, shake: Callable[[], None]) -> None:
        if not self._waiting:
            asyncio.get_running_loop().call_soon(self._take_a_turn)
        self._waiting.append(shake)

    def _take_a_turn(self) -> None:
        for _ in range(min(len(self._waiting), listening.ACCEPTS_A_TURN)):
            self._waiting.popleft()()
        if self._waiting:
            asyncio.get_running_loop().call_soon(self._take_a_turn)


def certificate_in(credentials: Path) -> Certificate:
    decoded = ssl._ssl._test_decode_cert(str(credentials))  # type: ignore[attr-defined]
    return {name: decoded[name] for name in ("subject", "serialNumber", "notAfter")}


def _take_trunks_too() -> None:
    listen = listening.listen

    async def listen_for_both(listener: Any, tls: ssl.SSLContext, welcome: Any) -> NoReturn:
        loop, shaking = asyncio.get_running_loop(), Shaking()
        address = address_of(listener.getsockname()[1])
        await loop.create_unix_server(lambda: FromAgents(welcome, shaking), address)
        await listen(listener, tls, welcome)

    listening.listen = listen_for_both


if __name__ == "__main__":
    _take_trunks_too()
    hocket()

import asyncio
import socket
from collections.abc import Awaitable, Callable
from typing import cast

import pytest

from hocket.scheduler.timeouts import until
from hocket.scheduler.transport.mux import WINDOW_BYTES, Admit, Mux, Opened
from tests.waiting import DEADLINE_S


class End(asyncio.Protocol):
    def __init__(self) -> None:
        self.received = b""
        self.may_write = True
        self.losses: list[Exception | None] = []

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.stream = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if data == b"bug":
            raise ValueError
        self.received += data

    def pause_writing(self) -> None:
        self.may_write = False

    def resume_writing(self) -> None:
        self.may_write = True

    def connection_lost(self, exc: Exception | None) -> None:
        self.losses.append(exc)


class Pair:
    def __init__(self) -> None:
        self._far_ends: list[End] = []
        self.near, self.far = Mux(self._hear), Mux(self._hear)

    async def connect(self) -> None:
        loop, (near, far) = asyncio.get_running_loop(), socket.socketpair()
        await loop.connect_accepted_socket(lambda: self.near, near)
        await loop.connect_accepted_socket(lambda: self.far, far)

    async def open(self, gap_s: float = 0.0) -> tuple[End, End]:
        near, far = End(), End()
        opened = Opened(len(self._far_ends), "people", None)
        self._far_ends.append(far)
        self.near.send(opened)
        self.near.open(opened, near, gap_s)
        await comes(lambda: opened.stream in self.far.streams)
        return near, far

    def _hear(self, mux: Mux, opened: Opened | Admit) -> None:
        assert isinstance(opened, Opened)
        mux.open(opened, self._far_ends[opened.stream])


async def comes(holds: Callable[[], object]) -> None:
    assert await until(holds, DEADLINE_S)


def play(story: Callable[[Pair], Awaitable[None]]) -> None:
    async def main() -> None:
        pair = Pair()
        await pair.connect()
        await story(pair)
        pair.near.close()
        await pair.far.ended.wait()

    asyncio.run(main())


@pytest.mark.parametrize("piece_bytes", [1, 1000, 3 * WINDOW_BYTES])
def test_a_reader_that_pauses_stops_its_own_writer_and_no_other(piece_bytes: int) -> None:
    async def story(pair: Pair) -> None:
        (writer, reader), (other, others_reader) = await pair.open(), await pair.open()
        reader.stream.pause_reading()
        sent = b""
        while writer.may_write:
            writer.stream.write(piece := bytes([len(sent) % 251]) * piece_bytes)
            sent += piece
            assert len(sent) <= WINDOW_BYTES + piece_bytes
        for _ in range(2):
            others_reader.received = b""
            other.stream.write(b"x" * 2 * WINDOW_BYTES)
            await comes(lambda: others_reader.received and other.may_write)
        assert not writer.may_write
        reader.stream.resume_reading()
        await comes(lambda: writer.may_write)
        assert reader.received == sent

    play(story)


@pytest.mark.parametrize("abruptly", [False, True])
def test_each_end_hears_once_of_the_close_and_after_all_that_was_written(abruptly: bool) -> None:
    async def story(pair: Pair) -> None:
        near, far = await pair.open()
        near.stream.write(b"last words")
        for _ in range(2):
            (near.stream.abort if abruptly else near.stream.close)()
        near.stream.write(b" and more")
        await comes(lambda: far.losses)
        assert far.received == b"last words"
        assert list(map(bool, near.losses)) == list(map(bool, far.losses)) == [abruptly]
        assert not pair.near.streams and not pair.far.streams

    play(story)


def test_a_bug_costs_one_stream_and_a_lost_mux_costs_all() -> None:
    async def story(pair: Pair) -> None:
        (unlucky, _), (near, far) = await pair.open(), await pair.open()
        unlucky.stream.write(b"bug")
        near.stream.write(b"still here")
        await comes(lambda: unlucky.losses and far.received)
        assert not near.losses
        pair.far.close()
        await comes(lambda: near.losses and far.losses)

    play(story)


def test_what_may_wait_goes_with_the_first_thing_that_may_not() -> None:
    async def story(pair: Pair) -> None:
        (patient, its_reader), (hasty, _) = await pair.open(gap_s=1e6), await pair.open()
        patient.stream.write(b"ping")
        assert not await until(lambda: its_reader.received, 0.2)
        hasty.stream.write(b"request")
        await comes(lambda: its_reader.received == b"ping")

    play(story)


def test_a_large_piece_for_many_streams_crosses_once_even_if_the_first_has_closed() -> None:
    async def story(pair: Pair) -> None:
        ends, shared = [await pair.open() for _ in range(100)], b"peers" * 100_000
        ends[0][1].stream.close()
        for number, (near, _) in enumerate(ends):
            near.stream.write(shared)
            near.stream.write(bytes([number]) * 3000)
        pair.near._flush()
        assert pair.near.backlog_bytes < 5 * len(shared)
        await comes(lambda: len(ends[-1][1].received) > len(shared))
        assert all(ends[n][1].received == shared + bytes([n]) * 3000 for n in range(1, 100))

    play(story)

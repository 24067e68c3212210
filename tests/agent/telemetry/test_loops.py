import mmap
import os

from hocket.agent.telemetry.loops import LoopReader
from hocket.gate.channel import CHANNEL_BYTES, Loop, ring_of, write_loop
from hocket.site import linux


def test_a_server_reports_each_loop_once_as_its_slowest_process_made_it() -> None:
    with os.fdopen(linux.memfd_create("channel")) as file:
        os.ftruncate(file.fileno(), CHANNEL_BYTES)
        channel, reader = mmap.mmap(file.fileno(), CHANNEL_BYTES), LoopReader()

        def tell(local_rank: int, number: int, compute_ms: float) -> None:
            loop = Loop(number, 1, 0, compute_ms, 0, 400 - compute_ms, 0, 0, 7 * (local_rank == 0))
            write_loop(ring_of(channel, local_rank), loop)

        def read() -> list[tuple[float, ...]]:
            return [
                (it.number, it.compute_ms, it.sent_bytes) for it in reader.new_loops(channel[:])
            ]

        tell(0, 0, 200)
        tell(3, 0, 300)
        tell(0, 1, 200)
        assert read() == []
        tell(3, 1, 300)
        tell(0, 2, 200)
        assert read() == [(1, 300, 7)]
        tell(3, 2, 250)
        assert read() == [(2, 250, 7)]
        for number in range(3, 7):  # the other process has left its gate
            tell(0, number, 200)
        assert [number for number, _, _ in read()] == [3, 4, 5, 6]

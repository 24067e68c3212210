"""The whole state as a stream of bytes, made and read a little at a time."""

from collections.abc import Iterator

from msgspec import Struct

from hocket.model.formats import STATE, Decoder
from hocket.model.frames import FrameReader, frame
from hocket.scheduler.core.records import Job, Ledger, Server
from hocket.scheduler.core.state import State

CHUNK_BYTES = 128 * 1024  # everything else waits while one is made, for about 2 ms
_JOBS_A_FRAME = 100


class _Head(Struct, tag=True):
    ledger: Ledger
    servers: list[Server]
    finished: list[str]


class _Jobs(Struct, tag=True):
    jobs: list[Job]


_DECODER = Decoder[_Head | _Jobs](STATE, "the store's snapshot", _Head | _Jobs)


def encode(state: State) -> Iterator[bytes]:
    """Chunks of the state as of this call, however much later they are read."""
    head = frame(_Head(state.ledger, state.servers, list(state.finished)), STATE)
    return _chunks(head, list(state.jobs.values()))


def _chunks(head: bytes, jobs: list[Job]) -> Iterator[bytes]:
    buffer = bytearray(head)
    for first in range(0, len(jobs) + 1, _JOBS_A_FRAME):
        buffer += frame(_Jobs(jobs[first : first + _JOBS_A_FRAME]), STATE)
        while len(buffer) > CHUNK_BYTES:
            yield bytes(buffer[:CHUNK_BYTES])
            del buffer[:CHUNK_BYTES]
    yield bytes(buffer)


class Loader:
    def __init__(self) -> None:
        self._reader = FrameReader(_DECODER, limit_bytes=2**31)
        self._state = State()
        self._finished: list[str] = []

    def feed(self, chunk: bytes) -> None:
        for part in self._reader.feed(chunk):
            if isinstance(part, _Head):
                self._state.ledger, self._finished = part.ledger, part.finished
                for number, server in enumerate(part.servers):
                    self._state.put_server(number, server)
            else:
                for job in part.jobs:
                    self._state.put_job(job)

    def finish(self) -> State:
        for job_id in self._finished:
            self._state.finished.move_to_end(job_id)
            self._state.finished_of[self._state.jobs[job_id].user].move_to_end(job_id)
        return self._state

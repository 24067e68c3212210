"""The whole state as a stream of bytes, made and read a little at a time."""

from collections.abc import Iterator
from itertools import chain
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from hocket.model.formats import STATE, Decoder
from hocket.model.frames import FrameReader, frame
from hocket.model.planning import RecipeLearned
from hocket.scheduler.core.state.recipes import remembered
from hocket.scheduler.core.state.records import Job, Ledger, Server
from hocket.scheduler.core.state.state import State

CHUNK_BYTES = 128 * 1024  # everything else waits while one is made, for about 2 ms
_RECORDS_A_FRAME = 100

_Record = TypeVar("_Record")


class _Head(Struct, tag=True):
    ledger: Ledger
    servers: list[Server]  # the first few
    finished: list[str]


class _Servers(Struct, tag=True):
    servers: list[Server]


class _Recipes(Struct, tag=True):
    recipes: list[RecipeLearned]


class _Jobs(Struct, tag=True):
    jobs: list[Job]


_Part = _Head | _Servers | _Recipes | _Jobs
_DECODER = Decoder[_Part](STATE, "the store's snapshot", _Part, stored=True)


def encode(state: State) -> Iterator[bytes]:
    """Chunks of the state as of this call, however much later they are read."""
    ledger, first_servers = replace(state.ledger, recipes={}), state.servers[:_RECORDS_A_FRAME]
    head = frame(_Head(ledger, first_servers, list(state.finished)), STATE)
    parts: Iterator[_Part] = chain(
        map(_Servers, _slices(state.servers[_RECORDS_A_FRAME:])),
        map(_Recipes, _slices(remembered(state))),
        map(_Jobs, _slices(list(state.jobs.values()))),
    )
    return _chunks(head, parts)


def _slices(records: list[_Record]) -> Iterator[list[_Record]]:
    for first in range(0, len(records) + 1, _RECORDS_A_FRAME):
        yield records[first : first + _RECORDS_A_FRAME]


def _chunks(head: bytes, parts: Iterator[_Part]) -> Iterator[bytes]:
    buffer = bytearray(head)
    for part in parts:
        buffer += frame(part, STATE)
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
            if isinstance(part, _Head | _Servers):
                for server in part.servers:
                    self._state.put_server(len(self._state.servers), server)
            elif isinstance(part, _Recipes):
                for one in part.recipes:
                    self._state.ledger.recipes.setdefault(one.user, {})[one.recipe] = one.stats
            else:
                for job in part.jobs:
                    self._state.put_job(job)

    def finish(self) -> State:
        for job_id in self._finished:
            self._state.finished.move_to_end(job_id)
            self._state.finished_of[self._state.jobs[job_id].user].move_to_end(job_id)
        return self._state

"""The whole state as a stream of bytes, made and read a little at a time."""

from collections.abc import Iterator
from itertools import chain
from typing import TypeVar

from msgspec import Struct, msgpack
from msgspec.structs import replace

from hocket.model.formats import STATE, Decoder
from hocket.model.frames import FrameReader, frame
from hocket.model.planning import RecipeLearned
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import NO_CLUSTER, Ledger
from hocket.scheduler.core.state.server import Server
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


class _Logins(Struct, tag=True):
    pieces: list[tuple[bytes, bytes]]


class _Scripts(Struct, tag=True):
    texts: list[tuple[str, bytes]]


class Jobs(Struct, tag=True):
    jobs: list[Job]


Part = _Head | _Servers | _Recipes | _Logins | _Scripts | Jobs
_DECODER = Decoder[Part](STATE, "the store's snapshot", Part)


class Image:
    """The state at one moment, which can be read at leisure. Making it copies only references."""

    def __init__(self, state: State) -> None:
        ledger = state.ledger
        self.entry = ledger.epoch, ledger.position  # the last that it holds
        self.ledger = msgpack.encode(replace(ledger, cluster=NO_CLUSTER, recipes={}))  # not frozen
        self.cluster = ledger.cluster
        self.recipes = {
            (user, recipe): stats
            for user, own in ledger.recipes.items()
            for recipe, stats in own.items()
        }
        self.servers = state.servers.copy()
        self.logins = state.logins.pieces.copy()  # the jobs have their digests
        self.scripts = state.scripts.texts.copy()
        self.jobs = state.jobs.copy()
        self.finished = list(state.finished)

    def __len__(self) -> int:
        return len(self.recipes) + len(self.servers) + len(self.jobs)

    def chunks(self) -> Iterator[bytes]:
        ledger = replace(msgpack.decode(self.ledger, type=Ledger), cluster=self.cluster)
        recipes = [RecipeLearned(*names, stats) for names, stats in self.recipes.items()]
        parts: Iterator[Part] = chain(
            [_Head(ledger, self.servers[:_RECORDS_A_FRAME], self.finished)],
            map(_Servers, _slices(self.servers[_RECORDS_A_FRAME:])),
            map(_Recipes, _slices(recipes)),
            map(_Logins, _slices(list(self.logins.items()))),
            map(_Scripts, _slices(list(self.scripts.items()))),
            map(Jobs, _slices(list(self.jobs.values()))),
        )
        return _chunks(parts)


def encode(state: State) -> Iterator[bytes]:
    """Chunks of the state as of this call, however much later they are read."""
    return Image(state).chunks()


def _slices(records: list[_Record]) -> Iterator[list[_Record]]:
    for first in range(0, len(records) + 1, _RECORDS_A_FRAME):
        yield records[first : first + _RECORDS_A_FRAME]


def _chunks(parts: Iterator[Part]) -> Iterator[bytes]:
    buffer = bytearray()
    for part in parts:
        buffer += frame(part, STATE)
        while len(buffer) > CHUNK_BYTES:
            yield bytes(buffer[:CHUNK_BYTES])
            del buffer[:CHUNK_BYTES]
    yield bytes(buffer)


class Loader:
    def __init__(self, decoder: Decoder[Part] = _DECODER) -> None:
        self._reader = FrameReader(decoder, limit_bytes=2**31)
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
            elif isinstance(part, _Logins):
                self._state.logins.pieces.update(part.pieces)
            elif isinstance(part, _Scripts):
                self._state.scripts.texts.update(part.texts)
            else:
                for job in part.jobs:
                    self._state.put_job(job)

    def finish(self) -> State:
        for job_id in self._finished:
            self._state.finished.move_to_end(job_id)
            self._state.finished_of[self._state.jobs[job_id].user].move_to_end(job_id)
        return self._state

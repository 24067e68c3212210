"""The whole state as a stream of bytes, made and read a little at a time."""

import zlib
from collections.abc import Collection, Iterable, Iterator
from itertools import islice
from typing import Any, TypeVar

from msgspec import Raw, Struct, msgpack
from msgspec.structs import astuple, replace

from hocket.model.formats import STATE, Decoder
from hocket.model.frames import FrameReader, frame
from hocket.model.planning import RecipeLearned
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import NO_CLUSTER, Ledger
from hocket.scheduler.core.state.packed_specs import STORED_SPEC
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.unchecked import twin_of

CHUNK_BYTES = 128 * 1024  # a backup stores seven in one write, which etcd limits to 1.5 MiB
_RECORDS_A_FRAME = 50

_Record = TypeVar("_Record")
_ENCODER = msgpack.Encoder()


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


_STORED_JOB = twin_of(Job, stored_spec=STORED_SPEC | bytes)


class _StoredJobs(Struct, tag=Jobs.__name__):
    jobs: list[_STORED_JOB]  # type: ignore[valid-type]


_OtherPart = _Head | _Servers | _Recipes | _Logins | _Scripts
Part = _OtherPart | Jobs
_DECODER = Decoder[_OtherPart | _StoredJobs](
    STATE, "the store's snapshot", _OtherPart | _StoredJobs
)


class Checksum:
    """A sum over records as this process encodes them, which shows one that has changed in place.

    It costs a fifth of a digest, and next to nothing beside a snapshot. But equal records may be
    encoded differently, so replicas cannot compare it.
    """

    def __init__(self) -> None:
        self.total = 0

    def add(self, records: Iterable[object]) -> Any:
        """Returns what may stand for them in a part, so that they are encoded only once."""
        encoded = list(map(_ENCODER.encode, records))
        self.total += sum(map(zlib.crc32, encoded))
        return list(map(Raw, encoded))

    def note(self, name: object, old: object, new: object) -> None:
        """Of a record that was added, replaced or removed."""
        for record, sign in (old, -1), (new, +1):
            if record is not None:
                named = record if isinstance(record, Job | Server) else (name, record)
                self.total += sign * zlib.crc32(_ENCODER.encode(named))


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
        self.jobs = list(state.jobs.values())
        self.finished = list(state.finished)

    def __len__(self) -> int:
        return len(self.recipes) + len(self.servers) + len(self.jobs)

    def chunks(self, checksum: Checksum | None = None) -> Iterator[bytes]:
        return _chunks(self.parts(checksum or Checksum()))

    def parts(self, checksum: Checksum) -> Iterator[Part]:
        """Each record is added to the checksum as its part is made."""
        checksum.add([self.ledger, self.finished, ("cluster", self.cluster)])
        ledger = replace(msgpack.decode(self.ledger, type=Ledger), cluster=self.cluster)
        yield _Head(ledger, checksum.add(self.servers[:_RECORDS_A_FRAME]), self.finished)
        yield from map(_Servers, map(checksum.add, _slices(self.servers[_RECORDS_A_FRAME:])))
        for recipes in _slices(self.recipes.items()):
            checksum.add(recipes)
            yield _Recipes([RecipeLearned(*names, stats) for names, stats in recipes])
        yield from map(_Logins, map(checksum.add, _slices(self.logins.items())))
        yield from map(_Scripts, map(checksum.add, _by_size(self.scripts)))
        yield from map(Jobs, map(checksum.add, _slices(self.jobs)))


def encode(state: State) -> Iterator[bytes]:
    """Chunks of the state as of this call, however much later they are read."""
    return Image(state).chunks()


def _slices(records: Collection[_Record]) -> Iterator[list[_Record]]:
    rest = iter(records)
    for _ in range(0, len(records) + 1, _RECORDS_A_FRAME):
        yield list(islice(rest, _RECORDS_A_FRAME))


def _by_size(scripts: dict[str, bytes]) -> Iterator[list[tuple[str, bytes]]]:
    some, size_bytes = list[tuple[str, bytes]](), 0
    for name, text in scripts.items():
        some.append((name, text))
        size_bytes += len(text)
        if size_bytes >= CHUNK_BYTES or len(some) == _RECORDS_A_FRAME:
            yield some
            some, size_bytes = [], 0
    yield some


def _chunks(parts: Iterator[Part]) -> Iterator[bytes]:
    buffer = bytearray()
    for part in parts:
        buffer += frame(part, STATE)
        while len(buffer) > CHUNK_BYTES:
            yield bytes(buffer[:CHUNK_BYTES])
            del buffer[:CHUNK_BYTES]
    yield bytes(buffer)


def _job(stored: Any) -> Job:
    if not isinstance(stored.stored_spec, bytes):
        stored.stored_spec = JobSpec(*astuple(stored.stored_spec))
    return Job(*astuple(stored))


class Loader:
    def __init__(self, empty: State | None = None) -> None:
        self._reader = FrameReader(_DECODER, limit_bytes=2**31)
        self._state = empty or State()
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
                    self._state.put_job(_job(job))

    def finish(self) -> State:
        for job_id in self._finished:
            self._state.finished.move_to_end(job_id)
            self._state.finished_of[self._state.jobs[job_id].user].move_to_end(job_id)
        return self._state

"""A digest of the state: a number that is the same for equal states, however they were reached.

It is the sum of a hash of each record. Records are frozen, so the next digest needs only the hashes
of those that were replaced. Each hash is kept, so that none is made twice. A wide job is hashed in
pieces, of which a change leaves most as they were.

The bytes of a snapshot cannot be hashed as they are. Whether a default is left out depends on the
value's identity, `0` may stand for `0.0`, and a set has another order in each process. So a record
is first read back as a *canonical* type, which has the same fields and none of those freedoms.
"""

import functools
import hashlib
import operator
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import chain, compress, filterfalse, islice, repeat
from types import UnionType
from typing import Annotated, Any, Union, get_args, get_origin

import msgspec
from msgspec import Raw, Struct, msgpack
from msgspec.structs import fields, replace

from hocket.model.messages import Peer
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.attempt import Row
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.snapshot import Checksum, Image
from hocket.scheduler.core.state.state import State

# A step takes about 0.2 ms. A request needs several turns of the event loop, and waits in each.
COMPARED_A_STEP = 4000
HASHED_A_STEP = 12

_CLUSTER = "cluster"
_HASH_BITS = 96  # room for the sum of all hashes
_UNIQUE = None, False, True, 0, "", b"", ()

_Record = Struct | bytes
_Change = tuple[object, _Record | None, _Record | None]  # a name, the old value and the new
_Pieces = dict[object, tuple[Any, tuple[Struct, ...]]]  # by name, each with its type


class Digester:
    """Digests one image after another.

    A *term* is what a record or a piece adds: its hash, and above `_HASH_BITS` its checksum. So one
    number for each and one sum serve both.
    """

    def __init__(self) -> None:
        self._image = Image(State())
        self._terms = {key: term for key, term, _ in _terms(_CLUSTER, None, self._image.cluster)}
        self._sum = sum(self._terms.values())

    def take(self, image: Image) -> Iterator[None]:
        """Goes on to this image, and yields after each step of the work."""
        total, terms, work = self._sum, dict[object, int](), 0
        for changes in _changes(self._image, image):
            for change in changes:
                for key, term, cost in _terms(*change):
                    total += term - (terms[key] if key in terms else self._terms.get(key, 0))
                    terms[key] = term
                    if (work := work + cost) >= HASHED_A_STEP:
                        work = 0
                        yield
            yield
        self._image, self._sum = image, total
        self._terms.update(terms)
        for key in compress(terms, map(operator.not_, terms.values())):
            del self._terms[key]

    def checksum(self) -> int:
        """That of the image's records, each as it was when it was digested."""
        (rest := Checksum()).add([self._image.ledger, self._image.finished])
        return (self._sum >> _HASH_BITS) + rest.total

    def digest(self) -> int:
        ledger = _canonical_decoder(Ledger).decode(self._image.ledger)
        return _hash((str(self._sum % 2**_HASH_BITS), ledger, self._image.finished))


def _terms(
    name: object, old: _Record | None, new: _Record | None
) -> Iterator[tuple[object, int, int]]:
    """Of what has changed in a record: a key, the term or else 0, and about what that cost."""
    checksum, encoded = Checksum(), None
    if isinstance(new, (Job, Server)):  # which are then encoded only once
        (encoded,) = checksum.add([new])
    else:
        checksum.note(name, None, new)
    above = checksum.total << _HASH_BITS
    if not (_is_wide(old) or _is_wide(new)):
        yield name, above + hash_record(name, new, encoded), 1
        return
    (_, before), (rest, now) = _in_pieces(old), _in_pieces(new)
    yield name, above + hash_record(name, rest), HASHED_A_STEP
    for key, (kind, piece) in now.items():
        if key not in before or before[key][1] is not piece:
            canonical = _canonical_decoder(kind).decode(msgpack.encode(piece))
            yield key, _hash((key, canonical)), len(piece)
    yield from ((key, 0, 0) for key in before.keys() - now.keys())


def _is_wide(record: _Record | None) -> bool:
    return isinstance(record, Job) and len(record.latest.rows.pages) > 1


def _in_pieces(job: _Record | None) -> tuple[_Record | None, _Pieces]:
    """What is left of a job, and its pieces."""
    if not (isinstance(job, Job) and _is_wide(job)):
        return job, {}
    rows = job.latest.rows
    pieces: _Pieces = {(job.id, "peers", 0): (tuple[Peer, ...], job.latest.peers)}
    for number, page in enumerate(rows.pages):
        pieces[job.id, "rows", number] = tuple[Row, ...], page
    return job.with_attempt(rows=replace(rows, pages=()), peers=()), pieces


def _changes(old: Image, new: Image) -> Iterator[Iterable[_Change]]:
    """The records that were added, replaced or removed, of `COMPARED_A_STEP` at a time."""
    if old.cluster is not new.cluster:
        yield [(_CLUSTER, old.cluster, new.cluster)]
    servers = max(len(old.servers), len(new.servers))
    yield from _differences(range(servers), old.servers, new.servers)
    by_key: list[tuple[Mapping[Any, _Record], Mapping[Any, _Record]]]
    by_key = [(old.recipes, new.recipes), (old.logins, new.logins), (old.scripts, new.scripts)]
    for before, now in by_key:
        yield from _differences(now, map(before.get, now), now.values())
        keys = iter(before)
        for _ in range(0, len(before), COMPARED_A_STEP):
            removed = filterfalse(now.__contains__, islice(keys, COMPARED_A_STEP))
            yield [(key, before[key], None) for key in removed]
    yield from _changed_jobs(old.jobs, new.jobs)


def _differences(
    names: Collection[object], olds: Iterable[_Record | None], news: Iterable[_Record]
) -> Iterator[Iterable[_Change]]:
    """No line of Python runs for a record that is as it was."""
    columns = iter(names), chain(olds, repeat(None)), chain(news, repeat(None))
    for _ in range(0, len(names), COMPARED_A_STEP):
        some, before, now = (list(islice(column, COMPARED_A_STEP)) for column in columns)
        rows: Iterable[Any] = zip(some, before, now, strict=False)
        yield compress(rows, map(operator.is_not, before, now))


def _changed_jobs(before: list[Job], now: list[Job]) -> Iterator[Iterable[_Change]]:
    """Walks both in step, since a look-up of each job would miss the processor's cache.

    Jobs keep their order. One that has not would count as removed and added, for the same sum.
    """
    place = 0
    for first in range(0, len(now), COMPARED_A_STEP):
        news = now[first : first + COMPARED_A_STEP]
        olds = before[place : place + len(news)]
        pairs = list(compress(zip(olds, news, strict=False), map(operator.is_not, olds, news)))
        if all(old.id == new.id for old, new in pairs):  # none has left
            changes: list[_Change] = [(new.id, old, new) for old, new in pairs]
            changes += ((new.id, None, new) for new in news[len(olds) :])
            place += len(olds)
        else:
            changes = []
            for new in news:
                while place < len(before) and before[place].id != new.id:
                    changes.append((before[place].id, before[place], None))
                    place += 1
                if (old := before[place] if place < len(before) else None) is not new:
                    changes.append((new.id, old, new))
                place += 1
        yield changes
    yield ((old.id, old, None) for old in before[place:])


def hash_record(name: object, record: _Record | None, encoded: Raw | None = None) -> int:
    if record is None:
        return 0
    if isinstance(record, bytes):
        return _hash((name, record))
    canonical = _canonical_decoder(record.__class__).decode(encoded or msgpack.encode(record))
    if isinstance(record, Job) and isinstance(record.stored_spec, bytes):  # as if it were not
        canonical.spec = _canonical_decoder(JobSpec).decode(record.stored_spec)
    return _hash((name, canonical))


def _hash(value: object) -> int:
    return int.from_bytes(hashlib.blake2b(msgpack.encode(value), digest_size=8).digest())


class _Sorted(list[Any]):
    """The canonical type of a set."""


@functools.cache
def _canonical_decoder(kind: type) -> "msgpack.Decoder[Any]":
    return msgpack.Decoder(_canonical(kind), dec_hook=lambda _, items: _Sorted(sorted(items)))


@functools.cache
def _canonical(kind: Any) -> Any:
    origin, parts = get_origin(kind), get_args(kind)
    if origin is Annotated:
        return _canonical(parts[0])
    if origin in (set, frozenset):
        return _Sorted
    if origin in (Union, UnionType):
        return functools.reduce(operator.or_, map(_canonical, parts))
    if origin in (tuple, list, dict):
        return origin[tuple(map(_canonical, parts))]
    if not (isinstance(kind, type) and issubclass(kind, Struct)):
        return kind
    config = kind.__struct_config__
    return msgspec.defstruct(
        kind.__name__,
        [(each.encode_name, _canonical(each.type), _default(each)) for each in fields(kind)],
        array_like=config.array_like,
        tag=config.tag,
        omit_defaults=True,
        gc=False,
    )


def _default(field: msgspec.structs.FieldInfo) -> Any:
    """The field's default, as it would be read back if it had not been left out.

    Leaving it out makes a record shorter. That goes by identity, so it is allowed only if
    every equal value is the very same object. What a factory makes is never left out.
    """
    if field.required:
        return msgspec.NODEFAULT
    value = field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
    canonical = _canonical_decoder(field.type).decode(msgpack.encode(value))
    if any(canonical is it for it in _UNIQUE):
        return canonical
    return msgspec.field(default_factory=repeat(canonical).__next__)

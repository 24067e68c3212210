"""A digest of the state: a number that is the same for equal states, however they were reached.

It is the sum of a hash of each record. Records are frozen, so the next digest needs only the hashes
of those that were replaced.

The bytes of a snapshot cannot be hashed as they are. Whether a default is left out depends on the
value's identity, `0` may stand for `0.0`, and a set has another order in each process. So a record
is first read back as a *canonical* type, which has the same fields and none of those freedoms.
"""

import functools
import hashlib
import operator
from collections.abc import Collection, Iterable, Iterator, Mapping
from copy import copy
from itertools import filterfalse, islice, zip_longest
from types import UnionType
from typing import Annotated, Any, Union, get_args, get_origin

import msgspec
from msgspec import Struct, msgpack
from msgspec.structs import fields, replace

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.snapshot import Checksum, Image
from hocket.scheduler.core.state.state import State

# A step takes about 0.2 ms. A request needs several turns of the event loop, and waits in each.
COMPARED_A_STEP = 500
HASHED_A_STEP = 5

_Record = Struct | bytes
_Change = tuple[object, _Record | None, _Record | None]  # a name, the old value and the new


class Digester:
    """Digests one image after another."""

    def __init__(self) -> None:
        self._image = Image(State())
        self._sum = 0
        self._checksum = Checksum()
        self._checksum.note("cluster", None, self._image.cluster)

    def take(self, image: Image) -> Iterator[None]:
        """Goes on to this image, and yields after each step of the work."""
        total, checksum = self._sum, copy(self._checksum)
        for changes in _changes(self._image, image):
            for count, (name, old, new) in enumerate(changes, 1):
                total += hash_record(name, new) - hash_record(name, old)
                checksum.note(name, old, new)
                if count % HASHED_A_STEP == 0:
                    yield
            yield
        self._image, self._sum, self._checksum = image, total, checksum

    def checksum(self) -> int:
        """That of the image's records, each as it was when it was digested."""
        whole = copy(self._checksum)
        whole.add([self._image.ledger, self._image.finished])
        return whole.total

    def digest(self) -> int:
        ledger = _canonical_decoder(Ledger).decode(self._image.ledger)
        return _hash((str(self._sum), ledger, self._image.finished))


def _changes(old: Image, new: Image) -> Iterator[list[_Change]]:
    """The records that were added, replaced or removed, of `COMPARED_A_STEP` at a time."""
    columns: list[tuple[Collection[object], Iterable[_Record | None], Iterable[_Record]]] = [
        (["cluster"], [old.cluster], [new.cluster]),
        (range(max(len(old.servers), len(new.servers))), old.servers, new.servers),
    ]
    by_key: list[tuple[Mapping[Any, _Record], Mapping[Any, _Record]]]
    by_key = [(old.recipes, new.recipes), (old.logins, new.logins)]
    by_key.append((old.scripts, new.scripts))
    columns += ((now, map(before.get, now), now.values()) for before, now in by_key)
    for names, olds, news in columns:
        rows = zip_longest(names, olds, news)
        for _ in range(0, len(names), COMPARED_A_STEP):
            yield [(name, a, b) for name, a, b in islice(rows, COMPARED_A_STEP) if a is not b]
    for before, now in by_key:
        keys = iter(before)
        for _ in range(0, len(before), COMPARED_A_STEP):
            removed = filterfalse(now.__contains__, islice(keys, COMPARED_A_STEP))
            yield [(key, before[key], None) for key in removed]
    yield from _changed_jobs(old.jobs, new.jobs)


def _changed_jobs(before: Collection[Job], now: Collection[Job]) -> Iterator[list[_Change]]:
    """Walks both in step, since a look-up of each job would miss the processor's cache.

    Jobs keep their order. One that has not would count as removed and added, for the same sum.
    """
    olds, news = iter(before), iter(now)
    for _ in range(0, len(now), COMPARED_A_STEP):
        changes: list[_Change] = []
        for new in islice(news, COMPARED_A_STEP):
            while (old := next(olds, None)) is not new and old and old.id != new.id:
                changes.append((old.id, old, None))
            if old is not new:
                changes.append((new.id, old, new))
        yield changes
    yield [(old.id, old, None) for old in olds]


def hash_record(name: object, record: _Record | None) -> int:
    if record is None:
        return 0
    if isinstance(record, bytes):
        return _hash((name, record))
    if isinstance(record, Job):
        spec = record.stored_spec  # the same, whether it is packed or not
        packed = spec if isinstance(spec, bytes) else msgpack.encode(spec)
        name = name, _canonical_decoder(JobSpec).decode(packed)
        record = replace(record, stored_spec=b"")
    return _hash((name, _canonical_decoder(record.__class__).decode(msgpack.encode(record))))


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
        gc=False,
    )


def _default(field: msgspec.structs.FieldInfo) -> Any:
    """The field's default, as it would be read back if it had not been left out."""
    if field.required:
        return msgspec.NODEFAULT
    value = field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
    canonical = _canonical_decoder(field.type).decode(msgpack.encode(value))
    is_mutable = isinstance(canonical, list | dict | Struct)
    return msgspec.field(default_factory=lambda: canonical) if is_mutable else canonical

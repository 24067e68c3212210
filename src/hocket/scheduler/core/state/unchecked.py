"""Decoding a record that was checked when it came in, without matching its texts again.

A spec's patterns take nine tenths of the time to decode it. msgspec keeps one decoder for each
class, so the data is read as a *twin* that has the same fields and defaults, and no bounds.
"""

import functools
import operator
from types import UnionType
from typing import Annotated, Any, Union, get_args, get_origin

import msgspec
from msgspec import Struct
from msgspec.structs import fields


def twin_of(kind: type[Struct], **kinds: Any) -> Any:
    """`kind(*astuple(twin))` gives the record. `kinds` replace those of some fields."""
    columns = [
        (
            each.name,
            kinds.get(each.name) or _unbounded(each.type),
            msgspec.field(
                default=each.default, default_factory=each.default_factory, name=each.encode_name
            ),  # type: ignore[call-overload]
        )
        for each in fields(kind)
    ]
    is_strict = kind.__struct_config__.forbid_unknown_fields
    return msgspec.defstruct(kind.__name__, columns, forbid_unknown_fields=is_strict, gc=False)


def _unbounded(kind: Any) -> Any:
    origin, parts = get_origin(kind), get_args(kind)
    if origin is Annotated:
        return _unbounded(parts[0])
    if origin in (Union, UnionType):
        return functools.reduce(operator.or_, map(_unbounded, parts))
    return origin[tuple(map(_unbounded, parts))] if origin in (tuple, dict) else kind

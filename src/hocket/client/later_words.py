"""Reads an answer to which a later release has added a word or a field.

The word is given as it came, and the field is left out. A new state is still refused, since no
client could tell whether a job in it has finished.
"""

from functools import cache
from types import UnionType
from typing import Annotated, Any, Literal, TypeVar, Union, cast, get_args, get_origin

import msgspec

Answer = TypeVar("Answer")

_CLOSED_FIELDS = "state", "stream"


def decode(answer: bytes, kind: type[Answer]) -> Answer:
    try:
        return msgspec.json.decode(answer, type=kind)
    except msgspec.ValidationError:
        return cast(Answer, msgspec.json.decode(answer, type=opened(kind)))


def opened(kind: Any) -> Any:
    """The type, with any text in place of a list of words."""
    origin, parts = get_origin(kind), get_args(kind)
    if origin is Literal:
        return type(parts[0])
    if origin is Annotated:
        return Annotated[(opened(parts[0]), *parts[1:])]
    if origin:
        return (Union if origin is UnionType else origin)[tuple(map(opened, parts))]
    return _opened_struct(kind) if isinstance(kind, type(msgspec.Struct)) else kind


@cache
def _opened_struct(kind: Any) -> Any:
    fields = [
        (it.name, opened(it.type), _default_of(it))
        for it in msgspec.structs.fields(kind)
        if it.name not in _CLOSED_FIELDS
    ]
    return msgspec.defstruct(
        kind.__name__, fields, bases=(kind,), kw_only=True, forbid_unknown_fields=False
    )


def _default_of(field: msgspec.structs.FieldInfo) -> Any:
    if field.default_factory is msgspec.NODEFAULT:
        return field.default
    return msgspec.field(default_factory=field.default_factory)

"""Fits what a shim says to the bounds of the protocol, since its job has chosen much of it.

The bounds are read from the messages' own types, so a new field needs no rule here.
"""

import math
from collections.abc import Mapping
from functools import cache
from typing import Any

import msgspec
from msgspec import Struct, inspect

from hocket.model.messages import Exit
from hocket.model.spec import as_line


def make_exit(record: Mapping[str, object]) -> Exit:
    """Never raises. A fact that makes no sense might spoil a success, so the task is lost."""
    try:
        return msgspec.convert(fit_fields(record, Exit), Exit)
    except msgspec.ValidationError as error:
        return Exit("lost", detail=as_line(f"its shim's record of its end is damaged: {error}"))


def fit_fields(fields: Mapping[str, object], message: type[Struct]) -> dict[str, Any]:
    """Cuts texts and lists, and moves numbers into their ranges. The rest is left as it is."""
    kinds = _kinds_in(message)
    return {name: _fit(value, kinds.get(name)) for name, value in fields.items()}


@cache
def _kinds_in(message: type[Struct]) -> dict[str, inspect.Type]:
    kind = inspect.type_info(message)
    assert isinstance(kind, inspect.StructType)
    return {field.name: field.type for field in kind.fields}


def _fit(value: object, kind: inspect.Type | None) -> object:
    match kind, value:
        case inspect.UnionType(types=(optional, inspect.NoneType())), _:
            return _fit(value, optional)
        case inspect.StrType(pattern=pattern, max_length=int(most)), str(text):
            lines = [text[:most]] if pattern else text[:most].split("\n")
            return "\n".join(as_line(line, most) for line in lines)
        case inspect.FloatType(ge=least, le=highest), int() | float():
            return min(max(least or 0.0, value), highest or math.inf)
        case inspect.VarTupleType(item_type=item, max_length=most), list(items):
            return [_fit(each, item) for each in items[:most]]
        case inspect.TupleType(item_types=kinds), list(items) if len(items) == len(kinds):
            return list(map(_fit, items, kinds))
        case inspect.StructType(fields=fields), list(items):
            return list(map(_fit, items, (field.type for field in fields)))
    return value

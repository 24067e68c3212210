"""The extremes of any field, found from its type, so that a new field is fuzzed unasked."""

import math
import re
import sys
from copy import copy
from functools import cache
from random import Random
from typing import Any, TypeVar

from msgspec import Struct, inspect
from msgspec.structs import force_setattr

Message = TypeVar("Message", bound=Struct)

UNBOUNDED_LENGTH = 300
LETTERS = "a", "9", "\N{GRINNING FACE}", "%", " "
# Texts that have a syntax of their own would otherwise be refused, and never get further.
TEXTS = {
    "array": ["0-299", "9999999", "0-5%999999999", "0-9999999:9999999%1"],
    "mesh": ["dp=auto:0", "tp=8:0,dp=auto:0", "pp=auto:.0" + "0" * 230 + "1", "tp=9999999"],
    "dependency": ["afterany:1", "afternotok:" + "9" * 18, "afterok" + ":2" * 4000],
    "exclude": ["server0", "server[0-6]", "server[0-999999999999999999]"],
    "output": ["%j" * 512, "%99a"],
    "error": ["%%" * 512],
    "mounts": ["/:/", "/" + "a" * 16_381 + ":/", ",".join(["/:/:ro"] * 2340)],
}


def stretched(message: Message, draws: Random, times: int = 1) -> Message:
    """The message with so many of its fields, at any depth, at an extreme. It may be invalid."""
    for _ in range(times):
        message = _stretch(message, _type_of(type(message)), "", draws)
    return message


@cache
def _type_of(kind: type) -> inspect.Type:
    return inspect.type_info(kind)


def _stretch(value: Any, kind: inspect.Type, name: str, draws: Random) -> Any:
    if isinstance(kind, inspect.UnionType):
        kind = draws.choice([one for one in kind.types if not isinstance(one, inspect.NoneType)])
    if isinstance(kind, inspect.StructType) and isinstance(value, kind.cls):
        if kind.fields:
            field, value = draws.choice(kind.fields), copy(value)
            inner = _stretch(getattr(value, field.name), field.type, field.name, draws)
            force_setattr(value, field.name, inner)
        return value
    if isinstance(kind, inspect.VarTupleType) and value and draws.random() < 0.8:
        at = draws.randrange(len(value))
        return (*value[:at], _stretch(value[at], kind.item_type, name, draws), *value[at + 1 :])
    return _extreme(kind, name, draws)


def _extreme(kind: inspect.Type, name: str, draws: Random) -> Any:
    match kind:
        case inspect.IntType():
            return draws.choice(_within(kind, [0, 1, -1, 2**31], -(2**63), 2**64 - 1))
        case inspect.FloatType():
            some = [0.0, 5e-324, 1e-300, 1e-9, 1e14, sys.float_info.max, -1.0]
            return draws.choice([*_within(kind, some, -math.inf, math.inf), math.nan])
        case inspect.StrType():
            return draws.choice(TEXTS.get(name) or _texts(kind))
        case inspect.BytesType():
            return b"\xff" * _length(kind, draws)
        case inspect.LiteralType():
            return draws.choice(kind.values)
        case inspect.BoolType():
            return draws.random() < 0.5
        case inspect.UnionType():
            return _extreme(draws.choice(kind.types), name, draws)
        case inspect.VarTupleType() | inspect.ListType():
            return (_extreme(kind.item_type, name, draws),) * _length(kind, draws)
        case inspect.DictType():
            return {_extreme(kind.key_type, name, draws): _extreme(kind.value_type, name, draws)}
        case inspect.StructType():
            needed = {f.name: _extreme(f.type, f.name, draws) for f in kind.fields if f.required}
            try:
                return kind.cls(**needed)
            except ValueError:
                return None
    return None


def _within(kind: Any, some: list[Any], least: Any, most: Any) -> list[Any]:
    if kind.gt is not None:
        least = math.nextafter(kind.gt, math.inf)
    least = least if kind.ge is None else kind.ge
    most = most if kind.le is None else kind.le
    return [least, most, *(one for one in some if least < one < most)]


def _texts(kind: inspect.StrType) -> list[str]:
    lengths = kind.min_length or 0, 1, kind.max_length or UNBOUNDED_LENGTH
    texts = [letter * length for letter in LETTERS for length in lengths]
    paths = [f"/{text[1:]}" for text in texts]
    return [text for text in texts if re.search(kind.pattern or "", text)] or paths


def _length(kind: Any, draws: Random) -> int:
    return draws.choice([kind.min_length or 0, 1, kind.max_length or UNBOUNDED_LENGTH])

"""The fields of all that is stored. `recorder` ran this under 0.5 too."""

from typing import get_args

import msgspec
from msgspec import inspect

from hocket.model.planning import RecipeLearned
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.history.records import Envelope

STORED = Ledger, Server, Job, RecipeLearned, Envelope


def kinds(roots=STORED):
    """Every struct that these can hold, by name."""
    found, left = {}, list(roots)
    while left:
        kind = left.pop()
        left += get_args(kind)
        if isinstance(kind, type) and issubclass(kind, msgspec.Struct) and kind not in found:
            found[kind] = name_of(kind)
            left += (each.type for each in msgspec.structs.fields(kind))
    assert len({*found.values()}) == len(found), "two kinds have one name"
    return {name: kind for kind, name in found.items()}


def name_of(kind):
    """Two kinds are called `Link`, and two `Gap`."""
    telling = {("Link", "chain"): "HistoryLink", ("Gap", "peer"): "PeerGap"}
    names = (telling.get((kind.__name__, field)) for field in kind.__struct_fields__)
    return next(filter(None, names), kind.__name__)


def described(roots=STORED):
    """By `Kind.field`: its place if its kind is stored as a list, its default, and its words."""
    return {
        f"{name}.{each.encode_name}": {
            "place": place if kind.__struct_config__.array_like else None,
            "default": "required" if each.required else _default(each),
            "words": sorted(_words(inspect.type_info(each.type))),
        }
        for name, kind in sorted(kinds(roots).items())
        for place, each in enumerate(msgspec.structs.fields(kind))
    }


def _default(field):
    value = field.default_factory() if field.default is msgspec.NODEFAULT else field.default
    return "a struct" if isinstance(value, msgspec.Struct) else repr(value)


def _words(info):
    """The values that a `Literal` in it allows."""
    if isinstance(info, inspect.LiteralType):
        return set(info.values)
    parts = [getattr(info, name, None) for name in ("type", "item_type", "key_type")]
    return set().union(*map(_words, [*filter(None, parts), *getattr(info, "types", ())]))

"""What steps have put in a container that an epoch's first hooks made, such as meters by name.

The next attempt repeats those hooks, and fills what they make. So the container itself need not be
plain, and the script's own objects in it are saved by their class and their fields.
"""

import sys
from collections import OrderedDict, deque
from collections.abc import Set
from contextlib import suppress
from functools import reduce
from importlib import import_module
from types import FunctionType
from typing import Any

from hocket.gate.holders import Holder, fields_of, is_iterator, is_record
from hocket.gate.plain_values import DEEPEST, NotPlain, pack, unpack

_CONTAINERS = {each.__name__: each for each in (list, tuple, dict, OrderedDict)}


class Describer:
    def __init__(self, weights: Set[int], names: dict[int, str], remade: Any) -> None:
        """It has the holders' `names` by their ids, and what the hooks had made."""
        self._weights, self._names, self._remade = weights, names, remade
        self._seen: set[int] = set()

    def describe(self, value: Any, depth: int = DEEPEST) -> tuple[str, Any]:
        if id(value) in self._names:
            return "holder", self._names[id(value)]
        with suppress(NotPlain):
            return "plain", pack(value, depth, self._weights)
        if not depth or id(value) in self._seen:
            raise NotPlain
        if not isinstance(value, tuple):  # which may as well be copied twice
            self._seen.add(id(value))
        is_remade = value is self._remade and isinstance(value, (dict, list, deque))
        name = None if is_remade else _name_of(type(value))
        return "parts", (
            name,
            [
                (pack(at, depth, self._weights), self.describe(each, depth - 1))
                for at, each in _parts_of(value).items()
            ],
        )


def rebuilt(described: tuple[str, Any], old: Any, holders: dict[str, Holder], device: Any) -> Any:
    """`old` is what the hooks have made. A KeyError says that this attempt lacks something."""
    way, content = described
    if way != "parts":
        return unpack(content, device) if way == "plain" else holders[content].thing
    name, parts = content
    found = {unpack(at, device): rebuilt(each, old, holders, device) for at, each in parts}
    kind: Any = name and (_CONTAINERS.get(name) or _class_in(import_module, *name))
    if kind and issubclass(kind, tuple):
        return tuple.__new__(kind, found.values())
    bases = kind.__mro__ if kind else ()  # the script's own `__new__` may take arguments
    base: Any = next((it for it in bases if not isinstance(it.__new__, FunctionType)), None)
    thing = base.__new__(kind) if kind else old
    if isinstance(thing, (dict, list, deque)):
        thing.clear()
        thing.update(found) if isinstance(thing, dict) else thing.extend(found.values())
    elif kind:
        for field, each in found.items():
            Holder(thing).set(field, each)
    else:
        raise KeyError
    return thing


def may_begin_anew(value: Any) -> bool:
    """Whether it looks like a collection of outputs for a log, and not a place in some data."""
    if not isinstance(value, (dict, list, tuple, deque)):
        return False
    parts = _parts_of(value)
    return all(type(at) in (str, int) and not is_iterator(it) for at, it in parts.items())


def _parts_of(value: Any) -> dict[Any, Any]:
    if isinstance(value, (list, tuple, deque)):
        return dict(enumerate(value))
    return dict(value) if isinstance(value, dict) else fields_of(value)


def _name_of(kind: type) -> Any:
    if kind in _CONTAINERS.values():
        return kind.__name__
    name = kind.__module__, kind.__qualname__
    is_known = is_record(kind) or (issubclass(kind, tuple) and hasattr(kind, "_fields"))
    with suppress(AttributeError):
        if is_known and _class_in(sys.modules.get, *name) is kind:
            return name
    raise NotPlain


def _class_in(find: Any, module: str, name: str) -> Any:
    return reduce(getattr, name.split("."), find(module))

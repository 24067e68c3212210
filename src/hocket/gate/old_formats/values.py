"""Decodes the values of attributes as release 0.2 stored them."""

import random
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from datetime import datetime, timedelta
from itertools import count
from pathlib import Path
from pkgutil import resolve_name
from typing import Any

import torch

_REMOVED = "an entry that the run has removed"
_KINDS: dict[str, Any] = {
    it.__name__: it
    for it in (list, tuple, set, frozenset, dict, OrderedDict, int, float, torch.Size, torch.device)
} | {"datetime": datetime.fromisoformat, "PosixPath": Path}


def unpack(packed: Any, device: Any, old: Any = None) -> Any:
    """Of a dictionary it may hold only the changes to the `old` one."""
    kind, it = packed

    def items() -> list[Any]:
        return [unpack(each, device) for each in it[0]]

    readers: dict[str, Callable[[], Any]] = {
        "scalar": lambda: it,
        "bytes": lambda: it.encode("latin-1"),
        "text": lambda: _KINDS[it[0]](it[1]),
        "count": lambda: count(*it),
        "timedelta": lambda: timedelta(*it),
        "tensor": lambda: it[0].to("cpu" if it[1] else device, copy=True),
        "array": lambda: _array(*it),
        "generator": lambda: with_state(_generator(*it[0]), unpack(it[1], device)),
        "deque": lambda: deque(items(), it[1]),
        "defaultdict": lambda: defaultdict(_KINDS[it[1]], items()),
        "Counter": lambda: Counter(dict(items())),
        "Changes": lambda: _changed(old, it[0], device),
    }
    return readers[kind]() if kind in readers else _KINDS.get(kind, dict)(items())


def rebuild(described: Any, device: Any, old: Any, find: Callable[[str], Any]) -> Any:
    """For objects that an epoch's first hook made as `old`, and that steps then filled."""
    way, content = described
    if way != "parts":
        return unpack(content, device) if way == "plain" else find(content)
    name, pairs = content
    parts = {unpack(key, device): rebuild(it, device, old, find) for key, it in pairs}
    kind: Any = name and (_KINDS.get(name) or resolve_name(":".join(name)))
    if kind and issubclass(kind, tuple):
        return tuple.__new__(kind, parts.values())
    thing = kind.__new__(kind) if kind else old
    if isinstance(thing, (dict, list, deque)):
        thing.clear()
        thing.update(parts) if isinstance(thing, dict) else thing.extend(parts.values())
    else:
        for key, it in parts.items():
            object.__setattr__(thing, key, it)
    return thing


def with_state(generator: Any, state: Any) -> Any:
    if isinstance(generator, torch.Generator):
        generator.set_state(torch.tensor(list(state), dtype=torch.uint8, device="cpu"))
    elif hasattr(generator, "bit_generator"):
        generator.bit_generator.state = state
    else:
        generator.__setstate__(state)
    return generator


def _generator(family: str, detail: str) -> Any:
    if family in ("torch", "Random"):
        return torch.Generator(detail) if detail else random.Random()
    numpy = sys.modules["numpy"].random
    return numpy.Generator(getattr(numpy, detail)()) if detail else numpy.RandomState()


def _array(dtype: str, shape: Any, data: Any) -> Any:
    data = data.encode("latin-1") if type(data) is str else data.cpu().numpy()
    flat = sys.modules["numpy"].frombuffer(data, dtype).copy()
    return flat[0] if shape is None else flat.reshape(shape)


def _changed(old: Any, pairs: Any, device: Any) -> Any:
    found = old if isinstance(old, dict) else {}
    for _, ((packed_key, packed), _) in pairs:
        key = unpack(packed_key, device)
        found[key] = unpack(packed, device, found.get(key))
        if packed == ("scalar", _REMOVED):
            del found[key]
    return found

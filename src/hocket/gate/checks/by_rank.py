"""What the script saves by itself, where a rank's differs from the first's.

The frameworks write only the first rank's, and every rank loads that.
"""

import io
import pickle
import sys
import zlib
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from enum import Enum
from inspect import isroutine
from random import Random
from types import ModuleType
from typing import Any

import torch
from torch import distributed
from torch.utils.data import DataLoader, Dataset

from hocket.gate.checks.kept import fill, of_first_rank
from hocket.gate.checks.parts import checksum
from hocket.gate.checks.snapshot import bookkeeping_of

_VALUES = torch.Tensor, dict, list, tuple, set, Random, Enum
_MOST_DEPTH = 4


class ByRank:
    def __init__(self) -> None:
        self._owners: list[tuple[str, Any, set[str]]] = []

    def add(self, name: str, owner: Any, words: Iterable[str]) -> None:
        """`words` are the attributes that its save and its load name, at any depth."""
        self._owners.append((name, owner, set(words) - bookkeeping_of(type(owner))))

    def state(self, restored: Iterable[Any]) -> dict[str, bytes]:
        """Every rank calls it. It leaves alone whatever refers to an object that is `restored`."""
        if not distributed.is_initialized() or distributed.get_world_size() == 1:
            return {}
        shared, values, sums = set(map(id, restored)), {}, {}
        for name, owner, key in self._places(shared):
            with suppress(Exception):  # only the script knows how to save it
                values[name] = it.state_dict() if _has_state(it := vars(owner)[key]) else it
                sums[name] = zlib.crc32(_Summary(shared).dumps(values[name]))
        first = of_first_rank(sums)
        own = (name for name in sums if sums[name] != first.get(name))
        return {name: pickle.dumps(values[name]) for name in own}

    def restore(self, state: dict[str, bytes]) -> None:
        for name, owner, key in list(self._places(())) if state else ():
            if name in state:
                vars(owner)[key] = _merged(vars(owner)[key], pickle.loads(state[name]))
        for name, owner, words in self._owners:  # those that only training makes
            for key in words - vars(owner).keys():
                if f"{name}.{key}" in state:
                    vars(owner)[key] = pickle.loads(state[f"{name}.{key}"])

    def _places(self, shared: Collection[int]) -> Iterator[tuple[str, Any, str]]:
        """Of values, and never of a whole object, which others may share or which may be vast."""
        due = [(name, owner, words, words, 0) for name, owner, words in self._owners]
        for name, owner, keys, words, depth in due:
            for key in sorted(keys & vars(owner).keys()):
                if id(it := vars(owner)[key]) in shared:
                    continue
                if _has_state(it) or isinstance(it, _VALUES) or not hasattr(it, "__dict__"):
                    yield f"{name}.{key}", owner, key
                elif depth < _MOST_DEPTH and not isinstance(it, (type, ModuleType)):
                    may_be_whole = not (depth or isinstance(it, (Dataset, DataLoader)))
                    inner = words & vars(it).keys() or set(vars(it) if may_be_whole else ())
                    due.append((f"{name}.{key}", it, inner, words, depth + 1))


def _merged(old: Any, new: Any) -> Any:
    """In place as far as it can be, since others may refer to its parts."""
    if isinstance(old, dict) and isinstance(new, dict):
        new.update({key: _merged(old[key], new[key]) for key in old.keys() & new.keys()})
    if isinstance(new, sys.modules["numpy"].generic):  # which cannot be changed
        return new
    forms = {(type(it), getattr(it, "shape", 0), getattr(it, "dtype", 0)) for it in (old, new)}
    return old if (_has_state(old) or len(forms) == 1) and fill(old, new) else new


class _Summary(pickle.Pickler):
    """Alike for equal values, which a tensor's own pickle is not."""

    def __init__(self, shared: Collection[int]) -> None:
        self._shared, self._buffer = shared, io.BytesIO()
        super().__init__(self._buffer)

    def dumps(self, value: Any) -> bytes:
        self.dump(value)
        return self._buffer.getvalue()

    def persistent_id(self, it: Any) -> Any:
        if id(it) in self._shared or isinstance(it, Dataset) or type(it).__name__ == "memmap":
            raise TypeError("it refers to data, or to what the framework restores")
        if hasattr(it, "__dict__") and not isinstance(it, (*_VALUES, type)) and not isroutine(it):
            raise TypeError("it holds an object that others may share")
        return (tuple(it.shape), checksum(it)) if isinstance(it, torch.Tensor) else None


def _has_state(value: Any) -> bool:
    return hasattr(type(value), "load_state_dict")

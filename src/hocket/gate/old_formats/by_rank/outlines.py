"""Splits a value into its *outline*, of plain values and containers, and the objects in that."""

import copyreg
import io
import pickle
import sys
import zlib
from collections.abc import Callable, Collection
from contextlib import suppress
from enum import Enum
from inspect import isfunction, isroutine
from random import Random
from types import ModuleType
from typing import Any

import torch
from torch.utils.data import DataLoader, Dataset

from hocket.gate.checks.parts import checksum

_PLAIN = {int, float, bool, str, bytes, type(None)}
_VALUES = torch.Tensor, dict, list, tuple, set, Random, Enum, type


def summarize(value: Any, is_apart: Callable[[Any], bool]) -> tuple[int, list[Any]]:
    """The outline's checksum, which unlike a pickle is alike for equal values, and the objects."""
    objects = []

    def stand_in(it: Any) -> Any:
        if type(it) in _PLAIN:
            return it
        if is_apart(it):
            objects.append(it)
            return type(it).__qualname__
        if isinstance(it, (set, frozenset)):
            if all(type(each) in _PLAIN for each in it):
                return "".join(sorted(f"{each!r}," for each in it))
            members = [summarize(each, is_apart) for each in it]
            if any(inner for _, inner in members):
                raise TypeError("the objects in a set have no order by which to find them again")
            return sorted(total for total, _ in members)
        if type(it) is tuple:  # a load may turn it into a list, and a number into Python's own
            return list(it)
        if isinstance(it, (torch.Tensor, sys.modules["numpy"].number)) and not it.shape:
            return it.item()
        return (tuple(it.shape), checksum(it)) if isinstance(it, torch.Tensor) else None

    with suppress(ValueError, RecursionError):  # it holds itself
        return zlib.crc32(_dumps(value, stand_in, by_value=True)), objects
    objects.clear()
    return zlib.crc32(_dumps(value, stand_in)), objects


def dump_outline(value: Any, objects: list[Any]) -> bytes:
    numbers = {id(it): at for at, it in enumerate(objects)}
    return _dumps(value, lambda it: numbers.get(id(it)))


def load_outline(outline: bytes, objects: list[Any]) -> Any:
    class Unpickler(pickle.Unpickler):
        def persistent_load(self, at: int) -> Any:
            return objects[at]

    return Unpickler(io.BytesIO(outline)).load()


def dump_copies(objects: list[Any], shared: Collection[int]) -> bytes:
    def refuse(it: Any) -> None:
        if id(it) in shared or is_data(it):
            raise TypeError("it refers to data, or to what the framework restores")

    return _dumps(objects, refuse)


def is_object(it: Any) -> bool:
    is_value = not hasattr(it, "__dict__") or isinstance(it, _VALUES) or isroutine(it)
    return has_state(it) or is_data(it) or not (is_value or is_frozen(it))


def is_constant(it: Any) -> bool:
    return isinstance(it, (Enum, type, tuple)) or isroutine(it) or is_frozen(it)


def is_frozen(it: Any) -> bool:
    is_number = isinstance(it, sys.modules["numpy"].generic)
    return is_number or getattr(getattr(type(it), "__dataclass_params__", None), "frozen", False)


def is_data(it: Any) -> bool:
    is_mapped = type(it).__name__ == "memmap" or type(it).__module__.startswith("pyarrow")
    return is_mapped or isinstance(it, (Dataset, DataLoader, ModuleType))


def has_no_pickle(it: Any) -> bool:
    """For its own sake, as a lock or a lambda, and not for what it holds."""
    if isinstance(it, _VALUES) or type(it) in copyreg.dispatch_table:
        return False
    with suppress(Exception):
        pickle.dumps(it) if isfunction(it) else it.__reduce_ex__(pickle.DEFAULT_PROTOCOL)
        return False
    return True


def has_state(it: Any) -> bool:
    return hasattr(type(it), "load_state_dict")


def _dumps(value: Any, stand_in: Callable[[Any], Any], by_value: bool = False) -> bytes:
    pickler = _Pickler(buffer := io.BytesIO())
    pickler.stand_in, pickler.fast = stand_in, by_value
    pickler.dump(value)
    return buffer.getvalue()


class _Pickler(pickle.Pickler):
    stand_in: Callable[[Any], Any]

    def persistent_id(self, it: Any) -> Any:
        return self.stand_in(it)

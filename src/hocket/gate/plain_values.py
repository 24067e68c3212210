"""Numbers, text, tensors, arrays, generators and containers: seeing them change, and saving them.

Any other value could only be pickled, and PyTorch would not load it with `weights_only`.
"""

import gc
import operator
import re
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Set
from datetime import datetime, timedelta
from importlib import import_module
from itertools import count, islice
from pathlib import Path
from typing import Any

import torch

from hocket.gate import generators
from hocket.gate.holders import fields_of, is_iterator, is_record

_SCALARS = type(None), bool, int, float, complex, str, bytes
_SEQUENCES = {each.__name__: each for each in (list, tuple, set, frozenset, torch.Size)}
_FACTORIES = {each.__name__: each for each in (list, set, dict, int, float)}
_AS_TEXT: dict[type, Any] = {
    datetime: datetime.fromisoformat,
    type(Path()): Path,
    torch.device: torch.device,
}
DEEPEST = 16
_MOST_BYTES_AS_TEXT = 1024
_NUMBERS_AN_ITEM, _FEWEST_ITEMS = 4096, 8
_MOST_RECORDS = 4096  # of a container; more are sampled


class _Same:
    """Keeps its object, so that no other gets its `id`."""

    def __init__(self, value: object) -> None:
        self._value = value

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Same) and other._value is self._value

    def __hash__(self) -> int:
        return id(self._value)


class _SameItems:
    def __init__(self, items: list[Any]) -> None:
        self._items = items

    def __eq__(self, other: object) -> bool:
        is_as_long = isinstance(other, _SameItems) and len(other._items) == len(self._items)
        return is_as_long and all(map(operator.is_, self._items, other._items))  # type: ignore[attr-defined]

    __hash__ = None  # type: ignore[assignment]


class _SameWhereFilled:
    """A row of data that fills an empty field is taken for a cache."""

    def __init__(self, marks: dict[str, Any]) -> None:
        self._marks = marks

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _SameWhereFilled) and all(
            self._marks[name] == other._marks[name]
            for name in self._marks.keys() & other._marks.keys()
        )

    __hash__ = None  # type: ignore[assignment]


class Marker:
    def __init__(self, weights: Set[int], held: Set[int], may_be_data: bool) -> None:
        """`held` has the ids of the holders, whose insides have marks of their own."""
        self._weights, self._held, self._may_be_data = weights, held, may_be_data

    def mark(self, value: Any, most: int, around: tuple[int, ...] = ()) -> Any:
        """Data may be large, so it looks at about the `most` numbers, evenly spaced."""
        kind = type(value)
        if kind in _SCALARS:
            return kind, value
        if len(around) >= DEEPEST or id(value) in around:
            return _Same(value)
        if issubclass(kind, (dict, list, tuple, set, deque)):
            parts = [*value, *value.values()] if isinstance(value, dict) else [*value]
            return self._mark_parts(parts, most, (*around, id(value)))
        if _is_plain_array(value):
            seen = value.flat[:: value.size // most + 1] if value.size > most else value
            return value.shape, hash(seen.tobytes())
        data = value.data if kind is torch.nn.Parameter else value
        if _is_plain_tensor(data, self._weights):  # whose version misses a change by way of `data`
            if (size := data.numel()) > most:
                longest = data.shape.index(max(data.shape))
                rows = data.view(-1) if data.is_contiguous() else data.movedim(longest, 0)
                data = rows[:: size // most + 1]
            if data.element_size() == 1:  # of which some kinds cannot be converted
                data = data.view(torch.uint8)
            total = (data if data.is_complex() else data.float()).sum().item()
            return _Same(value), value.is_inference() or value._version, repr(total)
        if id(value) in self._held:
            return _Same(value)
        if is_record(kind):
            return _Same(value), self._mark_fields(value)
        return _place_of(value) if is_iterator(value) else _Same(value)

    def _mark_fields(self, record: Any) -> Any:
        marks = {
            name: self._glance(it)
            for name, it in fields_of(record).items()
            if not (it is None or (self._may_be_data and _is_empty(it)))
        }
        return _SameWhereFilled(marks) if self._may_be_data else marks

    def _glance(self, field: Any) -> Any:
        """No more, since records may be linked, and all of them may share something large."""
        if issubclass(type(field), (dict, list, tuple, set, deque)):
            items = field.values() if isinstance(field, dict) else field
            return len(field), [_place_of(each, 0) for each in islice(items, _FEWEST_ITEMS)]
        return _Same(field) if is_record(type(field)) else self.mark(field, _NUMBERS_AN_ITEM)

    def _mark_parts(self, parts: list[Any], most: int, around: tuple[int, ...]) -> Any:
        if not (kinds := set(map(type, parts)).difference(_SCALARS)):
            return parts
        if all(map(is_record, kinds)):
            most = min(most, _MOST_RECORDS * _NUMBERS_AN_ITEM)
        step = len(parts) // max(most // _NUMBERS_AN_ITEM, _FEWEST_ITEMS) + 1
        each_most = max(most // len(parts), _NUMBERS_AN_ITEM)
        marks = [self.mark(each, each_most, around) for each in parts[::step]]
        return marks if step == 1 else (_SameItems(parts), marks)


def _is_empty(field: Any) -> bool:
    return type(field) in (bool, str, list, tuple, dict, set) and not field


def _place_of(value: Any, depth: int = 6) -> Any:
    """An iterator that has moved has fewer items left, or refers to something else."""
    kind = type(value)
    if kind in _SCALARS:
        return [value]
    if not depth or not (is_iterator(value) or (kind is tuple and len(value) <= _FEWEST_ITEMS)):
        return _Same(value)
    if kind is count:
        return _Same(value), repr(value)
    parts = vars(value).values() if kind.__dictoffset__ else gc.get_referents(value)
    has_hint = kind.__module__ in ("builtins", "itertools") and hasattr(kind, "__length_hint__")
    left = has_hint and operator.length_hint(value)
    return _Same(value), left, [_place_of(each, depth - 1) for each in list(parts)]


def numbers_of(counter: Any) -> tuple[int, int] | None:
    """The next number of an `itertools.count` and its step, if they are whole."""
    found = re.fullmatch(r"count\((-?\d+)(?:, (-?[1-9]\d*))?\)", repr(counter))
    return (int(found[1]), int(found[2] or 1)) if found else None


def storage_of(value: Any) -> int | None:
    """Where a usual tensor's numbers are."""
    is_usual = type(value) in (torch.Tensor, torch.nn.Parameter) and value.layout == torch.strided
    if not is_usual or value.is_meta or value.is_quantized or value.is_nested:
        return None
    return int(value.untyped_storage().data_ptr())


def _is_plain_tensor(value: Any, weights: Set[int]) -> bool:
    """One that shares its storage with any of the `weights` must not be replaced by a copy."""
    if type(value) is not torch.Tensor or isinstance(value._base, torch.nn.Parameter):
        return False
    storage = storage_of(value)
    return storage is not None and (storage not in weights or not value.numel())


def _is_plain_array(value: Any) -> bool:
    numpy = sys.modules.get("numpy")
    is_numpy = numpy is not None and (
        type(value) is numpy.ndarray or issubclass(type(value), numpy.generic)
    )
    return is_numpy and value.dtype.kind in "biufc"


class NotPlain(Exception):
    pass


class Changes(dict[Any, Any]):
    """Some of a dictionary's entries."""


def pack(value: Any, depth: int, weights: Set[int]) -> tuple[str, Any]:
    """A copy that `weights_only` loads."""
    kind = type(value)
    if kind is bytes:
        return "bytes", value.decode("latin-1")
    if kind in _SCALARS:
        return "scalar", value
    if kind in _AS_TEXT:
        return "text", (kind.__name__, str(value))
    if kind is count and (numbers := numbers_of(value)):
        return "count", numbers
    if kind is timedelta:
        return "timedelta", (value.days, value.seconds, value.microseconds)
    if _is_plain_tensor(value, weights) and not (value.is_leaf and value.requires_grad):
        return "tensor", (value.detach().to("cpu", copy=True), value.is_cpu)
    if _is_plain_array(value):
        shape = value.shape if kind.__name__ == "ndarray" else None
        data = value.tobytes()
        if len(data) > _MOST_BYTES_AS_TEXT:
            numbers = torch.frombuffer(bytearray(data), dtype=torch.uint8)
            return "array", (value.dtype.str, shape, numbers)
        return "array", (value.dtype.str, shape, data.decode("latin-1"))
    if generators.is_generator(value):
        return "generator", (
            generators.kind_of(value),
            pack(generators.state_of(value), 4, weights),
        )
    if depth and (kind in _SEQUENCES.values() or kind is deque):
        items = [pack(each, depth - 1, weights) for each in value]
        return kind.__name__, (items, getattr(value, "maxlen", None))
    factory = getattr(value, "default_factory", None) if kind is defaultdict else None
    is_dict = kind in (dict, OrderedDict, Counter, Changes) or factory in _FACTORIES.values()
    if depth and (is_dict or (depth == DEEPEST and kind.__name__ == "AttributeDict")):
        pairs = [pack(pair, depth - 1, weights) for pair in value.items()]
        return kind.__name__, (pairs, factory and factory.__name__)
    raise NotPlain


def unpack(packed: tuple[str, Any], device: Any) -> Any:
    kind, content = packed
    if kind == "scalar":
        return content
    if kind == "bytes":
        return content.encode("latin-1")
    if kind == "text":
        return {each.__name__: read for each, read in _AS_TEXT.items()}[content[0]](content[1])
    if kind in ("timedelta", "count"):
        return (count if kind == "count" else timedelta)(*content)
    if kind == "tensor":
        return content[0].to("cpu" if content[1] else device, copy=True)
    if kind == "generator":
        return generators.make(content[0], unpack(content[1], device))
    if kind == "array":
        dtype, shape, data = content
        data = data.encode("latin-1") if type(data) is str else data.cpu().numpy()
        flat = import_module("numpy").frombuffer(data, dtype).copy()
        return flat[0] if shape is None else flat.reshape(shape)
    items, detail = [unpack(each, device) for each in content[0]], content[1]
    if kind in _SEQUENCES:
        return _SEQUENCES[kind](items)
    if kind == "deque":
        return deque(items, detail)
    if kind == "defaultdict":
        return defaultdict(_FACTORIES[detail], items)
    if kind == "Counter":
        return Counter(dict(items))
    return {"OrderedDict": OrderedDict, "Changes": Changes}.get(kind, dict)(items)

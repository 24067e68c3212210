"""Numbers, text, tensors, arrays and containers of those: seeing them change, and saving them.

Any other value could only be pickled, and PyTorch would not load it with `weights_only`.
"""

import sys
from collections import OrderedDict, defaultdict, deque
from collections.abc import Set
from importlib import import_module
from typing import Any

import torch

_SCALARS = type(None), bool, int, float, complex, str, bytes
_SEQUENCES = {each.__name__: each for each in (list, tuple, set, frozenset, torch.Size)}
_FACTORIES = {each.__name__: each for each in (list, set, dict, int, float)}
DEEPEST = 16


class _Same:
    """Keeps its object, so that no other gets its `id`."""

    def __init__(self, value: object) -> None:
        self._value = value

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Same) and other._value is self._value

    def __hash__(self) -> int:
        return id(self._value)


def mark(value: Any, depth: int, weights: Set[int], around: tuple[int, ...] = ()) -> Any:
    """Data may be large, so with a `depth` of 0 it does not look inside anything."""
    if type(value) in _SCALARS:
        return type(value), value
    if depth and isinstance(value, (dict, list, tuple, set, deque)) and id(value) not in around:
        parts = [*value, *value.values()] if isinstance(value, dict) else [*value]
        return [mark(each, depth - 1, weights, (*around, id(value))) for each in parts]
    if depth and _is_plain_array(value):
        return value.shape, hash(value.tobytes())
    if depth and _is_plain_tensor(value, weights):  # whose version misses a change by way of `data`
        total = (value if value.is_complex() else value.float()).sum().item()
        return _Same(value), value.is_inference() or value._version, repr(total)
    return _Same(value)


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
        type(value) is numpy.ndarray or isinstance(value, numpy.generic)
    )
    return is_numpy and value.dtype.kind in "biufc"


class NotPlain(Exception):
    pass


def pack(value: Any, depth: int, weights: Set[int]) -> tuple[str, Any]:
    """A copy that `weights_only` loads."""
    kind = type(value)
    if kind is bytes:
        return "bytes", value.decode("latin-1")
    if kind in _SCALARS:
        return "scalar", value
    if _is_plain_tensor(value, weights) and not (value.is_leaf and value.requires_grad):
        return "tensor", (value.detach().to("cpu", copy=True), value.is_cpu)
    if _is_plain_array(value):
        shape = value.shape if kind.__name__ == "ndarray" else None
        return "array", (value.dtype.str, shape, value.tobytes().decode("latin-1"))
    if depth and (kind in _SEQUENCES.values() or kind is deque):
        items = [pack(each, depth - 1, weights) for each in value]
        return kind.__name__, (items, getattr(value, "maxlen", None))
    factory = getattr(value, "default_factory", None) if kind is defaultdict else None
    is_dict = kind in (dict, OrderedDict) or factory in _FACTORIES.values()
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
    if kind == "tensor":
        return content[0].to("cpu" if content[1] else device, copy=True)
    if kind == "array":
        dtype, shape, data = content
        flat = import_module("numpy").frombuffer(data.encode("latin-1"), dtype).copy()
        return flat[0] if shape is None else flat.reshape(shape)
    items, detail = [unpack(each, device) for each in content[0]], content[1]
    if kind in _SEQUENCES:
        return _SEQUENCES[kind](items)
    if kind == "deque":
        return deque(items, detail)
    if kind == "defaultdict":
        return defaultdict(_FACTORIES[detail], items)
    return OrderedDict(items) if kind == "OrderedDict" else dict(items)

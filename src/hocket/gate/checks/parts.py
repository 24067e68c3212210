"""Splits any Python object into named parts: plain values, and the objects that it refers to.

A key in angle brackets adds nothing to the object's name. One that starts with `=` is a full name.
"""

import dis
import enum
import gc
import io
import os
import pickle
import re
import sys
import types
import weakref
import zlib
from collections import deque
from collections.abc import Iterator
from pathlib import PurePath
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from hocket.gate.checks.packages import (
    cache,
    is_ignored,
    is_known,
    is_of_library,
    module_of,
    reader_of,
)

Parts = dict[Any, Any]

VALUES: tuple[type, ...] = (
    *(int, float, complex, str, bytes, type(None), range, slice, PurePath, enum.Enum, re.Pattern),
    *(torch.dtype, torch.device, torch.Size, types.CodeType, types.GenericAlias, types.UnionType),
    *(types.GetSetDescriptorType, types.MemberDescriptorType, types.MethodDescriptorType),
)
_HOLDERS = types.MethodType, types.MappingProxyType, property, staticmethod, classmethod
_FIELDS = {int, float, str, list, tuple, torch.Tensor}
_FUNCTIONS = types.FunctionType, types.BuiltinFunctionType
_CODE = type, types.ModuleType, *_FUNCTIONS
_CACHED: Any = type(cache(int))
_CLASS_NOTES = re.compile(r"__(annotations|slotnames|dataclass_\w+|pydantic_\w+|signature)__")
_MANY_ITEMS, _CHUNK_ITEMS, _CHUNK_BYTES = 1000, 4096, 1 << 22
_COPIED_BYTES = 1 << 20
_HOOK_TABLES = {key for key in vars(torch.nn.Module()) if "hooks" in key}
_SETTING_UP = "__init__", "__post_init__", "setup", "prepare_data"  # which every attempt repeats
_IMMUTABLE_TYPE = 1 << 8


def parts_of(thing: Any) -> Parts:  # noqa: C901
    """Raises if the object cannot be read."""
    kind = type(thing)
    if isinstance(thing, _CODE):
        return _of_code(thing)
    if isinstance(thing, torch.Tensor):
        return settings_of(thing) | {"<sum>": checksum(thing), "grad": thing.is_leaf and thing.grad}
    if isinstance(thing, torch.nn.Module):
        return _of_layer(thing)
    if is_ignored(kind) or thing is os.environ:
        return {}
    if kind.__name__ == "GenerationConfig":  # into which Seq2SeqTrainer writes the defaults
        usual: Parts = getattr(thing, "_get_default_generation_params", dict)()
        public = ((key, it) for key, it in vars(thing).items() if key[0] != "_")
        return {key: it for key, it in public if it not in (None, usual.get(key))}
    if kind in _HOLDERS:
        return {f"<{at}>": it for at, it in enumerate(gc.get_referents(thing))}
    if kind is _CACHED:
        own = {"<function>": thing.__wrapped__, "<size>": thing.cache_info().currsize}
        return {} if is_of_library(thing.__wrapped__) else own
    if isinstance(thing, weakref.ref):
        return {"<referent>": thing()}
    if isinstance(thing, (io.StringIO, io.BytesIO)):
        return {"<content>": thing.getvalue(), "<place>": thing.tell()}
    if isinstance(thing, io.IOBase):
        return {"<place>": not thing.closed and thing.readable() and thing.tell()}
    if _is_array(thing):
        return {"<sum>": _of_array(thing)}
    if module_of(kind).startswith(("pandas", "PIL")):  # which rearrange themselves as they are read
        return _of_many([thing], is_whole=True)
    slots = {name: getattr(thing, name, None) for name in _slots(kind)}
    return {**getattr(thing, "__dict__", {}), **slots, "<class>": kind, **_of_contents(thing)}


def settings_of(tensor: Any) -> Parts:
    """What a checkpoint does not hold of a tensor."""
    added = {**(tensor._backward_hooks or {}), **(tensor._post_accumulate_grad_hooks or {})}
    hooks = sum(getattr(it, "__module__", "") != "hocket.gate.parallel" for it in added.values())
    own = {key: it for key, it in vars(tensor).items() if not key.startswith("_dynamo")}
    identity = isinstance(tensor, torch.nn.Parameter) and id(tensor)  # by which optimizers know it
    form = f"{tensor.dtype} {tensor.shape} {identity}"
    return own | {"requires_grad": tensor.requires_grad, "hooks": hooks, "<form>": form}


def checksum(tensor: Any) -> int:
    """Computed on the tensor's own device."""
    plain = (tensor.to_local() if hasattr(tensor, "to_local") else tensor).detach()
    if plain.is_nested:
        return hash(tuple(map(checksum, plain.unbind())))
    if plain.is_quantized or plain.is_mkldnn:
        return checksum(plain.int_repr() if plain.is_quantized else plain.to_dense())
    if plain.layout != torch.strided:
        plain = plain.to_sparse().coalesce()
        return checksum(plain.indices()) ^ checksum(plain.values())
    flat = plain.resolve_conj().contiguous().as_strided([plain.numel()], [1]).view(torch.uint8)
    if flat.is_cpu:
        total = 0
        for it in flat.split(_COPIED_BYTES):  # what numpy has seen can never again be resized
            total = zlib.crc32(it.clone().numpy(), total)
        return total
    weights = torch.arange(1, min(len(flat), _CHUNK_BYTES) + 1, device=flat.device)
    sums = [(it * weights[: len(it)]).sum() for it in flat.split(_CHUNK_BYTES)]
    return hash(tuple(torch.stack(sums).tolist()))


@cache
def names_in(code: types.CodeType, operations: str = "") -> frozenset[str]:
    """The names and strings that it uses, in operations that match a pattern."""
    steps = (it for it in dis.get_instructions(code) if re.search(operations, it.opname))
    inner = (names_in(it, operations) for it in code.co_consts if isinstance(it, types.CodeType))
    return frozenset(it.argval for it in steps if type(it.argval) is str).union(*inner)


def _of_layer(layer: Any) -> Parts:
    own = vars(layer) | {"<class>": type(layer)}
    is_wrapper = is_ignored(type(layer)) and all(map(is_of_library, type(layer).__mro__))
    parts = {} if is_wrapper else own
    for table in "_parameters", "_buffers", "_modules":
        parts.update(own.pop(table, {}).items())
    forward = getattr(parts.get("forward"), "__func__", None)
    if forward and forward is type(layer).forward:
        del parts["forward"]  # which Lightning leaves behind under DDP
    # Transformers adds these hooks whenever it first needs them.
    hooks = parts.get("_forward_hooks", {}).values()
    parts["_forward_hooks"] = [
        it for it in hooks if not module_of(it).endswith(".output_capturing")
    ]
    return {key: it for key, it in parts.items() if not (key in _HOOK_TABLES and not it)}


def _of_contents(thing: Any) -> Parts:
    base: Any = _native_base(type(thing))
    if isinstance(thing, dict):
        if len(items := list(base.items(thing))) > _MANY_ITEMS:
            return _of_many(items)
        return {
            **{key if type(key) is str else (key,): it for key, it in items},
            "<order>": hash(tuple(base.keys(thing))),
        }
    if isinstance(thing, (list, tuple, set, frozenset, deque)):
        items = list(base.__iter__(thing))
        return _of_many(items) if len(items) > _MANY_ITEMS else dict(enumerate(items))
    if base is object:
        return {}
    state = thing.__reduce_ex__(4)  # it is written in C, so only pickling shows what it holds
    return {f"<{at}>": it for at, it in enumerate(tree_leaves(state[1:3]))}


def _of_many(items: list[Any], is_whole: bool = False) -> Parts:
    """One checksum for all plain rows, at pickle's speed. Other objects become parts."""
    others: dict[int, Any] = {}
    total = 0

    class Summing(pickle.Pickler):
        def reducer_override(self, it: Any) -> Any:
            if it is tuple or is_whole:
                return NotImplemented
            if _is_row(it):
                return tuple, (type(it), vars(it))
            if isinstance(it, torch.Tensor) or _is_array(it):
                return tuple, (checksum(it) if isinstance(it, torch.Tensor) else _of_array(it),)
            if isinstance(it, VALUES):
                return tuple, (repr(it),)
            others[id(it)] = it
            return tuple, (id(it),)

    for start in range(0, len(items), _CHUNK_ITEMS):
        Summing(buffer := io.BytesIO(), 5).dump(items[start : start + _CHUNK_ITEMS])
        total = zlib.crc32(buffer.getbuffer(), total)
    return {"<sum>": total} | {f"<{at}>": it for at, it in enumerate(others.values())}


def _is_setter(thing: Any) -> bool:
    return isinstance(thing, _FUNCTIONS) and is_of_library(thing) and bool(reader_of(thing))


def _of_code(thing: Any) -> Parts:
    if _is_setter(thing) and (read := reader_of(thing)):
        return {"<setting>": repr(read())}
    if type(thing) is types.FunctionType:
        return _of_function(thing)
    if is_of_library(thing):  # which may have derived a class from one of the script's
        bases = thing.__mro__ if isinstance(thing, type) else ()
        base = next((it for it in bases if not is_of_library(it)), None)
        owner = thing.__self__ if type(thing) is types.BuiltinFunctionType else base
        return {"<name>": f"{module_of(thing)} {thing.__name__}", "<self>": owner}
    if isinstance(thing, type):
        name = f"={thing.__module__}.{thing.__qualname__}"
        own = {f"{name}.{k}": it for k, it in vars(thing).items() if not _CLASS_NOTES.match(k)}
        return own | {"<bases>": thing.__bases__}
    return {f"={thing.__name__}.{key}": it for key, it in vars(thing).items() if key[:2] != "__"}


def _of_function(function: Any) -> Parts:
    code, scope = function.__code__, function.__globals__
    module = scope.get("__name__", "")
    parts: Parts = {"<code>": code}
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        parts[f"={module}.{code.co_qualname}.{name}"] = next(iter(gc.get_referents(cell)), None)
    if is_known(module):
        return {"<wrapped>": function.__wrapped__} if hasattr(function, "__wrapped__") else parts
    names, variables = names_in(code), names_in(code, "_GLOBAL|LOAD_NAME")
    if variables & {"globals", "eval", "exec"}:
        raise TypeError("it may use any variable")
    parts |= {f"={module}.{name}": scope.get(name) for name in sorted(variables)}
    imported = {name: sys.modules.get(name) for name in sorted(names_in(code, "IMPORT_NAME"))}
    for each in [*parts.values(), *imported.values()]:
        if isinstance(each, types.ModuleType) and is_of_library(each):
            parts.update(_variables_of_library(each, names))
            parts.update(_setters_in(each, names))
    parts |= {f"={name}": it for name, it in imported.items() if not is_known(name)}
    if names & {"environ", "getenv"}:
        parts |= {f"=os.environ.{it}": os.environ.get(it) for it in names if it.isidentifier()}
    if code.co_name in _SETTING_UP:
        parts = {key: it for key, it in parts.items() if not _is_setter(it)}
    defaults = function.__defaults__, function.__kwdefaults__
    return {**parts, **vars(function), "<defaults>": defaults}


def _variables_of_library(module: Any, names: frozenset[str]) -> Iterator[tuple[str, Any]]:
    """Those that the script names, since it may assign them."""
    for name in sorted(names & vars(module).keys() - {"modules", "path", "stdout", "stderr"}):
        it = vars(module)[name]
        if (isinstance(it, _CODE) or callable(it)) and is_of_library(it):
            own_name = getattr(it, "__name__", name)
            it = None if own_name.endswith(name) else own_name  # as after `F.relu = F.silu`
        if it is not None and not is_ignored(type(it)):
            yield f"={module.__name__}.{name}", it


def _setters_in(module: Any, names: frozenset[str]) -> Iterator[tuple[str, Any]]:
    """Those that the script names, also in submodules."""
    for name in sorted(names & vars(module).keys()):
        if _is_setter(it := vars(module)[name]):
            yield f"={module.__name__}.{name}", it
        elif isinstance(it, types.ModuleType) and it.__name__.startswith(f"{module.__name__}."):
            yield from _setters_in(it, names)


def _is_array(thing: Any) -> bool:
    numpy = sys.modules["numpy"]
    return isinstance(thing, (numpy.ndarray, numpy.generic)) and not thing.dtype.hasobject


def _of_array(array: Any) -> str:
    is_read_only_file = getattr(array, "mode", None) == "r"
    flat = b"" if is_read_only_file else sys.modules["numpy"].ravel(array, "K").view("u1")
    return f"{array.shape} {zlib.crc32(flat)}"


def _is_row(thing: Any) -> bool:
    if not _is_plain_class(type(thing)):
        return False
    return all(
        type(it) in _FIELDS or isinstance(it, VALUES) or _is_array(it)
        for it in vars(thing).values()
    )


@cache
def _is_plain_class(kind: Any) -> bool:
    return _native_base(kind) is object and not (hasattr(kind, "__slots__") or is_of_library(kind))


@cache
def _slots(kind: Any) -> list[str]:
    members = (
        it for base in kind.__mro__ if "__slots__" in vars(base) for it in vars(base).items()
    )
    return [name for name, it in members if type(it) is types.MemberDescriptorType]


@cache
def _native_base(kind: Any) -> Any:
    """The first of its classes that is not written in Python."""
    for base in kind.__mro__:
        if base.__flags__ & _IMMUTABLE_TYPE or type(vars(base).get("__new__")) is type(len):
            return base
    return object

"""The places in which a training script can keep state that no checkpoint has.

They are found from a few roots, such as the model, the callbacks and the loaders, by following
attributes and small containers. A *holder* is one of these:

- a root, a module of PyTorch, a random generator, or an object of the script's own classes;
- a transform or a collator that is part of the data, even a library's;
- a library's object that says that it has a state, by a `load_state_dict`;
- a global variable, a closure or a class that the script's own code in any of those names.

Any other object of a library, such as a logger or a parameter, has insides that are not ours to
set. It holds only the attributes that the script's own code assigns.
Each attempt finds a holder by the same way, which is its name.
"""

import dis
import sys
from abc import ABC
from argparse import Namespace
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, lru_cache, partial
from itertools import pairwise
from pathlib import Path
from threading import Thread
from types import (
    CellType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any, Generic

import torch
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader, Dataset, Sampler

from hocket.gate import generators, optimizers

_LIBRARIES = "lightning", "pytorch_lightning", "lightning_fabric", "transformers", "hocket"
_HOOKS_INSTALLED = "_output_capturing_hooks_installed"  # by transformers, in each process
_OF_ANY_MODULE = vars(torch.nn.Module()).keys() - {"training"} | {_HOOKS_INSTALLED}
_OF_LIGHTNING = {"_trainer", "trainer", "_current_fx_name", "_metric_attributes", "log", "log_dict"}
_CLOSING = "close", "release", "shutdown", "cleanup", "finish", "stop", "remove"  # unlike `no_grad`
_NUMBERS = int, float, type(None)
_MOST_FOUND, _MOST_ITEMS_FOLLOWED, _DEEPEST_ITEM = 20_000, 256, 2


@dataclass
class Holder:
    thing: Any  # an object, a closure's cell, or the dictionary of a module's globals
    is_data: bool = False
    is_saved: bool = False  # as to its parameters and buffers, by the checkpoint
    only: set[str] | None = None  # of its attributes

    @property
    def is_variable(self) -> bool:
        return type(self.thing) in (dict, CellType) or isinstance(self.thing, type)

    def attributes(self) -> dict[str, Any]:
        if self.only is not None and not self.only:
            return {}
        if generators.is_generator(thing := self.thing):
            return {"state": generators.state_of(thing)}
        if isinstance(thing, CellType):
            with suppress(ValueError):
                return {"value": thing.cell_contents}
            return {}
        found = dict(thing) if type(thing) is dict else fields_of(thing)
        if isinstance(thing, torch.nn.Module):
            found = _of_module(thing, found, self.is_saved)
        elif optimizers.is_optimizer(thing):
            found |= optimizers.attributes_of(thing)
        return {
            name: value
            for name, value in found.items()
            if type(name) is str and not name.startswith("__")
            if self.only is None or name in self.only
            if self.is_variable or not (name in _OF_LIGHTNING or _is_method(thing, name, value))
        }

    def set(self, attribute: str, value: Any) -> None:
        if generators.is_generator(thing := self.thing):
            generators.set_state(thing, value)
        elif optimizers.is_optimizer(thing) and attribute in (optimizers.STATE, optimizers.RATES):
            optimizers.set_attribute(thing, attribute, value)
        elif isinstance(thing, CellType):
            thing.cell_contents = value
        elif isinstance(thing, type):
            setattr(thing, attribute, value)
        elif attribute in _slots_of(type(thing)):
            object.__setattr__(thing, attribute, value)
        else:
            (thing if type(thing) is dict else vars(thing))[attribute] = value

    def remove(self, attribute: str) -> None:
        if type(self.thing) is dict:
            self.thing.pop(attribute, None)
        else:
            with suppress(AttributeError):
                delattr(self.thing, attribute)


class Survey:
    """Give it the roots, and then take its `holders`."""

    def __init__(self, model: Any, left_out: Iterable[object] = ()) -> None:
        """It leaves out the metrics of torchmetrics, whose state is not in plain attributes."""
        self._found: dict[str, Holder] = {}
        self._due: list[tuple[str, Holder]] = []
        self._code: list[Any] = []
        self._others: list[tuple[str, Any]] = []
        self._options: dict[str, Any] = {}
        self._assigned: set[str] = set()
        self._left_out = list(left_out)
        self._known = {id(each): each for each in (*self._left_out, *generators.global_ones())}
        for name, part in model.named_modules(prefix="model") if model is not None else ():
            self._known[id(part)] = part
            if not hasattr(part, "metric_state"):
                self._keep(name, Holder(part, is_saved=True))
        self._others += model.named_parameters(prefix="model") if model is not None else ()
        self._follow()

    def add(self, name: str, root: Any, is_data: bool = False) -> None:
        if _is_object(root) and id(root) not in self._known:
            self._keep(name, Holder(root, is_data))
        else:
            self._meet(name, root, is_data)
        self._follow()

    def add_subclass(self, root: Any, is_saved: bool = False) -> None:
        """Of a library's class. What that class keeps is not watched, and nothing if `is_saved`."""
        if is_own(type(root), is_wholly=False) and id(root) not in self._known:
            own, inherited = (_names_in(type(root), is_own) for is_own in (True, False))
            is_bare = not any(
                "__init__" in vars(kind) and not is_own(kind, is_wholly=False)
                for kind in type(root).__mro__[:-1]
            )
            only = set() if is_saved else None if is_bare else own - inherited
            self._keep(type(root).__name__, Holder(root, only=only))
            self._follow()

    def add_options(self, name: str, options: Any) -> None:
        """A framework's own. Only its numbers are watched, and only if the script assigns them."""
        self._options[name] = options

    def holders(self) -> dict[str, Holder]:
        """Code comes last, so that a dataset is not named after a variable that has it too."""
        for code in self._code:  # which grows
            if isinstance(code, type):
                self._read_class(code)
            else:
                self._read_function(code)
            self._follow()
        for name, thing in self._others:
            if id(thing) not in self._known:
                self._keep(name, Holder(thing, only=self._assigned))
        for name, thing in self._options.items():
            if id(thing) not in self._known:
                numbers = {at for at, it in vars(thing).items() if type(it) in _NUMBERS}
                self._keep(name, Holder(thing, only=self._assigned & numbers))
        for at, thing in enumerate(self._left_out):  # so that no container answers for them
            self._keep(f"left out[{at}]", Holder(thing, only=set()))
        return self._found

    def _keep(self, name: str, holder: Holder) -> None:
        while name in self._found:
            name += "'"
        self._found[name], self._known[id(holder.thing)] = holder, holder.thing
        self._due.append((name, holder))

    def _follow(self) -> None:
        for name, holder in self._due:  # which grows
            if not generators.is_generator(holder.thing):
                self._meet(name, type(holder.thing), False)
                for attribute, value in holder.attributes().items():
                    self._meet(f"{name}.{attribute}", value, holder.is_data)
        self._due = []

    def _meet(self, name: str, value: Any, is_data: bool, depth: int = _DEEPEST_ITEM) -> None:
        kind = type(value)
        if id(value) in self._known or len(self._found) > _MOST_FOUND:
            return
        if issubclass(kind, (list, tuple, dict, deque)) and not _is_object(value):
            if depth and len(value) <= _MOST_ITEMS_FOLLOWED:
                items = dict.values(value) if issubclass(kind, dict) else value
                for at, item in enumerate(list(items)):
                    self._meet(f"{name}[{at}]", item, is_data, depth - 1)
        elif kind is MethodType:
            self._meet(name, (value.__self__, value.__func__), is_data)
        elif kind is partial:
            self._meet(name, (value.func, *value.args, *value.keywords.values()), is_data)
        elif kind is FunctionType or issubclass(kind, type):
            self._known[id(value)] = value
            self._code.append(value)
        elif issubclass(kind, DataLoader):
            self._known[id(value)] = value
            self._meet(name, vars(value).get("dataset"), True)
            for part in "collate_fn", "sampler", "batch_sampler":
                self._meet(f"{name}.{part}", vars(value).get(part), True)
        elif generators.is_generator(value):
            self._keep(name, Holder(value, is_data))
        elif _is_object(value):
            self._meet_object(name, value, is_data)

    def _meet_object(self, name: str, value: Any, is_data: bool) -> None:
        if _is_holder(kind := type(value), is_data):
            self._keep(name, Holder(value, is_data or _is_data(kind)))
        elif not (is_handle(value) or is_iterator(value)):
            self._others.append((name, value))

    def _read_class(self, kind: type) -> None:
        if is_own(kind, is_wholly=False):
            self._keep(kind.__name__, Holder(kind))
            for function in _functions_of(kind):
                self._meet("", function, False)
            self._meet("", kind.__bases__, False)

    def _read_function(self, function: FunctionType) -> None:
        self._meet("", vars(function).get("__wrapped__"), False)
        if _is_installed(function.__globals__.get("__name__") or ""):
            return
        for name, cell in zip(
            function.__code__.co_freevars, function.__closure__ or (), strict=True
        ):
            if id(cell) not in self._known:
                self._keep(name, Holder(cell))
        defaults = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
        self._meet(f"{function.__name__}.defaults", defaults, False)
        self._assigned |= _assigned_in(function.__code__)
        names, spaces = _names_of(function.__code__), [function.__globals__]
        for space in spaces:  # which grows
            self._read_globals(space, names)
            for module in map(space.get, sorted(names)):
                is_ours = type(module) is ModuleType and not _is_installed(module.__name__)
                if is_ours and all(vars(module) is not each for each in spaces):
                    spaces.append(vars(module))

    def _read_globals(self, space: dict[str, Any], names: Collection[str]) -> None:
        name = f"globals({space.get('__name__')})"
        self._found.setdefault(name, Holder(space, only=set())).only.update(names)  # type: ignore[union-attr]
        self._due.append((name, Holder(space, only=set(names))))


def is_of_library(defined: object) -> bool:
    return _module_of(defined).partition(".")[0] in _LIBRARIES


def is_own(kind: type, is_wholly: bool = True) -> bool:
    """Whether the script's code defines it, and with `is_wholly` all that it inherits."""
    kinds = [each for each in kind.__mro__ if each not in (object, ABC, Generic)]
    return bool(kinds) and not any(
        _is_installed(_module_of(k)) for k in kinds[: None if is_wholly else 1]
    )


def _is_record(kind: type) -> bool:
    """Whether all that is in its objects is the script's."""
    return is_own(kind) or kind in (SimpleNamespace, Namespace)


def fields_of(thing: Any) -> dict[str, Any]:
    found = dict(vars(thing)) if type(thing).__dictoffset__ else {}
    for name in _slots_of(type(thing)):
        with suppress(AttributeError):
            found[name] = object.__getattribute__(thing, name)
    return found


def with_inner(outermost: Iterable[Any]) -> list[Any]:
    """And those that they wrap. One that is wholly the script's is watched as any other object."""
    found = [each for each in outermost if each is not None]
    for outer in found:  # which grows
        fields = [it if type(it) in (list, tuple) else [it] for it in fields_of(outer).values()]
        inner = [it for field in fields for it in field if hasattr(type(it), "zero_grad")]
        inner = [it for it in inner if not isinstance(it, torch.nn.Module)]
        found += [it for it in inner if all(it is not each for each in found)]
    return [each for each in found if not is_record(type(each))]


def is_handle(value: Any) -> bool:
    """What a process has open: a file, a logger's writer, a progress bar, a lock or a thread."""
    kind = type(value)
    is_open = hasattr(kind, "__exit__") and any(hasattr(kind, each) for each in _CLOSING)
    return issubclass(kind, Thread) or (is_open and _is_installed(_module_of(kind)))


def is_iterator(value: Any) -> bool:
    return hasattr(type(value), "__next__") and not is_handle(value)


def is_installed(defined: object) -> bool:
    return _is_installed(_module_of(defined))


def is_of_torch(thing: Any) -> bool:
    return _module_of(type(thing)).startswith("torch.")


def _is_object(value: Any) -> bool:
    kind = type(value)
    is_other = issubclass(kind, (type, FunctionType, ModuleType, DataLoader, torch.Tensor, dict))
    has_fields = bool(kind.__dictoffset__ or _slots_of(kind))
    return has_fields and not is_other and kind not in (MethodType, partial)


def _is_holder(kind: type, is_data: bool) -> bool:
    if is_record(kind):
        return True
    if issubclass(kind, torch.nn.Module):
        return not kind.__module__.startswith(("torch.nn.parallel", "lightning", "pytorch_light"))
    if is_of_library(kind) and not kind.__module__.startswith("transformers"):
        return False
    is_transform = is_data and any("__call__" in vars(each) for each in kind.__mro__)
    has_state = hasattr(kind, "load_state_dict") and not any(map(is_of_library, kind.__mro__))
    return is_transform or has_state or issubclass(kind, (Dataset, Sampler, LRScheduler))


def _is_data(kind: type) -> bool:
    is_iterable = hasattr(kind, "__getitem__") or hasattr(kind, "__iter__")
    is_stepped = hasattr(kind, "__next__") and not issubclass(kind, Dataset)  # by the script
    return is_iterable and not (is_stepped or issubclass(kind, torch.nn.Module))


def _module_of(defined: object) -> str:
    """The class of Cython's functions has a descriptor there."""
    module = getattr(defined, "__module__", None)
    return module if type(module) is str else "builtins"


@cache
def _is_installed(module: str) -> bool:
    file = getattr(sys.modules.get(module), "__file__", None) or ""
    package = module.partition(".")[0]
    is_package = not {"site-packages", "dist-packages"}.isdisjoint(Path(file).parts)
    return is_package or package in sys.stdlib_module_names or package in (*_LIBRARIES, "torch")


def _functions_of(kind: type) -> Iterator[FunctionType]:
    for member in list(vars(kind).values()):
        if isinstance(member, (staticmethod, classmethod)):
            yield member.__func__  # type: ignore[misc]
        elif isinstance(member, property):
            yield member.fget  # type: ignore[misc]
        elif isinstance(member, FunctionType):
            yield member


def _names_in(kind: type, of_own_code: bool) -> set[str]:
    kinds = [each for each in kind.__mro__ if is_own(each, is_wholly=False) == of_own_code]
    functions = [function for each in kinds for function in _functions_of(each)]
    functions += [getattr(each, "__wrapped__", None) for each in functions]  # type: ignore[misc]
    return {name for f in functions if type(f) is FunctionType for name in _names_of(f.__code__)}


def _names_of(code: CodeType) -> set[str]:
    inner = [_names_of(each) for each in code.co_consts if isinstance(each, CodeType)]
    return set(code.co_names).union(*inner)


@lru_cache(4096)
def _assigned_in(code: CodeType) -> frozenset[str]:
    """The attributes that it sets on other objects than `self`."""
    steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    names = frozenset(
        step.argval
        for last, step in pairwise(steps)
        if step.opname == "STORE_ATTR" and last.argrepr.rpartition(" ")[2] != "self"
    )
    return names.union(*(_assigned_in(it) for it in code.co_consts if isinstance(it, CodeType)))


def _find_slots(kind: type) -> list[str]:
    members = [pair for each in kind.__mro__ for pair in vars(each).items()] * is_own(kind)
    return [name for name, member in members if type(member) is MemberDescriptorType]


def _of_module(module: Any, found: dict[str, Any], is_saved: bool) -> dict[str, Any]:
    unsaved = module._non_persistent_buffers_set
    found.update(module._modules.items())
    found.update(
        (name, it) for name, it in module._buffers.items() if name in unsaved or not is_saved
    )
    if not is_saved:
        found.update(module._parameters.items())
    return {
        name: value
        for name, value in found.items()
        if name not in _OF_ANY_MODULE and not (name.startswith("_") and is_of_torch(module))
    }


def _is_method(thing: Any, name: str, value: Any) -> bool:
    """Which is as good as no attribute. Under DDP, Lightning leaves `forward` so."""
    is_bound = type(value) is MethodType and value.__self__ is thing
    return is_bound and value.__func__ is getattr(type(thing), name, None)


is_record: Callable[[type], bool] = lru_cache(1024)(_is_record)  # since each row of data is asked
_slots_of: Callable[[type], list[str]] = lru_cache(1024)(_find_slots)

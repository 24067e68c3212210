"""Puts the attributes that release 0.2 saved back in their places.

It named each by its owner and its key. An owner is a path such as `datasets[0].transforms[1]`,
which starts at a root, a module's globals, a class or a closure's variable.
"""

import pickle
import re
import sys
from collections import Counter, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import count, islice
from pathlib import Path
from types import CellType, FunctionType, MethodType
from typing import Any

import torch
from torch.utils.data import DataLoader

from hocket.gate.checks.kept import fill, get_at, set_at
from hocket.gate.checks.packages import caches_of, is_of_library
from hocket.gate.checks.snapshot import Place
from hocket.gate.checks.watch import Watch
from hocket.gate.old_formats.values import rebuild, unpack, with_state

Key = tuple[str, str]

_STEP = re.compile(r"globals\(.*?\)|\[\d+\]|[^.\[]+")
_GENERATORS = "Generator", "RandomState", "Random"
_MOST_COUNTED = 1 << 32  # by one run; a count that is further on began somewhere else


class OldAttributes:
    def __init__(self, watch: Watch, saved: dict[str, Any], roots: dict[str, Any]) -> None:
        """The script names none of them, so they count as named in `keep` until the run ends."""
        self._watch, self._roots = watch, roots | {"model": watch.model}
        self._saved = saved = saved | (saved.get("before_end") or {})
        self._device = next((it.device for it in watch.model.parameters()), "cpu")
        gone = [key for key, path in saved.get("temporary", ()) if not Path(path).exists()]
        watch.refuse([*saved.get("lost", ()), *map(".".join, gone)])
        self._first_hooks = self._hooks()
        for key in (*saved.get("adopted", ()), *saved.get("attributes", ())):
            with self._refusing(key) if "adopted" in saved else suppress(Exception):
                owner, name = self._place(key)
                if is_generator(owner):
                    watch.snapshot.leave_out([owner])
                    owner = {name: owner}
                if name not in caches_of(type(owner)):
                    watch.adopt(key, (owner, name))
        watch.kept.restore({name: it for name, it in saved.get("kept", {}).items() if " " in name})

    def restore(
        self, part: str = "attributes", but: Callable[[Key], bool] = lambda key: False
    ) -> None:
        for key, (packed, is_buffer, is_in_place) in self._saved.get(part, {}).items():
            # Before the hooks, the objects that they make are not there yet.
            with self._refusing(key) if part == "attributes" else suppress(AttributeError):
                if not but(key):
                    self._put(self._place(key), packed, is_buffer, is_in_place)
        if part != "attributes":
            return
        for key, described in self._saved.get("filled", {}).items():
            with self._refusing(key):
                place = self._place(key)
                set_at(place, rebuild(described, self._device, get_at(place), self._find))
        for name, it in self._watch.model.named_parameters():
            if self._saved.get("is_trained", {}).get(name) == (not it.requires_grad):
                it.requires_grad_(not it.requires_grad)

    def restore_after(self, load: Callable[[], Any]) -> Any:
        """But not what `load` changes, as it goes through the epoch's earlier batches again."""
        before, loaded, after = self._pickles(), load(), self._pickles()
        self.restore(but=lambda key: before.get(key) != after.get(key))
        return loaded

    def refuse_if_counted(self, load: Callable[[], Any]) -> Any:
        """What loading changes was saved a batch too late, as the loader reads ahead."""
        before, loaded, after = self._pickles(), load(), self._pickles()
        for key in before.keys() & after.keys():
            if before[key] != after[key] and _is_overwritten(before[key], after[key]):
                self._watch.refuse([".".join(key)])
        return loaded

    def check_first_step(self, then: Callable[[], Any]) -> Any:
        """That release left it to the next attempt to add hooks and open files again."""
        added = self._hooks()
        added.subtract(self._first_hooks)
        for (part, way, *rest), number in self._saved.get("hooks", {}).items():
            if added[part, *rest] * (1 if way == "added" else -1) < number:
                self._watch.refuse([f"{part}.hooks"])
        for key, flag in self._saved.get("awaited", {}).items():
            if get_at(self._place(key)) is not flag:
                self._watch.refuse([".".join(key)])
        return then()

    @contextmanager
    def _refusing(self, key: Key) -> Iterator[None]:
        try:
            yield
        except (LookupError, AttributeError, TypeError):
            self._watch.refuse([".".join(key)])

    def _put(self, place: Place, packed: Any, is_buffer: bool, is_in_place: bool) -> None:
        (owner, name), old = place, get_at(place)
        is_count = packed[0] == "count" and type(old) is count
        if packed[0] == "gone":
            with suppress(AttributeError, KeyError):
                owner.pop(name) if isinstance(owner, dict) else delattr(owner, name)
        elif isinstance(owner, torch.optim.Optimizer) and name in ("state", "rates of groups"):
            _fill_optimizer(owner, unpack(packed, self._device))
        elif (value := unpack(packed, self._device, old)) is old:
            pass
        elif is_generator(owner):
            with_state(owner, value)
        elif not (is_in_place and (_count_on if is_count else fill)(old, value)):
            if is_buffer and name not in owner._buffers:
                owner.register_buffer(name, value, persistent=False)
            set_at(place, value)

    def _place(self, key: Key) -> Place:
        owner = self._find(key[0])
        return owner, "cell_contents" if type(owner) is CellType else key[1]

    def _find(self, path: str) -> Any:
        first, *steps = _STEP.findall(path)
        it = self._roots[first] if first in self._roots else self._in_code(first.rstrip("'"))
        for step in steps:
            it = _items(it)[int(step[1:-1])] if step[0] == "[" else _attribute(it, step)
        return it.dataset if isinstance(it, DataLoader) else it

    def _in_code(self, name: str) -> Any:
        if name.startswith("globals("):
            scopes = (
                it.__globals__ for it in self._watch.snapshot.things() if type(it) is FunctionType
            )
            module = name[len("globals(") : -1]
            return next((it for it in scopes if it.get("__name__") == module), None) or vars(
                sys.modules[module]
            )
        found: dict[int, Any] = {}
        for it in self._watch.snapshot.things():
            if type(it) is FunctionType and it.__closure__ and name in it.__code__.co_freevars:
                cell = it.__closure__[it.__code__.co_freevars.index(name)]
                found[id(cell)] = cell
            elif isinstance(it, type) and it.__name__ == name:
                found[id(it)] = it
        if len(found) != 1:
            raise LookupError(name)
        return found.popitem()[1]

    def _pickles(self) -> dict[Key, bytes]:
        found = {}
        for key in self._saved.get("attributes", ()):
            with suppress(Exception):  # `restore` names what cannot be found
                place = self._place(key)
                found[key] = pickle.dumps(place[0] if is_generator(place[0]) else get_at(place))
        return found

    def _hooks(self) -> Counter[Any]:
        tables = {(part, kind) for part, _, kind, _ in self._saved.get("hooks", ())}
        return Counter(
            (
                part,
                kind,
                getattr(it := getattr(hook, "func", hook), "__qualname__", type(it).__qualname__),
            )
            for part, kind in tables
            for hook in (getattr(self._find(part), kind) or {}).values()
        )


def _attribute(owner: Any, name: str) -> Any:
    if isinstance(owner, DataLoader) and name not in ("collate_fn", "sampler", "batch_sampler"):
        owner = owner.dataset
    if type(owner) is CellType:
        return owner.cell_contents
    return owner[name] if type(owner) is dict else getattr(owner, name)


def _items(it: Any) -> list[Any]:
    if type(it) is MethodType:
        return [it.__self__, it.__func__]
    if hasattr(it, "keywords"):
        return [it.func, *it.args, *it.keywords.values()]
    return list(it.values() if isinstance(it, dict) else it)


def is_generator(it: Any) -> bool:
    return type(it).__name__ in _GENERATORS and is_of_library(type(it))


def _count_on(old: Any, new: Any) -> bool:
    """In place, since others may refer to it."""
    (start, *step), (stop, *_) = (map(int, re.findall(r"-?\d+", repr(it))) for it in (old, new))
    if 0 < (steps := (stop - start) // (sum(step) or 1)) <= _MOST_COUNTED:
        deque(islice(old, steps), 0)
    return repr(old) == repr(new)


def _fill_optimizer(optimizer: Any, value: Any) -> None:
    if isinstance(value, list):
        for group, rates in zip(optimizer.param_groups, value, strict=False):
            group.update(rates)
    else:
        weights = dict(enumerate(it for group in optimizer.param_groups for it in group["params"]))
        fill(optimizer.state, {weights.get(at, at): it for at, it in value.items()})


def _is_overwritten(*pickles: bytes) -> bool:
    """Unlike a cache, which only fills its empty places."""
    old, new = map(pickle.loads, pickles)
    if not isinstance(old, (dict, list)):
        return not is_generator(old)
    pairs = old.items() if isinstance(old, dict) else enumerate(old)
    return any(it is not None and repr(it) != repr(new[at]) for at, it in pairs)

"""The attributes that a script's hooks save, and those of the objects in them."""

import math
import pickle
import sys
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import is_dataclass
from types import SimpleNamespace
from typing import Any

import torch

from hocket.gate.checks.kept import fill
from hocket.gate.old_formats.by_rank.outlines import (
    dump_copies,
    dump_outline,
    has_no_pickle,
    has_state,
    is_constant,
    is_data,
    is_object,
    load_outline,
    summarize,
)

_FEW_ITEMS = 1000
_MOST_DEPTH = 4
_STATE = "<state>"  # the key of what an object's `state_dict` gives

Owners = dict[str, tuple[Any, set[str]]]  # what has hooks, and the attributes that those name


class Places:
    def __init__(self, owners: Owners, restored: Iterable[Any], watched: Iterable[Any]) -> None:
        """It enters nothing that is `restored`, or that is large and `watched` for changes."""
        self._owners, self._shared = owners, set(map(id, restored))
        self._uncopied = self._shared | {id(it) for it in watched if _is_large(it)}

    def at(self, owner: str, holder: Any, key: str) -> "Place | None":
        kind = _OwnState if key == _STATE else Place
        place = kind(holder, key, self._owners[owner][1], self._shared, self._uncopied)
        return place if place.read() else None

    def walk(self, only_named: bool = False) -> dict[str, "Place"]:
        """Each under the first name that leads to it."""
        found = {}
        seen = {(id(it), name) for name, (it, _) in self._owners.items()}
        due = [(name, it, words, name, "", 0) for name, (it, words) in self._owners.items()]
        for above, holder, keys, owner, top, depth in due:
            for key in sorted(keys):
                if not (place := self.at(owner, holder, key)):
                    continue
                found[name := f"{above}.{key}"] = place
                place.owner, place.top = owner, top or name
                for at, it in enumerate(place.objects if key != _STATE else ()):
                    if id(it) not in self._uncopied and (id(it), owner) not in seen:
                        seen.add((id(it), owner))
                        inner = _keys(it, self._owners[owner][1], depth, only_named)
                        due.append((f"{name}.{at}", it, inner, owner, place.top, depth + 1))
        return found

    def copy(self, it: Any) -> Any:
        """None if it cannot be copied."""
        with suppress(Exception):
            return pickle.loads(dump_copies([it], self._uncopied))[0]
        return None


class Place:
    owner: str  # whose hooks save it
    top: str  # that owner's attribute, which leads to it

    def __init__(
        self,
        holder: Any,
        key: str,
        words: set[str],
        shared: Collection[int],
        uncopied: Collection[int],
    ) -> None:
        self.holder, self.key, self._words, self._uncopied = holder, key, words, uncopied
        self.is_named = key == _STATE or key in words  # or else each attempt may make its own
        self._shared = shared if self.is_named else uncopied
        self.objects: list[Any] = []
        self.address = id(holder), key

    @property
    def content(self) -> tuple[int, list[int]]:
        return self.sum, list(map(id, self.objects))

    @property
    def kinds(self) -> list[str]:
        return [type(it).__qualname__ for it in self.objects]

    def read(self) -> bool:
        """False if it is missing, or has no outline."""
        with suppress(Exception):
            self._value = self._get()
            try:
                self.sum, self.objects = summarize(self._value, self._is_apart)
            except Exception:
                self.sum, self.objects = summarize(self._value, self._is_apart_or_has_no_pickle)
                return True
            if len(self.objects) > _FEW_ITEMS and self._are_saved_whole():  # a table of rows
                self.sum, self.objects = summarize(self._value, self._is_uncopied)
            return True
        return False

    def outline(self) -> bytes | None:
        """None if its objects could be mixed up, as two locks could, which show no attributes."""
        opaque = {id(it): type(it) for it in self.objects if not self._is_apart(it)}
        with suppress(Exception):
            if len(opaque) == len(set(opaque.values())):
                return dump_outline(self._value, self.objects)
        return None

    def put(self, outline: bytes, objects: list[Any]) -> None:
        value = load_outline(outline, objects)
        vars(self.holder)[self.key] = _merged(self._value, value) if self.is_named else value

    def _is_apart(self, it: Any) -> bool:
        return id(it) in self._shared or is_object(it)

    def _is_apart_or_has_no_pickle(self, it: Any) -> bool:
        return self._is_apart(it) or (it is not self._value and has_no_pickle(it))

    def _is_uncopied(self, it: Any) -> bool:
        return id(it) in self._uncopied or is_data(it)

    def _are_saved_whole(self) -> bool:
        return all(_is_saved_whole(it, self._words) for it in self.objects)

    def _get(self) -> Any:
        return vars(self.holder)[self.key]


class _OwnState(Place):
    """What an object's `state_dict` gives, which is meant to be copied."""

    def put(self, outline: bytes, objects: list[Any]) -> None:
        self.holder.load_state_dict(load_outline(outline, objects))

    def _is_apart(self, it: Any) -> bool:
        return self._is_uncopied(it)

    def _get(self) -> Any:
        return self.holder.state_dict()


def _keys(it: Any, words: set[str], depth: int, only_named: bool) -> set[str]:
    if has_state(it):
        return set() if only_named else {_STATE}
    if depth >= _MOST_DEPTH or not is_object(it) or not hasattr(it, "__dict__"):
        return set()
    is_near = not depth or is_dataclass(it) or type(it) is SimpleNamespace
    is_whole = is_near and not only_named and _is_saved_whole(it, words)
    return set(vars(it)) if is_whole else words & vars(it).keys()


def _merged(old: Any, new: Any, above: Collection[int] = ()) -> Any:
    """In place as far as it can be, since others may refer to its parts."""
    if old is new or is_object(old) or is_constant(new):
        return new
    if id(old) in above:  # it holds itself, and is being filled
        return old
    if isinstance(old, dict) and isinstance(new, dict):
        above = [*above, id(old)]
        for key in old.keys() & new.keys():  # a `Counter`'s `update` would add
            new[key] = _merged(old[key], new[key], above)
    forms = {(type(it), getattr(it, "shape", 0), getattr(it, "dtype", 0)) for it in (old, new)}
    return old if len(forms) == 1 and fill(old, new) else new


def _is_saved_whole(it: Any, words: set[str]) -> bool:
    """As the script must, if its hooks name none of its attributes."""
    return not is_data(it) and words.isdisjoint(getattr(it, "__dict__", ()))


def _is_large(it: Any) -> bool:
    if type(it) in (torch.Tensor, sys.modules["numpy"].ndarray):
        return bool(math.prod(it.shape) > _FEW_ITEMS)
    is_sized = type(it) in (list, tuple, dict) or type(it).__name__ == "DataFrame"
    return is_sized and len(it) > _FEW_ITEMS

"""What the script saves by itself, where a rank's differs from the first's.

The frameworks write only the first rank's, and every rank loads that.

Others may share an object, and it may be vast. So only an attribute's outline is saved. The objects
in it stay those that the script has made, and their attributes are put right in the same way.
"""

import math
import pickle
import sys
import zlib
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from dataclasses import is_dataclass
from types import SimpleNamespace
from typing import Any, NamedTuple

import torch
from torch import distributed

from hocket.gate.checks.kept import fill, of_first_rank
from hocket.gate.checks.outlines import (
    dump_copies,
    dump_outline,
    has_state,
    is_constant,
    is_data,
    is_object,
    load_outline,
    summarize,
)
from hocket.gate.checks.snapshot import bookkeeping_of

_FEW_ITEMS = 1000
_MOST_DEPTH = 4


class _Saved(NamedTuple):
    outline: bytes
    kinds: list[str]  # of the objects in it
    copies: bytes | None  # of those, if the first rank has other kinds and they can be copied
    first_sum: int | None

    def load(self, objects: list[Any]) -> Any:
        if self.copies and not objects:
            objects = pickle.loads(self.copies)
        return load_outline(self.outline, objects)


class ByRank:
    def __init__(self) -> None:
        self._owners: list[tuple[str, Any, set[str]]] = []

    def add(self, name: str, owner: Any, words: Iterable[str]) -> None:
        """`words` are the attributes that its save and its load name, at any depth."""
        self._owners.append((name, owner, set(words) - bookkeeping_of(type(owner))))

    def state(self, restored: Iterable[Any], watched: Iterable[Any]) -> dict[str, Any]:
        """Every rank calls it. It leaves alone the objects that are `restored`.

        What is large and `watched` for changes is data. It is saved only if the hooks name it.
        """
        if not distributed.is_initialized() or distributed.get_world_size() == 1:
            return {}
        places, state = dict(self._places(restored, watched)), {}
        sums = {name: (it.sum, _sum(it.kinds)) for name, it in places.items()}
        first = of_first_rank(sums)
        own = {name: it for name, it in sums.items() if it != first.get(name)}
        distributed.all_gather_object(others := [own] * distributed.get_world_size(), own)
        for name, place in places.items():
            first_sum, first_kinds = first.get(name, (None, None))
            kinds = {it[name][1] for it in others if name in it}
            # If any rank differs all save, since the first may load a sum of theirs.
            if kinds if place.is_named else name in own and name in first:
                with suppress(Exception):  # only the script knows how to save it
                    state[name] = tuple(place.save(first_sum, kinds != {first_kinds}))
        return state

    def restore(
        self, state: dict[str, Any], restored: Iterable[Any], watched: Iterable[Any]
    ) -> None:
        # Earlier checkpoints hold bare pickles, under names that number no objects.
        bare: dict[str, Any] = {
            key.replace(".0", ""): (it, [], None, None)
            for key, it in state.items()
            if type(it) is bytes
        }

        def find(name: str) -> _Saved | None:
            fields: Any = bare.get(name.replace(".0", "")) or state.get(name)
            return _Saved(*fields) if fields else None

        for name, place in self._places(restored, watched) if state else ():
            if (saved := find(name)) and not place.restore(saved):
                print(
                    f"hocket: this rank now has the first rank's {name}, and not its own. "
                    "Have the script gather and save those of all ranks",
                    file=sys.stderr,
                )
        for name, owner, words in self._owners:  # those that only training makes
            for key in words - vars(owner).keys():
                if (saved := find(f"{name}.{key}")) and (saved.copies or not saved.kinds):
                    vars(owner)[key] = saved.load([])

    def _places(
        self, restored: Iterable[Any], watched: Iterable[Any]
    ) -> Iterator[tuple[str, "_Place"]]:
        """The caller may restore each, and then gets those in the objects that it has now."""
        shared = set(map(id, restored))
        uncopied = shared | {id(it) for it in watched if _is_large(it)}
        seen = {(id(owner), id(words)) for _, owner, words in self._owners}
        due = [(name, owner, words, words, 0) for name, owner, words in self._owners]
        for above, owner, keys, words, depth in due:
            for key in sorted(keys & vars(owner).keys()):
                place = _Place(vars(owner), key, words, shared, uncopied)
                if place.read():
                    yield f"{above}.{key}", place
                for at, it in enumerate(place.objects):
                    name = f"{above}.{key}.{at}"
                    if id(it) in uncopied or (id(it), id(words)) in seen:
                        continue
                    seen.add((id(it), id(words)))
                    if has_state(it):
                        if (inner := _OwnState(it, shared)).read():
                            yield name, inner
                    elif depth < _MOST_DEPTH and hasattr(it, "__dict__"):
                        is_near = not depth or is_dataclass(it) or type(it) is SimpleNamespace
                        is_whole = is_near and _is_saved_whole(it, words)
                        inner_keys = set(vars(it)) if is_whole else words
                        due.append((name, it, inner_keys, words, depth + 1))


class _Place:
    def __init__(
        self,
        attributes: dict[str, Any],
        key: str,
        words: set[str],
        shared: Collection[int],
        uncopied: Collection[int],
    ) -> None:
        self._attributes, self._key, self._words, self._uncopied = attributes, key, words, uncopied
        self.is_named = key in words  # or else it may be one that each attempt makes for itself
        self._shared = shared if self.is_named else uncopied
        self.objects: list[Any] = []

    @property
    def kinds(self) -> list[str]:
        return [type(it).__qualname__ for it in self.objects]

    def read(self) -> bool:
        """False if it cannot be pickled."""
        with suppress(Exception):
            self._value = self._get()
            self.sum, self.objects = summarize(self._value, self._is_apart)
            if len(self.objects) > _FEW_ITEMS and self._are_saved_whole():  # a table of rows
                self.sum, self.objects = summarize(self._value, self._is_uncopied)
            return True
        return False

    def save(self, first_sum: int | None, needs_copies: bool) -> _Saved:
        copies = None
        if needs_copies and self._are_saved_whole():
            with suppress(Exception):
                copies = dump_copies(self.objects, self._uncopied)
        return _Saved(dump_outline(self._value, self.objects), self.kinds, copies, first_sum)

    def restore(self, saved: _Saved) -> bool:
        """False if it stays the first rank's."""
        has_objects = self.kinds == saved.kinds
        fits = self.is_named and has_objects
        if not (fits or self.sum == saved.first_sum):
            return True
        if not (has_objects or saved.copies or not saved.kinds):
            return False
        self._put(saved.load(self.objects if has_objects else []))
        return self.read()

    def _is_apart(self, it: Any) -> bool:
        return id(it) in self._shared or is_object(it)

    def _is_uncopied(self, it: Any) -> bool:
        return id(it) in self._uncopied or is_data(it)

    def _are_saved_whole(self) -> bool:
        return all(_is_saved_whole(it, self._words) for it in self.objects)

    def _get(self) -> Any:
        return self._attributes[self._key]

    def _put(self, value: Any) -> None:
        self._attributes[self._key] = _merged(self._value, value) if self.is_named else value


class _OwnState(_Place):
    """What an object's `state_dict` gives, which is meant to be copied."""

    def __init__(self, owner: Any, shared: Collection[int]) -> None:
        super().__init__({}, "state_dict", {"state_dict"}, shared, shared)
        self._owner = owner

    def _is_apart(self, it: Any) -> bool:
        return self._is_uncopied(it)

    def _get(self) -> Any:
        return self._owner.state_dict()

    def _put(self, value: Any) -> None:
        self._owner.load_state_dict(value)


def _merged(old: Any, new: Any, above: Collection[int] = ()) -> Any:
    """In place as far as it can be, since others may refer to its parts."""
    if old is new or is_object(old) or is_constant(new):
        return new
    if id(old) in above:  # it holds itself, and is being filled
        return old
    if isinstance(old, dict) and isinstance(new, dict):
        above = [*above, id(old)]
        new.update({key: _merged(old[key], new[key], above) for key in old.keys() & new.keys()})
    forms = {(type(it), getattr(it, "shape", 0), getattr(it, "dtype", 0)) for it in (old, new)}
    return old if len(forms) == 1 and fill(old, new) else new


def _sum(kinds: list[str]) -> int:
    return zlib.crc32(" ".join(kinds).encode())


def _is_saved_whole(it: Any, words: set[str]) -> bool:
    """As the script must, if its hooks name none of its attributes."""
    return not is_data(it) and words.isdisjoint(getattr(it, "__dict__", ()))


def _is_large(it: Any) -> bool:
    if type(it) in (torch.Tensor, sys.modules["numpy"].ndarray):
        return bool(math.prod(it.shape) > _FEW_ITEMS)
    is_sized = type(it) in (list, tuple, dict) or type(it).__name__ == "DataFrame"
    return is_sized and len(it) > _FEW_ITEMS

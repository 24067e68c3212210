"""What the script saves by itself, where a rank's differs from the first's.

The frameworks write only the first rank's, and every rank loads that.

Others may share an object, and it may be vast. So only an attribute's outline is saved. The objects
in it stay those that the script has made, and their attributes are put right in the same way.

An attribute that neither training nor the load has changed is each attempt's own, as a scratch path
is. One that only *picks* among objects that are also kept elsewhere finds them again by name.
If the load makes their *pool* anew, it finds them by their numbers in that.
"""

import math
import pickle
import sys
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from dataclasses import is_dataclass
from types import FunctionType, SimpleNamespace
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
from hocket.gate.checks.snapshot import Snapshot, bookkeeping_of

_FEW_ITEMS = 1000
_MOST_DEPTH = 4
_POOLS = "<pools>"  # in a state, beside the attributes

# Each attribute's checksum and its objects' ids before the load, by its dictionary's id and key.
Made = dict[tuple[int, str], tuple[int, list[int]]]
# An object's name, itself, the keys to look at, its hooks' words, and its depth.
_Due = tuple[str, Any, set[str], set[str], int]


class _Saved(NamedTuple):
    outline: bytes
    kinds: list[str]  # of the objects in it
    copies: bytes | None  # of those, if the first rank has other kinds and they can be copied
    first_sum: int | None
    was_as_made: bool = False
    picks: list[list[str]] | None = None  # each object's other names, if all have some

    def load(self, objects: list[Any]) -> Any:
        if self.copies and not objects:
            objects = pickle.loads(self.copies)
        return load_outline(self.outline, objects)


class ByRank:
    def __init__(self) -> None:
        self._owners: list[tuple[str, Any, set[str]]] = []
        self.made: Made = {}

    def add(self, name: str, owner: Any, words: Iterable[str]) -> None:
        """`words` are the attributes that its save and its load name, at any depth."""
        self._owners.append((name, owner, set(words) - bookkeeping_of(type(owner))))

    def as_made(self, restored: Collection[Any]) -> Made:
        places = self._places(restored, (), only_named=True) if _has_peers() else ()
        return {it.address: it.content for _, it in places}

    def state(self, restored: Collection[Any], watched: Snapshot) -> dict[str, Any]:
        """Every rank calls it. It leaves alone the objects that are `restored`.

        What is large and `watched` for changes is data. It is saved only if the hooks name it.
        """
        if not _has_peers():
            return {}
        places, state = dict(self._places(restored, watched.things())), {}
        picks = _picks(places, self._lasting(places, watched))
        pools = _pools(places)
        if pools := of_first_rank(pools) | pools:
            places = dict(self._places(restored, watched.things(), last=pools, again=True))
        members = {
            name: (pool, len(places[pool].objects), places[name].numbers_in(places[pool]))
            for name, pool in pools.items()
            if name in places and pool in places
        }
        sums = {name: (it.sum, _sum(it.kinds)) for name, it in places.items()}
        for name in sums.keys() & (picks | members):  # so that one with other objects differs
            sums[name] = _sum([str(it.get(name)) for it in (sums, picks, members)]), sums[name][1]
        first = of_first_rank({name: (*it, places[name].sum) for name, it in sums.items()})
        own = {name: it for name, it in sums.items() if it != first.get(name, ())[:2]}
        others = _of_all_ranks(own)
        differing = set[str]().union(*others)
        picked = picks.keys() & differing.union(*map(_above, differing))
        for name, place in places.items():
            _, first_kinds, first_sum = first.get(name, (None, None, None))
            kinds = {it[name][1] for it in others if name in it}
            is_picked = name in picked or any(
                it in picks and it in differing for it in _above(name)
            )
            # If any rank differs all save, since the first may load a sum of theirs.
            if (kinds or is_picked) if place.is_named else name in own and name in first:
                with suppress(Exception):  # only the script knows how to save it
                    saved = place.save(first_sum, not kinds <= {first_kinds})
                    state[name] = (*saved[:4], self._is_as_made(place), picks.get(name))
        return state | ({_POOLS: dict.fromkeys(pools) | members} if state and pools else {})

    def restore(self, state: dict[str, Any], restored: Collection[Any], watched: Snapshot) -> None:
        if not (state := dict(state)):
            return
        members = state.pop(_POOLS, {})
        pools = _Pools(members, self._places(restored, watched.things(), last=members))
        # Earlier checkpoints hold bare pickles, under names that number no objects.
        bare: dict[str, Any] = {
            key.replace(".0", ""): (it, [], None, None)
            for key, it in state.items()
            if type(it) is bytes
        }

        def find(name: str) -> _Saved | None:
            fields: Any = bare.get(name.replace(".0", "")) or state.get(name)
            return _Saved(*fields) if fields else None

        picked = {kind for it in map(find, state) if it and it.picks for kind in it.kinds}
        named = self._places(restored, (), only_named=True)
        lasting = self._lasting(dict(named), watched, picked) if picked else {}
        for name, place in self._places(restored, watched.things(), last=members):
            pools.note(name, place)
            if not (saved := find(name)):
                continue
            if saved.was_as_made and self._is_as_made(place):
                if place.sum != saved.first_sum:  # or else the load may have set it after all
                    continue
            elif place.pick_again(saved, lasting) or pools.pick_again(name, saved):
                continue
            if not place.restore(saved):
                print(
                    f"hocket: this rank now has the first rank's {name}, and not its own. "
                    "Have the script gather and save those of all ranks",
                    file=sys.stderr,
                )
        for name, owner, words in self._owners:  # those that only training makes
            for key in words - vars(owner).keys():
                if (saved := find(f"{name}.{key}")) and (saved.copies or not saved.kinds):
                    vars(owner)[key] = saved.load([])

    def _is_as_made(self, place: "_Place") -> bool:
        return self.made.get(place.address) == place.content

    def _lasting(
        self, places: dict[str, "_Place"], watched: Snapshot, more_kinds: Iterable[str] = ()
    ) -> dict[str, Any]:
        """The objects that every attempt has under the same names."""
        kinds = set(more_kinds).union(*(it.kinds for it in places.values()))
        found = watched.named(kinds) if kinds else {}
        for name, place in places.items():
            if self._is_as_made(place):
                found |= {f"{name}.{at}": it for at, it in enumerate(place.objects)}
        return found

    def _places(
        self,
        restored: Iterable[Any],
        watched: Iterable[Any],
        only_named: bool = False,
        last: Collection[str] = (),
        again: bool = False,
    ) -> Iterator[tuple[str, "_Place"]]:
        """The caller may restore each, and then gets those in the objects that it has now.

        The objects in those that come `last` may be gone through `again`, under these names too.
        """
        shared = set(map(id, restored))
        uncopied = shared | {id(it) for it in watched if _is_large(it)}
        roots = {(id(owner), id(words)) for _, owner, words in self._owners}
        later: list[_Due] = []

        def walk(due: list[_Due], put_off: Collection[str]) -> Iterator[tuple[str, _Place]]:
            seen = set(roots) if again else roots
            for above, owner, keys, words, depth in due:
                for key in sorted(keys & vars(owner).keys()):
                    if f"{above}.{key}" in put_off:
                        later.append((above, owner, {key}, words, depth))
                        continue
                    place = _Place(owner.__dict__, key, words, shared, uncopied)
                    if place.read():
                        yield f"{above}.{key}", place
                    for at, it in enumerate(place.objects):
                        name = f"{above}.{key}.{at}"
                        if id(it) in uncopied or (id(it), id(words)) in seen:
                            continue
                        seen.add((id(it), id(words)))
                        if has_state(it):
                            if not only_named and (inner := _OwnState(it, shared)).read():
                                yield name, inner
                        elif depth < _MOST_DEPTH and hasattr(it, "__dict__"):
                            is_near = not depth or is_dataclass(it) or type(it) is SimpleNamespace
                            is_whole = is_near and not only_named and _is_saved_whole(it, words)
                            inner_keys = set(vars(it)) if is_whole else words
                            due.append((name, it, inner_keys, words, depth + 1))

        yield from walk([(name, it, words, words, 0) for name, it, words in self._owners], last)
        yield from walk(later, ())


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
        self.address = id(attributes), key

    @property
    def content(self) -> tuple[int, list[int]]:
        return self.sum, list(map(id, self.objects))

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

    def pick_again(self, saved: _Saved, lasting: dict[str, Any]) -> bool:
        """False unless the load too has only picked. What it has made anew may hold more."""
        if not saved.picks or set(map(id, self.objects)).difference(map(id, lasting.values())):
            return False
        found = ([lasting[it] for it in names if it in lasting] for names in saved.picks)
        return self.put_objects(saved, [it[0] for it in found if it])

    def numbers_in(self, pool: "_Place") -> list[int] | None:
        numbers = {id(it): at for at, it in enumerate(pool.objects)}
        with suppress(KeyError):
            return [numbers[id(it)] for it in self.objects]
        return None

    def copies(self) -> list[Any]:
        return list(pickle.loads(dump_copies(self.objects, self._uncopied)))

    def put_objects(self, saved: _Saved, objects: list[Any]) -> bool:
        if [type(it).__qualname__ for it in objects] != saved.kinds:
            return False
        self._put(saved.load(objects))
        return self.read()

    def _is_apart(self, it: Any) -> bool:
        is_factory = isinstance(self._value, defaultdict) and it is self._value.default_factory
        if is_factory and type(it) is FunctionType and "<" in it.__qualname__:  # it has no pickle
            return True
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


class _Pools:
    """The load has picked the first rank's members, which must not get this rank's attributes."""

    def __init__(self, members: dict[str, Any], loaded: Iterable[tuple[str, _Place]]) -> None:
        """`members` has each pick's pool, the size of that, and the pick's numbers in it."""
        self._members = {name: it for name, it in members.items() if it}
        self._noted: dict[str, tuple[_Place, set[int]]] = {}
        self._pooled: set[int] = set()  # what the load has put elsewhere than in a pick
        self._copies: dict[str, list[Any]] = {}  # to fill, if this rank's are outside the pool
        outside = {name for name, (*_, numbers) in self._members.items() if numbers is None}
        for name, place in loaded if outside else ():
            if name in outside:
                with suppress(Exception):
                    self._copies[name] = place.copies()

    def note(self, name: str, place: _Place) -> None:
        """Call it before the place is restored."""
        self._noted[name] = place, set(map(id, place.objects))
        if name not in self._members:
            self._pooled.update(map(id, place.objects))

    def pick_again(self, name: str, saved: _Saved) -> bool:
        """False unless the load too has picked from a pool, which may be another."""
        pool_name, size, numbers = self._members.get(name, ("", 0, None))
        if pool_name not in self._noted:
            return False
        (place, picked), (pool, _) = self._noted[name], self._noted[pool_name]
        if not picked <= self._pooled or len(pool.objects) != size:
            return False
        if numbers is None:
            return place.put_objects(saved, self._copies.get(name, []))
        return place.put_objects(saved, [pool.objects[at] for at in numbers])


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


def _picks(places: dict[str, _Place], lasting: dict[str, Any]) -> dict[str, list[list[str]]]:
    names: dict[int, list[str]] = {}
    for name, it in lasting.items():
        names.setdefault(id(it), []).append(name)
    found = {
        own: [
            [name for name in names.get(id(it), ()) if name.rpartition(".")[0] != own]
            for it in place.objects
        ]
        for own, place in places.items()
        if type(place) is _Place and place.is_named and 0 < len(place.objects) <= _FEW_ITEMS
    }
    return {name: it for name, it in found.items() if all(it)}


def _pools(places: dict[str, _Place]) -> dict[str, str]:
    """For each attribute whose objects are all among several in another, that other."""
    ids = {name: set(map(id, it.objects)) for name, it in places.items() if type(it) is _Place}
    sizes: Counter[str] = Counter()  # over all ranks, so that they agree on which is the pool
    for each in _of_all_ranks({name: len(it) for name, it in ids.items() if it}):
        sizes.update(each)
    homes: dict[int, str] = {}
    found = {}
    for name, own in sorted(ids.items(), key=lambda it: -sizes[it[0]]):
        if own and (pool := homes.get(id(places[name].objects[0]))) and own <= ids[pool]:
            found[name] = pool
        elif len(own) > 1:
            homes |= dict.fromkeys(own.difference(homes), name)
    return found


def _above(name: str) -> list[str]:
    return [name[:at] for at, letter in enumerate(name) if letter == "."]


def _of_all_ranks(own: Any) -> list[Any]:
    distributed.all_gather_object(found := [own] * distributed.get_world_size(), own)
    return found


def _has_peers() -> bool:
    return bool(distributed.is_initialized() and distributed.get_world_size() > 1)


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

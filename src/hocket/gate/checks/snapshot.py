"""The check before a stop: names what has changed outside the checkpoint since training began.

It follows every reference from its roots, takes no samples, and compares by value. So a list that
was filled and emptied is unchanged. An object that it cannot read counts as changed.
"""

import inspect
import random
import sys
from collections import deque
from collections.abc import Callable, Collection, Iterable
from typing import Any, NamedTuple

import torch

from hocket.gate.checks.packages import cache, caches_of, is_of_library, module_of
from hocket.gate.checks.parts import VALUES, Parts, names_in, parts_of, settings_of

Place = tuple[Any, Any]  # an object, and the key of one of its parts

_MISSING = object()


class _Record(NamedTuple):
    name: str
    parts: Parts  # of values and records


class Snapshot:
    def __init__(self, skipped: Collection[str] = (), wanted: Collection[str] = ()) -> None:
        """`skipped` has the names of objects, variables and packages that are not compared."""
        self.places: dict[str, Place] = {}  # of the names that are skipped or wanted
        self.words: set[str] = set()  # the names that the script's functions use
        self._skipped, self._wanted = set(skipped), {*skipped, *wanted}
        self._roots: list[tuple[_Record, Callable[[], Parts]]] = []
        self._records: dict[int, tuple[Any, _Record]] = {}
        self._excused: dict[int, tuple[Any, set[str]]] = {}
        self._saved: dict[int, Any] = {}
        self._names: dict[int, str] = {}
        self._weights: Callable[[], Iterable[Any]] = list
        self.leave_out([torch.default_generator, *torch.cuda.default_generators])
        self.leave_out([vars(random)["_inst"], sys.modules["numpy"].random.mtrand._rand])

    def leave_out(self, saved: Iterable[Any]) -> None:
        """For objects that are restored."""
        for it in saved:
            self._saved[id(it)] = it
            if id(it) in self._records:
                (parts := self._records[id(it)][1].parts).clear()
                parts["<type>"] = id(it)

    def left_out(self) -> list[Any]:
        return list(self._saved.values())

    def leave_out_weights(self, model: Any, is_saved: Callable[[Any], bool]) -> None:
        """The script may assign a buffer anew, so they are listed again for each comparison."""
        self._names = {id(it): name for name, it in model.named_modules(prefix="model")}
        self._weights = lambda: filter(is_saved, (*model.parameters(), *saved_buffers(model)))

    def excuse(self, owner: Any, attributes: Iterable[str]) -> None:
        """For attributes that are restored."""
        for key in attributes:
            self._excused.setdefault(id(owner), (owner, set()))[1].add(key)
            if id(owner) in self._records:
                self._records[id(owner)][1].parts.pop(key, None)

    def things(self) -> list[Any]:
        return [thing for thing, _ in self._records.values()]

    def named(self, kinds: Collection[str]) -> dict[str, Any]:
        """The objects of the classes with these names."""
        records = self._records.values()
        return {it.name: thing for thing, it in records if type(thing).__qualname__ in kinds}

    def variables(self) -> list[Place]:
        places = ((it, key) for it, record in self._records.values() for key in record.parts)
        return [(it, key) for it, key in places if type(key) is str and key[:1] == "="]

    def add(self, roots: Callable[[], Parts]) -> None:
        self._weight_ids = set(map(id, self._weights()))
        self._locate(roots())
        self._roots.append((top := _Record("", self._without_skipped("", None, roots())), roots))
        due = deque([top])
        while due:
            name, parts = due.popleft()
            for key, it in parts.items():
                if isinstance(it, VALUES):
                    continue
                if id(it) not in self._records:
                    inner = self._names.get(id(it)) or _join(name, key)
                    record = _Record(inner, self._parts(inner, it))
                    self._records[id(it)] = it, record
                    due.append(record)
                parts[key] = self._records[id(it)][1]

    def changes(self) -> dict[str, Place]:
        self._weight_ids = set(map(id, self._weights()))
        found: dict[str, Place] = {}
        due = deque((top, None, self._without_skipped("", None, now())) for top, now in self._roots)
        things: dict[int, Any] = {}  # by record
        records: dict[int, _Record] = {}  # by thing
        while due:
            (name, before), owner, now = due.popleft()
            for key in before.keys() | now.keys():
                old, new = before.get(key, _MISSING), now.get(key, _MISSING)
                if type(old) is not _Record or new is _MISSING or isinstance(new, VALUES):
                    is_same = type(old) is type(new) and (
                        old == new or repr(old) == repr(new) == "nan"
                    )
                elif isinstance(new, tuple) or not (id(old) in things or id(new) in records):
                    things[id(old)], records[id(new)] = new, old
                    parts = self._parts(old.name, new)
                    if is_same := parts["<type>"] == old.parts["<type>"]:
                        due.append((old, new, parts))
                else:  # what was one object must still be one, and two must still be two
                    is_same = things.get(id(old)) is new
                if not is_same:
                    found[_join(name, key) if type(key) is str else name] = owner, key
        return found

    def locate(self, names: Collection[str]) -> dict[str, Place]:
        """Where those of these are that `keep` could have named."""
        (other := Snapshot({*self._skipped, *names}))._saved = self._saved
        other._names, other._weights = self._names, self._weights
        for _, roots in self._roots:
            other.add(roots)
        return {name: other.places[name] for name in names if name in other.places}

    def was_there(self, thing: Any) -> bool:
        """From the start."""
        return id(thing) in self._records

    def _locate(self, roots: Parts) -> None:
        """The script may name an attribute by another path than the one on which it is found."""
        for name in self._skipped:
            *path, last = name.split(".")
            owner: Any = roots if path else None
            for key in path:
                owner = owner.get(key) if isinstance(owner, dict) else getattr(owner, key, None)
            if owner is not None:
                self.places[name] = owner, last
                self.excuse(owner, [last, "<order>"])

    def _parts(self, name: str, thing: Any) -> Parts:
        if id(thing) in self._saved or module_of(thing).partition(".")[0] in self._skipped:
            return {"<type>": id(thing)}
        try:
            parts = settings_of(thing) if id(thing) in self._weight_ids else parts_of(thing)
        except Exception:
            return {"<type>": float("nan")}  # which equals nothing
        if inspect.isfunction(thing) and not is_of_library(thing):
            self.words |= names_in(thing.__code__)
        for key in *caches_of(type(thing)), *self._excused.get(id(thing), (None, ()))[1]:
            parts.pop(key, None)
        return self._without_skipped(name, thing, parts) | {"<type>": id(type(thing))}

    def _without_skipped(self, name: str, thing: Any, parts: Parts) -> Parts:
        for wanted in self._wanted:
            above, _, last = wanted.rpartition(".")
            keys = [last] if above == name else []
            keys = [f"={wanted}"] if f"={wanted}" in parts else keys
            if not above and inspect.isfunction(thing):  # a variable needs no more than its name
                keys = [it for it in parts if it[0] == "=" and it.endswith(f".{last}")]
            for key in keys:
                if wanted in self._skipped:
                    parts.pop(key, None), parts.pop("<order>", None)
                if thing is not None:
                    self.places.setdefault(wanted, (thing, key))
        return parts


def _join(name: str, key: Any) -> str:
    text = str(key[0] if type(key) is tuple else key)
    return (
        name if text[:1] == "<" else text[1:] if text[:1] == "=" else f"{name}.{text}".lstrip(".")
    )


def saved_buffers(model: Any) -> list[Any]:
    named = ((part, *each) for part in model.modules() for each in part._buffers.items())
    return [
        it
        for part, name, it in named
        if it is not None and name not in part._non_persistent_buffers_set
    ]


def used_weights(model: Any) -> dict[str, Any]:
    """Without the originals that PEFT keeps of the layers whose copies it trains."""
    named = model.named_parameters(prefix="model")
    return {name: it for name, it in named if it.requires_grad or ".original_module." not in name}


def saved_by(thing: Any, *methods: str) -> set[str]:
    """The attributes that all these methods of the script's own name, as a save and its load do."""
    found = []
    for method in methods:
        own = (vars(base).get(method) for base in type(thing).__mro__ if not is_of_library(base))
        codes = [inspect.unwrap(it).__code__ for it in own if inspect.isfunction(it)]
        names = {name for code in codes for name in names_in(code, "ATTR|METHOD|GLOBAL")}
        found.append(names | set(vars(thing)) if names & {"__dict__", "vars", "setattr"} else names)
    return set.intersection(*found)


@cache
def bookkeeping_of(kind: Any) -> frozenset[str]:
    """The attributes that a library's class uses, other than its constructor's settings."""
    used: set[str] = set()
    settings: set[str] = set()
    for base in filter(is_of_library, kind.__mro__):
        for method in filter(inspect.isfunction, vars(base).values()):
            used |= names_in(inspect.unwrap(method).__code__, "STORE_ATTR")
        settings |= inspect.signature(base.__init__).parameters.keys()
    return frozenset(used - settings)

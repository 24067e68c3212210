"""Saves and restores what `keep` names, tensors that the framework omits, and clock readings."""

import io
import pickle
import time
from collections import deque
from collections.abc import Collection
from copy import copy
from types import FunctionType, SimpleNamespace
from typing import Any, NamedTuple

import torch
from torch import distributed

from hocket.gate.checks.packages import is_of_library
from hocket.gate.checks.snapshot import Place, Snapshot, saved_buffers
from hocket.gate.checks.weights import Sums, copies_of, sums_of, tensors_of

_MISSING = object()
_MOST_LEFT_OVER_BYTES = 1 << 26
_CLOCKS = {it.__name__: it for it in (time.time, time.monotonic, time.perf_counter)}


class _Held(NamedTuple):
    state: tuple[bool, bytes]
    value: Any
    members: Any  # a shallow copy of its `_members`, if it has any


Held = dict[str, _Held]


class Kept:
    def __init__(self, names: Collection[str], places: dict[str, Place], model: Any) -> None:
        if unknown := sorted(set(names) - places.keys()):
            raise ValueError(f"SaveOnSignal cannot find {unknown} of `keep`; try `model.NAME`")
        self._places, self._model = {name: places[name] for name in names}, model
        self._first = {name: get_at(place) for name, place in self._places.items()}

    def add(self, name: str, place: Place, snapshot: Snapshot) -> None:
        self._places[name], self._first[name] = place, get_at(place)
        snapshot.excuse(place[0], [place[1]])
        for function, key in snapshot.variables():
            owner, last = _resolve((function, key))
            if owner is place[0] and last == place[1]:
                snapshot.excuse(function, [key])

    def state(self) -> dict[str, Any]:
        """Raises `ValueError` for what cannot be saved."""
        shared = {id(it) for it in (*self._model.modules(), *self._model.parameters())}

        class Pickler(pickle.Pickler):
            def persistent_id(self, it: Any) -> None:
                if id(it) in shared:
                    raise TypeError("it refers to the model")

        state = {}
        for name, place in self._places.items():
            if (value := get_at(place)) is not _MISSING:
                is_in_place = value is self._first[name]
                has_state = is_in_place and hasattr(type(value), "load_state_dict")
                try:
                    Pickler(buffer := io.BytesIO()).dump(value.state_dict() if has_state else value)
                except Exception as error:
                    raise ValueError(f"{name} of `keep` cannot be saved: {error}") from error
                state[name] = is_in_place, buffer.getvalue()
        return state

    def state_if_any(self) -> dict[str, Any]:
        try:
            return self.state()
        except ValueError:  # which is an objection
            return {}

    def restore(self, state: dict[str, Any]) -> None:
        for name in self._places.keys() & state.keys():
            is_in_place, pickled = state[name]
            place, value = self._places[name], pickle.loads(pickled)
            if is_in_place and (first := self._first[name]) is not _MISSING and fill(first, value):
                value = first
            if value is not get_at(place):
                set_at(place, value)

    def hold(self) -> Held:
        """Unlike the `state`, it has the objects themselves, to which the script may refer."""
        return {
            name: _Held(state, value := get_at(self._places[name]), copy(_members(value)))
            for name, state in self.state_if_any().items()
        }

    def put_back(self, held: Held) -> None:
        """An object that has changed meanwhile is replaced by a copy of what it was."""
        for name, ((is_in_place, _), value, members) in held.items():
            value = self._first[name] if is_in_place else value
            if members is not None and type(now := _members(value)) is type(members):
                fill(now, members)
            if value is not _MISSING and value is not get_at(self._places[name]):
                set_at(self._places[name], value)
        if held:
            now = self.state_if_any()
            self.restore({name: it.state for name, it in held.items() if it.state != now.get(name)})

    def lend(self, state: dict[str, Any]) -> tuple[Held, Held]:
        """Restores what can be taken back, and returns that as it was before, and as it is now.

        A value of another type may be one that the script has yet to make.
        """
        before = {
            name: it
            for name, it in self.hold().items()
            if name in state
            and (it.members is not None or isinstance(it.value, (int, float, str, tuple)))
            and type(pickle.loads(state[name][1])) is type(it.value)
        }
        self.restore({name: state[name] for name in before})
        return before, {name: it for name, it in self.hold().items() if name in before}


def left_over(names: Collection[str], snapshot: Snapshot, model: Any) -> dict[str, Any]:
    """The `state` of as many of these as can be saved, as if `keep` had named them."""
    found, room = dict[str, Any](), _MOST_LEFT_OVER_BYTES
    for name, place in snapshot.locate(names).items() if names else ():
        if not snapshot.was_there((kept := Kept([name], {name: place}, model))._first[name]):
            kept._first[name] = _MISSING
        if (state := kept.state_if_any().get(name)) and len(state[1]) <= room:
            found[name], room = state, room - len(state[1])
    return found


def _members(value: Any) -> Any:
    if isinstance(value, (list, deque, dict, set)):
        return value
    is_plain = type(value) is SimpleNamespace or not is_of_library(type(value))
    has_state = hasattr(type(value), "load_state_dict")
    members = getattr(value, "__dict__", None)
    return members if is_plain and not has_state and type(members) is dict else None


class Clocks:
    """An attribute that holds a reading of the clock goes on as if the stop had taken no time."""

    def __init__(self) -> None:
        self._began = {clock: read() for clock, read in _CLOCKS.items()}
        self._others: set[str] = set()  # once held another number, so a match would be chance

    def among(self, changes: dict[str, Place], words: set[str]) -> dict[str, tuple[str, float]]:
        """Each one's clock, and its age in seconds. The clock must be among `words`."""
        found = {}
        for name, place in changes.items():
            if name not in self._others and type(value := get_at(place)) is float and value:
                for clock, read in _CLOCKS.items():
                    if clock in words and self._began[clock] <= value <= read():
                        found[name] = clock, read() - value
                self._others |= {name} - found.keys()
        return found

    def restore(self, ages: dict[str, tuple[str, float]], places: dict[str, Place]) -> None:
        for name, (clock, age_s) in ages.items():
            set_at(places[name], value := _CLOCKS[clock]() - age_s)
            self._began[clock] = min(self._began[clock], value)


def own_tensors(model: Any, weights: Sums) -> dict[str, Any]:
    """The trained weights and buffers that differ from the first rank's, which are saved."""
    buffers = set(map(id, saved_buffers(model)))
    sums = weights | sums_of(
        {name: it for name, it in tensors_of(model).items() if id(it) in buffers}
    )
    first = of_first_rank(sums)
    return copies_of(model, {name for name, it in sums.items() if it != first.get(name)})


def restore_tensors(model: Any, saved: dict[str, Any]) -> None:
    for name, it in tensors_of(model).items():
        if name in saved:
            it.data.copy_(saved[name])


def of_first_rank(own: Any) -> Any:
    found = [own]
    if distributed.is_initialized():
        distributed.broadcast_object_list(found, 0)
    return found[0]


def _resolve(place: Place) -> Place:
    owner, key = place
    if str(key)[:1] == "=":
        key = key.rpartition(".")[2]
        if isinstance(owner, FunctionType):
            cells = dict(zip(owner.__code__.co_freevars, owner.__closure__ or (), strict=True))
            return (cells[key], "cell_contents") if key in cells else (owner.__globals__, key)
    return owner, key


def get_at(place: Place) -> Any:
    owner, key = _resolve(place)
    return (
        owner.get(key, _MISSING) if isinstance(owner, dict) else getattr(owner, str(key), _MISSING)
    )


def set_at(place: Place, value: Any) -> None:
    owner, key = _resolve(place)
    owner.update({key: value}) if isinstance(owner, dict) else setattr(owner, key, value)


def fill(old: Any, new: Any) -> bool:
    """Changes `old` in place if it can, since others may refer to it."""
    if hasattr(type(old), "load_state_dict"):
        old.load_state_dict(new)
    elif isinstance(old, (list, deque, dict, set)):
        old.clear()
        old.update(new) if isinstance(old, (dict, set)) else old.extend(new)
    elif isinstance(old, torch.Tensor):
        old.data.copy_(new)
    elif type(old).__name__ == "ndarray" and old.shape == new.shape:
        old[...] = new
    elif hasattr(old, "bit_generator"):
        old.bit_generator.state = new.bit_generator.state
    elif hasattr(old, "__setstate__") and len(reduced := new.__reduce_ex__(2)) > 2:
        old.__setstate__(reduced[2])
    elif hasattr(old, "__dict__") and not hasattr(old, "__slots__"):
        vars(old).update(vars(new))
    else:
        return False
    return True

"""The attributes of its `holders` that a run has changed since it began, and no checkpoint has.

What they were before the first epoch is not saved, since each attempt sets that up again. A later
value is saved if it is one of `plain_values`. Any other is named as lost, and the next attempt
refuses to go on.

A handle that was opened once belongs to its process, and the next opens its own. A flag beside it
may say that this was done, and so is lost too. Data that opens a file as it loads sets such a flag
again, so the next attempt waits for a batch before it refuses.

An attempt that resumes within an epoch repeats that epoch's first hooks. So the changes are saved
twice: as they were before those hooks, and as they are.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import partial
from itertools import count, islice
from pathlib import Path
from typing import Any

import torch

from hocket.gate.filled import Describer, may_begin_anew, rebuilt
from hocket.gate.holders import Holder, is_handle, is_iterator, is_of_torch
from hocket.gate.hooks import Hooks
from hocket.gate.plain_values import (
    DEEPEST,
    Changes,
    Marker,
    NotPlain,
    numbers_of,
    pack,
    storage_of,
    unpack,
)
from hocket.gate.settings import Mark, Settings, are_settings, merged
from hocket.gate.temporary import temporary_paths

Key = tuple[str, str]  # a holder's name, and its attribute

_GONE = "gone", None
_HELD_OUT = "eval_dataset", "validation"
_NUMBERS_SEEN_IN_DATA = 1 << 24  # of each attribute; a larger one is sampled
_MOST_COUNTED = 1 << 32  # by one run; a count that is further on began somewhere else


class Attributes:
    def __init__(
        self, model: Any, find: Callable[[], dict[str, Holder]], trusted: Collection[str]
    ) -> None:
        """Make it before the first epoch's hooks. What is `trusted` is left alone."""
        self._model, self._find, self._trusted = model, find, trusted
        self._holders = find()
        self._first_handles: dict[Key, Any] = {}
        self._first_values, self._hooks = self._values(), Hooks(model)
        self._first, mark_for = self._marks(self._first_values), self._marking()
        self._settings = {
            key: Settings(value, mark_for(key))
            for key, value in self._first_values.items()
            if are_settings(value)
        }
        self._awaited: dict[Key, bool] = {}
        self._touched: set[Key] = set()  # and so saved even if they are back at their first values
        self._at_end: dict[Key, Any] = {}
        self._set_between_epochs: set[Key] = set()
        self._made_by_hooks: set[Key] = set()
        self._saved_before_hooks: dict[Key, Any] = {}
        self._before: dict[Key, Any] = {}
        self._as_made: dict[Key, Any] = {}
        self._renewed: dict[Key, Any] = {}  # by this epoch's hooks, even if they look as before
        self._adopted: set[str] = set()

    def before_hooks(self) -> None:
        self._found_before = {id(each.thing): each for each in self._find().values()}
        self._values_before = self._values()
        self._before = self._marks(self._values_before)
        self._saved_before_hooks, _ = self._changes(self._values_before, self._before)

    def after_hooks(self) -> None:
        """A container that the hooks changed in its place is not made again by repeating them."""
        values, before = self._values(), self._values_before
        after = self._marks(values)
        changed = _differing(self._before, after)
        self._renewed = {key: it for key, it in values.items() if it is not before.get(key, ...)}
        self._made_by_hooks = changed & self._renewed.keys()
        self._touched |= changed
        self._set_between_epochs |= _differing(self._at_end or self._before, after)
        self._values_before = {}
        self._before = {key: self._before.get(key) for key in self._saved_before_hooks}
        mark_for = self._marking()
        for key in changed & self._settings.keys():
            self._settings[key].changes(values.get(key), mark_for(key))
        self._adopt()
        self._as_made = self._marks({key: values.get(key) for key in self._made_by_hooks})

    def _adopt(self) -> None:
        """Watches the objects that the hooks made, since repeating them gives only their start."""
        lasting, before, self._found_before = self._lasting_holders(), self._found_before, {}
        new = {
            name: each
            for name, each in self._find().items()
            if not (id(each.thing) in before or name in lasting or each.is_data)
        }
        self._holders |= new
        self._adopted = set(new)
        for kept in self._first, self._first_values, self._settings:
            for key in [key for key in kept if key[0] in new]:
                del kept[key]
        values = {key: it for key, it in self._values().items() if key[0] in new} if new else {}
        self._first_values |= values
        self._renewed |= values
        self._first |= self._marks(values)

    def after_load(self) -> None:
        if awaited := self._awaited:
            values, self._awaited = self._values(), {}
            self.refuse(key for key, flag in awaited.items() if values.get(key) is not flag)

    def after_step(self) -> None:
        missing = {it for it in self._hooks.take_missing() if not _is_among(it, self._trusted)}
        if names := sorted(missing):
            raise ValueError(
                f"SaveOnSignal could not save what the run had changed in {', '.join(names)}; have "
                "each attempt's first step change them again, as it will if you name the flag for "
                f"that in `trusted`, or if training does not depend on them pass `trusted={names}`"
            )

    def validate(self, action: Callable[[], Any]) -> Any:
        return self._hooks.validate(action)

    def after_last_batch(self) -> None:
        self._at_end = self._marks(self._values())

    def changed_by(self, action: Callable[[], Any]) -> tuple[Any, set[Key]]:
        """With what the `action` gives."""
        before = self._marks(self._values())
        return action(), _differing(before, self._marks(self._values()))

    def overwritten_by(self, action: Callable[[], Any]) -> tuple[Any, set[Key]]:
        """As `changed_by`, but without caches, which only fill their empty places."""
        before = {key: _entries(it) for key, it in self._values().items() if self._may_be_data(key)}
        marks = self._marks(before)
        result, changed = self.changed_by(action)
        values = self._values()
        after = {key: _entries(values.get(key), before[key]) for key in changed if before.get(key)}
        return result, changed - {key for key, it in self._marks(after).items() if it == marks[key]}

    def state(self, is_epoch_over: bool = False) -> dict[str, Any]:
        """Once an epoch is over its hooks are not repeated, so the next must make what is `due`."""
        values = self._values()
        saved, lost = self._changes(values, marks := self._marks(values))
        earlier = {  # what has not changed since is written once
            key: saved.get(key, packed) if marks.get(key) == self._before.get(key) else packed
            for key, packed in self._saved_before_hooks.items()
        }
        flags = [key for key in lost if type(values[key]) is bool and self._is_loaded(key)]
        due = [  # what a step has changed since is not made by the hooks alone
            key
            for key in lost
            if key in self._made_by_hooks
            if is_epoch_over or marks[key] == self._as_made.get(key) or is_handle(values[key])
        ]
        filled = {} if is_epoch_over else self._filled({k: values[k] for k in lost if k not in due})
        anew = [
            key
            for key in lost
            if key in self._made_by_hooks or key[0] in self._adopted
            if is_epoch_over or may_begin_anew(values[key])
        ]
        made = [
            *due,
            *filled,
            *anew,
        ] + [  # or by loading, which does not rewind an iterator that it was given
            key
            for key in lost
            if self._is_loaded(key)
            if not (is_iterator(values[key]) and values[key] is self._first_values.get(key))
        ]
        return {
            "attributes_before_hooks": {} if is_epoch_over else earlier,
            "awaited": self._awaited | {key: values[key] for key in flags},
            "due": due,
            "attributes": saved,
            "filled": filled,
            "temporary": [(key, at) for key, it in saved.items() for at in temporary_paths(it[0])],
            "hooks": self._hooks.state(any(_is_flag(key, values.get(key)) for key in saved)),
            "lost": [_name_of(key) for key in lost if key not in made],
            "is_trained": {name: it.requires_grad for name, it in self._model.named_parameters()},
        }

    def _filled(self, lost: dict[Key, Any]) -> dict[Key, Any]:
        """Those of them that the hooks made and `filled` can save."""
        names, found = {id(it.thing): name for name, it in self._holders.items()}, {}
        for key in lost.keys() & self._renewed.keys():
            describer = Describer(self._weights(), names, self._renewed[key])
            with suppress(NotPlain):
                if (described := describer.describe(lost[key]))[0] != "plain":  # as a flag is
                    found[key] = described
        return found

    def _fill(self, key: Key, described: Any) -> None:
        try:
            holder = self._holders[key[0]]
            old = self._renewed.setdefault(key, holder.attributes().get(key[1]))
            holder.set(key[1], rebuilt(described, old, self._holders, self._device()))
            self._made_by_hooks.add(key)  # even if this attempt's made it as it found it
        except KeyError:
            self.refuse([key])

    def refuse_unless_made(self, state: dict[str, Any]) -> None:
        self.refuse(key for key in state.get("due", ()) if key not in self._renewed)

    def refuse(self, keys: Iterable[Key]) -> None:
        refuse_if_lost([{"lost": list(map(_name_of, keys))}], self._trusted)

    def restore_before_hooks(self, state: dict[str, Any]) -> None:
        self._refuse_paths_that_are_gone(state)
        self._restore(state.get("attributes_before_hooks", {}))

    def restore(self, state: dict[str, Any], kept: Collection[Key] = ()) -> None:
        self._refuse_paths_that_are_gone(state)
        self._restore(
            {key: it for key, it in state.get("attributes", {}).items() if key not in kept}
        )
        for key, described in state.get("filled", {}).items():
            if not (key in kept or _is_among(_name_of(key), self._trusted)):
                self._fill(key, described)
        self._awaited = state.get("awaited", {})
        self._hooks.restore(state.get("hooks", {}))
        for name, each in self._model.named_parameters():
            each.requires_grad_(state.get("is_trained", {}).get(name, each.requires_grad))

    def _refuse_paths_that_are_gone(self, state: dict[str, Any]) -> None:
        self.refuse(key for key, path in state.get("temporary", ()) if not Path(path).exists())

    def _restore(self, saved: dict[Key, Any]) -> None:
        holders, device = self._lasting_holders(), self._device()
        for key, (packed, is_buffer, is_same) in saved.items():
            name, attribute = key
            if (holder := holders.get(name)) is None or _is_among(_name_of(key), self._trusted):
                continue
            self._touched.add(key)
            if packed == _GONE:
                holder.remove(attribute)
                continue
            value, old = unpack(packed, device), holder.attributes().get(attribute)
            if key in self._settings:
                self._settings[key].note(value)
            if type(value) is Changes and (value := merged(old, value)) is old:
                continue
            if (is_same or type(old).__name__ == "AttributeDict") and _has_refilled(old, value):
                continue
            if is_buffer:
                unsaved = holder.thing._non_persistent_buffers_set
                is_lasting = not (holder.is_saved or attribute in unsaved)
                holder.thing.register_buffer(attribute, value, persistent=is_lasting)
            else:
                holder.set(attribute, value)

    def _device(self) -> Any:
        return next((it.device for it in self._model.parameters()), "cpu")

    def _values(self) -> dict[Key, Any]:
        values = {
            (name, attribute): value
            for name, holder in self._lasting_holders().items()
            for attribute, value in holder.attributes().items()
            if not _is_among(_name_of((name, attribute)), self._trusted)
        }
        handles = {key: value for key, value in values.items() if is_handle(value)}
        self._first_handles = handles | self._first_handles
        return values

    def _marks(self, values: dict[Key, Any]) -> dict[Key, Any]:
        """For each attribute, something that is equal for as long as it has not changed."""
        mark_for = self._marking()
        return {key: mark_for(key)(value) for key, value in values.items()}

    def _marking(self) -> Callable[[Key], Mark]:
        weights, held = self._weights(), {id(each.thing) for each in self._holders.values()}
        sampled = partial(Marker(weights, held, True).mark, most=_NUMBERS_SEEN_IN_DATA)
        whole = partial(Marker(weights, held, False).mark, most=1 << 200)
        return lambda key: sampled if self._may_be_data(key) else whole

    def _changes(
        self, values: dict[Key, Any], marks: dict[Key, Any]
    ) -> tuple[dict[Key, Any], list[Key]]:
        """Those that can be saved, and those that cannot."""
        holders, weights, saved, lost = self._lasting_holders(), self._weights(), {}, []
        changed, mark_for = _differing(self._first, marks), self._marking()
        for key in sorted(changed | self._touched):
            holder, value = holders.get(key[0]), values.get(key)
            if holder is None or _follows_parameters(holder.thing, value):
                continue
            is_same = value is self._first_values.get(key)
            if is_same and not holder.is_saved and _is_own_parameter(value, weights):
                value = value.data  # type: ignore[union-attr]
            if key in self._settings:
                value = self._settings[key].changes(value, mark_for(key))
            try:
                packed = pack(value, DEEPEST, weights) if key in values else _GONE
                saved[key] = packed, key[1] in _buffers_of(holder.thing), is_same
            except NotPlain:
                lost += [key] * (key in changed)
        for key in self._flags_of_set_up(values, changed, lost):
            if saved.pop(key, None):
                lost.append(key)
        return saved, [key for key in lost if not self._is_own_handle(key, values[key])]

    def _flags_of_set_up(
        self, values: dict[Key, Any], changed: set[Key], lost: list[Key]
    ) -> list[Key]:
        lost = [key for key in lost if not self._hooks.answers_for(values[key])]
        set_up = {key[0] for key in lost if is_handle(values[key]) or self._is_loaded(key)}
        flags = [key for key in changed if _is_flag(key, values.get(key))]
        return [key for key in flags if key[0] in set_up]

    def _is_own_handle(self, key: Key, value: Any) -> bool:
        """Not if it has taken another's place, or was given to the data that is trained on."""
        is_trained_on = self._holders[key[0]].is_data and not key[0].startswith(_HELD_OUT)
        return value is self._first_handles.get(key) and not is_trained_on

    def _is_loaded(self, key: Key) -> bool:
        """And so made again by a dataset as it loads, such as an open file."""
        return self._holders[key[0]].is_data and key not in self._set_between_epochs

    def _may_be_data(self, key: Key) -> bool:
        holder = self._holders[key[0]]
        return holder.is_data or holder.is_variable or key[0].startswith("datamodule")

    def _weights(self) -> set[int]:
        """The storage of the tensors that the checkpoint has."""
        buffers = [
            buffer
            for part in self._model.modules()
            for name, buffer in part._buffers.items()
            if name not in part._non_persistent_buffers_set
        ]
        return {each for each in map(storage_of, [*self._model.parameters(), *buffers]) if each}

    def _lasting_holders(self) -> dict[str, Holder]:
        """By their first names, which a later attempt gives them too."""
        present = {id(each.thing) for each in self._find().values()}
        return {name: each for name, each in self._holders.items() if id(each.thing) in present}


def refuse_if_lost(states: Iterable[dict[str, Any]], trusted: Collection[str]) -> None:
    names = {name for state in states for name in state.get("lost", ())}
    if lost := sorted(name for name in names if not _is_among(name, trusted)):
        raise ValueError(
            f"SaveOnSignal could not save what the run had put in {', '.join(lost)}; restore it "
            f"as the checkpoint is loaded if training depends on it, and then pass `trusted={lost}`"
        )


def _name_of(key: Key) -> str:
    return ".".join(key)


def _is_flag(key: Key, value: Any) -> bool:
    return type(value) is bool and key[1] != "training"


def _is_among(name: str, trusted: Collection[str]) -> bool:
    return any(f"{name}.".startswith((f"{each}.", f"{each}[")) for each in trusted)


def _differing(before: dict[Key, Any], after: dict[Key, Any]) -> set[Key]:
    return {key for key in before.keys() | after.keys() if before.get(key) != after.get(key)}


def _entries(value: Any, among: Any = None) -> Any:
    """The length of a list or None, and the places that are filled, perhaps only `among` others."""
    if not isinstance(value, (dict, list)):
        return None
    length, pairs = (
        (None, value.items()) if isinstance(value, dict) else (len(value), enumerate(value))
    )
    filled = {at: it for at, it in pairs if it is not None and (among is None or at in among[1])}
    return length, filled


def _has_refilled(old: Any, value: Any) -> bool:
    """What was changed in its place is restored there, since others may share it."""
    if isinstance(old, dict) and isinstance(value, dict):
        old.clear()
        for key, each in value.items():
            old[key] = each
    elif type(old) is type(value) and type(old) in (list, set, deque):
        old.clear()
        (old.update if type(old) is set else old.extend)(value)
    elif isinstance(old, torch.Tensor) and isinstance(value, torch.Tensor):
        if (old.shape, old.dtype) != (value.shape, value.dtype) or old.is_inference():
            return False
        old.data.copy_(value)
    elif type(old).__name__ == type(value).__name__ == "ndarray" and old.shape == value.shape:
        old[...] = value
    elif type(old) is type(value) is count and (now := numbers_of(old)):
        steps = ((numbers_of(value) or now)[0] - now[0]) // now[1]
        if 0 < steps <= _MOST_COUNTED:
            deque(islice(old, steps), 0)
        return repr(old) == repr(value)
    else:
        return False
    return True


def _buffers_of(thing: Any) -> Collection[str]:
    return thing._buffers if isinstance(thing, torch.nn.Module) else ()  # type: ignore[no-any-return, unused-ignore]


def _is_own_parameter(value: Any, weights: set[int]) -> bool:
    """Of a module beside the model, such as a copy that holds an average of its weights."""
    return type(value) is torch.nn.Parameter and storage_of(value) not in weights


def _follows_parameters(thing: Any, value: Any) -> bool:
    """As the weights that `weight_norm` computes, or FSDP's views. Each step makes them again."""
    if not isinstance(value, torch.Tensor):
        return False
    is_computed = is_of_torch(thing) and not value.is_leaf
    return is_computed or isinstance(value._base, torch.nn.Parameter)

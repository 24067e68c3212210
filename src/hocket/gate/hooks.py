"""The hooks that a run has added to its model, or removed from it.

A hook cannot be saved. Many are added by whichever step finds them missing, so the next attempt
takes one step before it compares, and refuses before any checkpoint has that step. Those of a
training that had ended are awaited in the model's next training.
"""

from collections import Counter
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

from torch.utils.hooks import RemovableHandle

from hocket.gate.holders import is_installed, is_of_library

Change = tuple[str, str, str, str]  # the part's name, added or removed, the kind, the function

_OF_PARTS = "_forward_pre_hooks", "_forward_hooks", "_backward_pre_hooks", "_backward_hooks"
_OF_PARAMETERS = "_backward_hooks", "_post_accumulate_grad_hooks"
_AWAITED: WeakKeyDictionary[Any, Counter[Change]] = WeakKeyDictionary()  # of each model


class Hooks:
    def __init__(self, model: Any) -> None:
        self._model, self._first = model, _hooks_of(model)
        self._awaited = _AWAITED.setdefault(model, Counter())

    def state(self) -> dict[Change, int]:
        return dict(self._changes() | self._awaited)

    def restore(self, state: dict[Change, int]) -> None:
        self._awaited |= Counter(state)

    def take_missing(self) -> list[str]:
        """The names of the parts whose hooks this attempt has not changed as the last had."""
        awaited = self._awaited.copy()
        self._awaited.clear()
        return [f"{part}.hooks" for part, *_ in awaited - self._changes()] if awaited else []

    def answers_for(self, value: Any) -> bool:
        """Whether it is a hook's handle, unless that hook is in place where this does not look."""
        if type(value) is not RemovableHandle:
            return False
        is_in_place = value.id in (value.hooks_dict_ref() or ())
        return not is_in_place or any(value.id == number for *_, number in _hooks_of(self._model))

    def _changes(self) -> Counter[Change]:
        first, now = self._first, _hooks_of(self._model)
        return Counter(
            (part, way, kind, name)
            for way, these, others in (("added", now, first), ("removed", first, now))
            for (part, kind, number), name in these.items()
            if (part, kind, number) not in others
        )


def _hooks_of(model: Any) -> dict[tuple[str, str, int], str]:
    """Without those that the framework and the model's wrappers add as they need them."""
    places = [
        (model.named_modules(prefix="model"), _OF_PARTS, is_of_library),
        (model.named_parameters(prefix="model"), _OF_PARAMETERS, is_installed),
    ]
    found = {}
    for parts, kinds, is_left_out in places:
        for name, part in parts:
            for kind in kinds:
                for number, hook in (getattr(part, kind, None) or {}).items():
                    function = hook.func if type(hook) is partial else hook
                    if not is_left_out(function):
                        named = function if hasattr(function, "__qualname__") else type(function)
                        found[name, kind, number] = named.__qualname__
    return found

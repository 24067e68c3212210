"""The hooks that a run has added to its model, or removed from it.

A hook cannot be saved. Many are added by whichever step finds them missing, so the next attempt
takes one step before it compares, and refuses before any checkpoint has that step. Those of a
training that had ended are awaited in the model's next training.

Two habits are let pass. A hook that is added again and again counts once, if it is for gradients
or returns nothing. And one that a validation adds and that returns nothing is taken for a log.
"""

import dis
import gc
from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from types import FunctionType
from typing import Any
from weakref import WeakKeyDictionary

from torch.utils.hooks import RemovableHandle

from hocket.gate.holders import is_installed, is_of_library

Change = tuple[str, str, str, str]  # the part's name, added or removed, the kind, the function
Place = tuple[str, str, int]  # the part's name, the kind, the handle's number

_OF_PARTS = "_forward_pre_hooks", "_forward_hooks", "_backward_pre_hooks", "_backward_hooks"
_OF_PARAMETERS = "_backward_hooks", "_post_accumulate_grad_hooks"
_AWAITED: WeakKeyDictionary[Any, Counter[Change]] = WeakKeyDictionary()  # of each model


class Hooks:
    def __init__(self, model: Any) -> None:
        self._model, self._first = model, _hooks_of(model)
        self._awaited = _AWAITED.setdefault(model, Counter())
        self._logs: set[Place] = set()

    def validate(self, action: Callable[[], Any]) -> Any:
        before, result, after = _hooks_of(self._model), action(), _hooks_of(self._model)
        self._logs &= after.keys()
        self._logs |= {at for at in after.keys() - before.keys() if _returns_nothing(after[at])}
        return result

    def state(self, has_flags: bool) -> dict[Change, int]:
        """A flag that the run has changed may keep the next validation from adding its hooks."""
        return dict(self._changes(set() if has_flags else self._logs) | self._awaited)

    def without_passing(self, later: dict[Change, int]) -> dict[Change, int]:
        """Leaves out of a `later` one's state the removal of hooks that were added after this."""
        own = self._changes(set())
        return {it: count for it, count in later.items() if it[1] == "added" or it in own}

    def restore(self, state: dict[Change, int]) -> None:
        self._awaited |= Counter(state)

    def take_missing(self) -> list[str]:
        """The names of the parts whose hooks this attempt has not changed as the last had."""
        awaited = self._awaited.copy()
        self._awaited.clear()
        return [f"{part}.hooks" for part, *_ in awaited - self._changes(set())] if awaited else []

    def answers_for(self, value: Any) -> bool:
        """Whether it is a hook's handle, unless that hook is in place where this does not look."""
        if type(value) is not RemovableHandle:
            return False
        is_in_place = value.id in (value.hooks_dict_ref() or ())
        return not is_in_place or any(value.id == number for *_, number in _hooks_of(self._model))

    def _changes(self, left_out: set[Place]) -> Counter[Change]:
        first, now = self._first, _hooks_of(self._model)
        distinct = {
            ((part, way, kind, _name_of(hook)), _likeness(hook, kind) or number)
            for way, these, others in (("added", now, first), ("removed", first, now))
            for (part, kind, number), hook in these.items()
            if (part, kind, number) not in others and (part, kind, number) not in left_out
        }
        return Counter(change for change, _ in distinct)


def _hooks_of(model: Any) -> dict[Place, Any]:
    """Without those that the framework and the model's wrappers add as they need them."""
    places = [
        (model.named_modules(prefix="model"), _OF_PARTS, is_of_library),
        (model.named_parameters(prefix="model"), _OF_PARAMETERS, is_installed),
    ]
    return {
        (name, kind, number): hook
        for parts, kinds, is_left_out in places
        for name, part in parts
        for kind in kinds
        for number, hook in (getattr(part, kind, None) or {}).items()
        if not is_left_out(_function_of(hook))
    }


def _function_of(hook: Any) -> Any:
    return hook.func if type(hook) is partial else hook


def _name_of(hook: Any) -> str:
    function = _function_of(hook)
    return str((function if hasattr(function, "__qualname__") else type(function)).__qualname__)


def _likeness(hook: Any, kind: str) -> Any:
    """The same for hooks that count once: their code, and all that it was given."""
    is_function = type(getattr(hook, "__func__", hook)) is FunctionType
    if not (is_function and (kind in _OF_PARAMETERS or _returns_nothing(hook))):
        return None
    given = [*gc.get_referents(*hook.__closure__ or ()), *(hook.__defaults__ or ())]
    given += [*(hook.__kwdefaults__ or {}).values(), getattr(hook, "__self__", None)]
    return hook.__code__, *map(id, given)


def _returns_nothing(hook: Any) -> bool:
    code = getattr(_function_of(hook), "__code__", None)
    return code is not None and all(
        (step.opname == "RETURN_CONST" and step.argval is None)
        or (last.opname == "LOAD_CONST" and last.argval is None and not step.is_jump_target)
        for last, step in pairwise(dis.get_instructions(code))
        if step.opname.startswith("RETURN")
    )

"""Small dictionaries of settings, of which a run may have changed some entries.

Only those are saved. The others belong to each attempt: its folders, or what the user has edited.
An entry that was once seen to change is always saved, since an attempt may be given that value
before its hooks and this one after them.
"""

from collections.abc import Callable
from typing import Any

from hocket.gate.plain_values import Changes

Mark = Callable[[Any], Any]

_MOST_ENTRIES, _DEEPEST = 256, 4
_REMOVED = "an entry that the run has removed"


class Settings:
    def __init__(self, thing: dict[Any, Any], mark: Mark, depth: int = _DEEPEST) -> None:
        self._thing, self._order, self._seen, self._is_whole = thing, [*thing], {*thing}, False
        self._inner = {
            name: Settings(each, mark, depth - 1)
            for name, each in thing.items()
            if depth and are_settings(each)
        }
        self._first = {name: mark(it) for name, it in thing.items() if name not in self._inner}

    def changes(self, value: Any, mark: Mark) -> Any:
        """All of it, if it is another dictionary or in another order."""
        order = [name for name in self._order if name in self._thing]
        self._is_whole |= value is not self._thing or [*value][: len(order)] != order
        if self._is_whole:
            return value
        found = Changes.fromkeys(self._seen - value.keys(), _REMOVED)
        for name, each in list(value.items()):
            if name in self._inner:
                found[name] = self._inner[name].changes(each, mark)
            elif self._first.get(name) != mark(each):
                found[name] = each
        self.note(found)
        return found

    def note(self, changes: Any) -> None:
        self._is_whole |= type(changes) is not Changes
        for name, each in () if self._is_whole else changes.items():
            self._seen.add(name)
            self._first.pop(name, None)
            if name in self._inner:
                self._inner[name].note(each)


def are_settings(value: Any) -> bool:
    is_dict = type(value) is dict or type(value).__name__ == "AttributeDict"
    return is_dict and 0 < len(value) <= _MOST_ENTRIES


def merged(old: Any, saved: Any) -> Any:
    """`Changes` are made in the place of the `old` dictionary."""
    if type(saved) is not Changes:
        return saved
    found = old if isinstance(old, dict) else {}
    for name, each in saved.items():
        if type(each) is str and each == _REMOVED:
            found.pop(name, None)
        else:
            found[name] = merged(found.get(name), each)
    return found

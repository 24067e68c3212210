"""Reads options as Slurm's commands do. One that is not known is refused by its name."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from hocket.model.errors import HocketError

Options = dict[str, str]  # by long name; a switch has the empty string

_ALIASES = {"tasks-per-node": "ntasks-per-node", "workdir": "chdir"}


class _Option(NamedTuple):
    name: str
    takes_value: bool


class Syntax:
    """Made from words such as `N,nodes=`, which takes a value, and `H,hold`, which need not."""

    def __init__(self, words: str, repeatable: Sequence[str] = ()) -> None:
        """The values of a `repeatable` option are joined by commas. Of another, the last counts."""
        self._repeatable = repeatable
        self._options: dict[str, _Option] = {}
        for word in words.split():
            letter, _, name = word.removesuffix("=").rpartition(",")
            option = _Option(name, word.endswith("="))
            self._options[f"--{name}"] = option
            if letter:
                self._options[f"-{letter}"] = option
        for alias, name in _ALIASES.items():
            if f"--{name}" in self._options:
                self._options[f"--{alias}"] = self._options[f"--{name}"]

    def parse(self, words: Sequence[str], mixed: bool = False) -> tuple[Options, list[str]]:
        """The options, and the other words. Unless `mixed`, the first of those ends the options."""
        options: Options = {}
        left, others = list(words), []
        while left and (word := left.pop(0)) != "--":
            if word.startswith("-") and word != "-":
                name, value = self._take(word, left)
                is_repeated = name in self._repeatable and name in options
                options[name] = f"{options[name]},{value}" if is_repeated else value
            else:
                others.append(word)
                if not mixed:
                    break
        return options, others + left

    def _take(self, word: str, left: list[str]) -> tuple[str, str]:
        is_long = word.startswith("--")
        flag, has_value, value = word.partition("=") if is_long else (word[:2], word[2:], word[2:])
        if (option := self._options.get(flag)) is None:
            raise HocketError(f"Hocket cannot honour {flag}; see docs/batch-scripts.md")
        if option.takes_value and not has_value:
            if not left:
                raise HocketError(f"{flag} needs a value")
            value = left.pop(0)
        elif not (option.takes_value or is_long) and value[:1].isalpha():  # as in -nPX
            left.insert(0, f"-{value}")
            value = ""
        return option.name, value


def number(options: Options, name: str, least: int = 1) -> int | None:
    if (text := options.get(name)) is None:
        return None
    if not re.fullmatch(r"-?[0-9]{1,9}", text) or int(text) < least:
        raise HocketError(f"--{name}={text} is not a whole number from {least}")
    return int(text)


def time_limit_s(text: str) -> int | None:
    """Reads M, M:S, H:M:S, D-H, D-H:M or D-H:M:S. None is no limit."""
    if text.upper() in ("UNLIMITED", "INFINITE"):
        return None
    if not (found := re.fullmatch(r"(?:([0-9]{1,9})-)?([0-9]{1,9}(?::[0-9]{1,9}){0,2})", text)):
        raise HocketError(f"--time={text} is not a time such as 90, 04:30:00 or 2-12")
    parts = [int(part) for part in found[2].split(":")]
    units_s = (3600, 60, 1) if found[1] or len(parts) == 3 else (60, 1)
    clock_s = sum(part * unit_s for part, unit_s in zip(parts, units_s, strict=False))
    return int(found[1] or 0) * 86_400 + clock_s or None


def memory_gib(options: Options, name: str) -> float | None:
    """A bare number is in MiB."""
    if (text := options.get(name)) is None:
        return None
    if not (found := re.fullmatch(r"([0-9]{1,12})(?:([KMGT])I?B?)?", text.upper())):
        raise HocketError(f"--{name}={text} is not a size such as 4000M or 64G")
    return float(int(found[1]) * 1024.0 ** ("KMGT".index(found[2] or "M") - 2))

"""Reads options and their values as Slurm's commands do. An unknown one is refused by name."""

import re
from collections.abc import Mapping, Sequence
from math import ceil
from typing import Literal, NamedTuple

from hocket.model.errors import HocketError

Options = dict[str, str]  # by long name; a switch has the empty string


class Option(NamedTuple):
    letter: str
    name: str
    value: Literal["none", "optional", "required"]


def option_of(form: str) -> Option:
    """Reads `N,nodes=`, which needs a value, `nice[=]`, which may have one, or `H,hold`."""
    letter, _, name = form.rstrip("[=]").rpartition(",")
    if form.endswith("="):
        return Option(letter, name, "required")
    return Option(letter, name, "optional" if form.endswith("]") else "none")


def opposite(name: str) -> str:
    """Of two options such as --requeue and --no-requeue, only the later counts."""
    return name.removeprefix("no-") if name.startswith("no-") else f"no-{name}"


def cannot_honour(what: str, why: str = "") -> HocketError:
    return HocketError(f"Hocket cannot honour {what}; {why or 'see docs/batch-scripts.md'}")


class Syntax:
    """The rules of GNU's getopt_long. Python's `getopt` has optional values only from 3.14."""

    def __init__(
        self, forms: str, repeatable: Sequence[str] = (), synonyms: Mapping[str, str] | None = None
    ) -> None:
        """The values of a `repeatable` option are joined by commas. Of another, the last counts."""
        options = list(map(option_of, forms.split()))
        self._repeatable = repeatable
        self.by_letter = {option.letter: option for option in options if option.letter}
        self.by_name = {option.name: option for option in options}
        for synonym, name in (synonyms or {}).items():
            if name in self.by_name:
                self.by_name[synonym] = self.by_name[name]

    def parse(self, words: Sequence[str], mixed: bool = False) -> tuple[Options, list[str]]:
        """The options, and the other words. Unless `mixed`, the first of those ends the options."""
        options: Options = {}
        left, others = list(words), []
        while left and (word := left.pop(0)) != "--":
            if word.startswith("-") and word != "-":
                option, value = self._long(word) if word[1] == "-" else self._short(word, left)
                if value is None and option.value == "required":
                    if not left:
                        raise HocketError(f"{word} needs a value")
                    value = left.pop(0)
                if option.name in self._repeatable and option.name in options:
                    value = f"{options[option.name]},{value}"
                options[option.name] = value or ""
                options.pop(opposite(option.name), None)
            else:
                others.append(word)
                if not mixed:
                    break
        return options, others + left

    def words(self, options: Options) -> list[str]:
        """What `parse` reads as these options."""
        return [
            f"--{name}={it}" if it or self.by_name[name].value == "required" else f"--{name}"
            for name, it in options.items()
        ]

    def _long(self, word: str) -> tuple[Option, str | None]:
        """Any beginning of a name will do, if no other option has it."""
        name, has_value, value = word[2:].partition("=")
        found = {option for each, option in self.by_name.items() if each.startswith(name)}
        if not found:
            raise cannot_honour(f"--{name}")
        if name not in self.by_name and len(found) > 1:
            names = ", ".join(sorted(f"--{option.name}" for option in found))
            raise HocketError(f"--{name} is ambiguous: it may be {names}")
        option = self.by_name.get(name) or found.pop()
        if has_value and option.value == "none":
            raise HocketError(f"--{option.name} takes no value")
        return option, value if has_value else None

    def _short(self, word: str, left: list[str]) -> tuple[Option, str | None]:
        if (option := self.by_letter.get(word[1])) is None:
            raise cannot_honour(word[:2])
        if word[2:] and option.value == "none":  # as in -nPX
            left.insert(0, f"-{word[2:]}")
            return option, None
        return option, word[2:] or None


def is_on(options: Options, name: str) -> bool:
    """Of an option that may be given as `=off`."""
    return options.get(name, "off").lower() not in ("off", "no", "0")


def number(options: Options, name: str, least: int = 1) -> int | None:
    if (text := options.get(name)) is None:
        return None
    if not re.fullmatch(r"-?[0-9]{1,9}", text) or int(text) < least:
        raise HocketError(f"--{name}={text} is not a whole number from {least}")
    return int(text)


UNLIMITED_S = 365 * 86_400  # as in Slurm


def time_limit_s(text: str) -> int | None:
    """Reads M, M:S, H:M:S, D-H, D-H:M or D-H:M:S. None is no limit."""
    if text.upper() in ("UNLIMITED", "INFINITE", "-1"):
        return None
    if not (found := re.fullmatch(r"(?:([0-9]{1,9})-)?([0-9]{1,9}(?::[0-9]{1,9}){0,2})", text)):
        raise HocketError(f"--time={text} is not a time such as 90, 04:30:00 or 2-12")
    parts = [int(part) for part in found[2].split(":")]
    units_s = (3600, 60, 1) if found[1] or len(parts) == 3 else (60, 1)
    clock_s = sum(part * unit_s for part, unit_s in zip(parts, units_s, strict=False))
    return int(found[1] or 0) * 86_400 + clock_s or None


def memory_mib(options: Options, name: str) -> int | None:
    """A bare number is in MiB."""
    if (text := options.get(name)) is None:
        return None
    if not (found := re.fullmatch(r"([0-9]{1,12})(?:([KMGT])I?B?)?", text.upper())):
        raise HocketError(f"--{name}={text} is not a size such as 4000M or 64G")
    return ceil((int(found[1]) << 10 * "KMGT".index(found[2] or "M")) / 1024)

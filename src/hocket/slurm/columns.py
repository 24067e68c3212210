"""Tables as `squeue` and `sinfo` print them, by `--format` or `--Format`."""

import re
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import chain, repeat
from typing import Generic, NamedTuple, TypeVar

from hocket.model.errors import HocketError
from hocket.model.words import printable
from hocket.slurm.options import Options, cannot_honour

LONG_WIDTH = 20  # of a field in --Format that gives none

Row = TypeVar("Row")

_SHORT = re.compile(r"%(\.?)([0-9]{0,4})(.?)([^%]*)", re.S)
_LONG = re.compile(r"([\w-]+)(?::(\.?)([0-9]{0,4})(.*))?", re.S)


class Field(NamedTuple, Generic[Row]):
    letter: str  # in --format; empty if it has none
    name: str  # in --Format
    title: str
    read: Callable[[Row], object]


class Column(NamedTuple, Generic[Row]):
    field: Field[Row]
    width: int  # 0: as it comes
    to_the_right: bool
    suffix: str

    def cells(self, values: Iterable[object]) -> Iterator[str]:
        most = f"{'>' if self.to_the_right else '<'}{self.width}.{self.width}" * bool(self.width)
        return (format(text, most) + self.suffix for text in map(printable, map(str, values)))


class Layout(Generic[Row]):
    def __init__(self, fields: Sequence[Field[Row]], options: Options, usual: str) -> None:
        self._fields, self._prefix = fields, ""
        self._has_header, self._is_dated = "noheader" not in options, "long" in options
        if "Format" in options:
            self.columns = list(map(self._long, options["Format"].split(",")))
            return
        text = options.get("format", usual)
        if text == "%all":
            text = "|".join(f"%{field.letter}" for field in fields if field.letter)
        self._prefix = text.partition("%")[0]
        self.columns = [
            Column(self.by_letter(letter), int(width or 0), bool(dot), suffix)
            for dot, width, letter, suffix in _SHORT.findall(text)
        ]

    def by_letter(self, letter: str) -> Field[Row]:
        if found := [field for field in self._fields if letter and field.letter == letter]:
            return found[0]
        letters = "".join(field.letter for field in self._fields)
        raise cannot_honour(f"%{letter}", f"the fields that it has are {letters}")

    def has(self, *names: str) -> bool:
        return any(column.field.name in names for column in self.columns)

    def print(self, rows: Collection[Row]) -> None:
        if self._has_header and self._is_dated:
            print(time.strftime("%a %b %d %H:%M:%S %Y"))
        columns = [
            each.cells(chain([each.field.title] * self._has_header, map(each.field.read, rows)))
            for each in self.columns
        ]
        count = len(rows) + self._has_header
        lines = zip(repeat(self._prefix, count), *columns, repeat("\n", count), strict=True)
        print("".join(map("".join, lines)), end="")

    def _long(self, text: str) -> Column[Row]:
        if not (found := _LONG.fullmatch(text)):
            raise HocketError(f"--Format={text} is not a field such as JobID:.12")
        name, dot, width, suffix = found.groups()
        for field in self._fields:
            if field.name.lower() == name.lower():
                return Column(
                    field, LONG_WIDTH if width is None else int(width or 0), bool(dot), suffix or ""
                )
        names = ", ".join(field.name for field in self._fields)
        raise cannot_honour(f"the field {name}", f"it has {names}")

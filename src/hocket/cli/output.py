"""How commands answer: results on standard output, as text or JSON, and notes on standard error.

Tables are plain aligned columns that `grep` and `awk` can read, with colour only on a terminal.
Names, reasons and problems are other people's text, so all that is printed here is escaped.
"""

import os
import re
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import cache, lru_cache
from typing import Annotated

import click

from hocket.cli.signatures import Option
from hocket.model.api import Done
from hocket.model.errors import complain
from hocket.model.printed_json import printed_json
from hocket.model.words import printable

AsJson = Annotated[bool, Option("--json", help="Print JSON, for scripts.")]

NOTHING = "-"

_STYLE = re.compile(r"\x1b\[[0-9;]*m")
_COLOURS = {
    "green": ("running", "succeeded", "up", "leader"),
    "yellow": ("held", "starting", "stopping", "drained", "unready", "degraded", "unregistered"),
    "red": ("failed", "hung", "idle", "silent", "fenced", "down", "unreachable"),
}
_COLOUR_OF = {state: colour for colour, states in _COLOURS.items() for state in states}
_COLOURED = re.compile(
    f"({'|'.join(re.escape(click.style(state, fg=fg)) for state, fg in _COLOUR_OF.items())})"
)


def print_json(value: object) -> None:
    """Prints one line of JSON, so that a command with several answers prints JSON Lines."""
    click.echo(printed_json(value, indent=2 * sys.stdout.isatty()))


def print_table(
    header: Sequence[str], rows: Iterable[Sequence[object]], usual: Mapping[str, str] | None = None
) -> None:
    """A column is left out if every row has the `usual` value there."""
    cells = [[_cell(value) for value in row] for row in rows]
    dull = {header.index(title): value for title, value in (usual or {}).items()}
    hidden = {at for at, value in dull.items() if all(row[at] == value for row in cells)}
    titles = [click.style(title.upper(), bold=True) for title in header]
    _print_columns(
        [[c for at, c in enumerate(row) if at not in hidden] for row in (titles, *cells)]
    )


def print_fields(fields: Mapping[str, object]) -> None:
    """Each field that has a value, beside its name."""
    _print_columns(
        [
            ["" if at else click.style(name, bold=True), _safe(line)]
            for name, value in fields.items()
            if value
            for at, line in enumerate(str(value).rstrip("\n").split("\n"))
        ]
    )


@cache
def coloured(state: str) -> str:
    return click.style(state, fg=_COLOUR_OF[state]) if state in _COLOUR_OF else state


def say(message: str, err: bool = False) -> None:
    click.echo("\n".join(map(printable, message.split("\n"))), err=err)


def note(message: str) -> None:
    say(message, err=True)


@contextmanager
def after_a_change() -> Iterator[None]:
    """For telling of a change. A failure to print is then no refusal, and stops nothing."""
    try:
        yield
    except OSError as error:
        with suppress(OSError), open(os.devnull, "wb") as nowhere:  # noqa: PTH123
            os.dup2(nowhere.fileno(), sys.stdout.fileno())
        if not isinstance(error, BrokenPipeError):
            complain(f"hocket: it is done, but its answers cannot be printed ({error})")


def tell_of(done: Done, as_json: bool) -> None:
    with after_a_change():
        if as_json:
            print_json(done)
        else:
            say(done.message)


@lru_cache(maxsize=1024)  # most of a long table's cells repeat
def _safe(text: str) -> str:
    """Escapes all but the states that `coloured` made."""
    parts = _COLOURED.split(text)
    return "".join(part if at % 2 else printable(part) for at, part in enumerate(parts))


def _cell(value: object) -> str:
    return NOTHING if value is None or value == "" else _safe(str(value))


@lru_cache(maxsize=1024)
def _width(cell: str) -> int:
    return len(_STYLE.sub("", cell))


def _print_columns(rows: Sequence[Sequence[str]]) -> None:
    widths = [max(map(_width, column)) for column in zip(*rows, strict=True)]
    lines = (
        "  ".join(
            cell + " " * (width - _width(cell)) for cell, width in zip(row, widths, strict=True)
        ).rstrip()
        for row in rows
    )
    click.echo("\n".join(lines))

"""Fails a script that reads back a file of its own which has lost its content since the stop.

At the stop such a file looks like a log that each attempt begins anew, so nothing is declined.
"""

import io
import math
import os
import sys
import traceback
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

from hocket.gate.checks.packages import is_known

_OPEN_FOR_OTHERS = {"numpy", "pandas", "torch", *sys.stdlib_module_names} - {"importlib"}
_FILES = io.TextIOWrapper, io.BufferedWriter, io.FileIO
# in an event's arguments
_PATH_AT = {"open": 0, "os.remove": 0, "os.truncate": 0, "os.rename": 1, "sqlite3.connect": 0}
_written: set[str] = set()
_removed: set[str] = set()  # which may be caches, unless the script appends to them
_shortened: set[str] = set()
listeners: list[
    Callable[[str, int], None]
] = []  # are told each file that the script opens, and how


def is_written_by_the_script(name: str) -> bool:
    return name in _written


def sizes(things: Iterable[Any]) -> dict[str, float]:
    """Among the training's `things` may be files that were opened before it began."""
    for file in (it for it in things if type(it) in _FILES):
        with suppress(OSError, ValueError, TypeError, AttributeError):  # closed, or has no name
            if file.writable():
                _written.add(str(Path(file.name).absolute()))
                file.flush()
    found = {name: size for name in list(_written) if (size := _size(name)) is not None}
    return dict.fromkeys(_removed, math.inf) | found | dict.fromkeys(_shortened, math.inf)


def compare(saved_sizes: dict[str, float], harmless: Collection[str]) -> None:
    _written.update(saved_sizes)
    for name, size in saved_sizes.items():
        if Path(name).name not in harmless and ((now := _size(name)) or 0) < size:
            (_removed if now is None else _shortened).add(name)


def _size(name: str) -> float | None:
    with suppress(OSError):  # the script may have tried a path in vain
        return file.stat().st_size if (file := Path(name)).is_file() else None
    return None


@cache
def watch() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in _PATH_AT or isinstance(path := arguments[_PATH_AT[event]], int):
        return
    flags = arguments[2] if event == "open" else os.O_TRUNC
    is_wanted = flags & (os.O_ACCMODE | os.O_TRUNC) or _shortened or listeners
    if not is_wanted or not _is_by_the_script():
        return
    name = str(file := Path(os.fsdecode(path)).absolute())
    for tell in listeners:
        tell(name, os.O_RDWR if event == "sqlite3.connect" else flags)
    if event == "sqlite3.connect":
        return
    if flags & os.O_ACCMODE:
        _written.add(name)
    elif event == "os.remove":
        _written.discard(name)
    if flags & os.O_APPEND and name in _removed:
        _shortened.add(name)
    if flags & os.O_TRUNC:  # so a run that was never stopped would lose the content too
        _shortened.discard(name)
        _removed.discard(name)
    elif name in _shortened and not flags & os.O_WRONLY:
        raise RuntimeError(
            f"{name} has lost what was written to it before the stop. Do not empty it when "
            f"resuming, or go on all the same by passing harmless={[file.name]}"
        )


def _is_by_the_script() -> bool:
    """And not by a logger, which sees to its own files."""
    modules = (it.f_globals.get("__name__", "") for it, _ in traceback.walk_stack(sys._getframe(2)))
    callers = (it for it in modules if it.partition(".")[0] not in _OPEN_FOR_OTHERS)
    return not is_known(next(callers, "sys"))

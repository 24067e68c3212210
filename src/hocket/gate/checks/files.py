"""Fails a script that reads back a file of its own which has lost its content since the stop.

At the stop such a file looks like a log that each attempt begins anew, so nothing is declined.
"""

import os
import sys
import traceback
from collections.abc import Collection
from functools import cache
from pathlib import Path
from typing import Any

from hocket.gate.checks.packages import is_known

_OPEN_FOR_OTHERS = {"numpy", "pandas", "torch", *sys.stdlib_module_names} - {"importlib"}
_written: set[str] = set()
_shortened: set[str] = set()


def sizes() -> dict[str, float]:
    found = {str(it): it.stat().st_size for it in map(Path, list(_written)) if it.is_file()}
    return {**found, **dict.fromkeys(_shortened, float("inf"))}


def compare(saved_sizes: dict[str, float], harmless: Collection[str]) -> None:
    _written.update(saved_sizes)
    for name, size in saved_sizes.items():
        if (
            (file := Path(name)).name not in harmless
            and file.is_file()
            and file.stat().st_size < size
        ):
            _shortened.add(name)


@cache
def watch() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event != "open" or isinstance(arguments[0], int):
        return
    flags = arguments[2]
    if not (flags & os.O_ACCMODE or _shortened) or not _is_by_the_script():
        return
    name = str(file := Path(os.fsdecode(arguments[0])).absolute())
    if flags & os.O_ACCMODE:
        _written.add(name)
    if flags & os.O_TRUNC:
        _shortened.discard(name)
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

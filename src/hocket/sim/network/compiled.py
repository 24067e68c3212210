"""Numba, with the compiled functions' types kept and a cache that cannot go stale."""

import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

from numba import njit

from hocket.gate import rule

Function = TypeVar("Function", bound=Callable[..., Any])

_SOURCES = [Path(rule.__file__), *sorted(Path(__file__).parent.glob("*.py"))]
_DIGEST = zlib.crc32(b"".join(path.read_bytes() for path in _SOURCES))


def compiled(function: Function) -> Function:
    """For what only compiled code calls. It may not allocate, and so counts no references."""
    return cast(Function, njit(function, error_model="numpy", _nrt=False, forceinline=True))


def entry_point(function: Function) -> Function:
    """For what Python calls.

    Numba refreshes its cache when a function's own file changes, but not when a callee's does.
    Naming the function after all the sources gives every version of them a cache of its own.
    """
    function.__qualname__ += f"_{_DIGEST:x}"
    return cast(Function, njit(function, error_model="numpy", _nrt=False, cache=True))

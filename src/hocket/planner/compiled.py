"""Numba, with the compiled functions' types kept and a cache that cannot go stale.

Numba refreshes its cache when a function's own file changes, but not when a callee or a constant
from another file does. So a function is cached under a name that has a digest of its sources: the
modules of its folder that import this one, and those of the compiled functions that it can see.
"""

import inspect
import zlib
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numba.core.dispatcher import Dispatcher
from numpy.typing import NDArray

from hocket.planner.code_cache import CodeCache

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Flags = NDArray[np.bool_]
Records = NDArray[Any]

_Function = TypeVar("_Function", bound=Callable[..., Any])


def compiled(function: _Function) -> _Function:
    return _cached(function)


def lean(function: _Function) -> _Function:
    """For what allocates nothing: not counting references to its arrays makes it much faster."""
    return _cached(function, _nrt=False)


def inlined(function: _Function) -> _Function:
    """For what only compiled code calls."""
    return cast(_Function, numba.njit(function, error_model="numpy", _nrt=False, forceinline=True))


def _cached(function: _Function, **options: bool) -> _Function:
    seen = (each for each in function.__globals__.values() if isinstance(each, Dispatcher))
    sources = {Path(inspect.getfile(callee.py_func)) for callee in seen}
    sources |= _importers(Path(inspect.getfile(function)).parent)
    function.__qualname__ += f"_{_digest(frozenset(sources)):x}"
    dispatcher = numba.njit(function, error_model="numpy", **options)
    dispatcher._cache = CodeCache(function)
    return cast(_Function, dispatcher)


@cache
def _importers(folder: Path) -> set[Path]:
    return {path for path in folder.glob("*.py") if __name__.encode() in path.read_bytes()}


@cache
def _digest(sources: frozenset[Path]) -> int:
    return zlib.crc32(b"".join(path.read_bytes() for path in [Path(__file__), *sorted(sources)]))

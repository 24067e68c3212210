"""The planner's inner loops are compiled by Numba, and cached on disk between runs."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Singles = NDArray[np.float32]
Ints = NDArray[np.int64]
Flags = NDArray[np.bool_]

_Function = TypeVar("_Function", bound=Callable[..., Any])


def compiled(function: _Function) -> _Function:
    return _compile(function, fastmath=False)


def vectorized(function: _Function) -> _Function:
    """Compiled with leave to reorder sums, which lets a loop use the processor's wide registers."""
    return _compile(function, fastmath=True)


def _compile(function: _Function, fastmath: bool) -> _Function:
    dispatcher = numba.njit(error_model="numpy", fastmath=fastmath)(function)
    with suppress(RuntimeError):  # with nowhere to write a cache, every start compiles afresh
        dispatcher.enable_caching()
    return cast(_Function, dispatcher)

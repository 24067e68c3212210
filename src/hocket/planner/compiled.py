"""The planner's inner loops are compiled by Numba, and cached on disk between runs."""

from collections.abc import Callable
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
    return cast(_Function, numba.njit(cache=True, error_model="numpy")(function))


def vectorized(function: _Function) -> _Function:
    """Compiled with leave to reorder sums, which lets a loop use the processor's wide registers."""
    return cast(_Function, numba.njit(cache=True, error_model="numpy", fastmath=True)(function))

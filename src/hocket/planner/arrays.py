"""Arrays by server, as the cluster grows."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def lengthened(array: NDArray[Any], servers: int, fill: float) -> NDArray[Any]:
    more = np.full((servers - len(array), *array.shape[1:]), fill, array.dtype)
    return np.concatenate([array, more])

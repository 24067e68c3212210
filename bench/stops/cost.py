"""What the library adds to a step in which nobody asks, without the job's own collective."""

import os
import timeit
from unittest.mock import patch

from hocket.gate.stops import Stops
from tests.gate.fake_shim import FakeShim


def costs(steps: int) -> dict[str, float]:
    with FakeShim() as shim, patch.dict(os.environ, HOCKET_STOPS=shim.path):
        stops = Stops(any_of=bool)
        runs_s = timeit.repeat(lambda: stops.save_if_asked(print), number=steps, repeat=5)
        stops.close()
    best_us, worst_us = (round(pick(runs_s) / steps * 1e6, 2) for pick in (min, max))
    return {"best_step_us": best_us, "worst_step_us": worst_us}

"""Gates that are missing or faulty, to see what such a job does to its neighbours."""

import os
import time
from typing import Literal

from hocket.gate import Gate
from hocket.gate.channel import CHANNEL_VARIABLE

Kind = Literal["normal", "none", "heedless"]


class _HeedlessGate(Gate):
    """It reports its loops and takes plans, but never waits."""

    def _hold(self) -> bool:
        return True


class _WrongClock:
    monotonic, sleep = staticmethod(time.monotonic), staticmethod(time.sleep)

    def __init__(self, error_ms: float) -> None:
        self._error_s = error_ms / 1000

    def time(self) -> float:
        return time.time() + self._error_s


def make_gate(kind: Kind, clock_error_ms: float, overlaps: bool) -> Gate:
    if kind == "none":  # a gate with no channel is only a stopwatch, for the job's own records
        os.environ.pop(CHANNEL_VARIABLE, None)
    make = _HeedlessGate if kind == "heedless" else Gate
    return make(_WrongClock(clock_error_ms) if clock_error_ms else time, overlaps=overlaps)

"""A task's folder for its taps, and whether it may have died of one."""

import os
import re
from contextlib import suppress
from pathlib import Path
from typing import TypedDict

# torchrun, deepspeed and bash. The first two exit with a code of their own.
_WORKER_CRASHED = re.compile(
    rb"\(SIG(SEGV|BUS|ILL|FPE|ABRT)\) received by PID|exits with return code = -(4|6|7|8|11)\b"
    rb"|: line \d+: +\d+ (Segmentation fault|Bus error|Illegal instruction|Aborted)"
)


class TapOrders(TypedDict):
    folder: str  # in which each tapped process makes its file
    libraries: list[str]  # as in `model.tap.Tap`
    holds: bool


def make_tap_folder(tap: TapOrders | None, owner: tuple[int, int] | None) -> None:
    """Without it the job runs untapped."""
    with suppress(OSError):
        if tap:
            Path(tap["folder"]).mkdir(0o700)
            if owner:
                os.chown(tap["folder"], *owner)


def tells_of_a_crash(output: bytes) -> bool:
    """Whether a launcher says that one of its workers has died of a signal."""
    return bool(_WORKER_CRASHED.search(output))

"""One rank's run of a trial's job. It does for the taps what a shim would."""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

from hocket.gate.finder import find_marker, joined
from hocket.gate.tap_file import FOLDER_VARIABLE, WINDOWS, Order, TapReader, Transfer
from hocket.gate.tap_paths import without_taps
from hocket.gate.tap_writer import now_us

STEPS_VARIABLE, STEPS = "HOCKET_TRIAL_STEPS", 50
LONGEST_RUN_S = 90.0
_LOOK_EVERY_S, _SHOWN_LETTERS = 0.1, 2000


class Grid(NamedTuple):
    key: int
    quiet_us: int
    period_us: int

    def order(self) -> Order:
        """A marker that is over a tenth of the period late waits for the next turn."""
        period_us = self.period_us
        first_us = now_us() // period_us * period_us
        turns_us = range(first_us, first_us + WINDOWS * period_us, period_us)
        windows = tuple((turn_us + period_us // 10, turn_us + period_us) for turn_us in turns_us)
        return Order(self.key, self.quiet_us, windows)


class Run(NamedTuple):
    fault: str  # why it did not end well
    step_ms: float  # the median
    brisk_ms: float  # the first quartile, which other load moves less
    mean_ms: float
    weights: str
    library: str  # empty if no tap was loaded
    marker: Sequence[int]  # its key, silence and loop, if one was found
    holds: int


def run(command: Sequence[str], is_tapped: bool, grid: Grid | None = None) -> Run:
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir=os.environ[FOLDER_VARIABLE]))
        output = stack.enter_context(tempfile.TemporaryFile())
        variables = (
            os.environ | {FOLDER_VARIABLE: folder} if is_tapped else without_taps(os.environ)
        )
        variables[STEPS_VARIABLE] = str(STEPS)
        job = subprocess.Popen(command, env=variables, stdout=output, start_new_session=True)
        give_up_s = time.monotonic() + LONGEST_RUN_S
        taps: dict[Path, TapReader] = {}
        transfers: list[Transfer] = []
        while job.returncode is None and time.monotonic() < give_up_s:
            with suppress(subprocess.TimeoutExpired):
                job.wait(_LOOK_EVERY_S)
            for path in {*Path(folder).iterdir()} - taps.keys():
                with suppress(OSError, ValueError):
                    taps[path] = stack.enter_context(TapReader(path, os.getuid()))
            for tap in taps.values():
                transfers += tap.new_transfers()
                tap.give(grid.order() if grid else Order())
        fault = _fault(job.poll())
        if job.returncode is None:
            os.killpg(job.pid, signal.SIGKILL)
            job.wait()
        output.seek(0)
        text = output.read().decode(errors="replace")
        library = next((tap.library for tap in taps.values()), "")
    if fault:  # NCCL complains there
        print(text[-_SHOWN_LETTERS:], file=sys.stderr, flush=True)
    steps_ms = [float(ms) for ms in re.findall(r"^step \d+ ms ([0-9.]+)$", text, re.MULTILINE)]
    steps_ms = sorted(steps_ms[len(steps_ms) // 4 :]) or [0.0]  # once it is warm
    weights = " ".join(re.findall(r"^weights (\S+)", text, re.MULTILINE))
    marker = find_marker(joined(transfers))
    return Run(
        fault,
        median(steps_ms),
        steps_ms[len(steps_ms) // 4],
        fmean(steps_ms),
        weights,
        library,
        (marker.key, marker.quiet_us, marker.loop_us) if marker else (),
        sum(each.held_us > 0 for each in transfers),
    )


def _fault(code: int | None) -> str:
    if code is None:
        return f"did not end within {LONGEST_RUN_S:g} s"
    if code < 0:
        return f"died of signal {-code}"
    return f"exited with {code}" if code else ""

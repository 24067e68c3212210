"""What a task does while its gate stands still. It may have gone on to another program."""

import re
import time
from collections.abc import Callable, Collection
from typing import Literal

from hocket.agent.telemetry import processes
from hocket.agent.telemetry.open_files import Reading, open_files

COMPUTING_CORES = 0.2  # far more than a script that polls

_GATE_FILE = re.compile(r".*/\.?hocket-[0-9a-f]+( \(deleted\))?")  # see `tags.channel_path`

Doing = Literal["holds the gate", "computes", "rests"]


class StillGate(Reading[Doing]):
    def __init__(self, token: int, pids: Callable[[], Collection[int]]) -> None:
        super().__init__(lambda: self._doing(pids()), "holds the gate")
        self.token = token
        self._used: tuple[float, float] | None = None  # processor time, and by when

    def _doing(self, pids: Collection[int]) -> Doing:
        """A gate's mapping keeps its file open."""
        names = (name for pid in pids for name in open_files(pid))
        if not pids or any(map(_GATE_FILE.fullmatch, names)):
            return "holds the gate"
        now = cpu_s, now_s = processes.count(pids, 0.0, None).cpu_s, time.monotonic()
        (old_cpu_s, then_s), self._used = self._used or now, now
        return "computes" if cpu_s - old_cpu_s > COMPUTING_CORES * (now_s - then_s) else "rests"

"""Notices that a batch script has lost `srun` from its PATH, and so lacks a step.

Slurm's is in /usr/bin, so scripts that set their PATH anew count on it. Only bash can be given ours
again. Any other shell prints that it found none, after the script's path, which is this task's own.
"""

import re
from pathlib import Path

from hocket.agent.shim.batch_folder import SCRIPT_FILE, BatchOrders

NO_SRUN = "its script set the PATH anew, and so found no srun (keep $PATH in the new one)"

_AFTER_THE_PATH = rb"[\w :[\]]{1,24} (srun: (command )?not found|not found: srun\n)"
_OVERLAP_BYTES = 256  # a shell may write one complaint in several parts


class MissingSrun:
    def __init__(self, batch: BatchOrders | None) -> None:
        self._complaint = None
        if batch and batch["script"]:
            script = bytes(Path(batch["folder"], SCRIPT_FILE))
            self._complaint = re.compile(re.escape(script) + _AFTER_THE_PATH)
        self._last = b""
        self._was_said = False

    def hear(self, output: bytes) -> None:
        if self._complaint:
            text = self._last + output
            self._last = text[-_OVERLAP_BYTES:]
            self._was_said |= bool(self._complaint.search(text))

    def has_cost_a_step(self) -> bool:
        return self._was_said

"""Notices that a batch script has lost `srun` from its PATH, and so lacks a step.

Slurm's is in /usr/bin, so scripts that set their PATH anew count on it. Only bash can be given ours
again. Any other shell, or a program such as `timeout`, just prints that it found none.
"""

import re
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.batch_folder import SCRIPT_FILE, STEPS_FILE, BatchOrders

NO_SRUN = "its script set the PATH anew, and so found no srun (keep $PATH in the new one)"

_AS_A_COMMAND = re.compile(
    r"""^([^#\n]*([;&|]|\(["']?|\b(then|else|do) ))?[ \t]*+"""
    r"((time|timeout|nice|env|nohup|stdbuf|xargs) [^;&|\n]{0,80})?\bsrun\s",
    re.MULTILINE,
)
_AFTER_ITS_NAME = re.compile(
    rb"srun(?<![\w./-]srun)(: ([Cc]ommand )?not found|('|\xe2\x80\x99)?: No such file or directory)"
)
_OF_ZSH = b"command not found: srun\n"
_OVERLAP_BYTES = 256  # a shell may write one complaint in several parts


class MissingSrun:
    def __init__(self, batch: BatchOrders | None) -> None:
        self._folder = Path(batch["folder"]) if batch else Path()
        self._is_used = bool(batch and _AS_A_COMMAND.search(batch["script"]))
        script = re.escape(bytes(self._folder / SCRIPT_FILE))
        self._of_its_shell = re.compile(
            rb"%b[\w :[\]]{1,24}(srun: (command )?not found|not found: srun\n)" % script
        )
        self._last = b""
        self._was_said = self._was_said_by_its_shell = False

    def hear(self, output: bytes) -> None:
        if not self._is_used:
            return
        text = self._last + output
        self._last = text[-_OVERLAP_BYTES:]
        if _AFTER_ITS_NAME.search(text) or _OF_ZSH in text:
            self._was_said = True
            self._was_said_by_its_shell |= bool(self._of_its_shell.search(text))

    def has_cost_a_step(self) -> bool:
        """A complaint without this task's path may be from an old log, if any step has run."""
        with suppress(OSError):
            if self._was_said and not (self._folder / STEPS_FILE).lstat().st_size:
                return True
        return self._was_said_by_its_shell

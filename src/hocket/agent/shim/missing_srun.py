"""Notices that a batch script has lost `srun` from its PATH, and so lacks a step.

Slurm's is in /usr/bin, so scripts that set their PATH anew count on it. Only bash can be given ours
again. Any other program prints that it found none, but so may an old log that the job shows. So a
complaint fails the job only if it has the script's path, which is this task's own, or if the script
both sets its PATH anew and has that very program start srun. Another file may set the PATH too, so
it also fails if the script runs that program, and the job has had no step. Any other is a warning.
"""

import re
from functools import cached_property
from pathlib import Path

from hocket.agent.shim.batch_folder import SCRIPT_FILE, BatchOrders, has_had_a_step
from hocket.model.script_cues import SETS_PATH_ANEW

NO_SRUN = "its PATH was set anew, and so it found no srun (keep $PATH in the new one)"
MAYBE_NO_SRUN = "its output says that srun was not found; if a step is missing, check its PATH"

_AFTER_THE_PATH = rb"[\w :[\]]{1,24} (srun: (command )?not found|not found: srun\n)"
_OF_ANY_PROGRAM = re.compile(  # as from coreutils, xargs or a shell
    rb"(?m)^(?:\S*/)?([\w.-]{1,64}): [\w :]{0,40}\W{0,3}srun\W{0,3}: "
    rb"(?:No such file|(?:command )?not found)"
)
_END_OF_COMMAND = re.compile(r"[;:|&]")
_UP_TO_ITS_LAST_SRUN = re.compile(r".*\b(?=srun )")
_WORD = re.compile(r"(?<![\w.-])[\w.-]++(?= )")
_BETWEEN_COMMANDS = re.compile(r"[\n;|&(]")
_BEFORE_A_PROGRAM = {"if", "then", "else", "do", "exec", "source", ".", "sh", "bash", "dash"}
_OVERLAP_BYTES = 256  # a shell may write one complaint in several parts


class MissingSrun:
    def __init__(self, batch: BatchOrders | None) -> None:
        self._complaint, self._script = None, batch["script"] if batch else ""
        if batch and batch["script"]:
            script = bytes(Path(batch["folder"], SCRIPT_FILE))
            self._complaint = re.compile(re.escape(script) + _AFTER_THE_PATH)
        self._batch, self._last = batch, b""
        self._was_said = self._was_said_by_its_own = False
        self.is_suspected = False

    def hear(self, output: bytes) -> None:
        if self._complaint:
            text = self._last + output
            self._last = text[-_OVERLAP_BYTES:]
            if b"srun" in text:
                programs = set(_OF_ANY_PROGRAM.findall(text))
                self.is_suspected |= bool(programs)
                self._was_said |= any(it.decode() in self._starters for it in programs)
                self._was_said |= bool(self._complaint.search(text))
                self._was_said_by_its_own |= any(it.decode() in self._programs for it in programs)

    def has_cost_a_step(self) -> bool:
        has_lost_all = self._was_said_by_its_own and self._batch and not has_had_a_step(self._batch)
        return self._was_said or bool(has_lost_all)

    @cached_property
    def _programs(self) -> set[str]:
        """The scripts that it runs, and if it names srun itself, the other programs too."""
        code = "\n".join(line.partition("#")[0] for line in self._script.split("\n"))
        commands = (it.split() for it in _BETWEEN_COMMANDS.split(code))
        words = (next((it for it in each if it not in _BEFORE_A_PROGRAM), "") for each in commands)
        names = {it.strip("'\"").rpartition("/")[2] for it in words}
        return {it for it in names if it.endswith(".sh") or "srun" in code}

    @cached_property
    def _starters(self) -> set[str]:
        """The words that stand before an srun in one command, if the script sets its PATH anew."""
        found = set[str]()
        for line in self._script.split("\n") if SETS_PATH_ANEW.search(self._script) else ():
            code_letters = len(line.partition("#")[0])  # before any comment, from this command on
            for command in _END_OF_COMMAND.split(line):
                if before := _UP_TO_ITS_LAST_SRUN.match(command):
                    found.update(_WORD.findall(before[0][: max(0, code_letters)]))
                code_letters -= len(command) + 1
        return found

"""The one record of what an attempt's trainers have done on this server, for `after_save`.

What lies on the server's disk before any trainer has begun may be half of a checkpoint that the
script was fetching. So a trainer needs proof. A signal handler is none, since many a copier has
one. The job must state it, by the library or by name, or a program must show a sign of training.

A sign is only a guess: a script may check its GPUs with PyTorch, and then fetch. So it is in doubt
once the script has gone on, unless the program ran for `SURE_TRAINER_S`. That is all the work which
a wrong doubt can cost.
"""

import os
import re
import time
from typing import Literal

from hocket.agent.shim.family import Member, trees
from hocket.agent.shim.process_tree import Process
from hocket.agent.shim.survey import Survey
from hocket.agent.shim.trainers import Trainers
from hocket.agent.timeouts import SURE_TRAINER_S

SavesState = Literal[
    "none began",
    "under way",  # or its trainer has died in it
    "failed",  # its trainer went on, or was killed or left with an error after its warning
    "whole",
]

_MONITORS = re.compile(r"tensorboard(\.main)?|nvitop|gpustat|dcgmi")  # which show the same signs


class Saves:
    def __init__(self, trainers: Trainers, is_stoppable: bool) -> None:
        self._trainers, self._is_stoppable = trainers, is_stoppable
        self._is_sure = self._has_failed = self._has_gone_on = False
        self._guesses: list[Process] = []  # the latest that were seen
        self._seen_s = 0.0  # when that was
        self.is_watching = False  # one of them still ran at the last look
        self.began_s = 0.0  # when the first trainer that was seen had started

    @property
    def state(self) -> SavesState:
        said = self._trainers.last_saves()
        if "open" in said:
            return "under way"
        if self._has_failed or "failed" in said:
            return "failed"
        return "whole" if self._is_sure or self._guesses or said else "none began"

    @property
    def in_doubt_since_s(self) -> float:
        """What was written after this time may be a fetch. 0 if there is no such doubt."""
        is_in_doubt = self._has_gone_on and not (self._is_sure or self._trainers.last_saves())
        return self._seen_s if is_in_doubt else 0.0

    def look_again(self) -> None:
        """Far more often than a survey, since a trainer saves just before it leaves."""
        now_s = time.monotonic()
        self.is_watching = not self._is_sure and any(it.is_alive() for it in self._guesses)
        if self.is_watching:
            self._seen_s = now_s

    def find_trainers(self, survey: Survey, name: str) -> list[Member]:
        """Notes and returns them. A stoppable job's must be ready to save."""
        now_s, programs = time.monotonic(), [it for it in survey.members if it.role == "unknown"]
        able = dict.fromkeys(survey.trainers + programs * (not self._is_stoppable))
        stated = {
            it
            for it in able
            if survey.is_stated(it) or it.name == name or survey.is_the_command(it)
        }
        found = [it for it in able if it in stated or (not survey.is_named and _shows_a_sign(it))]
        if found:
            oldest_s = max(_age_s(it.process) for it in found)
            self._is_sure |= bool(stated) or oldest_s > SURE_TRAINER_S
            self._guesses, self._seen_s = [it.process for it in found], now_s
            self.began_s, self._has_gone_on = self.began_s or now_s - oldest_s, False
        elif self._guesses and not any(it.is_alive() for it in self._guesses):
            self._has_gone_on |= any(map(survey.is_started, _at_work(survey)))
        return found

    def note_warned(self, survey: Survey, have_left_well: bool, with_0: list[Member]) -> None:
        """Of the trainers that got the signal. One that leaves with 0 has answered it.

        So does many a monitor, so one in the background counts only if it was all the job's work.
        """
        self._has_failed |= not have_left_well
        are_all = {*_at_work(survey)} <= {*trees(with_0)}
        self._is_sure |= any(are_all or not it.process.is_background for it in with_0)


def _at_work(survey: Survey) -> list[Member]:
    return [it for it in survey.members if it.role in ("unknown", "tool")]


def _shows_a_sign(program: Member) -> bool:
    if _MONITORS.fullmatch(program.name):
        return False
    is_a_rank = any(it.role == "launcher" for it in program.above())
    return is_a_rank or program.process.has_accelerator_open() or program.process.has_a_framework()


def _age_s(process: Process) -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME) - process.started / os.sysconf("SC_CLK_TCK")

"""The one record of what an attempt's trainers have done on this server, for `after_save`.

What lies on the server's disk before any trainer has begun may be half of a checkpoint that the
script was fetching. So a trainer needs proof. A signal handler is none, since many a copier has
one. The job must state it, by the library or by name, or a program must show a sign of training.
"""

from typing import Literal

from hocket.agent.shim.family import Member
from hocket.agent.shim.survey import Survey
from hocket.agent.shim.trainers import Trainers

SavesState = Literal[
    "none began",
    "under way",  # or its trainer has died in it
    "failed",  # its trainer went on, or was killed or left with an error after its warning
    "whole",
]


class Saves:
    def __init__(self, trainers: Trainers, is_stoppable: bool) -> None:
        self._trainers, self._is_stoppable = trainers, is_stoppable
        self._has_begun = self._has_failed = False

    @property
    def state(self) -> SavesState:
        said = self._trainers.last_saves()
        if "open" in said:
            return "under way"
        if self._has_failed or "failed" in said:
            return "failed"
        return "whole" if self._has_begun or said else "none began"

    def find_trainers(self, survey: Survey, name: str) -> list[Member]:
        """Notes and returns them. A stoppable job's must be ready to save."""
        programs = [it for it in survey.members if it.role == "unknown"]
        found = [
            it
            for it in dict.fromkeys(survey.trainers + programs * (not self._is_stoppable))
            if survey.is_stated(it) or it.name == name or _shows_a_sign(it, survey)
        ]
        self._has_begun |= bool(found)
        return found

    def note_warned(self, have_left_well: bool, has_answered: bool) -> None:
        """Of the trainers that got the signal. One that leaves with 0 has answered it."""
        self._has_failed |= not have_left_well
        self._has_begun |= has_answered


def _shows_a_sign(program: Member, survey: Survey) -> bool:
    is_a_rank = any(it.role == "launcher" for it in program.above())
    if is_a_rank or survey.is_the_command(program):
        return True
    return program.process.has_accelerator_open() or program.process.has_a_framework()

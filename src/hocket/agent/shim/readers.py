"""Gives the end of a job's output to the programs that read it, and lets none of them go on.

A known filter simply runs. Another reader may have a next command, as in `train | (cat; publish)`.
So it runs only while what it reads is held, and so cannot end. Once it has read all, a shell is
frozen for good. A program may still have some in a buffer, so it gets the end of its input, but
can open and start nothing more.
"""

import fcntl
import os
import termios
from collections.abc import Iterable
from contextlib import suppress

from hocket.agent.shim.errands import forbid_opening
from hocket.agent.shim.family import Member, family_of, processes, trees
from hocket.agent.shim.freezer import Freezer
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.outcome import LostOutput
from hocket.agent.shim.survey import Survey
from hocket.agent.shim.waiting import Waiting
from hocket.agent.timeouts import ENDING_POLL_S, FILTERS_S, OUTPUT_FLUSH_S


class Readers:
    def __init__(self, orders: Orders, survey: Survey, freezer: Freezer, waiting: Waiting) -> None:
        self._orders, self._survey, self._freezer, self._waiting = orders, survey, freezer, waiting
        running = [it for it in survey.members if it in survey.running]
        self.filters = {it for it in running if it.role in ("filter", "terminal")}
        self.kept = self.filters | {it for it in running if it.role == "mount"}
        self.loss = LostOutput()
        self._unknown: list[Member] = []

    def thaw(self, readers: list[Member]) -> None:
        self._unknown = readers
        self.kept.update(trees(readers))
        self._freezer.thaw(processes(trees(readers)))

    def retire(self, writers: Iterable[Member] = ()) -> None:
        """All but the readers of these."""
        needed = self._survey.readers(writers) if self._unknown else []
        if not (due := [it for it in self._unknown if it not in needed]):
            return
        self.await_rest([*due, *self.filters])
        self._unknown = [it for it in self._unknown if it in needed]
        self.kept.difference_update(set(trees(due)) - self.filters - set(trees(self._unknown)))
        self._freezer.freeze(processes(it for it in trees(due) if it not in self.kept))
        for program in (it for it in due if it.role != "shell"):
            if forbid_opening(self._orders, program.pid, "0:0", OUTPUT_FLUSH_S):
                self.filters.add(program)
                self.kept.add(program)
                self._freezer.thaw([program.process])

    def await_rest(self, readers: list[Member]) -> None:
        """Until they have read all, and sleep."""

        def is_at_rest() -> bool:
            are_asleep = all(it.process.state in "St" for it in family_of(it.pid for it in readers))
            return are_asleep and not any(map(_has_input, readers))

        def stays_so() -> bool:
            return is_at_rest() and not self._waiting.until(
                lambda: not is_at_rest(), 4 * ENDING_POLL_S
            )

        if not self._waiting.until(stays_so, min(OUTPUT_FLUSH_S, self._waiting.left_s / 2)):
            for reader in filter(_has_input, set(readers) - self.filters):
                self.loss = LostOutput(lost_output=f"{reader.name} had not read all of its input")

    def await_filters(self) -> None:
        """For as long as any is at work. One that is idle may never end, as `tail -f` does not."""
        waiting, filters = self._waiting, self.filters
        if any(map(Member.is_alive, filters)):
            waiting.leave_at_least(FILTERS_S)
        while before := {it: now.busy_ticks for it in filters if (now := it.process.now())}:
            waiting.until(lambda: not any(map(Member.is_alive, filters)), OUTPUT_FLUSH_S)
            if not (busy := [it for it in before if _is_at_work(it, before[it])]):
                return
            if waiting.left_s < FILTERS_S:
                why = f"{busy[0].name} was killed before it had written its last output"
                if not waiting.until(lambda: not any(map(Member.is_alive, busy))):
                    self.loss = LostOutput(lost_output=why)
                return


def _has_input(reader: Member) -> bool:
    for end in (it for it in reader.pipe_ends if it.number == 0):
        if (pipe := end.open(os.O_RDONLY)) is not None:
            with suppress(OSError), os.fdopen(pipe, "rb") as file:
                return any(fcntl.ioctl(file, termios.FIONREAD, bytes(4)))
    return False


def _is_at_work(member: Member, busy_ticks: int) -> bool:
    now = member.process.now()
    return bool(now and not now.is_ending and (now.state != "S" or now.busy_ticks > busy_ticks))

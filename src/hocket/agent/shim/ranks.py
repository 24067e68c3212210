"""Keeps a launcher from killing ranks that still save, and sees how each of them exits.

A launcher must run while its ranks save, since they may need it. But it takes any exit other than 0
for a crash: it kills the other ranks, and exits with a code of its own. So it is paused from the
first such exit until the last rank has left. It may collect a rank before the shim has looked, as
mpirun always does, and before Linux 6.15 that rank's code is then unknown.
"""

import os
import select
import signal
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress

from hocket.agent.shim.family import Member
from hocket.agent.shim.step import in_thread
from hocket.site import linux


class Ranks:
    def __init__(
        self, launcher: Member, ranks: list[Member], is_due: Callable[[int], bool]
    ) -> None:
        """Make it before they are signalled. `is_due` says which codes are no sign of a crash."""
        self.launcher, self.members = launcher, ranks
        self.codes: list[int | None] = []
        self.have_left = threading.Event()
        self._is_due = is_due
        self._stack, self._left = ExitStack(), dict[int, Member]()
        self._stack.callback(self.have_left.set)
        for rank in ranks:
            with suppress(OSError):
                self._stack.callback(os.close, handle := linux.pidfd_open(rank.pid))
                self._left[handle] = rank
        if not in_thread(self._watch):
            self._stack.close()

    def have_restarted(self) -> bool:
        """Whether the launcher has new ranks in their place."""
        known, children = (
            {it.pid for it in self.launcher.children},
            self.launcher.process.children(),
        )
        return not any(map(Member.is_alive, self.members)) and any(
            it.pid not in known and it.arguments() == self.members[-1].words for it in children
        )

    def _watch(self) -> None:
        with self._stack as stack:
            poll, left, was_late = select.poll(), self._left, False
            for handle in left:
                poll.register(handle, select.POLLIN)
            while left:
                for handle, _ in poll.poll():
                    poll.unregister(handle)
                    zombie = left.pop(handle).process.now()
                    code = zombie.exit_code() if zombie else linux.pidfd_exit_code(handle)
                    # Once the launcher has seen such an exit, the signal may be its own.
                    is_doubtful = was_late and code and code < 0 and self._is_due(code)
                    self.codes.append(None if is_doubtful else code)
                    was_late |= bool(code and not zombie)
                    if code and left and self._is_due(code):
                        self.launcher.process.send(signal.SIGSTOP)
                        stack.callback(self.launcher.process.send, signal.SIGCONT)


def ranks_among(members: list[Member], is_due: Callable[[int], bool]) -> list[Ranks]:
    launchers = {it.parent: None for it in members if it.parent and it.parent.role == "launcher"}
    return [Ranks(each, [it for it in members if it.parent == each], is_due) for each in launchers]

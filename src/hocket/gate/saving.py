"""Tells every process of a job, at the same step, that it is time to save a checkpoint and exit.

    time_to_save = SaveSignal(any_of=lambda flag: comm.allreduce(flag, MPI.LOR))
    for step in range(load_checkpoint(), steps):
        train_one_step()
        if time_to_save():
            save_checkpoint(step + 1)
            raise SystemExit

Prefer `hocket.gate.stops`, with which a save that fails loses nothing.

Hocket's signal reaches a job's servers at slightly different times, so the processes first agree.
One may thus have saved before its own server has heard of the end. Were it to exit then, its script
would go on as if training were complete. So each server's first process waits at its exit for its
own signal.
"""

import atexit
import os
import time
from collections.abc import Callable

from hocket.gate.printing import say
from hocket.gate.shim_socket import connect
from hocket.gate.warning_signal import SIGNAL_VARIABLE, WarningSignal, in_main_thread

LONGEST_WAIT_S = 600.0  # the signal may have been a person's, who sent it to one process alone

AnyOf = Callable[[bool], object]  # a collective: every process gets the logical or of all flags


def collective(any_of: AnyOf | None) -> AnyOf:
    """A job of one process needs none."""
    if any_of is None and int(os.environ.get("WORLD_SIZE", 1)) > 1:
        raise ValueError("a job of several processes needs `any_of`, so that they can agree")
    return any_of or bool


class SaveSignal:
    def __init__(self, any_of: AnyOf | None = None) -> None:
        """Catches the job's signal, or outside Hocket SIGTERM. Make it in the main thread."""
        self._any_of = collective(any_of)
        self._has_agreed = self._is_closed = False
        self._signal = WarningSignal()
        self._register()
        if SIGNAL_VARIABLE in os.environ and os.environ.get("LOCAL_RANK", "0") == "0":
            atexit.register(self._await_own_signal)

    def __call__(self) -> bool:
        """Whether to save now. Every process must call this at the same steps."""
        if self._pid != os.getpid() and not self._is_closed and in_main_thread():
            self._register()  # this fork trains, and so needs the handler after all
        self._has_agreed = bool(self._any_of(self._signal.has_come))
        return self._has_agreed

    def close(self) -> None:
        """Removes the handler when training is over, so that Hocket declines further stops."""
        self._is_closed = True
        if self._shim:
            self._shim.close()
        self._signal.release()

    def _register(self) -> None:
        self._signal.catch()
        self._pid, self._shim = os.getpid(), connect()
        if self._shim:
            self._shim.send("handler")

    def _await_own_signal(self) -> None:
        own = self._signal
        if own.has_come or not self._has_agreed or not own.is_caught:
            return
        say(f"waiting for this server's own {own.number.name}")
        deadline_s = time.monotonic() + LONGEST_WAIT_S
        while not own.has_come and time.monotonic() < deadline_s:
            time.sleep(0.05)

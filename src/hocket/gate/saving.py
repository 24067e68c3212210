"""Tells every process of a job, at the same step, that it is time to save a checkpoint and exit.

    time_to_save = SaveSignal(any_of=lambda flag: comm.allreduce(flag, MPI.LOR))
    for step in range(load_checkpoint(), steps):
        train_one_step()
        if time_to_save():
            save_checkpoint(step + 1)
            break

Hocket's signal reaches a job's servers at slightly different times. A process that acted on its
own signal would leave while the others wait for it in the next step, so they first agree.
`hocket.gate.pytorch_saving` has the form for PyTorch.

So a process may have saved before its own server has heard of the stop. Were it to leave then, its
script would go on as if training were complete. So each server's first process waits at its exit
for its own signal. That costs nothing, since the job's slots are held until that server is heard.
"""

import atexit
import os
import signal
import sys
import threading
import time
from collections.abc import Callable

SIGNAL_VARIABLE = "HOCKET_SIGNAL"
LONGEST_WAIT_S = 600.0  # the signal may have been a person's, who sent it to one process alone


class SaveSignal:
    def __init__(self, any_of: Callable[[bool], object] | None = None) -> None:
        """Catches the job's signal, or outside Hocket SIGTERM. Make it in the main thread.

        `any_of` is a collective, which gives every process the logical or of all their flags.
        A job of one process needs none.
        """
        if any_of is None and int(os.environ.get("WORLD_SIZE", 1)) > 1:
            raise ValueError("a job of several processes needs `any_of`, so that they can agree")
        self._any_of = any_of or bool
        self._caught = self._has_agreed = self._is_dropped = False
        self._signal = signal.Signals[os.environ.get(SIGNAL_VARIABLE, "SIGTERM")]
        self._earlier_handler = signal.signal(self._signal, self._catch)
        if SIGNAL_VARIABLE in os.environ and os.environ.get("LOCAL_RANK", "0") == "0":
            atexit.register(self._await_own_signal)

    def __call__(self) -> bool:
        """Whether to save now. Every process must call this at the same steps."""
        if self._is_dropped and threading.current_thread() is threading.main_thread():
            self._is_dropped = False  # this fork trains, and so needs the handler after all
            signal.signal(self._signal, self._catch)
        self._has_agreed = bool(self._any_of(self._caught))
        return self._has_agreed

    def close(self) -> None:
        """Removes the handler when training is over. Hocket signals only a process that has one."""
        self._is_dropped = False
        signal.signal(self._signal, signal.SIG_DFL)

    def _await_own_signal(self) -> None:
        if self._caught or not self._has_agreed or signal.getsignal(self._signal) != self._catch:
            return
        print(f"hocket: waiting for this server's own {self._signal.name}", file=sys.stderr)
        deadline_s = time.monotonic() + LONGEST_WAIT_S
        while not self._caught and time.monotonic() < deadline_s:
            time.sleep(0.05)

    def _catch(self, *_: object) -> None:
        self._caught = True


# multiprocessing ends its workers with SIGTERM, so a fork must not inherit the handler for that.
# The signal is blocked until the child has got rid of it, or one that came early would be lost.
_forking = threading.local()


def _before_fork() -> None:
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _after_fork() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _in_child() -> None:
    while isinstance(owner := getattr(signal.getsignal(signal.SIGTERM), "__self__", 0), SaveSignal):
        signal.signal(signal.SIGTERM, owner._earlier_handler or signal.SIG_DFL)
        owner._is_dropped = True
    _after_fork()


os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_in_child)

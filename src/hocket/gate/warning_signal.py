"""Catches the job's warning signal, in this process but not in the workers that it forks."""

import os
import signal
import threading

SIGNAL_VARIABLE = "HOCKET_SIGNAL"


class WarningSignal:
    def __init__(self, number: signal.Signals | None = None) -> None:
        """By default it is the job's, and outside Hocket SIGTERM."""
        self.number = number or signal.Signals[os.environ.get(SIGNAL_VARIABLE, "SIGTERM")]
        self.has_come = False
        self._earlier_handler = signal.getsignal(self.number)

    @property
    def is_caught(self) -> bool:
        return signal.getsignal(self.number) == self._note

    def catch(self) -> None:
        """Only the main thread may call this."""
        signal.signal(self.number, self._note)

    def release(self) -> None:
        signal.signal(self.number, signal.SIG_DFL)

    def _note(self, *_: object) -> None:
        each: object = self
        while isinstance(each, WarningSignal):  # whose handler this one has replaced
            each.has_come = True
            each = getattr(each._earlier_handler, "__self__", None)


def in_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


# multiprocessing ends its workers with SIGTERM, so a fork must not inherit the handler for that.
# The signal is blocked until the child has got rid of it, or one that came early would be lost.
_forking = threading.local()


def _before_fork() -> None:
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _after_fork() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _in_child() -> None:
    term = signal.SIGTERM
    while isinstance(owner := getattr(signal.getsignal(term), "__self__", None), WarningSignal):
        signal.signal(term, owner._earlier_handler or signal.SIG_DFL)
    _after_fork()


os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_in_child)

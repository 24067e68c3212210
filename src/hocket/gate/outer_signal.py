"""In a job, takes SIGTERM for a request to save. Standard library only.

Hocket sends none to a trainer that uses `Stops`. But an outer scheduler or a shutdown signals every
process at once, and the trainer must live until its shim, which has had the signal too, asks it.
If no shim does, the signal came from somebody else, and the process ends after its save.
"""

import os
import select
import signal
import sys
import threading
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, Literal

from hocket.gate.shim_socket import SOCKET_VARIABLE
from hocket.gate.warning_signal import WarningSignal

TO_HEED_S = 60.0  # for the loop to see the signal; it may be over
TO_BE_ASKED_S = 5.0  # after the save
_POLL_S = 0.05
_WORKER = "torch.utils.data._utils.worker"
_LEAVE = signal.SIGRTMIN + 5

Stage = Literal["unseen", "saving", "saved"]  # the second also while its shim is asking


class OuterSignal(WarningSignal):
    def __init__(self, stage: Callable[[], Stage], leave: Callable[[], object]) -> None:
        """`stage` is a method. Its owner may be dropped, and the signal is then fatal again."""
        super().__init__(signal.SIGTERM)
        self._stage, self._leave = weakref.WeakMethod(stage), leave

    def catch(self) -> None:
        """Unless the script has its own way with it."""
        handler = signal.getsignal(self.number)
        if handler == signal.SIG_DFL or isinstance(getattr(handler, "__self__", None), OuterSignal):
            self._earlier_handler = signal.SIG_DFL
            super().catch()

    def _note(self, *_: object) -> None:
        if not (stage := self._stage()):
            self.release()
            signal.raise_signal(self.number)
        elif not self.has_come:
            self.has_come = True
            _outlive_readers(0.0)
            threading.Thread(target=self._see_to_the_end, args=[stage], daemon=True).start()

    def _see_to_the_end(self, present_stage: Callable[[], Stage]) -> None:
        stage, since_s = "unseen", time.monotonic()
        limits_s = {"unseen": TO_HEED_S, "saved": TO_BE_ASKED_S}
        while stage == "saving" or time.monotonic() < since_s + limits_s[stage]:
            _outlive_readers(_POLL_S)
            if (now := present_stage()) != stage:
                stage, since_s = now, time.monotonic()
        self._leave()


def _outlive_readers(wait_s: float) -> None:
    """A `tee` dies of the same signal, and the next `print` would raise before the save."""
    streams = select.poll()
    for stream in 1, 2:
        streams.register(stream, 0)  # only errors are told
    for stream, _ in streams.poll(1000 * wait_s):
        with suppress(OSError), Path(os.devnull).open("w") as nowhere:
            if nowhere.fileno() != stream:
                os.dup2(nowhere.fileno(), stream)
        time.sleep(wait_s / 2)  # should that have failed


def _start(process: Any) -> None:
    """Stands in for `BaseProcess.start`, since PyTorch raises as soon as a loader's worker dies.

    So a worker takes SIGTERM with a handler that does nothing, which unlike a mask is not passed on
    to the programs that it starts. Its parent ends it by another signal.
    """
    handler, target = signal.getsignal(signal.SIGTERM), getattr(process, "_target", None)
    may_catch = handler == signal.SIG_DFL and os.environ.get(SOCKET_VARIABLE)  # later, in a job
    catches = isinstance(getattr(handler, "__self__", None), OuterSignal)
    if (catches or may_catch) and getattr(target, "__module__", None) == _WORKER:
        process._target = partial(_work, process._target)
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [_LEAVE])  # for threads that imports start
        try:
            _usual_start(process)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        process._popen.terminate = partial(process._popen._send_signal, _LEAVE)
    else:
        _usual_start(process)


def _work(loop: Callable[..., object], *arguments: object, **more: object) -> None:
    signal.signal(signal.SIGTERM, _stay)
    signal.pthread_sigmask(signal.SIG_BLOCK, [_LEAVE])
    threading.Thread(target=_leave_when_told, daemon=True).start()
    handling = vars(sys.modules["torch.utils.data._utils.signal_handling"])
    usual = handling["_set_worker_signal_handlers"]
    handling["_set_worker_signal_handlers"] = lambda: (
        usual(),
        signal.signal(signal.SIGTERM, _stay),
    )
    loop(*arguments, **more)


def _in_child() -> None:
    if signal.getsignal(signal.SIGTERM) is _stay:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


def _stay(*unused: object) -> None:
    pass


def _leave_when_told() -> None:
    signal.sigwait([_LEAVE])
    os._exit(0)


_usual_start = BaseProcess.start
BaseProcess.start = _start  # type: ignore[method-assign,assignment]
os.register_at_fork(after_in_child=_in_child)

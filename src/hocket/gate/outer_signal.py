"""In a job, takes SIGTERM for a request to save. Standard library only.

Hocket sends none to a trainer that uses `Stops`. But an outer scheduler or a shutdown signals every
process at once, and the trainer must live until its shim, which has had the signal too, asks it.
If no shim does, the signal came from somebody else, and the process ends after its save.
"""

import os
import signal
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable
from functools import partial
from typing import Literal

from hocket.gate.warning_signal import WarningSignal

TO_HEED_S = 60.0  # for the loop to see the signal; it may be over
TO_BE_ASKED_S = 5.0  # after the save
_POLL_S = 0.05
_LOADER, _FORKER = "torch.utils.data.dataloader", "multiprocessing.popen_fork"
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
            threading.Thread(target=self._see_to_the_end, args=[stage], daemon=True).start()

    def _see_to_the_end(self, present_stage: Callable[[], Stage]) -> None:
        stage, since_s = "unseen", time.monotonic()
        limits_s = {"unseen": TO_HEED_S, "saved": TO_BE_ASKED_S}
        while stage == "saving" or time.monotonic() < since_s + limits_s[stage]:
            time.sleep(_POLL_S)
            if (now := present_stage()) != stage:
                stage, since_s = now, time.monotonic()
        self._leave()


# PyTorch raises in the trainer as soon as a loader's worker dies. So a worker takes SIGTERM with a
# handler that does nothing, which unlike a mask is not passed on to the programs that it starts.
# Its parent ends it by another signal.
_forking = threading.local()


def _before_fork() -> None:
    owner = getattr(signal.getsignal(signal.SIGTERM), "__self__", None)
    stack = traceback.walk_stack(sys._getframe()) if isinstance(owner, OuterSignal) else ()
    frames = {it.f_globals.get("__name__"): it for it, _ in stack}
    _forking.is_a_worker = {_LOADER, _FORKER} <= frames.keys()
    if _forking.is_a_worker:
        child = frames[_FORKER].f_locals["self"]
        child.terminate = partial(child._send_signal, _LEAVE)


def _in_child() -> None:
    if signal.getsignal(signal.SIGTERM) is _stay:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    if not _forking.is_a_worker:
        return
    signal.pthread_sigmask(signal.SIG_BLOCK, [_LEAVE])
    threading.Thread(target=_leave_when_told, daemon=True).start()
    handling = vars(sys.modules["torch.utils.data._utils.signal_handling"])
    usual = handling["_set_worker_signal_handlers"]
    handling["_set_worker_signal_handlers"] = lambda: (
        usual(),
        signal.signal(signal.SIGTERM, _stay),
    )


def _stay(*unused: object) -> None:
    pass


def _leave_when_told() -> None:
    signal.sigwait([_LEAVE])
    os._exit(0)


os.register_at_fork(before=_before_fork, after_in_child=_in_child)

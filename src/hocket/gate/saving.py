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
"""

import os
import signal
from collections.abc import Callable

SIGNAL_VARIABLE = "HOCKET_SIGNAL"


class SaveSignal:
    def __init__(self, any_of: Callable[[bool], object] | None = None) -> None:
        """Catches the job's signal, or outside Hocket SIGTERM. Make it in the main thread.

        `any_of` is a collective, which gives every process the logical or of all their flags.
        A job of one process needs none.
        """
        if any_of is None and int(os.environ.get("WORLD_SIZE", 1)) > 1:
            raise ValueError("a job of several processes needs `any_of`, so that they can agree")
        self._any_of = any_of or bool
        self._caught = False
        self._signal = signal.Signals[os.environ.get(SIGNAL_VARIABLE, "SIGTERM")]
        signal.signal(self._signal, self._catch)

    def __call__(self) -> bool:
        """Every process must call this at the same steps."""
        return bool(self._any_of(self._caught))

    def close(self) -> None:
        """For when training is over. Hocket signals only a process that has a handler."""
        signal.signal(self._signal, signal.SIG_DFL)

    def _catch(self, *_: object) -> None:
        self._caught = True

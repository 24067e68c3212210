"""Saving on Hocket's signal for Lightning: `Trainer(callbacks=[SaveOnSignal(path)])`.

It replaces Lightning's handler of SIGTERM. That one runs a collective at whatever moment the signal
comes, which deadlocks a job of several processes.
"""

from os import PathLike
from typing import Any

from hocket.gate.lightning import callback_classes
from hocket.gate.pytorch_saving import save_signal


class SaveOnSignal(*callback_classes()):  # type: ignore[misc]
    def __init__(self, path: str | PathLike[str]) -> None:
        self._path = path

    def on_train_start(self, trainer: Any, pl_module: object) -> None:
        self._time_to_save, self._step = save_signal(), trainer.global_step

    def on_train_batch_end(self, trainer: Any, *_: object) -> None:
        """Only after the optimizer's step, since a checkpoint holds no accumulated gradients."""
        stepped, self._step = trainer.global_step != self._step, trainer.global_step
        if stepped and self._time_to_save():
            trainer.save_checkpoint(self._path)
            raise SystemExit

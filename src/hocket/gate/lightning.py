"""Turns for Lightning: `Trainer(callbacks=[TakeTurns()])`."""

from contextlib import suppress
from importlib import import_module
from typing import Any

from hocket.gate.pytorch import take_turns


def callback_classes() -> list[type]:
    """Lightning is published under two names, and a Trainer accepts only its own callbacks."""
    classes = []
    for package in "lightning.pytorch", "pytorch_lightning":
        with suppress(ImportError):
            classes.append(import_module(package).Callback)
    return classes


class TakeTurns(*callback_classes()):  # type: ignore[misc]
    def on_train_start(self, trainer: Any, pl_module: object) -> None:
        take_turns(trainer.strategy.model)

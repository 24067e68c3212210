"""Turns for the Hugging Face Trainer: `Trainer(..., callbacks=[TakeTurns()])`."""

import inspect
import traceback

from transformers import Trainer, TrainerCallback

from hocket.gate.pytorch import take_turns


class TakeTurns(TrainerCallback):  # type: ignore[misc]
    def on_train_begin(self, *unused: object, model: object = None, **more: object) -> None:
        """Finds the DDP wrapper through the calling Trainer, since a callback gets the bare
        model.
        """
        frames = traceback.walk_stack(inspect.currentframe())
        callers = (frame.f_locals.get("self") for frame, _ in frames)
        take_turns(
            next((each.model_wrapped for each in callers if isinstance(each, Trainer)), model)
        )

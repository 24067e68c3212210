"""What the recipes in the manual take from their reader: a model and its data.

The model writes down the samples that it is trained on. At each moment that is named in the file
`moments`, its last process says so and waits until it is asked to save.
"""

import gc
import logging
import os
import select
import signal
from pathlib import Path
from typing import Any

import torch
from torch import nn

from hocket.gate import shim_socket

RANK, RANKS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
EPOCHS, SAMPLES, BATCH = 3, 8 * RANKS, 2
SEEN = Path(f"seen-{RANK}")
LOG = logging.getLogger("toy")


class Model(nn.Module):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.layers = nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 1))

    def forward(self, inputs: Any, labels: Any) -> dict[str, Any]:
        LOG.warning("%s %s", self.training, labels.tolist())
        return {"loss": (self.layers(inputs).squeeze(1) - labels / SAMPLES).square().mean()}


class Recorder(logging.Handler):
    """The test's part is kept out of the model, where the callbacks would object to its sockets."""

    def emit(self, record: Any) -> None:
        is_training, labels = record.args
        if _is_taken_back():
            return
        if is_training:
            with SEEN.open("a") as seen:
                print(labels, file=seen)
        steps = len(SEEN.read_text().splitlines()) if SEEN.exists() else 0
        if not is_training:
            Path(f"validated-{steps}").touch()
        _reach(f"{'step' if is_training else 'validation'}-{steps}")


def lightning_model() -> Model:
    import lightning

    class Module(Model, lightning.LightningModule):  # type: ignore[misc]
        def training_step(self, batch: Any) -> Any:
            return self(**batch)

        def validation_step(self, batch: Any) -> None:
            self(**batch)

        def configure_optimizers(self) -> Any:
            optimizer = torch.optim.Adam(self.parameters())
            return [optimizer], [torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)]

    return Module()


def validate(model: Model) -> None:
    loss = model.eval()(**torch.utils.data.default_collate(validation_set))["loss"]
    torch.distributed.all_reduce(loss.detach())
    model.train()


def finish(model: Model) -> None:
    torch.save(model.state_dict(), f"weights-{RANK}")
    while "end" in Path("moments").read_text().split():
        if signal.SIGTERM in os.read(_signals, 1):
            break


def _reach(moment: str) -> None:
    is_wanted = RANK == RANKS - 1 and moment in Path("moments").read_text().split()
    if is_wanted and not Path(moment).exists():
        for each in shim_socket._open:  # the shim's greeting is no ask
            while not each.save_limit_s:
                select.select([each._socket], [], []), each.receive()
        Path(moment).touch()
        trainers = [it._socket for it in shim_socket._open]
        while select.select([_signals, *trainers], [], [])[0] == [_signals]:
            if signal.SIGTERM in os.read(_signals, 1):
                break


def _is_taken_back() -> bool:
    """The two callbacks take a step past their checkpoint, which the next attempt repeats."""
    return any(type(it).__name__ == "Stopper" and it._is_saved for it in gc.get_objects())


LOG.addHandler(Recorder())
_signals, _wakeup = os.pipe()
os.set_blocking(_wakeup, False)
signal.set_wakeup_fd(_wakeup)  # from the start, so that it never waits for a signal that has come
_inputs = torch.randn(SAMPLES, 4, generator=torch.Generator().manual_seed(0))
train_set = [{"inputs": row, "labels": number} for number, row in enumerate(_inputs)]
validation_set = train_set[: BATCH * RANKS]

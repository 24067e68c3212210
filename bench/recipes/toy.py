"""What a recipe takes from its reader. Each step writes down its weights and its samples."""

import logging
import os
from pathlib import Path
from select import select
from typing import Any

import torch
from torch import nn

RANK, RANKS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
EPOCHS, SAMPLES, STEP_S = 12, 16 * RANKS, 0.1
STEPS = logging.getLogger("steps")


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.layers = nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 1))

    def forward(self, inputs: Any, labels: Any) -> dict[str, Any]:
        if self.training:
            STEPS.warning("%s %s %s", os.environ["HOCKET_ATTEMPT"], size(self), labels.tolist())
        if Path("slowly").exists():
            select([], [], [], STEP_S)  # a clock's name would excuse a replay that differs
        return {"loss": (self.layers(inputs).squeeze(1) - labels / SAMPLES).square().mean()}


def lightning_model() -> Model:
    import lightning

    class Module(Model, lightning.LightningModule):
        def training_step(self, batch: Any) -> Any:
            return self(**batch)

        def validation_step(self, batch: Any) -> None:
            self(**batch)

        def configure_optimizers(self) -> Any:
            optimizer = torch.optim.Adam(self.parameters())
            return [optimizer], [torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.9)]

    return Module()


def validate(model: Model) -> None:
    loss = model.eval()(**torch.utils.data.default_collate(validation_set))["loss"]
    torch.distributed.all_reduce(loss.detach())
    model.train()


def size(model: Model) -> float:
    return sum(it.detach().double().abs().sum().item() for it in model.parameters())


def finish(model: Model) -> None:
    if Path("slowly").exists():
        select([], [], [], 10 * STEP_S)
    Path(f"weights-{RANK}").write_text(str([it.tolist() for it in model.parameters()]))


STEPS.propagate = False
STEPS.addHandler(logging.FileHandler(f"steps-{RANK}"))
Path(f"process-{RANK}").write_text(str(os.getpid()))
_inputs = torch.randn(SAMPLES, 4, generator=torch.Generator().manual_seed(0))
train_set = [{"inputs": row, "labels": number} for number, row in enumerate(_inputs)]
validation_set = train_set[: 2 * RANKS]

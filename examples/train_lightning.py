"""Fits a small network with Lightning, on processors. The one line for Hocket is `TakeTurns()`.

hocket submit --accelerators 16 -- python examples/train_lightning.py
hocket submit --accelerators 16 --process-per server -- python examples/train_lightning.py
"""

import os
import sys

import lightning
import torch
from torch import nn
from torch.utils.data import DataLoader

from hocket.gate.lightning import TakeTurns


class Sines(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.layers = nn.Sequential(nn.Linear(16, 256), nn.GELU(), nn.Linear(256, 16))

    def training_step(self, batch: torch.Tensor, index: int) -> torch.Tensor:
        if index == 20:
            weights, ranks = self.layers[0].weight.sum(), self.trainer.world_size
            sys.stdout.write(f"rank {self.global_rank} of {ranks} has weights {weights:.6f}\n")
        return nn.functional.mse_loss(self.layers(batch), batch.sin())

    def configure_optimizers(self) -> torch.optim.Optimizer:
        return torch.optim.Adam(self.parameters())


if __name__ == "__main__":
    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy="ddp",
        num_nodes=int(os.environ.get("GROUP_WORLD_SIZE", 1)),
        devices=len(os.environ.get("HOCKET_SLOTS", "0").split(",")),  # on GPUs, leave this out
        max_epochs=int(sys.argv[1]) if sys.argv[1:] else 1,
        accumulate_grad_batches=2,
        barebones=True,
        callbacks=[TakeTurns()],
    )
    trainer.fit(Sines(), DataLoader(torch.randn(32_768, 16), batch_size=32))

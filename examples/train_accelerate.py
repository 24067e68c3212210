"""Fits a small network with Accelerate. The one line for Hocket is `take_turns`.

hocket submit --accelerators 16 -- accelerate launch examples/train_accelerate.py
hocket submit --accelerators 16 -- accelerate launch --cpu examples/train_accelerate.py  # in a lab
"""

import sys

import torch
from accelerate import Accelerator
from torch import nn

from hocket.gate.pytorch import take_turns

if __name__ == "__main__":
    accelerator = Accelerator(gradient_accumulation_steps=2)
    model = nn.Sequential(nn.Linear(16, 256), nn.GELU(), nn.Linear(256, 16))
    model, optimizer = accelerator.prepare(model, torch.optim.Adam(model.parameters()))

    take_turns(model)

    for step in range(int(sys.argv[1]) if sys.argv[1:] else 100):
        with accelerator.accumulate(model):
            batch = torch.randn(32, 16, device=accelerator.device)
            accelerator.backward(nn.functional.mse_loss(model(batch), batch.sin()))
            optimizer.step()
            optimizer.zero_grad()
        if step == 20:
            rank, weights = accelerator.process_index, next(model.parameters()).sum()
            sys.stdout.write(
                f"rank {rank} of {accelerator.num_processes} has weights {weights:.6f}\n"
            )
    accelerator.end_training()

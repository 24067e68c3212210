"""A training that may be stopped at one size and resumed at another.

    hocket submit --accelerators 8-32 --resizable --stoppable --checkpoint last.pt \\
        -- python examples/train_any_size.py

Each step has the same global batch at any size, which the processes share out. So a step means the
same place in the data and in the schedule, and the weights differ only by rounding.
"""

import argparse
import os
import time
from pathlib import Path

import torch
from torch import distributed, nn

from hocket.gate.pytorch import take_turns
from hocket.gate.pytorch_saving import pytorch_stops

GLOBAL_BATCH = 96
STEPS_AN_EPOCH = 50
CHECKPOINT = Path("last.pt")


def own_samples(step: int) -> torch.Tensor:
    epoch, at = divmod(step, STEPS_AN_EPOCH)
    shuffling = torch.Generator().manual_seed(epoch)
    order = torch.randperm(GLOBAL_BATCH * STEPS_AN_EPOCH, generator=shuffling)
    return order.view(-1, GLOBAL_BATCH)[at, distributed.get_rank() :: distributed.get_world_size()]


def train(steps: int, pause_s: float) -> None:
    torch.manual_seed(0)
    inputs = torch.randn(GLOBAL_BATCH * STEPS_AN_EPOCH, 16)
    model = nn.Sequential(nn.Linear(16, 64), nn.Tanh(), nn.Linear(64, 16))
    ddp = take_turns(nn.parallel.DistributedDataParallel(model))
    optimizer, step = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9), 0
    is_first, processes = distributed.get_rank() == 0, distributed.get_world_size()

    def save() -> None:
        if is_first:
            with (draft := CHECKPOINT.with_suffix(".new")).open("wb") as file:
                torch.save((step, model.state_dict(), optimizer.state_dict()), file)
                file.flush()
                os.fsync(file)
            draft.replace(CHECKPOINT)

    if CHECKPOINT.exists():
        step, weights, moments = torch.load(CHECKPOINT)
        model.load_state_dict(weights)
        optimizer.load_state_dict(moments)
    stops = pytorch_stops()
    while step < steps:
        batch = inputs[own_samples(step)]
        loss = (ddp(batch) - batch.sin()).square().sum() * processes / GLOBAL_BATCH
        loss.backward()  # DDP divides by the number of processes
        optimizer.step()
        optimizer.zero_grad()
        step += 1
        if is_first:
            print(f"step {step} on {processes} processes")
        time.sleep(pause_s)
        stops.save_if_asked(save)
    save()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--pause", type=float, default=0.1, help="seconds, after each step")
    options = parser.parse_args()
    distributed.init_process_group("gloo")
    train(options.steps, options.pause)
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()

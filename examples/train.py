"""Trains a small language model to guess the next letter of Python's own documentation.

    python examples/train.py                                      # by itself
    torchrun --nproc-per-node 2 examples/train.py                 # under torchrun
    hocket submit --accelerators 16 -- python examples/train.py   # under Hocket

It runs on processors alone, and downloads nothing. The one line for Hocket is `take_turns`. With
`--checkpoint FILE` it also saves when Hocket asks, so it can be submitted as `--stoppable`.
"""

import argparse
import os
import time
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from pydoc_data.topics import topics

import torch
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

from hocket.gate.pytorch import take_turns
from hocket.gate.pytorch_saving import pytorch_stops

LETTERS = 128
CONTEXT = 16
EMBEDDING = 16


def build_model(width: int) -> nn.Module:
    return nn.Sequential(
        nn.Embedding(LETTERS, EMBEDDING),
        nn.Flatten(),
        nn.Linear(CONTEXT * EMBEDDING, width),
        nn.ReLU(),
        nn.Linear(width, width),
        nn.ReLU(),
        nn.Linear(width, LETTERS),
    )


def save(file: Path, step: int, model: nn.Module, optimizer: torch.optim.Optimizer) -> None:
    """By way of a draft, so that a kill leaves the last checkpoint whole."""
    if distributed.get_rank() == 0:
        torch.save((step, model.state_dict(), optimizer.state_dict()), draft := f"{file}.new")
        Path(draft).replace(file)
        print(f"saved at step {step}")


def load(file: Path, model: nn.Module, optimizer: torch.optim.Optimizer) -> int:
    step, weights, moments = torch.load(file)
    model.load_state_dict(weights)
    optimizer.load_state_dict(moments)
    return int(step)


def train(steps: int, batch: int, accumulate: int, width: int, checkpoint: Path | None) -> None:
    text = torch.tensor(list("".join(topics.values()).encode("ascii", "replace")))
    windows = text.unfold(0, CONTEXT + 1, 1)
    torch.manual_seed(distributed.get_rank())

    model = take_turns(DistributedDataParallel(build_model(width)))

    optimizer = torch.optim.Adam(model.parameters(), lr=2e-3)
    done = load(checkpoint, model, optimizer) if checkpoint and checkpoint.exists() else 0
    stops = pytorch_stops() if checkpoint else None
    for step in range(done + 1, steps + 1):
        began_s = time.perf_counter()
        torch.manual_seed(step * distributed.get_world_size() + distributed.get_rank())
        for part in range(1, accumulate + 1):
            with nullcontext() if part == accumulate else model.no_sync():
                sample = windows[torch.randint(len(windows), (batch,))]
                loss = nn.functional.cross_entropy(model(sample[:, :-1]), sample[:, -1])
                (loss / accumulate).backward()
        optimizer.step()
        optimizer.zero_grad()
        if distributed.get_rank() == 0:
            step_ms = (time.perf_counter() - began_s) * 1000
            print(f"step {step} loss {loss.item():.6f} ms {step_ms:.1f}")
        if checkpoint and stops:
            stops.save_if_asked(partial(save, checkpoint, step, model, optimizer))
    if checkpoint and done < steps:
        save(checkpoint, steps, model, optimizer)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--batch", type=int, default=512, help="samples in each backward pass")
    parser.add_argument("--accumulate", type=int, default=8, help="backward passes in each step")
    parser.add_argument("--width", type=int, default=576, help="of the hidden layers")
    parser.add_argument("--checkpoint", type=Path, help="save here when asked, and resume")
    options = parser.parse_args()
    if "RANK" in os.environ:
        distributed.init_process_group("gloo")
    else:
        distributed.init_process_group("gloo", store=distributed.HashStore(), rank=0, world_size=1)
    train(options.steps, options.batch, options.accumulate, options.width, options.checkpoint)
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()

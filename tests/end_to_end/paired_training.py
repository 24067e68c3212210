"""Two models on four servers, whose replicas are two ranks apart. No planner would guess that."""

import time
from pathlib import Path

import torch
from torch import distributed, nn

from hocket.gate.pytorch import take_turns
from hocket.gate.pytorch_saving import pytorch_stops

distributed.init_process_group("gloo")
rank, groups = distributed.get_rank(), [distributed.new_group([at, at + 2]) for at in (0, 1)]
model, file, step = nn.Linear(1024, 1024), Path(f"run/{rank}.pt"), 0
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
if file.exists():
    step, weights = torch.load(file)
    model.load_state_dict(weights)
ddp = take_turns(nn.parallel.DistributedDataParallel(model, process_group=groups[rank % 2]))
stops = pytorch_stops()


def save():
    file.parent.mkdir(exist_ok=True)
    torch.save((step, model.state_dict()), file)


while True:
    began_s = time.monotonic()
    time.sleep(0.3)
    ddp(torch.randn(4, 1024)).square().mean().backward()
    optimizer.step()
    optimizer.zero_grad()
    step += 1
    print(f"step {step} on 4 processes took {time.monotonic() - began_s:.2f} s")
    stops.save_if_asked(save)

"""The trial's usual job: PyTorch's DDP, and an all-to-all. It knows nothing of Hocket."""

import hashlib
import os
import sys
import time

import torch
from torch import distributed, nn

COMPUTE_S, LAYERS = 0.15, 8


def main(backend: str, steps: int) -> None:
    on_gpu = backend == "nccl"
    device = torch.device("cuda", int(os.environ["LOCAL_RANK"])) if on_gpu else torch.device("cpu")
    if on_gpu:
        torch.cuda.set_device(device)
    torch.set_num_threads(1)  # on a busy machine, threads that wait for each other take seconds
    distributed.init_process_group(backend)
    torch.manual_seed(0)
    width = 512 if on_gpu else 64
    layers = nn.Sequential(*(nn.Linear(width, width, bias=False) for _ in range(LAYERS))).to(device)
    model = nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=8 * width**2 / 2**20)
    optimizer = torch.optim.SGD(layers.parameters(), lr=0.1)
    torch.manual_seed(distributed.get_rank())
    batch = torch.randn(4 * distributed.get_world_size(), width).to(device)
    for step in range(steps):
        began_s = time.perf_counter()
        time.sleep(COMPUTE_S)  # which varies far less than 1%, as real work would not
        model(batch).square().mean().backward()
        distributed.all_to_all_single(swapped := torch.empty_like(batch), batch)
        batch = swapped.roll(1, 0)
        optimizer.step()
        optimizer.zero_grad()
        if on_gpu:
            torch.cuda.synchronize()
        print(f"step {step} ms {1000 * (time.perf_counter() - began_s):.3f}")
    weights = repr([each.tolist() for each in layers.parameters()])
    print("weights", hashlib.sha256(weights.encode()).hexdigest(), flush=True)
    distributed.barrier()
    distributed.destroy_process_group()


if __name__ == "__main__":
    main(sys.argv[1], int(os.environ["HOCKET_TRIAL_STEPS"]))

"""A trial's job for a real GPU, whose steps are replays of a CUDA graph. It never waits for one."""

import hashlib
import os
from itertools import pairwise

import torch
from torch import distributed

COMPUTE_CYCLES = 200_000_000  # about 0.1 s


def main() -> None:
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
    distributed.init_process_group("nccl")
    torch.manual_seed(distributed.get_rank())
    weights, noise = torch.ones(4, 250_000, device="cuda"), torch.rand(250_000, device="cuda")

    def step() -> None:
        torch.cuda._sleep(COMPUTE_CYCLES)
        for bucket in (gradients := weights * noise):
            distributed.all_reduce(bucket)
        weights.sub_(0.01 * gradients)

    torch.cuda.synchronize()
    with torch.cuda.stream(torch.cuda.Stream()):
        for _ in range(3):
            step()
    torch.cuda.synchronize()
    with torch.cuda.graph(graph := torch.cuda.CUDAGraph(), capture_error_mode="thread_local"):
        step()
    steps = range(int(os.environ["HOCKET_TRIAL_STEPS"]))
    for end in (ends := [torch.cuda.Event(enable_timing=True) for _ in steps]):
        graph.replay()
        end.record()
    torch.cuda.synchronize()
    for number, (before, end) in enumerate(pairwise(ends)):
        print(f"step {number} ms {before.elapsed_time(end):.3f}")
    print("weights", hashlib.sha256(weights.cpu().numpy()).hexdigest(), flush=True)
    distributed.barrier()
    os._exit(0)  # a communicator cannot be destroyed while a graph has it


if __name__ == "__main__":
    main()

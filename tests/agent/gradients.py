"""Run as every rank of a job: trains two copies of a model, one taking turns, and compares them."""

import copy
import sys
import time
from pathlib import Path

import torch
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

from hocket.gate.pytorch import take_turns


def compare(steps: int, lag_s: float, **options: bool) -> None:
    layers = nn.Sequential(*(nn.Linear(64, 64) for _ in range(4)))
    plain, timed = (
        DistributedDataParallel(copy.deepcopy(layers), bucket_cap_mb=0.01, **options)
        for _ in range(2)
    )
    take_turns(timed)
    for _ in range(steps):
        first, second = torch.randn(2, 8, 64)
        for model in plain, timed:
            if model is timed and distributed.get_rank() == 1:
                time.sleep(lag_s)
            model.zero_grad()
            with model.no_sync():
                model(first).square().sum().backward()
            model(second).square().sum().backward()
        for expected, got in zip(plain.parameters(), timed.parameters(), strict=True):
            assert got.grad.any() and torch.equal(expected.grad, got.grad)
    assert timed._get_ddp_logging_data()["num_buckets_reduced"] > 1


if __name__ == "__main__":
    distributed.init_process_group("gloo")
    torch.manual_seed(distributed.get_rank())
    lag_s = float(sys.argv[2])  # of one rank behind the others
    compare(3, lag_s, find_unused_parameters=True)
    compare(int(sys.argv[1]), lag_s)
    while not Path(sys.argv[3]).exists():  # a job on one server is seldom reported
        time.sleep(0.05)
    distributed.destroy_process_group()

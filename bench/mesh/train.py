"""A real PyTorch job over gloo, whose layers also wait as they would for an accelerator.

Its collectives, gradients and optimizer are real. Waiting in place of large matrix products lets
one machine run dozens of ranks at a steady pace. The first rank prints each step's time.
"""

import argparse
import os
import random
import time
from collections.abc import Callable

import torch
from torch import distributed, nn
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.pipelining import PipelineStage, Schedule1F1B
from torch.nn.parallel import DistributedDataParallel

from hocket.gate.pytorch import report_traffic, take_turns

JITTER = 0.02
MICROBATCHES = 4
ROWS = 16  # of a batch

Step = Callable[[torch.Tensor], None]


class Layer(nn.Linear):  # type: ignore[misc]
    def __init__(self, width: int, compute_s: float, backward_share: float) -> None:
        super().__init__(width, width, bias=False)
        self._backward_s = compute_s * backward_share
        self._forward_s = compute_s - self._backward_s

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        time.sleep(self._forward_s * pace)
        y = super().forward(x)
        if y.requires_grad:
            y.register_hook(lambda _: time.sleep(self._backward_s * pace))
        return y


def replicated(net: nn.Sequential) -> Step:
    """Each layer is a bucket. Gloo sends those over a pair's connections in turn, all at once."""
    layer_mib = net[0].weight.nbytes / 2**20
    model = take_turns(DistributedDataParallel(net, bucket_cap_mb=layer_mib))
    return lambda batch: model(batch).square().mean().backward()


def sharded(net: nn.Sequential, mesh: DeviceMesh) -> Step:
    for module in (*net, net):
        fully_shard(module, mesh=mesh)
    take_turns(net)
    return lambda batch: net(batch).square().mean().backward()


def pipelined(net: nn.Sequential, mesh: DeviceMesh) -> Step:
    """It has no gate. Each stage's replicas average their gradients after the last microbatch."""
    report_traffic()
    stages, replicas = mesh["light"], mesh["heavy"]
    place = stages.get_local_rank(), stages.size(), torch.device("cpu")
    stage = PipelineStage(net, *place, group=stages.get_group())
    schedule = Schedule1F1B(stage, MICROBATCHES, loss_fn=nn.functional.mse_loss)

    def step(batch: torch.Tensor) -> None:
        schedule.step(*[batch] * stage.is_first, target=batch)
        for weight in net.parameters():
            distributed.all_reduce(weight.grad, distributed.ReduceOp.AVG, replicas.get_group())

    return step


def make_mesh(heavy: int, strided: bool) -> DeviceMesh:
    """The heavy groups shard the weights, or are the replicas of a pipeline's stage."""
    if not strided:
        return init_device_mesh("cpu", (ranks // heavy, heavy), mesh_dim_names=("light", "heavy"))
    grid = torch.arange(ranks).view(heavy, -1).T.contiguous()
    return DeviceMesh("cpu", grid, mesh_dim_names=("light", "heavy"))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=("ddp", "hsdp", "pipeline"))
    parser.add_argument("--heavy", type=int, default=2, help="ranks in each of the heavy groups")
    parser.add_argument("--strided", action="store_true", help="those are not adjacent ranks")
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--width", type=int, default=192)
    parser.add_argument("--compute-ms", type=float, default=400, help="of one rank, in a step")
    parser.add_argument("--backward-share", type=float, default=2 / 3, help="of that")
    parser.add_argument("--steps", type=int, default=10**9)
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


if __name__ == "__main__":
    options = parse_options()
    distributed.init_process_group("gloo")
    ranks, pace, draws = distributed.get_world_size(), 1.0, random.Random(options.seed)
    passes = options.layers * (MICROBATCHES if options.kind == "pipeline" else 1)
    shape = options.width, options.compute_ms / 1000 / passes, options.backward_share
    net = nn.Sequential(*(Layer(*shape) for _ in range(options.layers)))
    if options.kind == "ddp":
        step = replicated(net)
    else:
        lay_out = sharded if options.kind == "hsdp" else pipelined
        step = lay_out(net, make_mesh(options.heavy, options.strided))
    optimizer = torch.optim.SGD(net.parameters(), lr=1e-3)
    for number in range(options.steps):
        began_s, pace = time.perf_counter(), draws.gauss(1, JITTER)
        step(torch.randn(ROWS, options.width))
        optimizer.step()
        optimizer.zero_grad()
        if distributed.get_rank() == 0:
            print(f"step {number} ms {(time.perf_counter() - began_s) * 1000:.1f}")
    distributed.barrier()
    os._exit(0)  # gloo's threads sometimes abort an orderly exit

"""A real PyTorch job over gloo, whose layers also wait as they would for an accelerator.

Its collectives, gradients and optimizer are real. Waiting in place of large matrix products lets
one machine run dozens of ranks at a steady pace. The first rank prints each step's time.
With `--unmodified` it imports nothing of Hocket.
"""

import argparse
import hashlib
import os
import random
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from typing import Any

import torch
from torch import distributed, nn
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.pipelining import PipelineStage, Schedule1F1B
from torch.nn.parallel import DistributedDataParallel

JITTER = 0.02
MICROBATCHES = 4
ROWS = 16  # of a batch
BUCKETS, LOG_EVERY, EVALUATE_EVERY = 4, 10, 50  # of the loop like Megatron's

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


def take_turns(model: nn.Module) -> nn.Module:
    if options.unmodified:
        return model
    from hocket.gate import pytorch

    return pytorch.take_turns(model)


def own_gate() -> Callable[[], AbstractContextManager[Any]]:
    """For a loop that `take_turns` does not know. It reports its traffic, with a gate or none."""
    if options.unmodified:
        return nullcontext
    from hocket.gate import Gate, pytorch

    pytorch.report_traffic()
    return Gate(overlaps=True).burst if options.gate else nullcontext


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
    """Each stage's replicas average their gradients after the last microbatch."""
    burst = own_gate()
    stages, replicas = mesh["light"], mesh["heavy"]
    place = stages.get_local_rank(), stages.size(), torch.device("cpu")
    stage = PipelineStage(net, *place, group=stages.get_group())
    schedule = Schedule1F1B(stage, MICROBATCHES, loss_fn=nn.functional.mse_loss)

    def step(batch: torch.Tensor) -> None:
        schedule.step(*[batch] * stage.is_first, target=batch)
        with burst():
            for weight in net.parameters():
                distributed.all_reduce(weight.grad, distributed.ReduceOp.AVG, replicas.get_group())

    return step


def like_megatron(net: nn.Sequential) -> Step:
    """Its own flat buffer, accumulation, a gradient norm, a log, and an evaluation now and then."""
    burst = own_gate()

    def step(batch: torch.Tensor) -> None:
        for part in batch.chunk(MICROBATCHES):
            (loss := net(part).square().mean()).backward()
        flat = torch.cat([weight.grad.flatten() for weight in net.parameters()])
        with burst():
            for work in [distributed.all_reduce(it, async_op=True) for it in flat.chunk(BUCKETS)]:
                work.wait()
        distributed.all_reduce(norm := flat.norm())
        for weight, gradient in zip(net.parameters(), flat.chunk(len(net)), strict=True):
            weight.grad.copy_(gradient.view_as(weight) / (1 + norm))
        if number % LOG_EVERY == 0:
            distributed.all_reduce(loss.detach())
        for _ in range(3 if number % EVALUATE_EVERY == EVALUATE_EVERY - 1 else 0):
            distributed.all_reduce(net(batch).detach().sum())

    return step


def with_deepspeed(net: nn.Sequential) -> Step:
    """ZeRO's second stage. The engine has its own optimizer, and leaves no gradient for another."""
    import deepspeed

    deepspeed.ops.__compatible_ops__["deepspeed_shm_comm"] = False  # or it compiles C++
    zero = {"stage": 2, "reduce_bucket_size": 2 * options.width**2}
    config = {"train_micro_batch_size_per_gpu": ROWS, "zero_optimization": zero}
    adam = torch.optim.Adam(net.parameters())
    engine, *_ = deepspeed.initialize(
        model=net, optimizer=adam, config=config, dist_init_required=False
    )

    def step(batch: torch.Tensor) -> None:
        engine.backward(engine(batch).square().mean())
        engine.step()

    return step


def make_step(net: nn.Sequential) -> Step:
    if options.kind == "fsdp":
        return sharded(net, init_device_mesh("cpu", (ranks,)))
    if lay_out := {"hsdp": sharded, "pipeline": pipelined}.get(options.kind):
        return lay_out(net, make_mesh(options.heavy, options.strided))
    return {"ddp": replicated, "megatron": like_megatron, "deepspeed": with_deepspeed}[
        options.kind
    ](net)


def digest(net: nn.Sequential) -> str:
    """Of this rank's weights."""
    parts = (getattr(it, "_local_tensor", it).detach().numpy().tobytes() for it in net.parameters())
    return hashlib.sha256(b"".join(parts)).hexdigest()[:16]


def make_mesh(heavy: int, strided: bool) -> DeviceMesh:
    """The heavy groups shard the weights, or are the replicas of a pipeline's stage."""
    if not strided:
        return init_device_mesh("cpu", (ranks // heavy, heavy), mesh_dim_names=("light", "heavy"))
    grid = torch.arange(ranks).view(heavy, -1).T.contiguous()
    return DeviceMesh("cpu", grid, mesh_dim_names=("light", "heavy"))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "kind", choices=("ddp", "fsdp", "hsdp", "pipeline", "megatron", "deepspeed")
    )
    parser.add_argument("--unmodified", action="store_true")
    parser.add_argument("--gate", action="store_true", help="where `take_turns` does not fit")
    parser.add_argument("--digest-at", type=int, help="the step after which to print the weights'")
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
    passes = options.layers * (MICROBATCHES if options.kind in ("pipeline", "megatron") else 1)
    shape = options.width, options.compute_ms / 1000 / passes, options.backward_share
    torch.manual_seed(0)
    net = nn.Sequential(*(Layer(*shape) for _ in range(options.layers)))
    step = make_step(net)
    torch.manual_seed(distributed.get_rank())
    optimizer = torch.optim.SGD(net.parameters(), lr=1e-3)
    for number in range(options.steps):
        began_s, pace = time.perf_counter(), draws.gauss(1, JITTER)
        step(torch.randn(ROWS, options.width))
        optimizer.step()
        optimizer.zero_grad()
        if distributed.get_rank() == 0:
            print(f"step {number} ms {(time.perf_counter() - began_s) * 1000:.2f}")
            if number == options.digest_at:
                print("weights", digest(net))
    distributed.barrier()
    os._exit(0)  # gloo's threads sometimes abort an orderly exit

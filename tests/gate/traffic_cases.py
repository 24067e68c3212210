"""Run as every rank: for each case, prints what was reported and what the sockets really sent.

Both are the bytes from each server to each. Every case is also run before reporting starts, so that
its results can be compared. It uses an accelerator and NCCL if there is one.
"""

import json
import logging
import os
import socket
import struct
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import torch
from torch import distributed, nn
from torch.distributed import _functional_collectives as functional
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.pipelining import PipelineStage, Schedule1F1B
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn.parallel import DistributedDataParallel

from hocket.gate.channel import open_channel, unpack_sent
from hocket.gate.pytorch import report_traffic
from hocket.gate.sent_counter import SentCounter

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
distributed.init_process_group("nccl" if DEVICE == "cuda" else "gloo")
RANK, RANKS = distributed.get_rank(), distributed.get_world_size()
SERVERS = len(os.environ["HOCKET_SERVERS"].split(","))
PLACES = [0] * RANKS
distributed.all_gather_object(PLACES, int(os.environ["HOCKET_SERVER"]))
FLAT = init_device_mesh(DEVICE, (RANKS,))
GRID = init_device_mesh(DEVICE, (2, RANKS // 2), mesh_dim_names=("replicate", "shard"))
WIDTH = 384
BYTES_RECEIVED_AT = 128  # in `tcp_info`


def data(parts: int = 1) -> torch.Tensor:
    return torch.rand(parts * WIDTH, WIDTH, device=DEVICE)


def net() -> nn.Module:
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)).to(DEVICE)


def step(model: nn.Module) -> list[torch.Tensor]:
    model(data()).sum().backward()
    return [getattr(each.grad, "_local_tensor", each.grad) for each in model.parameters()]


def called(function: Callable[..., object], *arguments: object, **options: object) -> object:
    function(*arguments, **options)
    return arguments


def parts() -> list[torch.Tensor]:
    return [data() for _ in range(RANKS)]


def experts() -> object:
    """Everyone sends more to the later ranks."""
    sent, got = [100 * (rank + 1) for rank in range(RANKS)], [100 * (RANK + 1)] * RANKS
    tokens = torch.rand(sum(sent), WIDTH, device=DEVICE, requires_grad=True)
    routed = functional.all_to_all_single_autograd(tokens, got, sent, distributed.group.WORLD)
    routed.square().sum().backward()
    return tokens.grad


def pipeline() -> object:
    stage = PipelineStage(model := net(), RANK, RANKS, data().device)
    schedule = Schedule1F1B(stage, RANKS, loss_fn=nn.functional.mse_loss)
    schedule.step(*[data(RANKS)] * (RANK == 0), target=data(RANKS))
    return [each.grad for each in model.parameters()]


def compiled() -> object:
    def both(x: torch.Tensor) -> torch.Tensor:
        torch.compiler.disable(distributed.barrier)()
        return functional.all_reduce(x + 1, "sum", distributed.group.WORLD) * 2

    return torch.compile(both, backend="aot_eager")(data())


def inference() -> object:
    with torch.inference_mode():
        return called(distributed.all_reduce, data())


def asynchronous() -> object:
    work = distributed.all_reduce(data(), distributed.ReduceOp.MAX, async_op=True)
    return work.get_future().then(lambda done: done.value()[0] + 1).wait()


TENSOR_PLAN = {"0": ColwiseParallel(), "1": RowwiseParallel()}
CASES: dict[str, Callable[[], object]] = {
    "all_reduce": lambda: called(distributed.all_reduce, data()),
    "all_gather": lambda: called(distributed.all_gather, parts(), data()),
    "reduce_scatter": lambda: called(distributed.reduce_scatter, data(), parts()),
    "all_to_all": lambda: called(distributed.all_to_all_single, data(RANKS), data(RANKS)),
    "all_to_all_list": lambda: called(distributed.all_to_all, parts(), parts()),
    "broadcast": lambda: called(distributed.broadcast, data(), src=1),
    "reduce": lambda: called(distributed.reduce, data(), dst=1),
    "gather": lambda: called(distributed.gather, data(), parts() if RANK == 1 else None, dst=1),
    "scatter": lambda: called(distributed.scatter, data(), parts() if RANK == 1 else None, src=1),
    "ddp": lambda: step(DistributedDataParallel(net())),
    "hsdp": lambda: step(fully_shard(net(), mesh=GRID)),
    "tensor": lambda: step(parallelize_module(net(), FLAT, TENSOR_PLAN)),
    "experts": experts,
    "pipeline": pipeline,
    "compiled": compiled,
    "inference": inference,
    "asynchronous": asynchronous,
}


def received() -> dict[tuple[int, int], int]:
    """By the ports at this end and the other. A sender's count may lag behind a barrier."""
    counts = {}
    for file in filter(Path.is_socket, Path("/proc/self/fd").iterdir()):
        with suppress(OSError), socket.fromfd(int(file.name), socket.AF_INET, 1) as connection:
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
            ends = connection.getsockname()[1], connection.getpeername()[1]
            counts[ends] = struct.unpack_from("=Q", info, BYTES_RECEIVED_AT)[0]
    return counts


def matrices() -> torch.Tensor:
    """The bytes so far from each server to each: as reported, and as received."""
    if DEVICE == "cuda":
        torch.cuda.synchronize()
    distributed.barrier()
    channel = open_channel()
    assert channel and SentCounter.current
    SentCounter.current.write()
    sent = unpack_sent(channel[SentCounter.current._place])
    assert sent
    everyone: list[Any] = [None] * RANKS
    distributed.all_gather_object(everyone, (sent.by_node_rank, received()))
    owners = {ends: rank for rank, (_, counts) in enumerate(everyone) for ends in counts}
    both = torch.zeros(2, SERVERS, SERVERS, dtype=torch.float64)
    for rank, (reported, counts) in enumerate(everyone):
        for node_rank, size_bytes in reported.items():
            both[0, PLACES[rank], node_rank] += size_bytes
        for (near, far), size_bytes in counts.items():
            both[1, PLACES[owners.get((far, near), rank)], PLACES[rank]] += size_bytes
    both[1].fill_diagonal_(0)
    return both


def result(case: str) -> object:
    torch.manual_seed(RANK)
    return CASES[case]()


def main() -> None:
    logging.basicConfig(stream=sys.stdout)  # a warning then spoils the JSON
    expected = {case: result(case) for case in CASES}
    report_traffic()
    report_traffic()
    distributed.all_reduce(data())
    printed = {}
    for case in CASES:
        before = matrices()
        torch.testing.assert_close(result(case), expected[case], rtol=0, atol=0)
        printed[case] = (matrices() - before).flatten(1).tolist()
    if RANK == 0:
        print(json.dumps(printed), flush=True)
    distributed.barrier()
    os._exit(0)


if __name__ == "__main__":
    main()

"""Run as every rank: trains each case with and without turns, and prints what was seen, as JSON.

`calls` is what the gate saw, in order with what DDP or FSDP sent: "(" begins a burst, ")" ends it,
"s" is sending and "." ends a step. It uses an accelerator and NCCL if there is one.
"""

import gc
import json
import logging
import os
import re
import sys
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from typing import Any

import torch
from torch import distributed, nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

from hocket.gate import Gate, pytorch

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
WIDTH, LAYERS, STEPS = 64, 4, 3
DDP_TIMED_STEPS = 11  # which cannot be captured
UNUSED = {"find_unused_parameters": True, "skip_all_reduce_unused_params": True}
DDP_OPTIONS: dict[str, dict[str, Any]] = {
    "compiled": {"bucket_cap_mb": 1},
    "bucket_view": {"gradient_as_bucket_view": True},
    "static_graph": {"static_graph": True},
    "static_graph_two_dtypes": {"static_graph": True},
    "find_unused_accumulate": {"find_unused_parameters": True},
    "unused_first_layer": UNUSED,
    "unused_last_layer": UNUSED,
}
seen: dict[str, Any] = {}


class WatchedGate(Gate):
    def begin_burst(self) -> None:
        if seen["case"] == "broken_gate" and distributed.get_rank() == 0:
            raise OSError("a planted fault")
        super().begin_burst()
        note("(")

    def end_burst(self, sent_bytes: float = 0) -> None:
        note(")")
        super().end_burst(sent_bytes)


def note(call: str) -> None:
    """Collectives are counted by the process group, since the test must not wrap them."""
    sent = sum(group._get_sequence_number_for_group() for group in seen["groups"])
    seen["calls"] += "s" * (sent > seen["sent"]) + call
    seen["sent"] = sent


class Warnings(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        seen["warnings"].append(record.getMessage())


class Net(nn.Module):  # type: ignore[misc]
    def __init__(self, case: str) -> None:
        super().__init__()
        self.case = case
        self.first = nn.Linear(WIDTH, WIDTH) if case == "unused_first_layer" else None
        self.table = nn.Embedding(8, WIDTH, sparse=True) if case == "sparse" else None
        self.layers = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(LAYERS))
        self.last = nn.Linear(WIDTH, WIDTH) if case == "unused_last_layer" else None
        is_mixed = case == "static_graph_two_dtypes"
        self.scale = nn.Parameter(torch.ones(WIDTH, dtype=torch.bfloat16)) if is_mixed else 1

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        if self.table:
            x = x + self.table(torch.arange(len(x), device=DEVICE))
        for layer in self.layers:
            is_checkpointed = self.case == "reentrant_checkpoints"
            x = checkpoint(layer, x, use_reentrant=True) if is_checkpointed else layer(x)
        return x * self.scale


def build(case: str) -> nn.Module:
    torch.manual_seed(0)
    net = Net(case).to(DEVICE)
    if case == "not_parallel":
        return net
    if case.startswith("fsdp"):
        mesh = hybrid_mesh if case == "fsdp_hybrid" else flat_mesh
        for module in (*net.layers, net):
            fully_shard(module, mesh=mesh)
        if case == "fsdp_compiled":
            return torch.compile(net, backend="aot_eager")
        return nn.Sequential(net) if case == "fsdp_inside" else net
    mode = "python_reducer" if case == "python_reducer" else True
    with torch._dynamo.config.patch(optimize_ddp=mode):
        model = DistributedDataParallel(net, **{"bucket_cap_mb": 0.01} | DDP_OPTIONS.get(case, {}))
    if case == "own_hook_before":
        model.register_comm_hook(None, fp16_compress_hook)
    return torch.compile(model, backend="aot_eager") if case == "compiled" else model


def accumulate(model: nn.Module, backward: Callable[[], None]) -> None:
    if isinstance(model, DistributedDataParallel):
        with model.no_sync():
            backward()
    else:
        model.set_requires_gradient_sync(False)
        backward()
        model.set_requires_gradient_sync(True)


def fail_midway(model: nn.Module, x: torch.Tensor) -> None:
    """The last thing that the backward pass does is to raise."""
    x = x.clone()
    x.register_hook(lambda _: 1 / 0)
    with suppress(ZeroDivisionError):
        model(x).sum().backward()


def train(case: str, model: nn.Module) -> list[torch.Tensor]:
    torch.manual_seed(distributed.get_rank())
    if case == "own_hook_after":
        model.register_comm_hook(None, fp16_compress_hook)

    def backward() -> None:
        with torch.autocast(DEVICE, torch.bfloat16, enabled=case == "autocast"):
            loss = model(torch.randn(8, WIDTH, device=DEVICE, requires_grad=True)).square().sum()
        if case == "no_grad_between":
            with torch.no_grad():
                model(torch.zeros(8, WIDTH, device=DEVICE))
        loss.backward()

    gradients = []
    is_uneven = case == "uneven_inputs"
    joined: AbstractContextManager[object] = model.join() if is_uneven else nullcontext()
    with joined:
        for step in range(STEPS - (is_uneven and distributed.get_rank() == 1)):
            model.zero_grad()
            if case.endswith("accumulate"):
                accumulate(model, backward)
            if case == "fsdp_failed_pass" and step == 1:
                fail_midway(model, torch.randn(8, WIDTH, device=DEVICE, requires_grad=True))
                model.reset_iter_state()
            backward()
            note(".")
            gradients += [local(each.grad) for each in model.parameters() if each.grad is not None]
    if case == "cuda_graph":
        replay(backward)
        gradients += [local(each.grad) for each in model.parameters()]
    return gradients


def replay(backward: Callable[[], None]) -> None:
    for _ in range(DDP_TIMED_STEPS):
        backward()
    graph = torch.cuda.CUDAGraph()
    with torch.cuda.graph(graph, stream=torch.cuda.current_stream()):
        backward()
    graph.replay()


def local(gradient: torch.Tensor) -> torch.Tensor:
    return (gradient.to_local() if hasattr(gradient, "to_local") else gradient.to_dense()).clone()


def run(case: str) -> dict[str, object]:
    groups = {distributed.group.WORLD, *hybrid_mesh.get_all_groups()}
    seen.update(case=case, calls="", warnings=[], groups=groups, sent=0)
    expected = train(case, build(case))
    model = pytorch.take_turns(build(case))
    if case == "called_twice":
        pytorch.take_turns(model)
    note("")
    seen["calls"] = ""
    got = train(case, model)
    is_same = len(got) == len(expected) > 0 and all(map(torch.equal, got, expected))
    is_same &= all(gradient.any() for gradient in got)
    if case == "default":
        assert model._get_ddp_logging_data()["num_buckets_reduced"] > 1
    alive = weakref.ref(model)
    del model
    torch.compiler.reset()
    gc.collect()
    return {
        "is_same": is_same,
        "is_freed": alive() is None,
        "calls": re.sub("s+", "s", seen["calls"]),
        "warnings": seen["warnings"],
    }


if __name__ == "__main__":
    distributed.init_process_group("nccl" if DEVICE == "cuda" else "gloo")
    ranks = distributed.get_world_size()
    flat_mesh = init_device_mesh(DEVICE, (ranks,))
    hybrid_mesh = init_device_mesh(DEVICE, (ranks, 1), mesh_dim_names=("replicate", "shard"))
    logging.getLogger("hocket").addHandler(Warnings())
    pytorch.Gate = WatchedGate  # type: ignore[attr-defined]
    if DEVICE == "cuda":
        torch.cuda.set_stream(torch.cuda.Stream())  # a graph cannot be captured on the default one
    results = {case: run(case) for case in sys.argv[1:]}
    if distributed.get_rank() == 0:
        print(json.dumps(results), flush=True)
    distributed.barrier()
    os._exit(0)

"""`take_turns` on a real accelerator with NCCL: its cost, how exactly it meets a turn, and jitter.

One process trains each model on random data, in arms that take turns, so that none gets the cooler
chip. All times are read from CUDA events, so they are the accelerator's and not the program's.
A burst begins when the stream reaches DDP's first bucket. It needs PyTorch and torchvision.

Then four processes share the accelerator as four servers, so that NCCL sends over sockets, and
`report_traffic` is held against their counters.

Before all that, `gpu_use` checks what an agent sees of a job's use of the accelerator.
"""

import argparse
import gc
import json
import os
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from statistics import correlation, fmean, median, quantiles, stdev
from typing import Any
from unittest.mock import patch

import torch
import torchvision
from torch import distributed, nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook
from torch.nn.parallel import DistributedDataParallel

from bench import gpu_use
from bench.tiny import add_tiny
from hocket.gate import channel, pytorch
from tests.gate.ranks import agreement, run_ranks

WARM_UP_STEPS = 6
PADDING = 1.2
WORDS = 32_768

Batch = tuple[torch.Tensor, torch.Tensor]


def resnet(batch: int) -> tuple[nn.Module, Batch]:
    images = torch.randn(batch, 3, 224, 224).to(memory_format=torch.channels_last)
    model = torchvision.models.resnet50().to(memory_format=torch.channels_last)
    return model, (images, torch.randint(1000, (batch,)))


def transformer(layers: int, width: int, batch: int) -> tuple[nn.Module, Batch]:
    blocks = (
        nn.TransformerEncoderLayer(width, width // 64, 4 * width, 0, batch_first=True)
        for _ in range(layers)
    )
    ends = nn.Linear(width, WORDS), nn.Flatten(0, 1)
    words = torch.randint(WORDS, (batch, 1024))
    return nn.Sequential(nn.Embedding(WORDS, width), *blocks, *ends), (words, words.flatten())


MODELS: dict[str, Callable[[], tuple[nn.Module, Batch]]] = {
    "resnet50_batch32": lambda: resnet(32),
    "resnet50_batch256": lambda: resnet(256),
    "transformer_135m": lambda: transformer(12, 768, 16),
    "transformer_1300m": lambda: transformer(24, 2048, 8),
}


def mark() -> torch.cuda.Event:
    event = torch.cuda.Event(enable_timing=True)
    event.record()
    return event


def run_arm(name: str, steps: int, timing: channel.Timing | None) -> dict[str, list[float]]:
    """Each step's length, and the moment at which its burst began. No timing: no `take_turns`."""
    bursts = []

    def note_first_bucket(group, bucket):  # type: ignore[no-untyped-def]
        if bucket.index() == 0:
            bursts.append(mark())
        return allreduce_hook(group, bucket)

    gc.collect()  # the model of the arm before
    with torch.device("cuda"):
        net, (inputs, targets) = MODELS[name]()
    model = DistributedDataParallel(net)
    if timing is not None:
        record = channel.pack_timing(timing).ljust(channel.CHANNEL_BYTES, b"\0")
        Path(os.environ[channel.CHANNEL_VARIABLE]).write_bytes(record)
        pytorch.take_turns(model)
    if timing and timing.period_ms:
        model.register_comm_hook(None, note_first_bucket)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-5, fused=True)
    ends = []
    for _ in range(WARM_UP_STEPS + steps):
        with torch.autocast("cuda", torch.bfloat16):
            loss = nn.functional.cross_entropy(model(inputs), targets)
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        ends.append(mark())
    torch.cuda.synchronize()
    (now := mark()).synchronize()
    now_ms = time.time() * 1000
    return {
        "steps_ms": [a.elapsed_time(b) for a, b in pairwise(ends[WARM_UP_STEPS:])],
        "bursts_ms": [now_ms - each.elapsed_time(now) for each in bursts[WARM_UP_STEPS:]],
    }


def lateness_ms(name: str, steps: int, period_ms: float) -> list[float]:
    bursts_ms = run_arm(name, steps, channel.Timing(1, period_ms, 0, period_ms / 20))["bursts_ms"]
    return [(began_ms + 1) % period_ms - 1 for began_ms in bursts_ms]


def measure(name: str, rounds: int, steps: int) -> dict[str, Any]:
    arms: dict[str, list[list[float]]] = defaultdict(list)
    for _ in range(rounds):
        arms["plain"].append(run_arm(name, steps, None)["steps_ms"])
        arms["free"].append(run_arm(name, steps, channel.Timing())["steps_ms"])
        period_ms = PADDING * median(arms["free"][-1])
        arms["late"].append(lateness_ms(name, steps // 2, period_ms))
        with patch.object(pytorch._Turns, "_await_device"):
            arms["unsynced"].append(run_arm(name, steps, channel.Timing())["steps_ms"])
            arms["late_unsynced"].append(lateness_ms(name, steps // 2, period_ms))
    figures = {
        **{f"{arm}_ms": list(map(median, arms[arm])) for arm in ("plain", "free", "unsynced")},
        "jitter_percent": [100 * stdev(each) / fmean(each) for each in arms["plain"]],
        "free_jitter_percent": [100 * stdev(each) / fmean(each) for each in arms["free"]],
        "step_to_step": [correlation(each[:-1], each[1:]) for each in arms["plain"]],
    }
    for arm in "late", "late_unsynced":
        pooled = [each for spell in arms[arm] for each in spell]
        figures[f"{arm}_p10_p50_p90_max_ms"] = [*quantiles(pooled, n=10)[::4], max(pooled)]
    return {key: [round(value, 2) for value in values] for key, values in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", nargs="*", choices=MODELS, default=list(MODELS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=50)
    parser.add_argument("--only", choices=["use", "turns"])
    add_tiny(parser, only="turns", models=["resnet50_batch32"], rounds=1, steps=5)
    options = parser.parse_args()
    if options.only != "turns":
        gpu_use.check()
    if options.only == "use":
        return
    distributed.init_process_group("nccl", store=distributed.HashStore(), rank=0, world_size=1)
    results = {}
    with tempfile.NamedTemporaryFile() as file:
        os.environ[channel.CHANNEL_VARIABLE] = file.name
        for name in options.models:
            results[name] = measure(name, options.rounds, options.steps)
            print(name, results[name], flush=True)
    distributed.destroy_process_group()
    cases = run_ranks("traffic_cases.py", servers=4, on_accelerator=True)
    results["matrix_right"] = {case: round(agreement(*both), 4) for case, both in cases.items()}
    print(json.dumps(results))


if __name__ == "__main__":
    main()

"""Times the checks of the Trainer's `SaveOnSignal` on large models and large data sets."""

import argparse
import json
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import datasets
import peft
import torch
import transformers

from bench.tiny import add_tiny
from hocket.gate.checks.huggingface import TrainerWatch
from hocket.gate.checks.replay import Replay
from hocket.gate.checks.watch import Names


@dataclass
class Row:
    ids: list[int]
    label: int


def llama(layers=1, width=16):
    sizes = {"hidden_size": width, "intermediate_size": 3 * width, "num_attention_heads": 8}
    return transformers.LlamaForCausalLM(
        transformers.LlamaConfig(num_hidden_layers=layers, **sizes)
    )


CASES = {
    "small": lambda: (llama(), [0]),
    "80 layers, 1.2 billion weights": lambda: (llama(80, 1024), [0]),
    "the same, frozen under LoRA": lambda: (
        peft.get_peft_model(llama(80, 1024), peft.LoraConfig()),
        [0],
    ),
    "1.3 million paths": lambda: (
        llama(),
        [(f"images/{at}.jpg", at % 1000) for at in range(1_300_000)],
    ),
    "a million rows of 32 tokens": lambda: (
        llama(),
        [{"input_ids": [at % 999] * 32} for at in range(10**6)],
    ),
    "a million objects": lambda: (llama(), [Row([at], 0) for at in range(10**6)]),
    "200,000 tensors": lambda: (llama(), [torch.zeros(32) for _ in range(200_000)]),
    "a tensor of 4 GiB": lambda: (llama(), torch.ones(1 << 20, 1 << 10)),
    "10 million rows in datasets": lambda: (
        llama(),
        datasets.Dataset.from_dict({"input_ids": range(10**7)}),
    ),
}


def measure(model, data, folder):
    arguments = transformers.TrainingArguments(folder, use_cpu=not torch.cuda.is_available())
    trainer = transformers.Trainer(model, arguments, train_dataset=data)
    trainer.create_optimizer_and_scheduler(1)
    loader, times = trainer.get_train_dataloader(), [time.perf_counter()]
    watch = TrainerWatch(Names((), ()), trainer, loader, {})
    watch.begin({})
    times.append(time.perf_counter())
    assert not (objections := watch.objections()), objections
    times.append(time.perf_counter())
    assert not watch.sample_data()
    times.append(time.perf_counter())
    replay = Replay(Path(folder, "replay"), "", model, watch.optimizers)
    (
        replay.begin(data[0], True, True),
        replay.end(False),
        replay.write(harmless=()),
    )
    times.append(time.perf_counter())
    names = "start_s", "check_s", "rows_s", "replay_s"
    return {name: round(times[at + 1] - times[at], 3) for at, name in enumerate(names)}


if __name__ == "__main__":
    transformers.set_seed(0), torch.set_num_threads(1)
    add_tiny(parser := argparse.ArgumentParser(description=__doc__))
    cases, results = list(CASES.items())[: 1 if parser.parse_args().tiny else None], {}
    for case, make in cases:
        with tempfile.TemporaryDirectory() as scratch:
            results[case] = measure(*make(), scratch)
        print(case, results[case], flush=True)
    print(json.dumps(results))

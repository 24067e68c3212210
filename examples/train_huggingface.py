"""Trains a tiny GPT-2 with the Hugging Face Trainer, on processors, and downloads nothing.

    hocket submit --accelerators 16 -- python examples/train_huggingface.py

The one line for Hocket is `TakeTurns()`.
"""

import sys

import torch
from transformers import GPT2Config, GPT2LMHeadModel, Trainer, TrainerCallback, TrainingArguments

from hocket.gate.huggingface import TakeTurns


class ShowWeights(TrainerCallback):
    def on_step_end(self, args, state, control, model, **more) -> None:
        if state.global_step == 10:
            rank, weights = args.process_index, model.lm_head.weight.sum()
            sys.stdout.write(f"rank {rank} of {args.world_size} has weights {weights:.6f}\n")


if __name__ == "__main__":
    model = GPT2LMHeadModel(GPT2Config(vocab_size=128, n_positions=16, n_embd=48, n_layer=1))
    counting = (torch.randint(112, (4096, 1)) + torch.arange(16)).tolist()
    arguments = TrainingArguments(
        use_cpu=True,
        max_steps=int(sys.argv[1]) if sys.argv[1:] else 100,
        gradient_accumulation_steps=2,
        save_strategy="no",
        disable_tqdm=True,
    )
    samples = [{"input_ids": each, "labels": each} for each in counting]
    Trainer(model, arguments, train_dataset=samples, callbacks=[TakeTurns(), ShowWeights()]).train()

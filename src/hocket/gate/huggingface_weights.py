"""The weights that the Trainer (5.27) would not give back, in a file beside its own.

PEFT's files are made for inference: they lack a prompt's encoder, and their load changes types and
active adapters. So all that is trained beside adapters is stored here, and loaded by a plain copy.
For other models, a trial load at the first save shows what must be stored. Buffers and frozen
weights are stored once they have changed, since a script may leave them out of the Trainer's files.
"""

import os
from collections.abc import Callable
from importlib import import_module
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import load_file

from hocket.gate.checks.data import in_a_fork
from hocket.gate.checks.hooked import shut_in
from hocket.gate.checks.kept import restore_tensors
from hocket.gate.checks.packages import is_of_library
from hocket.gate.checks.weights import changed_since, copies_of, tensors_of, trained_weights
from hocket.gate.huggingface_loading import complete_load, is_sharded

FILE = "hocket_weights.pt"
MOST_TRIED_BYTES = 1 << 30  # a trial takes up to three times the weights' memory


class OwnWeights:
    def __init__(self) -> None:
        self.lost: set[str] = set()  # by the Trainer's load, as far as is known
        self.unloaded: list[str] = []  # trained, and in none of the last loaded checkpoint's files

    def take_over_loading(self, trainer: Any) -> None:
        if not is_of_library(usual := trainer._load_from_checkpoint):
            return

        def load(folder: str, *arguments: object, **more: object) -> None:
            if is_sharded(trainer) or not hasattr(model := trainer.model, "peft_config"):
                usual(folder, *arguments, **more)
            elif (stored := _read(Path(folder))) and stored.keys() >= trained_weights(model).keys():
                restore_tensors(model, _of_the_base(Path(folder), model) | stored)
            else:
                self._load_with_peft(model, lambda: usual(folder, *arguments, **more))

        trainer._load_from_checkpoint = load

    def _load_with_peft(self, model: Any, usual: Callable[[], None]) -> None:
        """For a checkpoint of an earlier release. A weight's version counts the writes to it."""
        before = {name: (it, it.dtype, it._version) for name, it in trained_weights(model).items()}
        usual()
        self.unloaded, now = [], tensors_of(model)
        for name, (it, dtype, version) in before.items():
            it.data = it.data.to(dtype)
            if now.get(name, it) is not it:  # replaced by a wider copy
                it.data.copy_(now[name].data)
                layer, _, key = name.rpartition(".")
                model.get_submodule(layer).register_parameter(key, it)
            elif it._version == version:
                self.unloaded.append(name)

    def write(self, trainer: Any, folder: Path) -> None:
        names = set(self.lost)
        if not is_sharded(trainer) and (adapters := set(getattr(trainer.model, "peft_config", ()))):
            for name, it in tensors_of(trainer.model).items():
                if it.requires_grad or not adapters.isdisjoint(name.split(".")):
                    names.add(name)
        if names:
            torch.save(
                copies_of(trainer.model, names), draft := (folder / FILE).with_suffix(".new")
            )
            draft.replace(folder / FILE)
        else:
            (folder / FILE).unlink(missing_ok=True)


def load_weights(trainer: Any, folder: Path, saved: dict[str, Any]) -> list[str]:
    """Follows the Trainer's own load, and returns the names in the file."""
    complete_load(trainer, folder, saved)
    restore_tensors(trainer.model, stored := _read(folder))
    return list(stored)


def try_load(trainer: Any, folder: Path, saved: dict[str, Any]) -> tuple[list[str], str]:
    """The weights whose values a load loses, and what else it gets wrong. Nothing, if untried.

    It runs in a fork, which cannot use an accelerator, and must share no weights with its parent.
    """
    tensors = tensors_of(model := trainer.model)
    is_in_reach = all(it.is_cpu and not it.is_shared() for it in tensors.values())
    size = sum(it.numel() * it.element_size() for it in tensors.values())
    if not (saved["weights"] and is_in_reach) or size > MOST_TRIED_BYTES:
        return [], ""

    def kinds() -> set[tuple[str, Any]]:
        return {(name, it.dtype) for name, it in trained_weights(model).items()}

    def trial() -> tuple[list[str], str]:
        before = kinds()
        for name in saved["weights"]:
            tensors[name].data.fill_(3)
        for stream in 1, 2:  # the fork's copies of log files cannot be written
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream)
        lock = import_module("tqdm.std").TqdmDefaultWriteLock  # the parent would wait for it
        lock.acquire = lock.release = lambda *unused: None
        shut_in(may_read=True)
        try:
            trainer._load_from_checkpoint(str(folder))
            load_weights(trainer, folder, saved)
        except Exception as error:
            if isinstance(error.__cause__ or error, OSError):  # which may be the fork's fault
                return [], ""
            return [], f"the Trainer's load fails with {error!r:.200}"
        if others := before ^ kinds():
            return [], f"the Trainer's load retypes, freezes or thaws model.{min(dict(others))}"
        restore_tensors(model, saved["tensors"])
        return changed_since(saved["weights"], model), ""

    return in_a_fork(trial) or ([], "")


def _of_the_base(folder: Path, model: Any) -> dict[str, Any]:
    """The frozen weights that PEFT's files have too, such as embeddings that were resized."""
    found: dict[str, Any] = {}
    for pattern in "adapter_model.*", "*/adapter_model.*":
        for file in sorted(folder.glob(pattern)):
            if file.suffix == ".safetensors":
                found |= load_file(file)
            elif file.suffix == ".bin":
                found |= torch.load(file, "cpu", weights_only=True)
    frozen = tensors_of(model).keys() - trained_weights(model).keys()
    keys = {name: name if name in found else f"base_model.model.{name}" for name in frozen}
    return {name: found[key] for name, key in keys.items() if key in found}


def _read(folder: Path) -> dict[str, Any]:
    file = folder / FILE
    return torch.load(file, "cpu", weights_only=True, mmap=True) if file.exists() else {}

"""Makes up for what the Trainer (5.27) loses as it loads its own checkpoint."""

from copy import copy, deepcopy
from pathlib import Path
from typing import Any
from unittest.mock import patch

import torch
from safetensors import safe_open

from hocket.gate.draws import DataDraws
from hocket.gate.optimizer_precision import restore_precision


def is_sharded(trainer: Any) -> bool:
    return bool(trainer.is_fsdp_enabled or trainer.is_deepspeed_enabled)


def complete_load(trainer: Any, folder: Path, saved: dict[str, Any]) -> None:
    if is_sharded(trainer):  # then it loads in its own way
        return
    model = trainer.accelerator.unwrap_model(trainer.model, keep_torch_compile=False)
    if hasattr(model, "base_model_prefix"):
        _load_renamed_weights(model, folder)
    if saved.get("has_own_precision") and (file := folder / "optimizer.pt").exists():
        optimizer = getattr(trainer.optimizer, "optimizer", trainer.optimizer)
        restore_precision(optimizer, torch.load(file, "cpu", weights_only=True, mmap=True))


def _load_renamed_weights(model: Any, folder: Path) -> None:
    """Some are saved under their names on the Hub, which only `from_pretrained` converts back."""
    stored: set[str] = set()
    for file in folder.glob("model*.safetensors"):
        with safe_open(file, "pt") as opened:
            stored.update(opened.keys())
    weights = model.state_dict()
    lacking = weights.keys() - stored - set(model._keys_to_ignore_on_save or ())
    if not (lacking and stored - weights.keys()):
        return
    kinds = (weights[name].dtype for name in lacking if weights[name].is_floating_point())
    widest = max(kinds, key=lambda it: it.itemsize, default=model.dtype)
    (draws := DataDraws("weights")).swap()
    try:
        # The script may have a constructor of its own, or have changed the layers since.
        parts = vars(_without_weights(model, {}))
        with patch.object(type(model), "__init__", lambda it, *_, **__: it.__dict__.update(parts)):
            whole, report = type(model).from_pretrained(
                folder, config=parts["config"], dtype=widest, output_loading_info=True
            )
        if lost := lacking.intersection(report["missing_keys"]):
            raise KeyError(min(lost))
    except Exception as error:
        raise ValueError(
            f"the Trainer does not load {min(lacking)} from {folder}, and "
            f"{type(model).__name__}.from_pretrained failed to, with {error!r}"
        ) from error
    finally:
        draws.swap()
    found = whole.state_dict()
    model.load_state_dict({name: found[name] for name in lacking}, strict=False)


def _without_weights(layer: Any, copies: dict[int, Any]) -> Any:
    """A copy of its structure. `copies` keeps what was shared so."""
    twin = object.__new__(type(layer))
    own = vars(twin)
    own |= {key: copy(it) if isinstance(it, (dict, set)) else it for key, it in vars(layer).items()}
    for key in own.keys() & {"config", "generation_config"}:
        own[key] = deepcopy(own[key], copies)
    for key, it in layer._modules.items():
        twin._modules[key] = None if it is None else _without_weights(it, copies)
    for table in twin._parameters, twin._buffers:
        for key, it in table.items():
            if it is not None:
                empty = torch.empty_like(it, device="meta")
                empty = torch.nn.Parameter(empty, False) if table is twin._parameters else empty
                table[key] = copies.setdefault(id(it), empty)
    return twin


def set_epoch(prepared: Any, epoch: int) -> None:
    """As the Trainer does, whose own calls fall short once it has wrapped the sampler to skip."""
    for each in prepared, getattr(getattr(prepared, "batch_sampler", None), "batch_sampler", None):
        if tell := getattr(each, "set_epoch", None):
            tell(epoch)

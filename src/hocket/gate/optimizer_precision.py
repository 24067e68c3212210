"""PyTorch casts an optimizer's state to the type of its weights as it loads, which may round it."""

from collections.abc import Iterator
from typing import Any

import torch


def has_own_precision(optimizers: list[Any]) -> bool:
    return any(
        tensor.dtype != weight.dtype
        for each in optimizers
        for weight, state in getattr(each, "state", {}).items()
        if isinstance(weight, torch.Tensor)
        for _, tensor in _cast_on_load(state)
    )


def restore_precision(optimizer: Any, saved: dict[str, Any]) -> None:
    """`saved` is the `state_dict` that it has just loaded."""
    for group, old in zip(optimizer.param_groups, saved.get("param_groups", ()), strict=False):
        for weight, number in zip(group["params"], old["params"], strict=False):
            state = optimizer.state.get(weight, {})
            for key, tensor in _cast_on_load(saved["state"].get(number)):
                if key in state and state[key].dtype != tensor.dtype:
                    state[key] = tensor.to(state[key].device, copy=True)


def _cast_on_load(state: Any) -> Iterator[tuple[str, Any]]:
    for key, it in state.items() if isinstance(state, dict) else ():
        if key != "step" and type(it) is torch.Tensor:
            yield key, it

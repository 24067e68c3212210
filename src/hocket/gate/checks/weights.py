"""Checksums of the trained weights. Each checkpoint has them, and each load is compared."""

from collections.abc import Collection
from typing import Any

import torch

from hocket.gate.checks.hooked import values_in
from hocket.gate.checks.parts import checksum
from hocket.gate.checks.snapshot import saved_buffers

Sums = dict[str, tuple[str, str, int]]  # by name: the type and shape, the device, and the checksum


def tensors_of(model: Any) -> dict[str, Any]:
    """Its weights and buffers, but for sharded and lazy ones."""
    named = *model.named_parameters(), *model.named_buffers()
    return {name: it for name, it in named if type(it) in (torch.Tensor, torch.nn.Parameter)}


def trained_weights(model: Any) -> dict[str, Any]:
    return {name: it for name, it in tensors_of(model).items() if it.requires_grad}


def untrained(model: Any) -> dict[str, Any]:
    """Its frozen weights, and the buffers that a checkpoint usually has."""
    saved = set(map(id, (*model.parameters(), *saved_buffers(model))))
    return {
        name: it
        for name, it in tensors_of(model).items()
        if id(it) in saved and not it.requires_grad
    }


def sums_of(tensors: dict[str, Any]) -> Sums:
    return {
        name: (
            f"{it.dtype} {it.numel() if it.is_nested else tuple(it.shape)}",
            it.device.type,
            checksum(it),
        )
        for name, it in tensors.items()
        if not it.is_meta
    }


def changed_since(saved: Sums, model: Any) -> list[str]:
    """Each kind of device sums in its own way, so after a move only the types are compared."""
    now = sums_of({name: it for name, it in tensors_of(model).items() if name in saved})
    return [
        name
        for name, (form, device, total) in now.items()
        if form != saved[name][0] or (device == saved[name][1] and total != saved[name][2])
    ]


def missing_from(checkpoint: Any, names: Collection[str], model: Any) -> list[str]:
    """The weights whose very memory a checkpoint does not hold, before that is written."""

    def identity(it: Any) -> tuple[Any, ...]:
        return it.data_ptr() if it.layout == torch.strided else None, it.dtype, it.shape

    plain = torch.Tensor, torch.nn.Parameter
    held = {identity(it) for it in values_in(checkpoint) if type(it) in plain}
    tensors = tensors_of(model)
    return [name for name in tensors.keys() & names if identity(tensors[name]) not in held]


def copies_of(model: Any, names: Collection[str]) -> dict[str, Any]:
    chosen = ((name, it) for name, it in tensors_of(model).items() if name in names)
    return {name: it.detach().to("cpu", copy=True) for name, it in chosen}

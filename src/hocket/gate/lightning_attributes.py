"""The attributes that a Lightning run has changed since it began, which its checkpoint lacks.

Watched are those of the model and its parts, the data module, the user's callbacks that have no
state, the training datasets, and the objects of the user's own classes that any of these holds.
What they were before the first epoch is not saved, since each attempt sets that up again. A later
value is saved if it is one of `plain_values`. Any other is named as lost, and the next attempt
refuses to go on.
"""

import sys
from abc import ABC
from argparse import Namespace
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from types import MethodType, SimpleNamespace
from typing import Any, Generic

import torch

from hocket.gate.plain_values import DEEPEST, NotPlain, mark, pack, storage_of, unpack

Key = tuple[str, str]  # a holder's name, and its attribute

_LIBRARIES = "lightning", "pytorch_lightning", "lightning_fabric", "hocket"
_OF_ANY_MODULE = vars(torch.nn.Module()).keys() - {"training"}
_OF_LIGHTNING = {"_trainer", "trainer", "_current_fx_name", "_metric_attributes", "log", "log_dict"}
_GONE = "gone", None


class Attributes:
    def __init__(self, trainer: Any, has_datasets: bool) -> None:
        """Without `has_datasets`, a loader's state answers for its dataset."""
        self._trainer, self._has_datasets = trainer, has_datasets
        self._holders = self._present_holders()
        self._first = self.marks()
        self._restored: set[Key] = set()

    def marks(self) -> dict[Key, Any]:
        """For each attribute, something that is equal for as long as it has not changed."""
        weights = self._weights()
        return {
            (name, attribute): mark(value, 0 if name.startswith("data") else DEEPEST, weights)
            for name, holder in self._lasting_holders().items()
            for attribute, value in _attributes(holder).items()
        }

    def changes(self, marks: dict[Key, Any]) -> tuple[dict[Key, Any], list[Key]]:
        """Those that can be saved, and those that cannot. `marks` are the present ones."""
        holders, weights, saved, lost = self._lasting_holders(), self._weights(), {}, []
        for name, attribute in sorted(differing(self._first, marks) | self._restored):
            if (holder := holders.get(name)) is not None:
                values = _attributes(holder)
                if _follows_parameters(holder, values.get(attribute)):
                    continue
                try:
                    packed = (
                        pack(values[attribute], DEEPEST, weights) if attribute in values else _GONE
                    )
                    saved[name, attribute] = packed, attribute in getattr(holder, "_buffers", ())
                except NotPlain:
                    lost.append((name, attribute))
        return saved, lost

    def restore(self, saved: dict[Key, Any]) -> None:
        self._restored |= saved.keys()
        restore(self._trainer, self._lasting_holders(), saved)

    def _weights(self) -> set[int]:
        """The storage of the tensors that the checkpoint has."""
        model = self._trainer.lightning_module
        buffers = [
            buffer
            for part in model.modules()
            for name, buffer in part._buffers.items()
            if name not in part._non_persistent_buffers_set
        ]
        return {each for each in map(storage_of, [*model.parameters(), *buffers]) if each}

    def _present_holders(self) -> dict[str, Any]:
        found = holders_of(self._trainer)
        loaders = self._trainer.fit_loop._combined_loader.flattened if self._has_datasets else []
        for at, loader in enumerate(loaders):
            found.update(_datasets(f"datasets[{at}]", getattr(loader, "dataset", None)))
        return _with_own_objects(found)

    def _lasting_holders(self) -> dict[str, Any]:
        present = self._present_holders()
        return {name: each for name, each in self._holders.items() if present.get(name) is each}


def holders_of(trainer: Any) -> dict[str, Any]:
    """Those that are there before any loader. `Progress` has the metrics of torchmetrics."""
    modules = trainer.lightning_module.named_modules(prefix="model")
    found = {name: each for name, each in modules if not hasattr(each, "metric_state")}
    if trainer.datamodule is not None:
        found["datamodule"] = trainer.datamodule
    for callback in trainer.callbacks:
        kinds = [kind for kind in type(callback).__mro__ if _is_of_library(kind)]
        has_state = not _is_of_library(callback.state_dict)
        if not has_state and all(kind.__name__ == "Callback" for kind in kinds):
            name = type(callback).__name__
            while name in found:
                name += "'"
            found[name] = callback
    return _with_own_objects(found)


def is_dataset(key: Key) -> bool:
    return key[0].startswith("datasets[")


def differing(before: dict[Key, Any], after: dict[Key, Any]) -> set[Key]:
    return {key for key in before.keys() | after.keys() if before.get(key) != after.get(key)}


def restore(trainer: Any, holders: dict[str, Any], saved: dict[Key, Any]) -> None:
    for (name, attribute), (packed, is_buffer) in saved.items():
        if (holder := holders.get(name)) is None:
            continue
        if packed == _GONE:
            with suppress(AttributeError):
                delattr(holder, attribute)
            continue
        value, old = unpack(packed, trainer.strategy.root_device), vars(holder).get(attribute)
        if is_buffer:
            holder.register_buffer(attribute, value, persistent=False)
        elif isinstance(value, dict) and isinstance(old, dict):  # which others may share
            old.clear()
            for key, each in value.items():
                old[key] = each
        elif type(value) is type(old) is list:
            old[:] = value
        else:
            vars(holder)[attribute] = value


def _is_of_library(defined: object) -> bool:
    return defined.__module__.partition(".")[0] in _LIBRARIES


def _with_own_objects(holders: dict[str, Any]) -> dict[str, Any]:
    found, known = list(holders.items()), set(map(id, holders.values()))
    for name, holder in found:  # which grows
        for attribute, value in dict(vars(holder)).items():
            if id(value) not in known and hasattr(value, "__dict__") and _is_own(type(value)):
                known.add(id(value))
                found.append((f"{name}.{attribute}", value))
    return dict(found)


def _is_own(kind: type) -> bool:
    """A library's object, such as a logger or a client, has insides that are not ours to set."""
    if kind in (SimpleNamespace, Namespace):
        return True
    kinds = [each for each in kind.__mro__ if each not in (object, ABC, Generic)]
    is_data = hasattr(kind, "__getitem__") or hasattr(kind, "__iter__")
    return not is_data and not any(map(_is_installed, kinds))


def _is_installed(kind: type) -> bool:
    file = getattr(sys.modules.get(kind.__module__), "__file__", None) or ""
    is_standard = kind.__module__.partition(".")[0] in sys.stdlib_module_names
    is_package = not {"site-packages", "dist-packages"}.isdisjoint(Path(file).parts)
    return is_standard or is_package or _is_of_library(kind)


def _datasets(name: str, dataset: Any) -> Iterator[tuple[str, Any]]:
    """With those inside a `Subset` or a `ConcatDataset`."""
    if hasattr(dataset, "__dict__"):
        yield name, dataset
        if isinstance(dataset, torch.utils.data.Subset):
            yield from _datasets(f"{name}.dataset", dataset.dataset)
        elif isinstance(dataset, torch.utils.data.ConcatDataset):
            for at, part in enumerate(dataset.datasets):
                yield from _datasets(f"{name}.datasets[{at}]", part)


def _attributes(holder: Any) -> dict[str, Any]:
    found = {
        name: value
        for name, value in dict(vars(holder)).items()
        if name not in _OF_LIGHTNING and not _is_own_method(holder, name, value)
    }
    if not isinstance(holder, torch.nn.Module):
        return found
    unsaved = holder._non_persistent_buffers_set
    found.update(holder._modules.items())
    found.update((name, each) for name, each in holder._buffers.items() if name in unsaved)
    is_of_torch = _is_of_torch(holder)
    return {
        name: value
        for name, value in found.items()
        if name not in _OF_ANY_MODULE and not (is_of_torch and name.startswith("_"))
    }


def _is_own_method(holder: Any, name: str, value: Any) -> bool:
    """Which is as good as no attribute. Under DDP, Lightning leaves `forward` so."""
    is_bound = isinstance(value, MethodType) and value.__self__ is holder
    return is_bound and value.__func__ is getattr(type(holder), name, None)


def _follows_parameters(holder: Any, value: Any) -> bool:
    """As the weights that `weight_norm` computes, or FSDP's views. Each step makes them again."""
    if not isinstance(value, torch.Tensor):
        return False
    is_computed = _is_of_torch(holder) and not value.is_leaf
    return is_computed or isinstance(value._base, torch.nn.Parameter)


def _is_of_torch(holder: Any) -> bool:
    return type(holder).__module__.startswith("torch.")

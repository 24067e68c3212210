"""Runs a Lightning script's save hooks, and finds what each rank's load hooks are to get.

    the ranks' parts                         each rank loads
    are equal                                the first's
    differ                                   its own
    differ, and may be meant for one load    the first's, if the attributes that the hooks name are
                                             equal in all ranks. Otherwise the stop is declined

They may be meant for one load if the hooks have talked to other ranks, if a rank has nothing or
None where the first has a value, or if its load fails on its own parts.
"""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from copy import deepcopy
from functools import partial, wraps
from inspect import getattr_static, isfunction
from typing import Any
from unittest.mock import patch

import torch
from torch.distributed import distributed_c10d

from hocket.gate import own_parts
from hocket.gate.checks.hooked import Digest, Hooked, digest
from hocket.gate.checks.kept import of_first_rank
from hocket.gate.checks.stopper import any_rank, together
from hocket.gate.checks.watch import Objections
from hocket.gate.own_parts import Parts, has_own

FIRST_RANK = "first_rank"  # in `harmless`, it has every rank load the first's parts
OWN, SHARED = "own_parts", "shared_tensors"  # in a rank's state, and in the first's

_IN_DOUBT = (
    "may hold the state that all ranks' hooks are to load, though theirs differs; if so name it "
    "in `harmless`, or else have each rank save its own state without talking to the others"
)
_SAVE_HOOKS = "state_dict", "on_save_checkpoint", "get_extra_state"
_OF_LIGHTNING = "loops", "state_dict", "optimizer_states", "lr_schedulers", "callbacks", "epoch"
_NOT_LOADED = "hocket_", "hyper_parameters", "datamodule_hyper_parameters"
_MOST_DEPTH = 4


class Dump:
    """A checkpoint in memory. Every rank makes one, and all raise if one does."""

    def __init__(self, trainer: Any) -> None:
        self._trainer, self._has_talked = trainer, False
        self.checkpoint: dict[str, Any] = {}
        self.state: dict[str, Any] = {}  # what this rank must add to it
        model = trainer.lightning_module
        owners = *model.modules(), trainer.datamodule, *trainer.callbacks, *trainer.optimizers
        self._owners = [it for it in owners if has_own(it, *_SAVE_HOOKS)]
        together(self._run_hooks)

    def settle(self, hooked: Hooked, empty: set[str], is_first_s_meant: bool) -> Objections:
        """Fills in the `state`. `empty` names the attributes that an attempt begins with empty."""
        if not any_rank(bool(self._owners)):
            return {}
        own, filled = self._digest, set(_filled(self._parts, _MOST_DEPTH))
        first_sum, first_marks, first_filled = of_first_rank((own.sum, own.marks, filled))
        differs, has_talked = own.sum != first_sum, any_rank(self._has_talked)
        any_differs = any_rank(differs)
        is_for_one_load = any_rank(has_talked or _lacks(self._parts, first_filled - filled))
        is_tried = not (is_for_one_load or (any_differs and is_first_s_meant))
        lost = hooked.lost_by(self._prepare_load, empty) if is_tried else {}
        if any_differs and any_rank(not is_tried or (differs and lost is None)):
            values = hooked.digest()
            are_alike = not any_rank(values != of_first_rank(values) or values is None)
            return {} if are_alike else {FIRST_RANK: _IN_DOUBT}
        if any_differs:
            together(self._pack, differs, first_marks)
        return lost or {}

    def _pack(self, differs: bool, first_marks: list[str]) -> None:
        if differs:
            self.state[OWN] = own_parts.pack(self._parts, self._digest, first_marks)
        elif self._trainer.is_global_zero:  # the same objects, so they are written once
            self.state[SHARED] = own_parts.large(self._digest.tensors)

    def _run_hooks(self) -> None:
        """Lightning's own parts may talk too, as a sharded optimizer's do."""
        with ExitStack() as stack:
            for kind, name in {(type(it), name) for it in self._owners for name in _SAVE_HOOKS}:
                if isfunction(hook := getattr_static(kind, name, None)) and has_own(kind, name):
                    stack.enter_context(patch.object(kind, name, self._overheard(hook)))
            self.checkpoint = self._trainer._checkpoint_connector.dump_checkpoint(False)
        self._parts = self._find_parts() if self._owners else {}
        self._digest: Digest = digest(self._parts)

    def _overheard(self, hook: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(hook)
        def overheard(*arguments: object, **more: object) -> Any:
            before, result = _collectives_so_far(), hook(*arguments, **more)
            self._has_talked |= _collectives_so_far() != before
            return result

        return overheard

    def _find_parts(self) -> Parts:
        trainer, checkpoint, model = self._trainer, self.checkpoint, self._trainer.lightning_module
        parts: Parts = {
            (key,): it
            for key, it in checkpoint.items()
            if key not in _OF_LIGHTNING and not str(key).startswith(_NOT_LOADED)
        }
        for each in self._callbacks():
            if each.state_key in (states := checkpoint.get("callbacks", {})):
                parts["callbacks", each.state_key] = states[each.state_key]
        if own_parts.adds_to_its_state(model):
            added = own_parts.beside_weights(model, checkpoint.get("state_dict", {}))
            parts |= {("state_dict", key): it for key, it in added.items()}
        for at, state in enumerate(checkpoint.get("optimizer_states", ())):
            if has_own(trainer.optimizers[at], "state_dict"):
                added = own_parts.beside_moments(state)
                parts |= {("optimizer_states", at, key): it for key, it in added.items()}
        return parts

    def _callbacks(self) -> list[Any]:
        return [it for it in self._trainer.callbacks if has_own(it, *_SAVE_HOOKS)]

    def _prepare_load(self) -> Callable[[], None]:
        """In a fork, which cannot read an accelerator."""
        stand_ins = {
            id(it): it if it.is_cpu else torch.empty(it.shape, dtype=it.dtype)
            for it in self._digest.tensors
        }
        own_parts.put(self.checkpoint, deepcopy(self._parts, stand_ins))
        return partial(_load, self._trainer, self._callbacks(), self.checkpoint)


def swap_in(checkpoint: Any, own: Any, first: Any, weights_only: bool | None) -> None:
    """Call it before any hook has loaded, with this rank's state and the first's."""
    if OWN in own:
        own_parts.put(checkpoint, own_parts.unpack(own.pop(OWN), first[SHARED], weights_only))


def _load(trainer: Any, callbacks: list[Any], checkpoint: dict[str, Any]) -> None:
    model, datamodule = trainer.lightning_module, trainer.datamodule
    model.on_load_checkpoint(checkpoint)
    for name, each in model.named_modules():
        if (key := f"{name}._extra_state".lstrip(".")) in checkpoint["state_dict"]:
            each.set_extra_state(checkpoint["state_dict"][key])
    if has_own(model, "load_state_dict"):
        model.load_state_dict(checkpoint["state_dict"], strict=False)
    if type(datamodule).__qualname__ in checkpoint:
        datamodule.load_state_dict(checkpoint[type(datamodule).__qualname__])
    for each in callbacks:
        each.on_load_checkpoint(trainer, model, checkpoint)
        if state := checkpoint["callbacks"].get(each.state_key):
            each.load_state_dict(state)
    for each, state in zip(trainer.optimizers, checkpoint["optimizer_states"], strict=True):
        if has_own(each, "load_state_dict"):
            each.load_state_dict(state)


def _collectives_so_far() -> int:
    count = 0
    for group in distributed_c10d._world.pg_map:
        with suppress(RuntimeError):  # its backend does not count
            count += group._get_sequence_number_for_group()
    return count


def _filled(part: Any, depth: int) -> Iterator[tuple[Any, ...]]:
    """The keys that lead to anything but None."""
    for key, it in part.items() if depth and isinstance(part, dict) else ():
        if it is not None and isinstance(key, (str, tuple)):
            yield (key,)
            yield from ((key, *rest) for rest in _filled(it, depth - 1))


def _lacks(parts: Parts, paths: set[tuple[Any, ...]]) -> bool:
    """Whether one is a whole part, or is None. Within a part, each rank may have its own keys."""
    for first, *rest in paths:
        it = parts.get(first)
        for key in rest:
            it = it.get(key, ()) if isinstance(it, dict) else it
        if it is None:
            return True
    return False

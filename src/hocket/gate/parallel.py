"""When DistributedDataParallel and FSDP2 send.

Modules are held weakly, so that taking turns never keeps a model's memory alive.
"""

import dataclasses
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
import torch._dynamo
from torch import nn
from torch.distributed.fsdp import FSDPModule
from torch.nn.parallel import DistributedDataParallel
from torch.utils.hooks import RemovableHandle

FIRST_BUCKET_BYTES = 1 << 20  # DDP's own

OnGradient = Callable[[int], None]  # takes the bytes that have just become ready to send


class CannotTime(Exception):
    """Its text completes "this model runs without taking turns:"."""


class Parallel(ABC):
    first_send_bytes = 0  # a backward pass sends nothing until this much is ready

    def __init__(self, modules: Sequence[nn.Module]) -> None:
        self._modules = [weakref.ref(module) for module in modules]

    def modules(self) -> list[nn.Module]:
        """The modules that are still alive."""
        return [module for each in self._modules if (module := each()) is not None]

    @abstractmethod
    def watch(self, on_gradient: OnGradient) -> list[RemovableHandle]:
        """Has every backward pass call `on_gradient`, at least once before it first sends."""

    @abstractmethod
    def will_send(self) -> bool:
        """False in a backward pass that only accumulates."""

    @abstractmethod
    def device(self) -> torch.device: ...


class Replicated(Parallel):
    """DDP. A burst runs from its first full bucket to the end of the backward pass."""

    def __init__(self, model: DistributedDataParallel) -> None:
        super().__init__([model])
        if model._use_python_reducer:
            raise CannotTime("with python_reducer, DDP sends from inside compiled code")
        trained = self._trained()
        gradient_bytes = sum(each.nbytes for each in trained)
        self._device = trained[0].device
        if not (model.find_unused_parameters or model.static_graph):  # which may fill no bucket
            self.first_send_bytes = min(FIRST_BUCKET_BYTES, model.bucket_bytes_cap, gradient_bytes)

    def _trained(self) -> list[nn.Parameter]:
        return [each for each in self.modules()[0]._module_parameters if each.requires_grad]

    def watch(self, on_gradient: OnGradient) -> list[RemovableHandle]:
        hook = torch.compiler.disable(lambda parameter: on_gradient(parameter.nbytes))
        return [each.register_post_accumulate_grad_hook(hook) for each in self._trained()]

    def will_send(self) -> bool:
        """Outside `no_sync`, or if the latest forward pass was: that is where DDP decides."""
        return any(
            model.require_backward_grad_sync or model.require_forward_param_sync
            for model in self.modules()
        )

    def device(self) -> torch.device:
        return self._device


class Sharded(Parallel):
    """FSDP2. A burst is the whole backward pass, which begins by gathering weights."""

    def __init__(self, roots: Sequence[nn.Module]) -> None:
        super().__init__(roots)
        self._groups = weakref.WeakSet(group for root in roots for group in _groups_of(root))
        if not self._groups:
            raise CannotTime("its FSDP2 modules have no parameters")

    def watch(self, on_gradient: OnGradient) -> list[RemovableHandle]:
        def after_forward(module: nn.Module, inputs: object, outputs: object) -> None:
            for output in _tensors_in(outputs):
                if output.requires_grad:
                    output.register_hook(lambda _: on_gradient(0))

        hook = torch.compiler.disable(after_forward)
        # It goes before FSDP's forward hook, so that its backward hook does too.
        return [root.register_forward_hook(hook, prepend=True) for root in self.modules()]

    def will_send(self) -> bool:
        return any(group.reduce_grads and group.all_reduce_grads for group in self._groups)

    def device(self) -> torch.device:
        return next(iter(self._groups)).device


def find_parallel(model: object) -> Parallel:
    """Looks through wrappers, such as that of `torch.compile`."""
    if torch._dynamo.config.compiled_autograd:
        raise CannotTime("compiled autograd leaves no place in the backward pass to wait")
    found = list(_outermost(model)) if isinstance(model, nn.Module) else []
    if replicated := [each for each in found if isinstance(each, DistributedDataParallel)]:
        return Replicated(max(replicated, key=_size))
    if found:
        return Sharded(found)
    raise CannotTime(
        f"{type(model).__name__} is neither DistributedDataParallel nor FSDP2. "
        "Call take_turns after it is wrapped. If nothing wraps it, ranks may train SEPARATE COPIES"
    )


def _outermost(module: nn.Module) -> Iterator[nn.Module]:
    if isinstance(module, DistributedDataParallel | FSDPModule):
        yield module
    else:
        for child in module.children():
            yield from _outermost(child)


def _tensors_in(outputs: object) -> Iterator[torch.Tensor]:
    """It only reads: to build a container anew would run the model's own code again."""
    waiting, seen = [outputs], {}
    while waiting:
        if id(each := waiting.pop()) in seen:
            continue
        seen[id(each)] = each
        if isinstance(each, torch.Tensor):
            yield each
        elif dataclasses.is_dataclass(each):
            waiting += [getattr(each, field.name, None) for field in dataclasses.fields(each)]
        elif isinstance(each, dict):
            waiting += each.values()
        elif isinstance(each, list | tuple | set):
            waiting += each


def _size(module: nn.Module) -> int:
    return sum(each.numel() for each in module.parameters() if each.requires_grad)


def _groups_of(root: nn.Module) -> Iterator[Any]:
    """FSDP's own record of each set of parameters that it sends together."""
    for module in root.modules():
        if isinstance(module, FSDPModule):
            state = module._get_fsdp_state()
            if hasattr(state, "_fsdp_param_groups"):
                yield from state._fsdp_param_groups
            elif state._fsdp_param_group:  # as in PyTorch 2.11
                yield state._fsdp_param_group

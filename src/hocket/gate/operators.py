"""Shows each of PyTorch's collectives and sends to those who watch them.

Every one goes through a `c10d` operator, whether Python calls it or C++ does, as in DDP.
This adds a kernel to each of those, which tells the watchers and passes the call on unchanged. No
other operator is touched, no tensor's contents are read, and nothing is sent.
"""

import os
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch import distributed
from torch.distributed import distributed_c10d

from hocket.gate import collectives
from hocket.gate.collectives import Sends


class _Operator(NamedTuple):
    """An algorithm, and the names of the operator's arguments that it needs."""

    algorithm: Callable[..., Sends]
    inputs: str
    peer: str = ""  # the root or the destination


_OPERATORS = {
    "allreduce_": _Operator(collectives.all_reduce, "tensors"),
    "allreduce_coalesced_": _Operator(collectives.all_reduce, "tensors"),
    "allgather_": _Operator(collectives.all_gather, "input_tensors"),
    "_allgather_base_": _Operator(collectives.all_gather, "input_tensor"),
    "allgather_coalesced_": _Operator(collectives.all_gather, "input_list"),
    "allgather_into_tensor_coalesced_": _Operator(collectives.all_gather, "inputs"),
    "reduce_scatter_": _Operator(collectives.reduce_scatter, "input_tensors"),
    "_reduce_scatter_base_": _Operator(collectives.reduce_scatter, "input_tensor"),
    "reduce_scatter_tensor_coalesced_": _Operator(collectives.reduce_scatter, "inputs"),
    "alltoall_": _Operator(collectives.all_to_all, "input_tensors"),
    "alltoall_base_": _Operator(collectives.all_to_all, "input"),
    "broadcast_": _Operator(collectives.broadcast, "tensors", "root_rank"),
    "reduce_": _Operator(collectives.reduce, "tensors", "root_rank"),
    "scatter_": _Operator(collectives.scatter, "input_tensors", "root_rank"),
    "gather_": _Operator(collectives.send, "input_tensors", "root_rank"),
    "send": _Operator(collectives.send, "tensors", "dst"),
}
_WAITS = {  # in which a process sends next to nothing
    "recv_": _Operator(lambda *_: [], "tensors", "src"),
    "recv_any_source_": _Operator(lambda *_: [], "tensors"),
    "barrier": _Operator(lambda *_: [], "tensor"),
}


class Call(NamedTuple):
    name: str  # the operator's
    algorithm: Callable[..., Sends]
    group: distributed.ProcessGroup
    inputs: Any
    peer: tuple[int, ...]  # the algorithm's last argument, if it has one
    splits: list[int]
    is_awaited: bool  # at once, by its caller

    def device_and_sizes(self) -> tuple[str, list[int]]:
        """Its inputs' kind of device, and the bytes of each. With none, the device is `meta`."""
        tensors = _flat(self.inputs)
        return tensors[0].device.type if tensors else "meta", list(map(_size_bytes, tensors))

    def uneven_sends(self, sizes: list[int]) -> Sends | None:
        """In bytes, for an all-to-all that says itself what each member gets."""
        if rows := sum(self.splits):
            return [(member, sizes[0] * part / rows) for member, part in enumerate(self.splits)]
        if self.algorithm is collectives.all_to_all and len(sizes) > 1:
            return [*enumerate(sizes)]
        return None


# It must not fail. What it returns, if anything, is called with the operator's result.
Watcher = Callable[[Call], Callable[[Any], None] | None]

# An operator has room for one such kernel, and the tap for gloo has its own copy of this module.
_first = sys.modules.setdefault("_hocket_operators_1", sys.modules[__name__])
_watchers: list[Watcher] = []
_libraries: list[Any] = []  # their kernels last as long as they do


def watch(watcher: Watcher) -> None:
    if _first.watch is not watch:
        _first.watch(watcher)
        return
    if not _watchers:
        _add_kernels(_OPERATORS, _watchers)
    _watchers.append(watcher)


def watch_waits(watcher: Watcher) -> None:
    """Receives and barriers. A process may call this once."""
    _add_kernels(_WAITS, [watcher])


def _add_kernels(operators: dict[str, _Operator], watchers: list[Watcher]) -> None:
    _libraries.append(library := torch.library.Library("c10d", "IMPL"))
    for name, operator in operators.items():
        library.impl(name, _kernel(name, operator, watchers), "BackendSelect", with_keyset=True)


def world_store(store: Any = None) -> Any:
    """The default group's store, for a watcher's own keys. Give it if that group is not yet set."""
    store = distributed_c10d._get_default_store() if store is None else store
    # torchrun keeps its store when it starts the workers again, perhaps in another order.
    restarts = os.environ.get("TORCHELASTIC_RESTART_COUNT", "0")
    # A connection serves one call at a time, and a thread may be waiting on the job's.
    return distributed.PrefixStore(restarts, store.clone())


def _kernel(name: str, operator: _Operator, watchers: list[Watcher]) -> Callable[..., object]:
    """`BackendSelect` is the last stop before the device's own kernel, so tracing is done."""
    original = getattr(torch.ops.c10d, name).default
    rest = torch._C._dispatch_keyset_full_after(torch._C.DispatchKey.BackendSelect)
    at = {argument.name: at for at, argument in enumerate(original._schema.arguments)}
    group_at, inputs_at = at["process_group"], at[operator.inputs]
    peer_at, splits_at = at.get(operator.peer), at.get("input_split_sizes")
    async_at = at.get("async_op", len(at))  # it is left out where it is true

    def kernel(keys: Any, *arguments: Any, **options: Any) -> object:
        call = Call(
            name,
            operator.algorithm,
            distributed.ProcessGroup.unbox(arguments[group_at]),
            arguments[inputs_at],
            () if peer_at is None else (arguments[peer_at],),
            [] if splits_at is None else arguments[splits_at],
            async_at < len(arguments) and not arguments[async_at],
        )
        waiting = [watcher(call) for watcher in watchers]
        result = original.redispatch(keys & rest, *arguments, **options)
        for each in waiting:
            if each:
                each(result)
        return result

    return torch.compiler.disable(kernel)  # type: ignore[no-any-return]


def _flat(tensors: Any) -> list[torch.Tensor]:
    return [one for each in tensors for one in _flat(each)] if type(tensors) is list else [tensors]


def _size_bytes(tensor: torch.Tensor) -> int:
    return int((tensor._values() if tensor.is_sparse else tensor).nbytes)

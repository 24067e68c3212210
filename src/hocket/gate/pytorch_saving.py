"""`Stops` and `SaveSignal` for a job that uses torch.distributed."""

from collections import deque

import torch
from torch import distributed

from hocket.gate.saving import AnyOf, SaveSignal
from hocket.gate.stops import Stops


def pytorch_stops() -> Stops:
    """Every process must call it, after `init_process_group`."""
    return Stops(_any_of())


def save_signal() -> SaveSignal:
    """Every process must call it, after `init_process_group`."""
    return SaveSignal(_any_of())


def _any_of() -> AnyOf | None:
    """Over gloo, on the processors, so that asking never makes a step wait for its accelerator."""
    if not distributed.is_initialized():
        return None
    group = distributed.new_group(backend="gloo")
    # Were gloo's thread the last to hold a call's tensor, it would need Python to free it. While
    # Python exits that aborts the process, and a good save would be taken for a failed one.
    recent_calls: deque[object] = deque(maxlen=2)

    def any_of(flag: bool) -> bool:
        flags = torch.tensor([flag], dtype=torch.uint8, device="cpu")
        call = distributed.all_reduce(flags, distributed.ReduceOp.MAX, group, async_op=True)
        call.wait()
        recent_calls.append(call)
        return bool(flags)

    return any_of

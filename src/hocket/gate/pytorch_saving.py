"""`SaveSignal` for a job that uses torch.distributed."""

import torch
from torch import distributed

from hocket.gate.saving import SaveSignal


def save_signal() -> SaveSignal:
    """Every process must call it, after `init_process_group`.

    The processes agree over gloo, on their processors, so that asking never makes the program wait
    for its accelerator.
    """
    if not distributed.is_initialized():
        return SaveSignal()
    group = distributed.new_group(backend="gloo")

    def any_of(flag: bool) -> bool:
        flags = torch.tensor([flag], dtype=torch.uint8, device="cpu")
        distributed.all_reduce(flags, distributed.ReduceOp.MAX, group)
        return bool(flags)

    return SaveSignal(any_of)

"""`Stops` and `SaveSignal` for a job that uses torch.distributed."""

import atexit
import time
from collections import deque
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

import torch
from torch import distributed

from hocket.gate.saving import AnyOf, SaveSignal
from hocket.gate.stops import Stops

GLOO_LIMIT_S = 30.0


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
    group = distributed.new_group(backend="gloo", timeout=_timeout())
    atexit.register(_wait_for_gloo)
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


def _timeout() -> timedelta:
    """A process may keep the others waiting here for as long as at the job's own collectives."""
    world = distributed.group.WORLD
    options = (getattr(world._get_backend(it), "options", None) for it in world._device_types)
    own = [it._timeout for it in options if it]
    longest: timedelta = max([distributed.distributed_c10d.default_pg_timeout, *own])
    return longest


def _wait_for_gloo() -> None:
    """The script's own last calls can abort it likewise, if gloo's thread is slow to get a core."""
    deadline_s = time.monotonic() + GLOO_LIMIT_S
    while any(map(_is_busy, Path("/proc/self/task").glob("*"))) and time.monotonic() < deadline_s:
        time.sleep(0.001)


def _is_busy(thread: Path) -> bool:
    with suppress(OSError):  # it has ended
        return b"(pt_gloo_runloop) R" in (thread / "stat").read_bytes()
    return False

"""Turns for a PyTorch model, in one line.

    model = take_turns(DistributedDataParallel(model))
    model = take_turns(fully_shard(model))

It only watches the backward pass, holds it just before it first sends, and notes when it ends.
PyTorch still sends the gradients itself. So this cannot change them, and leaves the model's one
communication hook free. It adds no collective either, so one rank can give up timing, or run out
of data, without the others waiting for it.
"""

import logging
import os
import weakref
from collections.abc import Callable
from typing import TypeVar

import torch
from torch import distributed

from hocket.gate.backward import after_backward
from hocket.gate.channel import CHANNEL_VARIABLE
from hocket.gate.gate import Gate
from hocket.gate.job_servers import listed
from hocket.gate.parallel import CannotTime, Parallel, find_parallel
from hocket.gate.pytorch_traffic import report_traffic

__all__ = ["report_traffic", "take_turns"]

Model = TypeVar("Model")

_log = logging.getLogger("hocket")  # a warning can be filtered away, or turned into an error
_current: "_Turns | None" = None  # a process has one gate


def take_turns(model: Model) -> Model:
    """Times a model that is, or holds, a DistributedDataParallel or FSDP2 module.

    Outside Hocket it does nothing. Where it cannot time, it logs why, and the job runs free.
    Either way it calls `report_traffic`.
    """
    global _current
    if not os.environ.get(CHANNEL_VARIABLE):
        return model
    report_traffic()
    try:
        _check_one_world()
        parallel = find_parallel(model)
        if _current and _current.parallel.modules() == parallel.modules():
            return model
        if _current:
            _current.replace()
        _current = _Turns(parallel)
    except Exception as error:
        _warn_untimed(error)
    return model


def _warn_untimed(error: Exception) -> None:
    reason = str(error) if isinstance(error, CannotTime) else repr(error)
    _log.warning("hocket: this model runs without taking turns: %s", reason)


def _check_one_world() -> None:
    ranks = distributed.get_world_size() if distributed.is_initialized() else 1
    has_many_servers = len(listed("HOCKET_SERVERS")) > 1
    launcher_knows_one = os.environ.get("GROUP_WORLD_SIZE") == "1"
    if ranks < int(os.environ.get("WORLD_SIZE", 1)) or (has_many_servers and launcher_knows_one):
        raise CannotTime(
            "the job's processes are not all in one process group, so they are training SEPARATE "
            "COPIES. Check the launcher's options, or the framework's devices and num_nodes"
        )


class _Pass:
    """One backward pass. Only autograd holds on to it, so one that raises is forgotten."""

    ready_bytes = 0
    is_sending = False


class _Turns:
    def __init__(self, parallel: Parallel) -> None:
        self.parallel = parallel
        self._gate = Gate(overlaps=True)
        self._pass: weakref.ref[_Pass] | None = None
        self._is_free = False
        self._hooks = parallel.watch(self._safely(self._on_gradient))

    def replace(self) -> None:
        if self.parallel.modules() and not self._is_free:
            _log.warning("hocket: a process times one model, so the earlier one now runs free")
        self._is_free = True
        for hook in self._hooks:
            hook.remove()

    def _on_gradient(self, size_bytes: int) -> None:
        current = self._pass() if self._pass else None
        if current is None:
            if not self.parallel.will_send():
                return
            current = _Pass()
            self._pass = weakref.ref(current)
            after_backward(self._safely(self._on_end, current))
        current.ready_bytes += size_bytes
        if not current.is_sending and current.ready_bytes >= self.parallel.first_send_bytes:
            current.is_sending = True
            self._await_device()
            self._gate.begin_burst()

    def _on_end(self, finished: _Pass) -> None:
        self._pass = None
        if finished.is_sending:
            self._await_device()
            self._gate.end_burst()

    def _await_device(self) -> None:
        """Waits for the accelerator, which runs behind the program and is what must be on time."""
        device = self.parallel.device()
        if device.type == "cuda" and torch.cuda.is_current_stream_capturing():
            raise CannotTime("its backward pass is replayed from a CUDA graph, which calls no hook")
        if device.type != "cpu":
            torch.accelerator.current_stream(device).synchronize()

    def _safely(self, hook: Callable[..., None], *bound: object) -> Callable[..., None]:
        def guarded(*arguments: object) -> None:
            if self._is_free:
                return
            try:
                hook(*bound, *arguments)
            except Exception as error:
                self._is_free = True
                _warn_untimed(error)

        return guarded

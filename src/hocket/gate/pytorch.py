"""Turns for a PyTorch model, in one line. This module alone in the package needs PyTorch.

    model = take_turns(DistributedDataParallel(model))

A burst runs from the first bucket of gradients to the end of the last. Only the first is held, so
the others overlap the backward pass as they always do. Under `no_sync` no bucket is sent, so
accumulating steps count as compute.

The ranks meet just before the gate. A burst cannot begin without the slowest of them, and only the
first server reports to the planner, which would otherwise plan a period that the job cannot keep.
"""

import os

import torch
from torch import distributed
from torch.futures import Future
from torch.nn.parallel import DistributedDataParallel

from hocket.gate.channel import CHANNEL_VARIABLE
from hocket.gate.gate import Gate


def take_turns(model: DistributedDataParallel) -> DistributedDataParallel:
    """Call it before the first backward pass. Outside Hocket it leaves the model untouched."""
    if os.environ.get(CHANNEL_VARIABLE):
        model.register_comm_hook(_Burst(model.process_group), _Burst.average)
    return model


class _Burst:
    def __init__(self, group: distributed.ProcessGroup) -> None:
        self._group = group
        self._gate = Gate()
        self._averages: list[Future[torch.Tensor]] = []
        self._gradient_bytes = 0

    def average(self, bucket: distributed.GradBucket) -> Future[torch.Tensor]:
        gradients, ranks = bucket.buffer(), self._group.size()
        if bucket.index() == 0:
            self._averages, self._gradient_bytes = [], 0
            distributed.all_reduce(gradients.new_zeros(1), group=self._group)  # the ranks meet
            _await_device(gradients)
            self._gate.begin_burst()
        gradients.mul_(1 / ranks)  # as PyTorch does it; dividing would round differently
        sending = distributed.all_reduce(gradients, group=self._group, async_op=True)
        self._averages.append(sending.get_future().then(lambda summed: summed.value()[0]))
        self._gradient_bytes += gradients.nbytes
        if bucket.is_last():
            for average in self._averages:
                average.wait()
            _await_device(gradients)
            self._gate.end_burst(2 * (ranks - 1) / ranks * self._gradient_bytes)  # as a ring sends
        return self._averages[-1]


def _await_device(tensor: torch.Tensor) -> None:
    """An accelerator runs behind the program, and it is the accelerator that must be on time."""
    if tensor.device.type != "cpu":
        torch.accelerator.current_stream(tensor.device).synchronize()

"""Shares a job's GPUs among its steps, so that `srun --gpus=1 ... &` in a loop uses them all.

Every srun of a batch script runs on the job's first server. There it holds a lock on one byte of a
file for each GPU that its step has, which the kernel releases however srun ends.
"""

import fcntl
import itertools
import sys
import time
from collections.abc import Sequence
from typing import BinaryIO

LOOK_AGAIN_S = 0.5

Taken = dict[int, list[int]]  # by node rank, the GPUs' places in CUDA_VISIBLE_DEVICES


class Gpus:
    def __init__(self, file: BinaryIO, width: int) -> None:
        """The locks last until the file is closed. `width` is the job's GPUs on each node."""
        self._file = file
        self._width = width

    def take(self, candidates: Sequence[int], nodes: int, each: int) -> Taken | None:
        """Takes `each` GPUs on so many of these nodes, or else none at all."""
        fcntl.lockf(self._file, fcntl.LOCK_EX, 1, 0)  # one srun at a time
        taken: Taken = {}
        for node in candidates:
            free = (gpu for gpu in range(self._width) if self._lock(node, gpu))
            if len(gpus := list(itertools.islice(free, each))) == each:
                taken[node] = gpus
            else:
                fcntl.lockf(self._file, fcntl.LOCK_UN, self._width, self._byte(node, 0))
            if len(taken) == nodes:
                fcntl.lockf(self._file, fcntl.LOCK_UN, 1, 0)
                return taken
        fcntl.lockf(self._file, fcntl.LOCK_UN)
        return None

    def wait_for(self, candidates: Sequence[int], nodes: int, each: int) -> Taken:
        if (taken := self.take(candidates, nodes, each)) is None:
            print("srun: waiting for other steps' GPUs; --overlap shares them", file=sys.stderr)
        while taken is None:
            time.sleep(LOOK_AGAIN_S)
            taken = self.take(candidates, nodes, each)
        return taken

    def _lock(self, node: int, gpu: int) -> bool:
        try:
            fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, self._byte(node, gpu))
        except (BlockingIOError, PermissionError):
            return False
        return True

    def _byte(self, node: int, gpu: int) -> int:
        return 1 + node * self._width + gpu

"""A job of `hocket trial`: `python3 pair.py BACKEND [MIB COMPUTE_MS]`, or `python3 pair.py probe`.

It sleeps in place of computing, and then all-reduces, until it is cancelled. With no sizes it
chooses them, so that a burst is long enough to time on any network. Its Python need not have
Hocket: it takes the gate from beside this file.
"""

import json
import os
import sys
import time
from itertools import count
from pathlib import Path
from typing import Any

LEAST_BURST_MS, COMPUTE_OVER_BURST = 100.0, 1.3
FIRST_MIB, BUFFER_MIB = 0.25, 1024.0


def probe() -> dict[str, str]:
    import torch

    if sys.version_info < (3, 11):  # noqa: UP036 (it is the user's Python)
        sys.exit("the gate needs Python 3.11 or later")
    found = {"torch": str(torch.__version__), "gpu": "", "nccl": ""}
    if torch.cuda.is_available() and torch.distributed.is_nccl_available():
        found["gpu"] = torch.cuda.get_device_name()
        found["nccl"] = ".".join(map(str, torch.cuda.nccl.version()))
    return found


class Exchange:
    def __init__(self, backend: str) -> None:
        import torch

        self._torch, self._on_gpu = torch, backend == "nccl"
        if self._on_gpu:
            torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
        torch.distributed.init_process_group(backend)
        self._buffer = torch.zeros(1, device="cuda" if self._on_gpu else "cpu")

    def send(self, mib: float) -> None:
        if self._buffer.numel() != (numbers := int(min(mib, BUFFER_MIB) * 2**18)):
            self._buffer = self._buffer.new_zeros(numbers)
        for _ in range(max(1, int(mib / BUFFER_MIB))):
            self._torch.distributed.all_reduce(self._buffer)
        if self._on_gpu:
            self._torch.cuda.synchronize()

    def burst_ms(self, mib: float) -> float:
        """The best of three, and the same on every rank."""
        taken_ms = self._buffer.new_zeros(3)
        for turn in range(len(taken_ms)):
            began_s = time.perf_counter()
            self.send(mib)
            taken_ms[turn] = 1000 * (time.perf_counter() - began_s)
        self._torch.distributed.all_reduce(taken_ms, self._torch.distributed.ReduceOp.MAX)
        return float(taken_ms.min())


def train(backend: str, mib: float = 0.0, compute_ms: float = 0.0) -> None:
    from hocket.gate import Gate

    exchange, gate, ranks = Exchange(backend), Gate(), int(os.environ["WORLD_SIZE"])
    if not mib:
        mib = FIRST_MIB
        while (burst_ms := exchange.burst_ms(mib)) < LEAST_BURST_MS:
            mib *= 2
        compute_ms = COMPUTE_OVER_BURST * burst_ms
    sent_bytes = 2 * mib * 2**20 * (ranks - 1) / ranks  # by a ring, out of each server
    for number in count():
        time.sleep(compute_ms / 1000)
        with gate.burst(sent_bytes):
            exchange.send(mib)
        if number and (loop := gate.last_loop):
            loop_ms = loop.compute_ms + loop.hold_ms + loop.burst_ms
            is_timed = bool(gate.timing.period_ms)
            _say([mib, compute_ms, sent_bytes, loop_ms, loop.burst_ms, loop.hold_ms, is_timed])


def _say(found: Any) -> None:
    if os.environ["RANK"] == "0":
        print("trial:", json.dumps(found), flush=True)


if __name__ == "__main__":
    package = Path(__file__).parents[2]
    sys.path.pop(0)
    sys.modules["hocket"] = type(sys)("hocket")
    sys.modules["hocket"].__path__ = [str(package)]
    if sys.argv[1] == "probe":
        _say(probe())
    else:
        train(sys.argv[1], *map(float, sys.argv[2:]))

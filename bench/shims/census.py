"""Counts the TCP connections of a lab's shims, by sampling. A short peak may be missed."""

import os
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from hocket.agent.shim.process_tree import children_of
from hocket.lab.lab import Lab

PAUSE_S = 0.01


@contextmanager
def counting(lab: Lab) -> Iterator[Counter[str]]:
    """The most that were open at once: of one `shim`, of its own `calls` alone, and of `srun`."""
    most, is_over = Counter[str](), threading.Event()

    def sample() -> None:
        while not is_over.wait(PAUSE_S):
            for agent in lab.agents:
                for shim in children_of(agent.process.pid):
                    for name, count in _connections(shim).items():
                        most[name] = max(most[name], count)

    with ThreadPoolExecutor(1) as pool:
        sampling = pool.submit(sample)
        try:
            yield most
        finally:
            is_over.set()
        sampling.result()


def _connections(shim: int) -> Counter[str]:
    found = Counter(shim=_tcp_sockets(shim))
    for pid in _descendants(shim):
        with suppress(OSError):
            command = Path(f"/proc/{pid}/cmdline").read_bytes()
            if b"class Messenger" in command:
                found["calls"] += _tcp_sockets(pid)
            elif b"srun\0" in command:
                found["srun"] += _tcp_sockets(pid)
    found["shim"] += found["calls"]
    return found


def _descendants(pid: int) -> Iterator[int]:
    """Only main threads fork here, and to ask every thread would slow the sampling."""
    with suppress(OSError):
        for child in map(int, Path(f"/proc/{pid}/task/{pid}/children").read_bytes().split()):
            yield child
            yield from _descendants(child)


def _tcp_sockets(pid: int) -> int:
    """Listeners included."""
    sockets = set()
    with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as files:
        for file in files:
            with suppress(OSError):
                if os.getxattr(file, "system.sockprotoname").startswith(b"TCP"):
                    sockets.add(file.stat().st_ino)
    return len(sockets)

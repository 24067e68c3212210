"""The real planner's process, which notes in a file when each round begins and ends.

A round lasts from one read of the replica's pipe until the next.
"""

import os
import runpy
import struct
import sys
import time
from array import array
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import BinaryIO

from hocket.scheduler.planning.planner_process import HOST

FOLDER = "HOCKET_PEAK_ROUNDS"  # a variable


def rounds(folder: Path, last_seen_s: Callable[[int], float]) -> Iterator[tuple[float, float]]:
    """When each began and ended. One that never ended lasts as long as its process was seen."""
    for file in folder.glob("*.rounds"):
        times_s = array("d", file.read_bytes())[1:]
        if len(times_s) % 2:
            times_s.append(max(times_s[-1], last_seen_s(int(file.stem))))
        yield from zip(times_s[::2], times_s[1::2], strict=True)


def _serve(requests: BinaryIO, file: BinaryIO) -> None:
    def read(size: int) -> bytes:
        file.write(struct.pack("d", time.time()))
        if header := requests.read(size):
            file.write(struct.pack("d", time.time()))
        return header

    sys.stdin = SimpleNamespace(buffer=SimpleNamespace(read=read))
    runpy.run_module(HOST, run_name="__main__")


if __name__ == "__main__":
    with Path(os.environ[FOLDER], f"{os.getpid()}.rounds").open("wb", buffering=0) as own:
        _serve(sys.stdin.buffer, own)

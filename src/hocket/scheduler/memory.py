"""Garbage collector and allocator settings, for a process that holds much and runs for months."""

import asyncio
import ctypes
import gc

from hocket.scheduler.timeouts import COLLECT_EVERY_S, TRIM_EVERY_S

# At Python's 700, requests in flight outlive the young collections and bring on full ones.
ALLOCATIONS_A_COLLECTION = 5_000

# Left alone, glibc raises this to the largest block yet freed. Hash tables and the buffers of
# snapshots then come and go in the heap, and leave it full of holes.
LARGEST_IN_HEAP_BYTES = 128 * 1024

_M_MMAP_THRESHOLD = -3
_libc = ctypes.CDLL(None)
_IS_GLIBC = hasattr(_libc, "malloc_trim")


def tune_memory() -> None:
    """Applies the settings. Call it once everything has been imported."""
    gc.freeze()
    gc.set_threshold(ALLOCATIONS_A_COLLECTION)
    if _IS_GLIBC:
        _libc.mallopt(_M_MMAP_THRESHOLD, LARGEST_IN_HEAP_BYTES)


async def pace_collector() -> None:
    """Lets the garbage collector run for only one turn of the event loop, every few seconds.

    It is set off by allocations, and walks every request in flight. So it would take most from a
    replica that is behind, and put it further behind.
    """
    try:
        while True:
            gc.disable()
            await asyncio.sleep(COLLECT_EVERY_S)
            gc.enable()
            await asyncio.sleep(0)
    finally:
        gc.enable()


async def give_back_holes() -> None:
    while _IS_GLIBC:
        await asyncio.sleep(TRIM_EVERY_S)
        _libc.malloc_trim(0)

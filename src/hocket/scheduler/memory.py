"""Garbage collector and allocator settings, for a process that holds much and runs for months.

A full collection stops a large replica for seconds, and finds next to nothing, since its records
are in no cycles. So Python's own collections are off. Young objects are collected a few times a
second, and those that survive are *frozen*, which hides them from later collections. A frozen
object is still freed with its last reference. Only cycles are left behind, and a full collection
finds those once the heap is much larger than the records explain.
"""

import asyncio
import ctypes
import gc
import logging
import sys
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from hocket.scheduler.timeouts import COLLECT_EVERY_S, HEARTBEAT_S, TRIM_EVERY_S

logger = logging.getLogger(__name__)

# At Python's 700, requests in flight outlive the young collections and bring on full ones.
ALLOCATIONS_A_COLLECTION = 5_000
MOST_UNFROZEN = 20_000  # objects, which take a few milliseconds to walk
BLOCKS_A_RECORD = 60  # of a replica's heap for each job or server; the state alone has 28
LEAST_RECORDS = 20_000  # are allowed for, since requests in flight need room too
SLACK = 1.5  # times the heap that the records explain, before a full collection
LEADERS_SLACK = 2.5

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


def collect_young() -> None:
    """It walks only what was made since the last call, and at most `MOST_UNFROZEN` more."""
    gc.collect()
    if len(gc.get_objects()) > MOST_UNFROZEN:
        gc.freeze()


class Heap:
    """How large this process's heap should be. Make it before any record is loaded."""

    def __init__(self, blocks_a_record: float = BLOCKS_A_RECORD) -> None:
        self._empty_blocks = sys.getallocatedblocks()
        self._usual_blocks = self._blocks_a_record = blocks_a_record

    def has_outgrown(self, records: int, is_leading: bool) -> bool:
        explained = self._blocks_a_record * (records + LEAST_RECORDS)
        return self._blocks > explained * (LEADERS_SLACK if is_leading else SLACK)

    def collect_all(self, records: int) -> None:
        """What is left is no garbage, so from now on the records explain as much."""
        began_s = time.monotonic()
        gc.unfreeze()
        found = gc.collect()
        gc.freeze()
        self._blocks_a_record = max(self._usual_blocks, self._blocks / (records + LEAST_RECORDS))
        if (took_s := time.monotonic() - began_s) > HEARTBEAT_S:
            logger.info("Stood still for %.1f s, to free %d objects of garbage.", took_s, found)

    @property
    def _blocks(self) -> int:
        return sys.getallocatedblocks() - self._empty_blocks


async def pace_collector(is_loading: Callable[[], bool] = bool) -> NoReturn:
    """Collects by the clock, and not by allocations, which come fastest to a replica that lags.

    What is made in bulk while a replica loads its state is that state, and is frozen unseen.
    """
    gc.disable()
    gc.freeze()
    try:
        collected_s = time.monotonic()
        while True:
            await asyncio.sleep(HEARTBEAT_S)
            is_due = time.monotonic() - collected_s > COLLECT_EVERY_S
            is_bulk = gc.get_count()[0] > MOST_UNFROZEN
            if is_bulk and is_loading():
                gc.freeze()
            elif is_due or is_bulk:
                collect_young()
                collected_s = time.monotonic()
    finally:
        gc.unfreeze()
        gc.enable()


async def bound_the_heap(
    heap: Heap,
    records: Callable[[], int],
    is_leading: Callable[[], bool],
    hand_over: Callable[[], Awaitable[None]],
) -> NoReturn:
    """A leader bears more garbage than a follower, and hands over before it stands still."""
    while True:
        await asyncio.sleep(TRIM_EVERY_S)
        if heap.has_outgrown(records(), is_leading()):
            await hand_over()
            heap.collect_all(records())
        if _IS_GLIBC:
            _libc.malloc_trim(0)

"""Garbage collector and allocator settings, for a process that holds much and runs for months.

A full collection stops a large replica for seconds, and finds next to nothing, since its records
are in no cycles. So Python's own collections are off. Young objects are collected by the
clock, and those that survive are *frozen*, which hides them from later collections. A frozen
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

from hocket.scheduler.timeouts import COLLECT_EVERY_S, COLLECTION_S, HEARTBEAT_S, TRIM_EVERY_S

logger = logging.getLogger(__name__)

# At Python's 700, requests in flight outlive the young collections and bring on full ones.
ALLOCATIONS_A_COLLECTION = 5_000
MOST_UNFROZEN = 20_000  # objects, which take a few milliseconds to walk
BUSY = 0.5  # of a core
LITTLE_GARBAGE = 100  # objects in one collection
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


def collect_young() -> int:
    """It walks what was made since the last call, and little more. Returns what was garbage."""
    began_s, found = time.thread_time(), gc.collect()
    if time.thread_time() - began_s > COLLECTION_S or len(gc.get_objects()) > MOST_UNFROZEN:
        gc.freeze()
    return found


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


class YoungGarbage:
    """Collects by the clock, and not by allocations, which come fastest to a replica that lags.

    What a busy thread makes is nearly all records, and to walk them would take a twentieth of its
    time. So while a sample shows little garbage among them, the rest are frozen unseen.
    """

    def __init__(self) -> None:
        self._looked_s = self._collected_s = time.monotonic()
        self._worked_s = self._young_since_s = time.thread_time()
        self._is_scarce = True

    def look(self, is_loading: bool) -> None:
        """Call it at each heartbeat."""
        at_s, worked_s = time.monotonic(), time.thread_time()
        is_busy = worked_s - self._worked_s > BUSY * (at_s - self._looked_s)
        is_due = at_s - self._collected_s > COLLECT_EVERY_S
        self._looked_s, self._worked_s = at_s, worked_s
        if is_busy and (is_loading or (self._is_scarce and not is_due)):
            gc.freeze()
        elif is_due or is_busy or worked_s - self._young_since_s > HEARTBEAT_S:
            self._is_scarce, self._collected_s = collect_young() < LITTLE_GARBAGE, at_s
        else:
            return
        self._young_since_s = time.thread_time()


async def pace_collector(is_loading: Callable[[], bool] = bool) -> NoReturn:
    gc.disable()
    gc.freeze()
    try:
        young = YoungGarbage()
        while True:
            await asyncio.sleep(HEARTBEAT_S)
            young.look(is_loading())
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

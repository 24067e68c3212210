"""Setting the collector and the allocator for a process that holds much, and lives for months."""

import ctypes
import gc

# At Python's 700, requests in flight outlive the young collections and bring on full ones.
ALLOCATIONS_A_COLLECTION = 5_000

# Left alone, glibc raises this to the largest block yet freed. Hash tables and the buffers of
# snapshots then come and go in the heap, and leave holes that are never given back.
LARGEST_IN_HEAP_BYTES = 512 * 1024
_M_MMAP_THRESHOLD = -3


def tune_memory() -> None:
    """Once everything has been imported."""
    gc.freeze()
    gc.set_threshold(ALLOCATIONS_A_COLLECTION)
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, LARGEST_IN_HEAP_BYTES)

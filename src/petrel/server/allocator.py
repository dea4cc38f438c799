"""Tuning of glibc's allocator and Python's collector for a stream of short-lived buffers.

By default each thread gets its own arena, and each arena keeps its peak size. A burst and the
aggregation after it then add up, although they never need their memory at the same time.
"""

import ctypes
import gc
import platform
import time

M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3
M_ARENA_MAX = -8

# Stripes and batches stay below M_MMAP_THRESHOLD, so they reuse pages instead of faulting them in.
PARAMETERS = {M_ARENA_MAX: 1, M_MMAP_THRESHOLD: 8 * 2**20, M_TRIM_THRESHOLD: 64 * 2**20}
# Above the number of futures in a burst, which would otherwise reach the older generations.
YOUNG_COLLECTION_THRESHOLD = 20_000
# A collection takes 0.3 s with 10,000 sites' connections or records, and blocks the event loop.
MAX_COLLECTION_TIME_FRACTION = 0.002

_next_collection_at = 0.0
_glibc = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def configure_allocator() -> None:
    """Call it after the imports, and before any thread starts."""
    gc.freeze()
    gc.set_threshold(YOUNG_COLLECTION_THRESHOLD)
    if _glibc is not None:
        for parameter, value in PARAMETERS.items():
            _glibc.mallopt(parameter, value)


def collect_cycles() -> None:
    """Run a full collection, unless the last one was too slow for another so soon."""
    global _next_collection_at
    if time.monotonic() >= _next_collection_at:
        initial_seconds = time.thread_time()
        gc.collect()
        cpu_seconds = time.thread_time() - initial_seconds
        _next_collection_at = time.monotonic() + cpu_seconds / MAX_COLLECTION_TIME_FRACTION


def trim_heap() -> None:
    """Return free pages in the middle of the heap to the operating system. Blocks."""
    if _glibc is not None:
        _glibc.malloc_trim(0)

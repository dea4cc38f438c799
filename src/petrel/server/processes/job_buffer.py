"""One large buffer that the consecutive jobs of a thread reuse.

On a virtual machine that returns free memory to its host, the first write to new memory can take
3 s per GB, which is several times as long as combining the votes in it.
"""

import threading

import numpy as np
from numpy.typing import NDArray

_local = threading.local()


def get_job_buffer(size: int) -> NDArray[np.uint8]:
    """Return bytes of any content, which are valid until this thread's next call."""
    if not size <= len(getattr(_local, "buffer", ())) <= 2 * size:
        free_job_buffer()
        _local.buffer = np.empty(size, np.uint8)
    buffer: NDArray[np.uint8] = _local.buffer
    return buffer[:size]


def free_job_buffer() -> None:
    _local.buffer = np.empty(0, np.uint8)

"""Anonymous memory that a message shares with another process instead of copying it.

The memory has no name in any file system, and the kernel frees it with its last descriptor.
"""

import ctypes
import mmap
import os
import pickle
import uuid
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any, Generic, TypeVar

from cachetools import LRUCache

from petrel.protocol.errors import UnavailableError
from petrel.server.processes.channel import Descriptor

Value = TypeVar("Value")

CACHED_VALUE_COUNT = 8
MFD_CLOEXEC = 1

_libc = ctypes.CDLL(None, use_errno=True)
_loaded_values = LRUCache[bytes, Any](CACHED_VALUE_COUNT)


class SharedMemory:
    """It grows with its writes. Its methods raise UnavailableError if memory or descriptors lack.

    Bytes are copied, because mapping and unmapping a 4 KiB page costs more than copying it.
    """

    def __init__(self) -> None:
        with _translate_errors():
            # Some builds of Python, such as conda-forge's, lack `os.memfd_create`.
            self._descriptor = Descriptor(_libc.memfd_create(b"petrel", MFD_CLOEXEC))
            if self._descriptor.fileno() < 0:
                raise OSError(os.strerror(ctypes.get_errno()))

    def write_bytes(self, offset: int, content: bytes | memoryview) -> None:
        with _translate_errors():
            if os.pwrite(self._descriptor.fileno(), content, offset) < len(content):
                raise OSError("short write")

    def read_parts(self, parts: Iterable[tuple[int, bytearray | memoryview]]) -> None:
        """Fill each buffer from its offset."""
        with _translate_errors():
            for offset, buffer in parts:
                if os.preadv(self._descriptor.fileno(), [buffer], offset) < len(buffer):
                    raise OSError("short read")

    def map_bytes(self) -> memoryview:
        """Return a read-only view, which keeps a descriptor open. It pays if few pages are read."""
        with _translate_errors():
            return memoryview(mmap.mmap(self._descriptor.fileno(), 0, access=mmap.ACCESS_READ))


class SharedValue(Generic[Value]):
    """An immutable argument of many jobs. It is pickled once, and loaded once in each worker."""

    def __init__(self, value: Value) -> None:
        content = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
        self._id = uuid.uuid4().bytes
        self._size = len(content)
        self._memory = SharedMemory()
        self._memory.write_bytes(0, content)

    def load_value(self) -> Value:
        if self._id not in _loaded_values:
            content = bytearray(self._size)
            self._memory.read_parts([(0, content)])
            _loaded_values[self._id] = pickle.loads(content)
        value: Value = _loaded_values[self._id]
        return value


def clear_value_cache() -> None:
    _loaded_values.clear()


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"the node cannot use shared memory: {error}") from error

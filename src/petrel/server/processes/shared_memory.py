"""Anonymous memory that a message shares with another process instead of copying it.

The memory has no name in any file system, and the kernel frees it with its last descriptor.
"""

import os
import pickle
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Generic, TypeVar

from cachetools import LRUCache

from petrel.protocol.errors import UnavailableError
from petrel.server.processes.channel import Descriptor

Value = TypeVar("Value")

CACHED_VALUE_COUNT = 8

_loaded_values = LRUCache[bytes, Any](CACHED_VALUE_COUNT)


class SharedMemory:
    """It grows with its writes. Its methods raise UnavailableError if memory or descriptors lack.

    Bytes are copied, because mapping and unmapping a 4 KiB page costs more than copying it.
    """

    def __init__(self) -> None:
        with _translate_errors():
            self._descriptor = Descriptor(os.memfd_create("petrel"))

    def write_bytes(self, offset: int, content: bytes | memoryview) -> None:
        with _translate_errors():
            if os.pwrite(self._descriptor.fileno(), content, offset) < len(content):
                raise OSError("short write")

    def read_bytes(self, offset: int, buffer: bytearray | memoryview) -> None:
        with _translate_errors():
            if os.preadv(self._descriptor.fileno(), [buffer], offset) < len(buffer):
                raise OSError("short read")


class SharedValue(Generic[Value]):
    """An immutable argument of many tasks. It is pickled once, and loaded once in each worker."""

    def __init__(self, value: Value) -> None:
        content = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
        self._id = uuid.uuid4().bytes
        self._size = len(content)
        self._memory = SharedMemory()
        self._memory.write_bytes(0, content)

    def load_value(self) -> Value:
        if self._id not in _loaded_values:
            content = bytearray(self._size)
            self._memory.read_bytes(0, content)
            _loaded_values[self._id] = pickle.loads(content)
        value: Value = _loaded_values[self._id]
        return value


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"the node cannot use shared memory: {error}") from error

"""Encrypted slices of one round that this node will aggregate, and has no memory for.

They count towards no promise. The file has no name and is never synced, so it ends with the
process, and the slices' AES-GCM tags serve as checksums. Methods block, and may run concurrently.
"""

import os
import tempfile
import threading
import weakref
from pathlib import Path

from petrel.storage.disk import translate_disk_errors
from petrel.storage.fragment_store import Extent
from petrel.storage.stripe_code import Buffer

SliceKey = tuple[str, int]
"""The attempt ID and the slice index."""


class SpillFile:
    """The file is closed with the last reference, so no thread can use a closed descriptor."""

    def __init__(self, temporary_directory: Path) -> None:
        self.size = 0
        with translate_disk_errors(), tempfile.TemporaryFile(dir=temporary_directory) as file:
            self._descriptor = os.dup(file.fileno())
        weakref.finalize(self, os.close, self._descriptor)
        self._extents: dict[SliceKey, Extent] = {}
        self._size_lock = threading.Lock()

    def __contains__(self, key: SliceKey) -> bool:
        return key in self._extents

    def add_slice(self, key: SliceKey, ciphertext: Buffer) -> None:
        """Raises ApiError."""
        with self._size_lock:
            extent = Extent(self.size, len(ciphertext))
            self.size += extent.size
        with translate_disk_errors():
            if os.pwrite(self._descriptor, ciphertext, extent.offset) == extent.size:
                self._extents[key] = extent

    def read_slice(self, key: SliceKey) -> bytes | None:
        """Return None if the slice is absent or unreadable. The caller authenticates it."""
        extent = self._extents.get(key)
        try:
            return os.pread(self._descriptor, extent.size, extent.offset) if extent else None
        except OSError:
            return None

"""Decrypted slices in memory. They count towards no promise, and end with the process."""

from collections import Counter
from collections.abc import Callable, Mapping

from petrel.storage.fragment_store import AttemptKey


class SliceCache:
    def __init__(self, max_memory_bytes: int) -> None:
        self.peak_memory_bytes = 0
        self._max_memory_bytes = max_memory_bytes
        self._slices: dict[tuple[int, int], dict[str, memoryview]] = {}
        """By round number and slice index, and then by attempt ID."""
        self._sizes = Counter[int]()

    @property
    def memory_bytes(self) -> int:
        return self._sizes.total()

    @property
    def free_bytes(self) -> int:
        return self._max_memory_bytes - self.memory_bytes

    def get_capacity(self, round_number: int) -> int:
        """Return the bytes of memory that other rounds leave for this one."""
        return self.free_bytes + self._sizes[round_number]

    def get_slices(self, round_number: int, slice_index: int) -> Mapping[str, memoryview]:
        """Return the cached ones by attempt ID."""
        return self._slices.get((round_number, slice_index), {})

    def add_slice(self, name: AttemptKey, slice_index: int, content: memoryview) -> None:
        slices = self._slices.setdefault((name.round_number, slice_index), {})
        if name.attempt_id not in slices and len(content) <= self.free_bytes:
            slices[name.attempt_id] = content
            self._sizes[name.round_number] += len(content)
            self.peak_memory_bytes = max(self.peak_memory_bytes, self.memory_bytes)

    def evict_rounds(self, is_needed: Callable[[int], bool]) -> None:
        self._slices = {key: slices for key, slices in self._slices.items() if is_needed(key[0])}
        self._sizes = Counter({n: size for n, size in self._sizes.items() if is_needed(n)})

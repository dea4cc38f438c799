"""Decrypted slices in shared memory. They count towards no promise, and end with the node."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from petrel.server.concurrency import run_on_cpu
from petrel.server.processes.shared_memory import SharedMemory


@dataclass
class CachedRound:
    """The node assigns the offsets, and its workers write and read the bytes.

    Invariant: an offset is assigned once, and is in `offsets` only once its slice is complete.
    """

    memory: SharedMemory = field(default_factory=SharedMemory)
    offsets: defaultdict[int, dict[str, int]] = field(default_factory=lambda: defaultdict(dict))
    """By slice index, and then by attempt ID."""
    sample_findings: tuple[int, ...] | None = None
    """The findings of which the cached samples have rows. It is set once."""
    next_offset: int = 0
    size: int = 0
    """The bytes of the slices that are complete or being written."""


class SliceCache:
    def __init__(self, max_memory_bytes: int) -> None:
        self.peak_memory_bytes = 0
        self._max_memory_bytes = max_memory_bytes
        self._rounds: dict[int, CachedRound] = {}
        self._task_caches = [self]

    def create_task_cache(self) -> "SliceCache":
        """Return the cache of another task, which shares this one's memory."""
        cache = SliceCache(self._max_memory_bytes)
        cache._task_caches = self._task_caches
        self._task_caches.append(cache)
        return cache

    def _get_task_capacity(self) -> int:
        """Half of the memory is reserved in equal parts, so no task can take all of another's."""
        reserved_bytes = self._max_memory_bytes // (2 * len(self._task_caches))
        others = (cache.memory_bytes for cache in self._task_caches if cache is not self)
        return self._max_memory_bytes - sum(max(size, reserved_bytes) for size in others)

    @property
    def memory_bytes(self) -> int:
        return sum(cached.size for cached in self._rounds.values())

    @property
    def total_memory_bytes(self) -> int:
        """Of all tasks."""
        return sum(cache.memory_bytes for cache in self._task_caches)

    def get_capacity(self, round_number: int) -> int:
        """Return the bytes of memory that other rounds leave for this one."""
        others = (cached.size for number, cached in self._rounds.items() if number != round_number)
        return self._get_task_capacity() - sum(others)

    def find_round(self, round_number: int) -> CachedRound | None:
        return self._rounds.get(round_number)

    def open_round(self, round_number: int) -> CachedRound:
        if round_number not in self._rounds:
            self._rounds[round_number] = CachedRound()
        return self._rounds[round_number]

    def get_offsets(self, round_number: int, slice_index: int) -> dict[str, int]:
        cached = self._rounds.get(round_number)
        return cached.offsets[slice_index] if cached else {}

    def reserve_slices(self, round_number: int, sizes: list[int]) -> tuple[CachedRound, list[int]]:
        """Return offsets for as many of the first `sizes` as fit. Raises ApiError."""
        cached, capacity = self.open_round(round_number), self.get_capacity(round_number)
        offsets = []
        for size in sizes:
            if cached.size + size > capacity:
                break
            offsets.append(cached.next_offset)
            cached.next_offset += size
            cached.size += size
        first = self._task_caches[0]
        first.peak_memory_bytes = max(first.peak_memory_bytes, self.total_memory_bytes)
        return cached, offsets

    async def evict_rounds(self, is_needed: Callable[[int], bool]) -> None:
        if evicted := [self._rounds.pop(n) for n in list(self._rounds) if not is_needed(n)]:
            await run_on_cpu(evicted.clear)  # The kernel takes 0.15 s to free each GB.

"""The cores and the memory that a node may use, and the budgets that follow from them."""

import math
import os
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from petrel.server.config import NodeConfig

MEBIBYTE = 2**20
# For the interpreter, etcd, the connections and the budgets other than the cache.
BASE_MEMORY_BYTES = 1024 * MEBIBYTE
REFERENCE_CORE_COUNT = 2
# The node's own event loop cannot keep more of them busy.
MAX_BYTE_WORKER_COUNT = 16


@dataclass(frozen=True)
class ResourceBudget:
    core_count: int
    memory_bytes: int
    cache_bytes: int
    """For the slices that the node will aggregate."""

    @property
    def byte_worker_count(self) -> int:
        return min(self.core_count, MAX_BYTE_WORKER_COUNT)

    @property
    def buffer_bytes(self) -> int:
        """The memory for the parts of uploads that wait for their sender or for their turn."""
        return self._scale_budget(96 * MEBIBYTE)

    @property
    def transfer_bytes(self) -> int:
        """The memory for the fragments that wait for their holders."""
        return self._scale_budget(64 * MEBIBYTE)

    @property
    def tile_bytes(self) -> int:
        """For the votes of the shards that are being combined."""
        return self._scale_budget(192 * MEBIBYTE)

    def count_tiles(self, tile_size: int) -> int:
        """Return how many tiles may be in memory. Large ones get up to half of the spare memory."""
        spare_bytes = self.memory_bytes - self.cache_bytes - BASE_MEMORY_BYTES
        count = min(self.core_count, spare_bytes // 2 // tile_size)
        return max(1, count, min(self.core_count + 1, self.tile_bytes // tile_size))

    def _scale_budget(self, reference_bytes: int) -> int:
        """Grow with the cores, as far as each BASE_MEMORY_BYTES beside the cache allows."""
        core_factor = max(1, self.core_count / REFERENCE_CORE_COUNT)
        memory_factor = (self.memory_bytes - self.cache_bytes) / BASE_MEMORY_BYTES
        return int(reference_bytes * max(0.25, min(core_factor, memory_factor)))


def detect_budget(config: NodeConfig, root: Path = Path("/")) -> ResourceBudget:
    """Nodes with one peer host share its machine, or its control group, equally."""
    own_host = config.nodes[config.node_index].host
    sharing_count = sum(
        config.nodes[i].host == own_host for i in config.first_node_list.present_nodes
    )
    shared_cores = min(os.cpu_count() or 1, read_core_limit(root))
    core_count = min(len(os.sched_getaffinity(0)), math.ceil(shared_cores / sharing_count))
    core_count = config.core_count or core_count
    memory_bytes = min([psutil.virtual_memory().total, *_read_memory_limits(root)]) // sharing_count
    if config.cache_mib is not None:
        return ResourceBudget(core_count, memory_bytes, config.cache_mib * MEBIBYTE)
    return ResourceBudget(core_count, memory_bytes, max(0, memory_bytes - BASE_MEMORY_BYTES) // 2)


def read_core_limit(root: Path = Path("/")) -> float:
    """Return the smallest CPU quota of this process's control groups, or infinity."""
    file_names = ["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]
    limits = (limit for names in file_names for limit in _read_limits(root, "cpu", names))
    return min((quota / period for quota, period in limits), default=math.inf)


def _read_memory_limits(root: Path) -> Iterator[int]:
    for name in ("memory.max", "memory.high", "memory.limit_in_bytes"):
        for [limit] in _read_limits(root, "memory", [name]):
            yield limit


def _read_limits(root: Path, controller: str, names: list[str]) -> Iterator[list[int]]:
    """Yield the numbers in the files `names` of this process's control group and its ancestors.

    Covers versions 1 and 2. An absent file, "max" and -1 mean that the group sets no limit.
    """
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if controllers and controller not in controllers.split(","):
                continue
            group = Path(path.lstrip("/"))
            for ancestor in (group, *group.parents):
                directory = root / "sys/fs/cgroup" / controllers / ancestor
                with suppress(FileNotFoundError):
                    words = " ".join((directory / name).read_text() for name in names).split()
                    if all(map(str.isdigit, words)):
                        yield list(map(int, words))

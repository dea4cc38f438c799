"""CPU milliseconds to combine one national shard from the cache, by how its rows reach the kernel.

`journal/shard-tail.md` has the results. The 45 findings are five copies of nine.
"""

import mmap
import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))

import kernel

from petrel import aggregation
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.server.allocator import configure_allocator
from petrel.server.processes.shared_memory import SharedMemory

SITE_COUNT, COPY_COUNT, MADV_POPULATE_READ = 6000, 5, 22
kernel.FINDING_COUNT, kernel.IMAGE_COUNT = 9, 4096
kernel.threadpool_limits(1)
configure_allocator()
shard, memory = kernel.Shard(SITE_COUNT), SharedMemory()
finding_size = shard.rows.shape[2]
stride = -(-COPY_COUNT * shard.rows[0].size // mmap.PAGESIZE) * mmap.PAGESIZE
for site, rows in enumerate(shard.rows):
    memory.write_bytes(site * stride, (rows.tobytes() * COPY_COUNT).ljust(stride))
buffer = np.ones(shard.rows.size, np.uint8)


def combine_part(tile, first):
    votes, levels = FOUR_BIT_FORMAT.read_tile(tile)
    state = shard.state[:, first : first + tile.shape[1]]
    arguments = shard.inputs, shard.statistics, kernel.SECRET, 0, votes, state, levels, first
    aggregation.combine_shard(*arguments)


def copy_part(start, first, count):
    tile = buffer[: SITE_COUNT * count * finding_size].reshape(SITE_COUNT, count, -1)
    memory.read_parts(
        (start + site * stride, row.reshape(-1).data) for site, row in enumerate(tile)
    )
    combine_part(tile, first)


def map_part(start, first, count):
    """It needs page-aligned slices in the order of the sites."""
    mapping = mmap.mmap(memory._descriptor.fileno(), SITE_COUNT * stride, prot=mmap.PROT_READ)
    for site in range(SITE_COUNT):
        page_start = site * stride + start - start % mmap.PAGESIZE
        mapping.madvise(
            MADV_POPULATE_READ, page_start, start % mmap.PAGESIZE + count * finding_size
        )
    shape, strides = (SITE_COUNT, count, finding_size), (stride, finding_size, 1)
    combine_part(np.ndarray(shape, np.uint8, mapping, start, strides), first)


def skip_copy(start, first, count):
    combine_part(shard.rows[:, first : first + count], first)


cases = [(copy_part, 9), (copy_part, 3), (map_part, 9), (skip_copy, 9)]
durations = {case: [] for case in cases}
for _ in range(4):
    for run_part, count in cases:
        started_at = time.thread_time()
        for index in range(0, 9 * COPY_COUNT, count):
            run_part(index * finding_size, index % 9, count)
        durations[run_part, count].append(round(1000 * (time.thread_time() - started_at)))
for (run_part, count), values in durations.items():
    print(f"{run_part.__name__}, {count} findings per part: {values[1:]}")

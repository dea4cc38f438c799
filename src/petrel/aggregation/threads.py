"""Spreading the independent blocks of one computation over threads.

The blocks never depend on the thread count, so neither does any result.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

Block = TypeVar("Block")
Result = TypeVar("Result")


def list_blocks(count: int, block_size: int) -> list[slice]:
    return [slice(start, start + block_size) for start in range(0, count, block_size)]


def map_blocks(
    function: Callable[[Block], Result], blocks: Sequence[Block], thread_count: int
) -> list[Result]:
    """`function` gains only as far as it spends its time in long calls that release the GIL."""
    if min(thread_count, len(blocks)) <= 1:
        return list(map(function, blocks))
    with ThreadPoolExecutor(thread_count) as threads:
        return list(threads.map(function, blocks))

"""Returning a scan's selections from a worker without copying their votes.

The searches later read only the few images that are the best of all shards.
"""

from collections import ChainMap
from collections.abc import Iterable

import numpy as np

from petrel.aggregation.collusion_scan.selection import (
    ImageScores,
    Selection,
    add_selection,
    merge_selections,
)
from petrel.server.processes.shared_memory import SharedMemory


class SharedSelections:
    """A message carries only the scores and a descriptor. The methods raise UnavailableError."""

    def __init__(self, selections: Iterable[tuple[int, Selection]]) -> None:
        """Each of `selections` has its finding's index."""
        self._memory, self._size = SharedMemory(), 0
        self._entries: dict[int, tuple[ImageScores, tuple[int, ...], int]] = {}
        for index, selection in selections:
            scores = ImageScores(selection.image_indices, selection.scores)
            self._entries[index] = scores, selection.votes.shape, self._size
            self._memory.write_bytes(self._size, selection.votes.ravel().data)
            self._size += selection.votes.size

    def map_selections(self) -> dict[int, Selection]:
        """Return them by finding index. The memory is freed with the last one."""
        content = self._memory.map_bytes() if self._size else b""
        return {
            index: Selection(
                scores.image_indices, scores.scores, np.ndarray(shape, np.uint8, content, offset)
            )
            for index, (scores, shape, offset) in self._entries.items()
        }


def add_shard(
    selections: dict[int, list[Selection]], shard_parts: list[SharedSelections]
) -> dict[int, list[Selection]]:
    """Return `selections`, the unmerged parts by finding index, with those of one more shard.

    One unmerged part keeps the mapping of its whole shard, so all findings are merged together.
    """
    added = ChainMap(*(part.map_selections() for part in shard_parts))
    result = {i: add_selection(selections.get(i, []), added[i]) for i in added}
    if all(len(result[i]) > len(selections.get(i, [])) for i in result):
        return result
    return {
        i: [merge_selections(parts)] if len(parts) > 1 else parts for i, parts in result.items()
    }

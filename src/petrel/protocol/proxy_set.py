"""The identity and the limits of a proxy set, and the conversion of arrays between two sets."""

import hashlib
import json
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.signedinteger[Any]]
Cell = TypeVar("Cell", bound=np.generic)

MAX_FINDING_COUNT = 256
MAX_IMAGE_COUNT = 10_000_000
MAX_IMAGE_ID_BYTES = 4096
BLOCK_ROW_COUNT = 2**13


def join_image_ids(image_ids: Iterable[str]) -> bytes:
    """Return the image ID file: UTF-8, with a newline after each ID."""
    return "".join(f"{image_id}\n" for image_id in image_ids).encode()


def compute_proxy_set_id(image_id_file: bytes, findings: Sequence[str]) -> str:
    digest = hashlib.sha256(json.dumps(list(findings)).encode() + b"\n")
    digest.update(image_id_file)
    return digest.hexdigest()


def create_synthetic_image_ids(image_count: int) -> bytes:
    """Return the image ID file of `petrel cluster init --images`."""
    lines = np.tile(np.frombuffer(b"image-0000000\n", np.uint8), (image_count, 1))
    indices = np.arange(image_count, dtype=np.uint32)
    for power in range(7):
        lines[:, -2 - power] += (indices // 10**power % 10).astype(np.uint8)
    return lines.tobytes()


def match_keys(source_keys: Indices, target_keys: Indices) -> Indices:
    """Return the index in `source_keys` of each target key, or -1. The key -1 matches none."""
    indices = np.full(max(source_keys.max(), target_keys.max()) + 2, -1, np.int32)
    indices[source_keys] = np.arange(len(source_keys))
    return indices[target_keys]


@dataclass(frozen=True)
class CellMapping:
    """For each row and column of a target set, its index in a source set, or -1 for none."""

    rows: Indices
    columns: Indices

    def convert_cells(self, cells: NDArray[Cell], fill_value: float) -> NDArray[Cell]:
        """Return the source's `cells` [image, finding] in the target's order."""
        converted = np.empty((len(self.rows), len(self.columns)), cells.dtype)
        for start in range(0, len(self.rows), BLOCK_ROW_COUNT):
            block = slice(start, start + BLOCK_ROW_COUNT)
            converted[block] = cells.take(self.rows[block], axis=0).take(self.columns, axis=1)
        converted[self.rows < 0] = converted[:, self.columns < 0] = fill_value
        return converted

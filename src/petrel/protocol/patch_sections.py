"""The two arrays of a patch's section, in NumPy. `teacher_files` defines their format.

The site distribution has no C, and uses this `apply_section` instead of that of `_patch_sections`.
"""

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.codes import Codes

NIBBLE_BIAS = 8


def build_arrays(differences: Codes) -> tuple[Codes, Codes, Codes]:
    """Return the bitmap of the flat `differences`, their nibbles, and the large ones.

    Huffman codes spend whole bits on a byte, which wastes less if it has two differences.
    """
    is_changed = differences != 0
    changes = differences[_build_index(is_changed)]
    nibbles = np.append(changes, np.zeros(len(changes) % 2, np.uint8)) + NIBBLE_BIAS
    large_index = _build_index(nibbles[: len(changes)] > 0x0F)
    nibbles[: len(changes)][large_index] = NIBBLE_BIAS
    first_half, second_half = nibbles.reshape(2, -1)
    pairs = np.asarray(first_half | second_half << 4, np.uint8)
    return np.packbits(is_changed), pairs, changes[large_index]


def apply_section(
    cells: Codes, permutation: Codes, offset: int, cell_count: int, bitmap: Codes, packed: Codes
) -> bool:
    is_changed = np.unpackbits(bitmap, count=cell_count).view(np.bool_)
    change_count = int(np.count_nonzero(is_changed))
    pairs, large_changes = np.split(packed, [(change_count + 1) // 2])
    changes = np.concatenate([pairs & 0x0F, pairs >> 4])[:change_count] - NIBBLE_BIAS
    is_large = changes == 0
    if (len(changes), len(large_changes)) != (change_count, int(np.count_nonzero(is_large))):
        return False
    changes[_build_index(is_large)] = large_changes
    differences = np.zeros(cell_count, np.uint8)
    differences[_build_index(is_changed)] = changes
    rows = cells.reshape(-1, len(permutation)).T
    row_index, start = divmod(offset, rows.shape[1])
    while len(differences):
        row = rows[permutation[row_index], start : start + len(differences)]
        row += differences[: len(row)]
        differences, row_index, start = differences[len(row) :], row_index + 1, 0
    return True


def _build_index(mask: NDArray[np.bool_]) -> NDArray[np.bool_] | NDArray[np.intp] | slice:
    """NumPy copies a mask's runs whole, which is faster than indices only if they are long."""
    if (count := np.count_nonzero(mask)) == len(mask):
        return slice(None)
    return mask if count > 0.9 * len(mask) else np.flatnonzero(mask)

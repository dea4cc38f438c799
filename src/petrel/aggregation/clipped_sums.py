"""The only code that reads every vote: calibration, clipping and summation of one finding, in C."""

from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation._clipped_sums import add_clipped_sums, fill_unpacked, list_variants
from petrel.protocol.codes import Codes

Integers = NDArray[np.int32]

VARIANTS = list_variants()
"""The instruction sets that this CPU supports, fastest first. All give identical results."""


class ClippedSums(NamedTuple):
    """Totals over the votes of each cell. They have no noise, and must not be stored."""

    weighted_sums: Integers
    """The sum of weight * (clipped vote - lower bound)."""
    total_weights: Integers
    vote_counts: Integers
    below_counts: Integers
    """The number of votes below the lower bound."""
    above_counts: Integers


@dataclass(frozen=True)
class Voters:
    """The rows of a tile whose votes count, with their weights."""

    rows: Integers
    weights: Integers

    @classmethod
    def from_weights(cls, weights: NDArray[np.integer]) -> Self:
        """Select the positive `weights` [site]. Equal ones are adjacent, which is faster to add."""
        rows = np.flatnonzero(weights)
        rows = rows[np.argsort(weights[rows], kind="stable")]
        return cls(rows.astype(np.int32), weights[rows].astype(np.int32))


def compute_clipped_sums(
    votes: Codes,
    tables: Codes,
    voters: Voters,
    lower_bounds: Codes,
    upper_bounds: Codes,
    variant: str = VARIANTS[0],
    output: Integers | None = None,
) -> Integers:
    """Return the fields of ClippedSums [field, image] for `votes` [site, image]. Releases the GIL.

    Each voter's codes are mapped through its row of `tables` [site, 256], where a result of
    NAN_CODE is an abstention, and then clipped to the image's bounds, which are below NAN_CODE.
    With `tables` [site, 16], `votes` is [site, pair]: two 4-bit votes per byte. The fields are
    added to `output`, if one is given.
    """
    if output is None:
        output = np.zeros((len(ClippedSums._fields), len(lower_bounds)), np.int32)
    return _add_sums(votes, tables, voters, lower_bounds[None], upper_bounds[None], variant, output)


def sum_in_two_windows(
    votes: Codes,
    tables: Codes,
    voters: Voters,
    lower_bounds: Codes,
    upper_bounds: Codes,
    variant: str = VARIANTS[0],
) -> Integers:
    """Return only the `weighted_sums` [window, image], for bounds [window, image], in one pass."""
    output = np.zeros(lower_bounds.shape, np.int32)
    return _add_sums(votes, tables, voters, lower_bounds, upper_bounds, variant, output)


def _add_sums(
    votes: Codes,
    tables: Codes,
    voters: Voters,
    lower_bounds: Codes,
    upper_bounds: Codes,
    variant: str,
    output: Integers,
) -> Integers:
    add_clipped_sums(
        VARIANTS.index(variant),
        len(lower_bounds),
        votes if votes.strides[1] == 1 else np.ascontiguousarray(votes),
        np.ascontiguousarray(tables),
        voters.rows,
        voters.weights,
        lower_bounds,
        upper_bounds,
        output,
    )
    return output


def unpack_votes(pairs: Codes, tables: Codes, image_count: int) -> Codes:
    """Map 4-bit votes [..., pair] through `tables` [..., 16] to [..., image]. Releases the GIL.

    With `tables` [..., 256], each byte of `pairs` is one vote.
    """
    output = np.empty((*pairs.shape[:-1], image_count), np.uint8)
    rows = pairs.reshape(-1, pairs.shape[-1])
    fill_unpacked(rows, np.ascontiguousarray(tables), image_count, output)
    return output

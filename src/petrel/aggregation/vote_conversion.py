"""What a node reads from 4-bit votes that it cannot store as they are."""

import numpy as np
from numpy.typing import ArrayLike

from petrel.aggregation.clipped_sums import unpack_votes
from petrel.protocol import votes
from petrel.protocol.codes import (
    CODES_PER_LOGIT,
    MIN_LOGIT,
    Codes,
    convert_to_float16,
    decode_codes,
)
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT, quantize_logits


def convert_to_codes(rows: votes.Rows, image_count: int) -> Codes:
    """Return the 8-bit codes of one block of 4-bit votes."""
    pairs, levels = FOUR_BIT_FORMAT.read_tile(rows)
    tables = quantize_logits(levels, MIN_LOGIT, 1 / CODES_PER_LOGIT)
    return unpack_votes(np.ascontiguousarray(pairs), tables, image_count)


def round_predictions(predictions: ArrayLike, rounding_phase: int) -> votes.Probabilities:
    """Return the values that a node converts if it gets `predictions` as votes on another set.

    `predictions` is [image, finding], in the order of the upload's proxy set, and so is the result.
    Raises ValueError if it is no matrix, and ApiError for a value that is no probability.
    """
    values = np.asarray(predictions, np.float32)
    if values.ndim != 2 or not values.size:
        raise ValueError(f"predictions has shape {values.shape}; expected [image, finding]")
    step = votes.get_block_image_count(*values.shape)
    blocks = np.split(convert_to_float16(values, 0).T, range(step, len(values), step), axis=1)
    codes = [convert_to_codes(votes.encode_block(b, rounding_phase), b.shape[1]) for b in blocks]
    return decode_codes(np.hstack(codes)).T

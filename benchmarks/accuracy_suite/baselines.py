"""Plain combining rules. They average probabilities, use the same rosters, and add no noise."""

import numpy as np

from petrel.protocol.codes import NAN_CODE, get_decoding_table

TRIMMED_FRACTIONS = {"mean": 0.0, "median": 0.5, "trimmed mean": 0.15}
BLOCK_IMAGE_COUNT = 500


def compute_baselines(votes: np.ndarray, may_vote: np.ndarray) -> dict[str, np.ndarray]:
    """Return each rule's teacher [image, finding] for codes [site, finding, image]."""
    teachers = np.empty((len(TRIMMED_FRACTIONS), *votes.shape[:0:-1]), np.float32)
    for index in range(votes.shape[1]):
        for start in range(0, votes.shape[2], BLOCK_IMAGE_COUNT):
            block = slice(start, start + BLOCK_IMAGE_COUNT)
            teachers[:, block, index] = _combine_block(votes[may_vote[:, index], index, block])
    return dict(zip(TRIMMED_FRACTIONS, teachers, strict=True))


def _combine_block(votes: np.ndarray) -> np.ndarray:
    ordered = np.sort(votes.T.astype(np.uint16, order="C"), axis=1)
    counts = (ordered != NAN_CODE).sum(axis=1, keepdims=True)
    probabilities = get_decoding_table().astype(np.float64)[ordered]
    sums = np.pad(probabilities.cumsum(axis=1), ((0, 0), (1, 0)))
    trims = (counts * np.array(list(TRIMMED_FRACTIONS.values()))).astype(int)
    trims = np.minimum(trims, np.maximum(counts - 1, 0) // 2)
    kept_sums = np.take_along_axis(sums, counts - trims, 1) - np.take_along_axis(sums, trims, 1)
    with np.errstate(invalid="ignore"):
        return (kept_sums / (counts - 2 * trims)).T

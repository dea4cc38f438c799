"""Coarse vote ranges, which fewer scores can move but which lost; see ../vote-encoding.md.

PYTHONPATH=benchmarks python journal/experiments/stable_ranges.py
"""

import numpy as np
from accuracy_suite.trials import Scenario

from petrel.protocol import votes
from petrel.protocol.codes import NAN_CODE, decode_codes


def compute_order_statistics(probabilities):
    return votes._compute_ranges(probabilities, 0)


def compute_stable_ranges(probabilities):
    """Round the distance between the outer octiles down to two bits, and their midpoint to a grid
    of that unit. The first score offsets the grid, so that sites have different levels."""
    scores = np.sort(probabilities)
    counts = (~np.isnan(scores)).sum(axis=1, keepdims=True)
    ranks = np.hstack([counts // 8, counts - 1 - counts // 8])
    octiles = votes.convert_to_positions(np.take_along_axis(scores, ranks, axis=1))
    rounded = votes._round_to_codes(octiles)
    octiles = np.where(np.diff(rounded) >= 4 * votes.POSITIONS_PER_CODE, rounded, octiles)
    shifts = np.maximum(np.frexp(np.diff(octiles))[1] - 2, 0)
    units = np.diff(octiles) >> shifts << shifts
    first_codes = votes._round_to_codes(votes.convert_to_positions(probabilities[:, :1])) >> 8
    offsets = first_codes * 13 % 32 * units // 32
    midpoints = (octiles.sum(axis=1, keepdims=True) + units) // 2
    midpoints -= (midpoints - offsets) % np.maximum(units, 1)
    ranges = np.hstack([midpoints - units, midpoints + units * 4 // 3]).clip(0, votes.MAX_POSITION)
    return np.where(counts > 0, ranges, votes.DEFAULT_RANGE).astype("<u2")


def measure_moved_share(compute_ranges, scores, replacements):
    """Return the share of `scores` [row, image] for which any replacement moves the range."""
    ranges, is_moved = compute_ranges(scores), np.zeros(scores.shape, bool)
    for index in range(scores.shape[1]):
        for values in replacements:
            changed = scores.copy()
            changed[:, index] = values[:, index]
            is_moved[:, index] |= (compute_ranges(changed) != ranges).any(axis=1)
    return is_moved[~np.isnan(scores) & ~np.isnan(replacements).any(axis=0)].mean()


if __name__ == "__main__":
    for name in ("skill", "pretrained", "backbones", "digits"):
        codes = Scenario(name, 0, finding_count=5).load_votes()[:100, :, :256].reshape(-1, 256)
        scores, others = np.hsplit(decode_codes(codes[(codes != NAN_CODE).mean(axis=1) > 0.5]), 2)
        medians = np.nanmedian(scores, axis=1, keepdims=True)
        extremes = [np.broadcast_to(value, scores.shape) for value in (0, medians, 1)]
        for compute_ranges in (compute_order_statistics, compute_stable_ranges):
            any_share = measure_moved_share(compute_ranges, scores, extremes)
            own_share = measure_moved_share(compute_ranges, scores, [others])
            print(
                f"{name} {compute_ranges.__name__}: any value {any_share:.3f}, own {own_share:.3f}"
            )

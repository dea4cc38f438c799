"""Classes with *hard votes*, which are near 0 or near 1, so that their median hides their shares.

The window of such a cell has the center's probability as the share of its width below the center.
Votes at both bounds then cancel where that probability is the share of the high votes, and
unanimous votes still hold the center. The width, and so the sensitivity, is unchanged.
journal/hard-class-labels.md has the alternatives.
"""

import numpy as np

from petrel.aggregation.cell_windows import Radii
from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.levels import Mask
from petrel.protocol.codes import NAN_CODE, Codes, get_decoding_table

MAX_LOW_CODE, MIN_HIGH_CODE = 145, 185
"""The probabilities 0.15 and 0.75."""
MIN_SPLIT_IMAGE_COUNT, SPLIT_IMAGES_PER_SOFT_IMAGE = 8, 2
SHARE_BITS = 8
SHARE_ONE = 1 << SHARE_BITS
MIN_SHARE = SHARE_ONE // 4
"""The guards need about this share of the votes on each side of a center."""
MIN_TRUSTED_SHARE_CODE = 158
"""The probability 0.3. Faulty votes and a tenth of the honest ones can hold a lower center."""


def detect_hard_votes(codes: Codes, fault_budget: int) -> bool:
    """Return whether far more images have a low and a high quartile than a median between them.

    `codes` is [site, image]. `fault_budget` sites cannot split unanimous votes.
    """
    lower, medians, upper, _ = compute_vote_quantiles(codes, fault_budget)
    split_count = np.count_nonzero((lower <= MAX_LOW_CODE) & (upper >= MIN_HIGH_CODE))
    soft_count = np.count_nonzero((medians > MAX_LOW_CODE) & (medians < MIN_HIGH_CODE))
    min_count = max(SPLIT_IMAGES_PER_SOFT_IMAGE * int(soft_count), MIN_SPLIT_IMAGE_COUNT)
    return bool(split_count >= min_count)


def compute_vote_quantiles(codes: Codes, fault_budget: int) -> Integers:
    """Return [quantile, image]: the three quartiles and the 90th percentile of `codes`.

    Each has at least `fault_budget` votes on both sides, or is the median.
    """
    ordered = np.sort(np.ascontiguousarray(codes.T), axis=1, kind="stable")
    last = (ordered != NAN_CODE).sum(axis=1) - 1
    quartiles, deciles = (np.maximum(last // n, fault_budget).clip(max=last // 2) for n in (4, 10))
    ranks = np.stack([quartiles, last // 2, last - quartiles, last - deciles], axis=1)
    return np.take_along_axis(ordered, ranks, axis=1).T.astype(np.int32)


def shift_windows(
    radii: Radii,
    codes: Integers,
    vote_counts: Integers,
    safe_counts: Integers,
    is_hard: Mask,
    run_lengths: Integers | None,
) -> tuple[Radii, Integers]:
    """Return the windows around the centers `codes`, and the lower radii's rounding errors.

    The errors are in 1 / SHARE_ONE codes. Each side's share is at least half of `safe_counts`
    votes, so faulty votes have the same deficit against the noise as in a median of that many.
    A cell with a negative run length has at least half of its window below the center. Otherwise
    faulty votes at the upper bound would nearly cancel three times as many low votes.
    """
    widths = radii.lower + radii.upper
    min_shares = -(-SHARE_ONE * safe_counts // (2 * np.maximum(vote_counts, 1)))
    min_shares = min_shares.clip(MIN_SHARE, SHARE_ONE // 2)
    shares = (get_decoding_table().take(codes) * SHARE_ONE).astype(np.int32)
    shares = shares.clip(min_shares, SHARE_ONE - min_shares)
    if run_lengths is not None:
        shares = np.where(run_lengths < 0, np.maximum(shares, SHARE_ONE // 2), shares)
    exact_radii = np.where(is_hard, shares * widths, radii.lower << SHARE_BITS)
    lower_radii = exact_radii + SHARE_ONE // 2 >> SHARE_BITS
    return Radii(lower_radii, widths - lower_radii), (lower_radii << SHARE_BITS) - exact_radii

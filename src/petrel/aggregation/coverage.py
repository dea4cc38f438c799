"""Which sampled images can support a fit: the precondition of the calibration and the alignment.

Colluders choose where they abstain, and so which images reach a vote count. A fit that reads only
those images must not be extrapolated to the others.
"""

from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Mask

MIN_FIT_IMAGE_COUNT = 16
MIN_DEVIATION_SHARE = 1 / 2
"""The images of a scale's fit have this share of the deviation of the scores that it applies to."""
MIN_COVERAGE = 0.75
"""Below the quorum, an image is covered if it has this share of the highest vote counts."""
MIN_QUORUM_SHARE = 1 / 8
"""If this share of the sampled images has a cell's quorum, no other image is covered."""


@dataclass(frozen=True)
class Coverage:
    """Masks [image] of one finding's sample."""

    is_covered: Mask
    """The images with the most votes, which set the window and the steps. It is never empty."""
    is_fitted: Mask
    """The covered images that a fit may read. If the finding can have trusted labels, each has
    over twice the fault budget in votes, so its median is within the range of its honest votes."""

    @classmethod
    def from_vote_counts(
        cls,
        inputs: RoundInputs,
        vote_counts: NDArray[np.integer],
        voter_count: int,
        prefers_finding_quorum: bool,
    ) -> Self:
        """`inputs` has one finding, on which `voter_count` sites count."""
        [finding_quorum] = inputs.trusted_vote_counts
        [cell_quorum] = inputs.get_cell_quorums([voter_count])
        high_count = np.sort(vote_counts[vote_counts > 0])[-MIN_FIT_IMAGE_COUNT:][0]
        quorum = finding_quorum if prefers_finding_quorum else cell_quorum
        is_covered = vote_counts >= min(quorum, MIN_COVERAGE * high_count)
        has_quorum = vote_counts >= cell_quorum
        for candidates in (is_covered & has_quorum, has_quorum):
            if candidates.mean() >= MIN_QUORUM_SHARE:
                return cls(candidates, candidates)
        min_count = 2 * inputs.fault_budgets[0] + 1 if voter_count >= finding_quorum else 1
        is_fitted = is_covered & (vote_counts >= min_count)
        return cls(is_fitted if supports_level(is_fitted.sum()) else is_covered, is_fitted)

    def supports_common_map(self, centers: Integers, vote_counts: NDArray[np.integer]) -> bool:
        """Return whether a level and a scale of all sites may be fitted to `centers` [image].

        A large share of the images always suffices. Otherwise colluders could disable the fit with
        extreme votes on the other images.
        """
        if not supports_level(image_count := self.is_fitted.sum()):
            return False
        deviations = (centers[mask].std() for mask in (self.is_fitted, vote_counts > 0))
        is_large = self.is_fitted.mean() >= MIN_QUORUM_SHARE
        return bool(is_large or supports_scale(image_count, *deviations))


def supports_level(image_counts: ArrayLike) -> Mask:
    """Return whether a level may be fitted on `image_counts` of the `is_fitted` images."""
    return np.asarray(np.greater_equal(image_counts, MIN_FIT_IMAGE_COUNT))


def supports_scale(
    image_counts: ArrayLike, fitted_deviations: ArrayLike, total_deviations: ArrayLike
) -> Mask:
    """Like `supports_level`. The deviations are of the scores on those images, and on all."""
    min_deviations = np.multiply(MIN_DEVIATION_SHARE, total_deviations)
    return np.asarray(supports_level(image_counts) & (min_deviations <= fitted_deviations))

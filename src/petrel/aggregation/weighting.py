"""The weights that follow from membership of a group, and the cap on those from reference labels.

Each is capped at the value that a large share of the sites reach, which limits what colluders gain
by looking independent. No weight rewards agreement with the consensus: sites that distill agree by
copying the teacher, so a reward would remove whatever the teacher does not yet contain.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.calibration import compute_quantile
from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.families import MIN_FAMILY_SIZE, find_family_members
from petrel.aggregation.groups import compute_group_factors
from petrel.aggregation.levels import Doubles, Mask
from petrel.aggregation.windows import Window, get_bounds
from petrel.protocol.codes import NAN_CODE, Codes

FULL_GROUP_SHARE = 0.8
MIN_GROUP_CAP = 0.4
"""Where groups hold over a fifth of the sites, a lower cap would restore the colluders too."""
MAX_CONVERGED_FAMILY_FACTOR = 1 / 8
"""Among converged sites, only a family with a lower factor is limited. Without that limit, sites
that memorize the teacher accumulate its shared error."""
WIDE_RADIUS_WIDTHS = 3
UNIFORM_IMPORTANCE = 2
"""Added to every image, in mean importances. Colluders need over 3% of the images to pass as a
family in the collusion scan, and must not find that many here that hardly count."""
MAX_BLOCK_SITE_COUNT = 640
MAX_EXACT_FLOAT32 = 2**24


@dataclass(frozen=True)
class Residuals:
    """Calibrated `votes` [site, image], and the codes [image] of their centers."""

    votes: Codes
    center_codes: Integers
    window: Window
    importances: Doubles

    def compute_cosines(self, rows: NDArray[np.intp], window: Window) -> Doubles:
        """Return [row, row]: the cosines of the clipped residuals, weighted by importance.

        The scale keeps each partial sum an integer that float32 represents, so every CPU agrees.
        """
        weights = self.importances + UNIFORM_IMPORTANCE * self.importances.mean()
        amplitudes = np.sqrt(weights * (MAX_EXACT_FLOAT32 / weights.sum())) / window.width
        votes = self.votes[rows]
        lower_bounds, upper_bounds = get_bounds(self.center_codes, *window)
        clipped = np.minimum(np.maximum(votes, lower_bounds), upper_bounds)
        distances = clipped - self.center_codes.astype(np.int16)
        distances *= votes != NAN_CODE
        values = distances.astype(np.float32)
        values *= amplitudes.astype(np.float32)
        np.rint(values, out=values)
        cosines: Doubles = (values @ values.T).astype(np.float64)
        scales = 1 / np.sqrt(np.maximum(cosines.diagonal(), 1))
        cosines *= scales
        cosines *= scales[:, None]
        return cosines


def cap_reference_weights(weights: NDArray[np.int64], priors: NDArray[np.int64]) -> Doubles:
    """Give half of the counted sites full weight, so that a minority cannot take nearly all."""
    cap = compute_quantile(weights.astype(np.float64), priors) if priors.any() else 1
    return np.asarray(np.minimum(weights / cap, 1) * (priors > 0))


def compute_group_weights(
    residuals: Residuals,
    priors: NDArray[np.int64],
    group_size: int,
    max_family_size: int,
    order: NDArray[np.uint64],
) -> tuple[Doubles, Mask]:
    """Return each site's factor, and whether it is a member of a family.

    `group_size` is the likely number of colluders, and `order` holds a secret key per site.

    The search takes cubic time, so it runs on random blocks of bounded size. A vote reaches the
    teacher only through its residual in the rule's window, so no influence can hide from that
    view; a wide window adds the large residuals, which separate a group on fewer images.
    """
    rows = np.flatnonzero(priors)
    rows = rows[np.argsort(order[rows], kind="stable")]
    wide_window = Window(*[WIDE_RADIUS_WIDTHS * residuals.window.width] * 2)
    factors, is_in_family = np.ones(len(priors)), np.zeros(len(priors), np.bool_)
    for block in np.array_split(rows, -(-len(rows) // MAX_BLOCK_SITE_COUNT)):
        block_group_size = round(group_size * len(block) / len(rows))
        if 2 <= block_group_size <= len(block) // 3:
            wide_cosines = residuals.compute_cosines(block, wide_window)
            cosines = residuals.compute_cosines(block, residuals.window) + wide_cosines
            factors[block] = compute_group_factors(cosines / 2, block_group_size)
            max_size = min(-(-max_family_size * len(block) // len(rows)), len(block) // 3)
            if max_size >= MIN_FAMILY_SIZE:
                is_in_family[block] = find_family_members(wide_cosines, max_size)
    cap = max(compute_quantile(factors, priors, 1 - FULL_GROUP_SHARE), MIN_GROUP_CAP)
    return np.minimum(factors / cap, 1), is_in_family

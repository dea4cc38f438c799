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
from petrel.aggregation.correlated_groups import MIN_GROUP_SIZE, find_group_members
from petrel.aggregation.group_search import multiply_residuals
from petrel.aggregation.groups import compute_group_factors
from petrel.aggregation.levels import Doubles, Mask
from petrel.aggregation.site_rows import count_votes
from petrel.aggregation.threads import map_blocks
from petrel.aggregation.windows import Window, get_bounds
from petrel.protocol.codes import NAN_CODE, Codes

FULL_GROUP_SHARE = 0.8
MIN_GROUP_CAP = 0.4
"""Where groups hold over a fifth of the sites, a lower cap would restore the colluders too."""
MAX_CONVERGED_GROUP_FACTOR = 1 / 8
"""Among converged sites, only a group with a lower factor is limited. Without that limit, sites
that memorize the teacher accumulate its shared error."""
WIDE_RADIUS_WIDTHS = 3
UNIFORM_IMPORTANCE = 2
"""Added to every image, in mean importances. Colluders need over 3% of the images to pass as a
correlated group in the collusion scan, and must not find that many here that hardly count."""
MAX_SPARSE_VOTES_PER_FAULT, MAX_SPARSE_SHARE = 4, 0.75
"""Few sites scored an image if its vote count is within both limits."""
MEAN_SHIFT_STEP_COUNT = 4
MAX_BLOCK_SITE_COUNT = 640
MAX_SQUARED_NORM = 2**24


@dataclass(frozen=True)
class Residuals:
    """Calibrated `votes` [site, image], and the codes [image] of their centers."""

    votes: Codes
    center_codes: Integers
    window: Window
    importances: Doubles

    def compute_cosines(self, rows: NDArray[np.intp], window: Window) -> Doubles:
        """Return [row, row]: the cosines of the clipped residuals, weighted by importance."""
        weights = self.importances + UNIFORM_IMPORTANCE * self.importances.mean()
        amplitudes = np.sqrt(weights * (MAX_SQUARED_NORM / weights.sum())) / window.width
        bounds = get_bounds(self.center_codes, *window)
        cosines = multiply_residuals(self.votes[rows], self.center_codes, bounds, amplitudes)
        scales = 1 / np.sqrt(np.maximum(cosines.diagonal(), 1))
        cosines *= scales
        cosines *= scales[:, None]
        return cosines


def locate_majorities(
    votes: Codes, center_codes: Integers, fault_budget: int, radius: int
) -> Integers:
    """Return `center_codes` [image], replacing those of images that few of the sites scored.

    Such a center can lie between a group and the other voters, whose residuals then hide the
    group's separation. The replacement is the mode of the counted `votes` [site, image] that a mean
    shift with `radius` reaches from their median, which is among the honest votes.
    """
    counts = count_votes(votes, np.ones(len(votes), np.bool_))
    max_count = min(MAX_SPARSE_VOTES_PER_FAULT * fault_budget, MAX_SPARSE_SHARE * len(votes))
    images = np.flatnonzero((counts > 2 * fault_budget) & (counts <= max_count))
    ordered = np.sort(votes[:, images].T.astype(np.int32, order="C"), axis=1)
    modes = medians = ordered[np.arange(len(images)), counts[images] // 2]
    for _ in range(MEAN_SHIFT_STEP_COUNT):
        is_near = (np.abs(ordered - modes[:, None]) <= radius) & (ordered != NAN_CODE)
        near_counts = is_near.sum(axis=1)
        modes = ((ordered * is_near).sum(axis=1) + near_counts // 2) // near_counts
    result = center_codes.copy()
    # A minority moves the mean further than the median, so a mode on that side may be its own.
    skews = (ordered * (ordered != NAN_CODE)).sum(axis=1) - medians * counts[images]
    result[images] = np.where((modes - result[images]) * skews < 0, modes, result[images])
    return result


def cap_reference_weights(weights: NDArray[np.int64], priors: NDArray[np.int64]) -> Doubles:
    """Give half of the counted sites full weight, so that a minority cannot take nearly all."""
    cap = compute_quantile(weights.astype(np.float64), priors) if priors.any() else 1
    return np.asarray(np.minimum(weights / cap, 1) * (priors > 0))


def compute_group_weights(
    residuals: Residuals,
    priors: NDArray[np.int64],
    group_size: int,
    max_group_size: int,
    order: NDArray[np.uint64],
    thread_count: int = 1,
) -> tuple[Doubles, Mask]:
    """Return each site's factor, and whether it is a member of a correlated group.

    `group_size` is the likely number of colluders, and `order` holds a secret key per site.
    The result does not depend on `thread_count`.

    The search takes cubic time, so it runs on random blocks of bounded size. A vote reaches the
    teacher only through its residual in the rule's window, so no influence can hide from that
    view; a wide window adds the large residuals, which separate a group on fewer images.
    """
    rows = np.flatnonzero(priors)
    rows = rows[np.argsort(order[rows], kind="stable")]
    wide_window = Window(*[WIDE_RADIUS_WIDTHS * residuals.window.width] * 2)
    factors, is_in_correlated_group = np.ones(len(priors)), np.zeros(len(priors), np.bool_)

    def search_block(block: NDArray[np.intp]) -> None:
        block_group_size = round(group_size * len(block) / len(rows))
        if 2 <= block_group_size <= len(block) // 3:
            wide_cosines = residuals.compute_cosines(block, wide_window)
            cosines = residuals.compute_cosines(block, residuals.window) + wide_cosines
            factors[block] = compute_group_factors(cosines / 2, block_group_size)
            max_size = min(-(-max_group_size * len(block) // len(rows)), len(block) // 3)
            if max_size >= MIN_GROUP_SIZE:
                is_in_correlated_group[block] = find_group_members(wide_cosines, max_size)

    blocks = np.array_split(rows, -(-len(rows) // MAX_BLOCK_SITE_COUNT))
    map_blocks(search_block, blocks, thread_count)
    cap = max(compute_quantile(factors, priors, 1 - FULL_GROUP_SHARE), MIN_GROUP_CAP)
    return np.minimum(factors / cap, 1), is_in_correlated_group

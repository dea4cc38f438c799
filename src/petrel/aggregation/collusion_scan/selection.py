"""The pass over all images of a finding. It keeps those on which a group may have moved."""

from collections.abc import Sequence
from dataclasses import dataclass
from math import ceil

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation._scan_patterns import add_clipped_cubes
from petrel.aggregation.collusion_scan.model import EXTREME_GROUP_COUNT, ScanModel
from petrel.aggregation.collusion_scan.patterns import EPSILON, sum_squares
from petrel.aggregation.levels import Floats
from petrel.protocol.codes import Codes

CRITERION_COUNT = 4
IMAGES_PER_CRITERION = 1000
MIN_SHARD_IMAGES_PER_CRITERION = 64
"""It suffices to find an attack that lies in one shard."""
MAX_SELECTION_BYTES = 8_000_000
BLOCK_IMAGE_COUNT = 256
"""The float32 arrays of a block stay in the L2 cache."""
MAX_SKEW_DEVIATIONS = 2.5
"""A few extreme votes on many other images must not displace the attacked ones."""


@dataclass(frozen=True)
class Selection:
    """The images that score highest on any criterion. It is as confidential as uploads."""

    image_indices: NDArray[np.intp]
    scores: Floats
    """[criterion, image]."""
    votes: Codes
    """[image, site]."""


def merge_selections(parts: Sequence[Selection]) -> Selection:
    """Return the best images by ascending index.

    The search sums floats in the order of the images, and its result can hinge on their last bits.
    So the result here must not depend on the order or the grouping of the parts, or on repeats.
    """
    image_indices = np.concatenate([part.image_indices for part in parts])
    scores, order = np.hstack([part.scores for part in parts]), image_indices.argsort(kind="stable")
    votes = np.vstack([part.votes for part in parts])
    kept = order[find_best_images(scores[:, order], votes.shape[1])]
    return Selection(image_indices[kept], scores[:, kept], votes[kept])


def find_best_images(scores: Floats, site_count: int, share: float = 1) -> NDArray[np.intp]:
    """Return ascending columns of `scores` [criterion, image], for `share` of the proxy set.

    Equal scores, as of duplicate images, count once.
    """
    count = get_max_image_count(site_count) // CRITERION_COUNT
    count = min(count, max(ceil(2 * share * count), MIN_SHARD_IMAGES_PER_CRITERION))
    is_kept = np.zeros(scores.shape[1], np.bool_)
    for row in scores:
        best = np.flatnonzero(row >= np.unique(row)[-count:].min(initial=np.inf))
        is_kept[best[np.unique(row[best], return_index=True)[1]]] = True
    return np.flatnonzero(is_kept)


def add_selection(parts: Sequence[Selection], added: Selection) -> list[Selection]:
    """Return parts with the same merge. They are merged only when large, as that copies them."""
    parts, max_count = [*parts, added], 1.5 * get_max_image_count(added.votes.shape[1])
    return [merge_selections(parts)] if sum(len(p.votes) for p in parts) > max_count else parts


def get_max_image_count(site_count: int) -> int:
    return min(CRITERION_COUNT * IMAGES_PER_CRITERION, MAX_SELECTION_BYTES // site_count)


def score_images(model: ScanModel, votes: Codes) -> Floats:
    """Return [criterion, image] for `votes` [site of `model.rows`, image]."""
    starts = range(BLOCK_IMAGE_COUNT, votes.shape[1], BLOCK_IMAGE_COUNT)
    return np.hstack([_score_block(model, x) for x in np.split(votes, starts, axis=1)])


def _score_block(model: ScanModel, votes: Codes) -> Floats:
    """Colluders that evade one criterion tend to meet another."""
    patterns, whitened = model.whiten_votes(votes)
    squared_norms = sum_squares(whitened) + EPSILON
    unexplained_shares = squared_norms / (sum_squares(patterns) + EPSILON)
    distances = np.split(np.abs(model.directions.T @ whitened), [EXTREME_GROUP_COUNT])
    skews = np.zeros_like(squared_norms)
    add_clipped_cubes(whitened, np.sqrt(len(votes) / squared_norms), MAX_SKEW_DEVIATIONS, skews)
    return np.stack([np.abs(skews), unexplained_shares, *(part.max(axis=0) for part in distances)])

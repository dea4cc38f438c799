"""The pass over all images of a finding. It keeps those on which a group may have moved."""

from collections.abc import Sequence
from dataclasses import dataclass
from math import ceil

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation._scan_patterns import fill_patterns_or_scores, fill_selected_votes
from petrel.aggregation.clipped_sums import VARIANTS
from petrel.aggregation.collusion_scan.model import EXTREME_GROUP_COUNT, ScanModel
from petrel.aggregation.levels import Floats
from petrel.aggregation.threads import list_blocks, map_blocks
from petrel.protocol.codes import Codes

CRITERION_COUNT = 4
IMAGES_PER_CRITERION = 1000
MIN_SHARD_IMAGES_PER_CRITERION = 64
"""It suffices to find an attack that lies in one shard."""
MAX_SELECTION_BYTES = 24_000_000
"""Up to 6,000 sites, it does not shorten a selection."""
MAX_SEARCHED_VOTE_COUNT = 8_000_000
"""The search keeps several floats per vote."""
SCORED_BLOCK_IMAGE_COUNT = 256
MAX_PART_COUNT = 32
"""Each unmerged part may keep a file descriptor open."""
MAX_SKEW_DEVIATIONS = 2.5
"""A few extreme votes on many other images must not displace the attacked ones."""


@dataclass(frozen=True)
class ImageScores:
    """The images that score highest on any criterion. They are as confidential as uploads."""

    image_indices: NDArray[np.intp]
    scores: Floats
    """[criterion, image]."""


@dataclass(frozen=True)
class Selection(ImageScores):
    votes: Codes
    """[image, site]."""


def merge_selections(parts: Sequence[Selection]) -> Selection:
    """Return the best images by ascending index.

    The search sums floats in the order of the images, and its result can hinge on their last bits.
    So the result here must not depend on the order or the grouping of the parts, or on repeats.
    """
    joined = join_scores(parts)
    kept = find_kept_images(joined.image_indices, joined.scores, parts[0].votes.shape[1])
    images = joined.image_indices[kept]
    return Selection(images, joined.scores[:, kept], select_votes(parts, images))


def join_scores(parts: Sequence[ImageScores]) -> ImageScores:
    image_indices = np.concatenate([part.image_indices for part in parts])
    return ImageScores(image_indices, np.hstack([part.scores for part in parts]))


def find_kept_images(
    image_indices: NDArray[np.intp], scores: Floats, site_count: int
) -> NDArray[np.intp]:
    """Return the columns of `scores` that `merge_selections` keeps, by ascending image index."""
    order = np.unique(image_indices, return_index=True)[1]
    return order[find_best_images(scores.take(order, axis=1), get_max_image_count(site_count))]


def select_votes(parts: Sequence[Selection], images: NDArray[np.intp]) -> Codes:
    """Return the votes [image, site] of ascending `images`, each of which is in some part."""
    votes = np.empty((len(images), parts[0].votes.shape[1]), np.uint8)
    for part in parts:
        is_selected = np.isin(part.image_indices, images)
        votes[images.searchsorted(part.image_indices[is_selected])] = part.votes[is_selected]
    return votes


def shorten_selection(model: ScanModel, selection: Selection, thread_count: int) -> Selection:
    """Keep the images that the search has memory for, by the scores of a `model` of all sites.

    A group moves those scores further, relative to chance, than it moves the panel's.
    """
    if selection.votes.size <= MAX_SEARCHED_VOTE_COUNT:
        return selection

    def score_block(images: slice) -> Floats:
        return score_images(model, selection.votes[images].T)[0]

    blocks = list_blocks(len(selection.votes), SCORED_BLOCK_IMAGE_COUNT)
    scores = np.hstack(map_blocks(score_block, blocks, thread_count))
    kept = find_best_images(scores, MAX_SEARCHED_VOTE_COUNT // len(model.rows))
    return Selection(selection.image_indices[kept], scores[:, kept], selection.votes[kept])


def find_best_images(scores: Floats, max_count: int) -> NDArray[np.intp]:
    """Return at most `max_count` ascending columns of `scores` [criterion, image].

    Equal scores, as of duplicate images, count once.
    """
    count, is_kept = max_count // len(scores), np.zeros(scores.shape[1], np.bool_)
    for row in scores:
        best = np.flatnonzero(row >= np.unique(row)[-count:].min(initial=np.inf))
        is_kept[best[np.unique(row[best], return_index=True)[1]]] = True
    return np.flatnonzero(is_kept)


def add_selection(parts: Sequence[Selection], added: Selection) -> list[Selection]:
    """Return parts with the same merge. They are merged only when large, as that copies them."""
    parts, max_count = [*parts, added], 1.5 * get_max_image_count(added.votes.shape[1])
    is_large = len(parts) > MAX_PART_COUNT or sum(len(p.votes) for p in parts) > max_count
    return [merge_selections(parts)] if is_large else parts


def get_max_image_count(site_count: int, share: float = 1) -> int:
    """Return the largest size of a selection from `share` of the proxy set."""
    count = min(IMAGES_PER_CRITERION, MAX_SELECTION_BYTES // site_count // CRITERION_COUNT)
    count = min(count, max(ceil(2 * share * count), MIN_SHARD_IMAGES_PER_CRITERION))
    return CRITERION_COUNT * count


def score_images(
    model: ScanModel, votes: Codes, variant: str = VARIANTS[0]
) -> tuple[Floats, Floats]:
    """Return the scores [criterion, image] of `votes` [site of `model.rows`, image], and the
    standard deviation of each image's votes, in codes.

    The criteria are the whitened pattern's skew, its share of the pattern's squared norm, and its
    largest distances along the extreme groups and the other ones. Colluders that evade one
    criterion tend to meet another.
    """
    whitening = model.whitening
    scales, analysis, synthesis, directions = (
        np.ascontiguousarray(matrix, np.float32)
        for matrix in (
            whitening.scales,
            -whitening.shrinkages * (whitening.factors * whitening.scales).T,
            whitening.factors / whitening.scales,
            model.directions.T,
        )
    )
    output = np.empty((CRITERION_COUNT + 1, votes.shape[1]), np.float32)
    fill_patterns_or_scores(
        *model.calibration.build_kernel_arguments(votes, variant),
        *(output, scales, analysis, synthesis, directions),
        *(EXTREME_GROUP_COUNT, MAX_SKEW_DEVIATIONS),
    )
    return output[:-1], output[-1]


def gather_votes(
    pairs: Codes, tables: Codes, rows: NDArray[np.intp], images: NDArray[np.intp]
) -> Codes:
    """Return [image, row]: 4-bit votes [site, pair], mapped through `tables` [row, 16]."""
    output = np.empty((len(images), len(rows)), np.uint8)
    fill_selected_votes(pairs, np.ascontiguousarray(tables), rows, images, output)
    return output

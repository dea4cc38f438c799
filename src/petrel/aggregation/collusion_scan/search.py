"""Searches the selected images for a group of sites that moves together on some of them."""

from collections.abc import Iterator
from functools import cached_property
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.collusion_scan.model import ScanModel, normalize_columns
from petrel.aggregation.collusion_scan.patterns import EPSILON, sum_squares
from petrel.aggregation.collusion_scan.selection import Selection
from petrel.aggregation.levels import Floats, Mask
from petrel.aggregation.threads import list_blocks, map_blocks
from petrel.protocol.codes import NAN_CODE, Codes

MAX_GROUP_COUNT = 3
MIN_SEARCHED_IMAGE_COUNT = 100
"""A smaller selection is padded with images on which every site abstains."""
SEED_IMAGES_PER_CRITERION = 48
CANDIDATE_COUNTS = (128, 48, 16, 16)
"""The best candidates that continue after each step."""
WHITENED_BLOCK_IMAGE_COUNT = 64
"""A block's temporary arrays stay in the CPU's cache."""
PROJECTED_BLOCK_IMAGE_COUNT = 384
UNWHITENED_SHARE = 0.7
"""Whitening cancels the honest sites' errors in the loadings, but also part of a group's shift."""
ORDINARY_QUANTILE = 0.97
"""High, to include an honest group's heavy tail; but a concentrated attack stays above it."""
MIN_ORDINARY_DEVIATION = 0.8
DISTANCE_MARGIN = 0.3
MAX_EXCESS_DISTANCE = 4
CHANCE_SEPARATION = 4
MAX_EXCESS_SEPARATION = 7
MIN_DECOY_SEPARATION = 7
"""Honest groups also reach a large contrast on unusual images, but not this separation."""
MIN_CONTRAST = 3
MIN_EXTRAPOLATED_COUNT = 10
MIN_MEMBER_LOADING = 3.5
MAX_RANKED_EXCESS_DISTANCE = 1.5
"""Beyond it only the separation ranks a candidate, or honest outliers would displace groups."""


class GroupSearch:
    """Alternates between the images that lie farthest out along a group and their deviating sites.

    A group's *distance* is what `evidence_count` images reach along it, in standard deviations
    of ordinary images. An honest group's is small, since it moves together everywhere. Its
    *separation* is its deviation on those images, in standard deviations of the other sites. On
    unusual images it is small, since the honest sites' errors form a continuum.

    Its *contrast* is like its distance, but without whitening, and relative to the median image.
    Decoy images hide a distance by passing as ordinary ones; they leave the contrast. Whitening
    can also inflate the distance of an honest correlated group, whose contrast is small.
    """

    def __init__(
        self,
        model: ScanModel,
        sample: Codes,
        selection: Selection,
        image_count: int,
        thread_count: int,
    ) -> None:
        padding = (0, max(MIN_SEARCHED_IMAGE_COUNT - len(selection.votes), 0))
        self._model, self._scores = model, np.pad(selection.scores, ((0, 0), padding))
        self._is_found = np.zeros(len(model.rows), np.bool_)
        self._image_count, self._thread_count = image_count, thread_count
        typical_norm = self._whiten_sample(sample)
        votes = np.pad(selection.votes, (padding, (0, 0)), constant_values=NAN_CODE)
        self._whiten_selection(votes, typical_norm)

    def _whiten_sample(self, sample: Codes) -> float:
        """Return the median norm of the whitened patterns of `sample` [site, image]."""
        self._ordinary_patterns, self._ordinary = np.empty((2, *sample.shape), np.float32)

        def whiten_block(images: slice) -> Floats:
            patterns, whitened = self._model.whiten_votes(sample[:, images])
            self._ordinary_patterns[:, images], self._ordinary[:, images] = patterns, whitened
            return sum_squares(whitened)

        blocks = list_blocks(sample.shape[1], WHITENED_BLOCK_IMAGE_COUNT)
        norms = np.sqrt(np.concatenate(map_blocks(whiten_block, blocks, self._thread_count)))
        typical_norm = float(np.median(norms)) + EPSILON
        self._ordinary /= _compute_divisors(norms, typical_norm)
        return typical_norm

    def _whiten_selection(self, votes: Codes, typical_norm: float) -> None:
        """`votes` is [image, site]."""
        model, has_abstentions = self._model, votes.max() == NAN_CODE
        self._whitened = np.empty(votes.T.shape, np.float32)
        self._deviations = self._imputed_deviations = np.empty(votes.shape, np.float32)
        if has_abstentions:
            self._imputed_deviations = np.empty_like(self._deviations)

        def whiten_block(images: slice) -> None:
            patterns, whitened = model.whiten_votes(np.ascontiguousarray(votes[images].T))
            divisors = _compute_divisors(np.sqrt(sum_squares(whitened)), typical_norm)
            np.divide(whitened, divisors, out=self._whitened[:, images])
            whitened *= (1 - UNWHITENED_SHARE) / model.whitening.scales
            patterns *= UNWHITENED_SHARE
            patterns += whitened
            self._deviations[images] = patterns.T
            if has_abstentions:
                self._imputed_deviations[images] = _impute_abstentions(
                    self._deviations[images], votes[images] != NAN_CODE, model.group_size
                )

        map_blocks(
            whiten_block, list_blocks(len(votes), WHITENED_BLOCK_IMAGE_COUNT), self._thread_count
        )

    def find_groups(
        self, evidence_count: int, threshold: float, min_size: int
    ) -> Iterator[tuple[NDArray[np.intp], int]]:
        """Yield each group's new rows, by descending deviation, and its number of images.

        A group's strength, which must reach `threshold`, is the product of its distance and its
        separation, each in excess of chance. Later searches leave out the group's images.
        """
        tail_probability = evidence_count / (2 * self._image_count)
        chance_distance = DISTANCE_MARGIN - NormalDist().inv_cdf(tail_probability)
        for _ in range(MAX_GROUP_COUNT):
            directions = self._refine_directions(evidence_count, chance_distance)
            projected = self._project_images(directions)
            distances, separations, loadings = self._evaluate_directions(*projected, evidence_count)
            is_member = self._mark_final_members(loadings)
            contrasts = self._compute_contrasts(is_member, evidence_count)
            distances = np.maximum(distances, contrasts * (separations > MIN_DECOY_SEPARATION))
            strengths = (distances - chance_distance).clip(0, MAX_EXCESS_DISTANCE)
            strengths *= (separations - CHANCE_SEPARATION).clip(0, MAX_EXCESS_SEPARATION)
            best = strengths.argmax()
            if strengths[best] < threshold:
                return
            sizes = np.abs(directions[:, best] @ self._whitened)
            bounds = sorted([chance_distance, np.sort(sizes)[-evidence_count] / 2])
            is_explained = sizes > bounds[0]
            self._whitened[:, is_explained] = 0
            self._scores = self._scores * ~is_explained
            del self._seed_projections
            members = np.argsort(-loadings[best])[: is_member[best].sum()]
            # A second search for one group has only its weaker images, and adds honest sites.
            is_new = 2 * self._is_found[members].sum() < len(members)
            if is_new and len(members) >= min_size and contrasts[best] > MIN_CONTRAST:
                image_count = self._count_images(directions[:, best], sizes, bounds[1])
                yield members[~self._is_found[members]], image_count
                self._is_found[members] = True

    def _count_images(self, direction: Floats, sizes: Floats, min_size: float) -> int:
        """Extrapolate from the sample if the images clearly exceed the bounded selection."""
        count = int((sizes > min_size).sum())
        is_sampled = np.abs(direction @ self._ordinary) > min_size
        estimate = int(is_sampled.mean() * self._image_count)
        is_reliable = is_sampled.sum() >= MIN_EXTRAPOLATED_COUNT
        return estimate if is_reliable and estimate > 2 * count else count

    @cached_property
    def _seed_projections(self) -> tuple[Floats, Floats]:
        """Every test starts from the sample's groups and the highest-scoring images."""
        seed_images = np.unique(np.argsort(-self._scores, axis=1)[:, :SEED_IMAGES_PER_CRITERION])
        seeds = normalize_columns(self._whitened.take(seed_images, axis=1))
        return self._project_images(np.hstack([self._model.directions, seeds]))

    def _refine_directions(self, evidence_count: int, chance_distance: float) -> Floats:
        """Return the directions of the best groups."""

        def select_directions(projected: tuple[Floats, Floats], count: int) -> Floats:
            distances, separations, loadings = self._evaluate_directions(*projected, evidence_count)
            distances = distances.clip(max=chance_distance + MAX_RANKED_EXCESS_DISTANCE)
            is_member = self._mark_members(loadings[np.argsort(-distances * separations)[:count]])
            return self._model.whitening.compute_directions(is_member.T)

        directions = select_directions(self._seed_projections, CANDIDATE_COUNTS[0])
        for count in CANDIDATE_COUNTS[1:]:
            directions = select_directions(self._project_images(directions), count)
        return directions

    def _project_images(self, directions: Floats) -> tuple[Floats, Floats]:
        """Return the projections [direction, selected image], and their ordinary deviations."""
        projections, ordinary = (
            self._multiply_matrices(directions.T, images)
            for images in (self._whitened, self._ordinary)
        )
        return projections, _estimate_deviations(ordinary)

    def _multiply_matrices(self, rows: Floats, images: Floats) -> Floats:
        """Return `rows` [row, site] @ `images` [site, image]."""
        blocks = list_blocks(images.shape[1], PROJECTED_BLOCK_IMAGE_COUNT)
        return np.hstack(
            map_blocks(lambda block: rows @ images[:, block], blocks, self._thread_count)
        )

    def _evaluate_directions(
        self, projections: Floats, deviations: Floats, count: int
    ) -> tuple[Floats, Floats, Floats]:
        """Return the distances, the separations, and the loadings [direction, site]."""
        group_size, sizes = self._model.group_size, np.abs(projections)
        largest = _sort_largest(sizes, 2 * count)
        distances = largest[:, -count] / deviations.clip(min=MIN_ORDINARY_DEVIATION)

        loadings = np.empty((len(sizes), len(self._model.rows)), np.float32)
        for index, is_evidence in enumerate(sizes >= largest[:, :1]):
            [images] = is_evidence.nonzero()
            weights = np.square(np.minimum(sizes[index, images], largest[index, -count // 2]))
            weights *= np.sign(projections[index, images])
            loadings[index] = weights @ self._imputed_deviations[images]
        ordered, middle = np.sort(loadings, axis=1), loadings.shape[1] // 2
        medians = ordered[:, [middle, -middle - 1]].mean(axis=1, keepdims=True)
        loadings -= medians
        ordered -= medians
        # The sign is arbitrary; orient each candidate so that its minority is positive.
        signs = np.sign(np.einsum("ij,ij->i", loadings * loadings, loadings))
        ordered[signs < 0] = -ordered[signs < 0, ::-1]
        scales = signs / (ordered[:, :-group_size].std(axis=1) + EPSILON)
        loadings *= scales[:, None]
        return distances, self._compute_cores(ordered) * np.abs(scales), loadings

    def _compute_contrasts(self, is_member: Mask, evidence_count: int) -> Floats:
        """Return the contrast of each group of `is_member` [group, site]."""
        members = is_member.astype(np.float32)
        selected, ordinary = (
            np.sort(np.abs(self._multiply_matrices(members, images)), axis=1)
            for images in (self._deviations.T, self._ordinary_patterns)
        )
        extremes = selected[:, -evidence_count]
        # A sum is 0 on the images on which all members abstain; they do not count.
        middles = (ordinary.shape[1] - 1 + (ordinary == 0).sum(axis=1)) // 2
        deviations = ordinary[np.arange(len(ordinary)), middles] / NormalDist().inv_cdf(0.75)
        # Sites that answer yes or no agree on the median image, so chance sets a floor.
        floors = MIN_ORDINARY_DEVIATION * np.sqrt(members.sum(axis=1).clip(min=1))
        return np.asarray(extremes / np.maximum(deviations, floors))

    def _compute_cores(self, ordered: Floats) -> Floats:
        """Return the mean of the last of each row's ascending loadings, for half of a group."""
        count = self._model.group_size // 2
        return np.asarray(ordered[:, -count:].mean(axis=1))

    def _mark_members(self, loadings: Floats) -> Mask:
        largest = _sort_largest(loadings, self._model.group_size + 1)
        thresholds = np.maximum(self._compute_cores(largest) / 3, largest[:, 0])
        return np.asarray(loadings > thresholds.clip(min=0)[:, None])

    def _mark_final_members(self, loadings: Floats) -> Mask:
        """Keep the members that are closer to their mean than to the other sites."""
        is_member = self._mark_members(loadings) & (loadings > MIN_MEMBER_LOADING)
        means = (loadings * is_member).sum(axis=1) / is_member.sum(axis=1).clip(min=1)
        return np.asarray(is_member & (loadings > means[:, None] / 2))


def _impute_abstentions(deviations: Floats, has_voted: Mask, group_size: int) -> Floats:
    """Give each abstention in `deviations` [image, site] the deviation of the image's majority.

    A deviation of 0 is the voters' mean, which lies between a group and the other voters. Many
    abstentions there would widen the spread of the other sites, and hide the group's separation.
    An image with at most 2 * `group_size` votes is unchanged, because a group can be its majority.
    """
    vote_counts = has_voted.sum(axis=1, keepdims=True)
    ordered = np.sort(np.where(has_voted, deviations, np.nan), axis=1)
    indices = np.arange(ordered.shape[1]) + vote_counts // 2
    # The last column is NaN wherever a site abstains.
    stops = np.take_along_axis(ordered, indices.clip(max=ordered.shape[1] - 1), axis=1)
    shortest = np.nan_to_num(stops - ordered, nan=np.inf).argmin(axis=1, keepdims=True)
    midpoints = np.take_along_axis(ordered + stops, shortest, axis=1) / 2
    is_unchanged = has_voted | (vote_counts <= 2 * group_size)
    return np.where(is_unchanged, deviations, np.nan_to_num(midpoints))


def _sort_largest(values: Floats, count: int) -> Floats:
    """Return the `count` largest values of each row, in ascending order."""
    return np.sort(np.partition(values, -count, axis=1)[:, -count:], axis=1)


def _estimate_deviations(values: Floats) -> Floats:
    """Return each row's standard deviation, from its ORDINARY_QUANTILE."""
    rank = int(ORDINARY_QUANTILE * values.shape[1])
    sizes = np.partition(np.abs(values), rank, axis=1)[:, rank]
    return np.asarray(sizes / NormalDist().inv_cdf((1 + ORDINARY_QUANTILE) / 2))


def _compute_divisors(norms: Floats, max_norm: float) -> Floats:
    """They shorten long columns, but lengthen none: few sites may have voted on an image."""
    return np.asarray(np.maximum(norms / max_norm, 1))

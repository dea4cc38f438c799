"""What the rule does differently in a round that scores one part of the proxy set."""

from math import ceil

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from petrel.aggregation import keys
from petrel.aggregation.inputs import ALGORITHM_VERSION
from petrel.aggregation.levels import Mask
from petrel.aggregation.state import State, Tier, get_cell_codes, replace_labels
from petrel.protocol.aggregation_settings import MAX_SAMPLE_IMAGE_COUNT, AggregationSettings
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.part_rows import list_part_rows
from petrel.protocol.parts import Part, get_part_count
from petrel.protocol.proxy_set import Indices
from petrel.protocol.settings import Settings

MIN_SAMPLE_IMAGE_COUNT = 500
SMALL_SET_PART_COUNT, SMALL_SET_SAMPLE_IMAGE_COUNT = 4, 100
"""A pool of under 2,000 images may have up to 4 parts, with at least 100 sampled images each."""
MAX_SPAN_SHARD_COUNT = 4
"""The strata of one shard have at most as many cells as this many shards of a whole round."""


def get_max_part_count(image_count: int, settings: AggregationSettings) -> int:
    pool_size = keys.get_pool_size(image_count, settings)
    small_set_count = min(SMALL_SET_PART_COUNT, pool_size // SMALL_SET_SAMPLE_IMAGE_COUNT)
    return max(1, small_set_count, pool_size // MIN_SAMPLE_IMAGE_COUNT)


def check_image_fraction(image_count: int, settings: Settings) -> None:
    """Raise INVALID_SETTING if a part of `image_count` images has too few of the secret pool."""
    fraction, aggregation = settings.round.image_fraction, settings.aggregation
    count, max_count = get_part_count(fraction), get_max_part_count(image_count, aggregation)
    if 1 / 2 < fraction < 1:
        raise ApiError(
            ErrorCode.INVALID_SETTING,
            f"round.image_fraction is {fraction:g}; expected 1, or at most 0.5",
        )
    if count > max_count:
        raise ApiError(
            ErrorCode.INVALID_SETTING,
            f"round.image_fraction = {fraction:g} leaves a round about "
            f"{keys.get_pool_size(image_count, aggregation) // count} images of the secret pool, "
            f"too few to screen the sites; with {image_count} images, expected at least "
            f"{1 / max_count:.4g}",
        )


def get_part_sample_size(
    image_count: int,
    settings: AggregationSettings,
    part: Part,
    algorithm_version: int = ALGORITHM_VERSION,
) -> int:
    """`image_count` is that of the whole set. The result depends on no secret."""
    if part.is_whole:
        return keys.get_sample_size(image_count, settings, algorithm_version)
    return min(keys.get_pool_size(image_count, settings) // part.count, MAX_SAMPLE_IMAGE_COUNT)


def select_part_sample(
    secret: bytes,
    round_number: int,
    image_keys: Indices,
    settings: AggregationSettings,
    part: Part,
) -> NDArray[np.int64]:
    """Return the round's sample, as sorted indices into the rows of `part`.

    Its size is the mean number of the pool's images in a part. A part with fewer repeats some of
    them, because any other image would lose its privacy bound.
    """
    if part.is_whole:
        return keys.select_sample_indices(secret, round_number, image_keys, settings)
    pool = keys.select_pool_indices(secret, image_keys, settings)
    indices = np.flatnonzero(np.isin(list_part_rows(part, len(image_keys)), pool))
    order = np.argsort(
        keys.draw_integers(secret, "sample", round_number, len(indices)), kind="stable"
    )
    return np.sort(np.resize(indices[order], get_part_sample_size(len(image_keys), settings, part)))


def limit_shard_size(settings: AggregationSettings, part: Part) -> AggregationSettings:
    """Return the settings that size a part's shards, whose owners encode their whole strata."""
    divisor = ceil(part.count / MAX_SPAN_SHARD_COUNT)
    return replace(settings, shard_cell_count=max(1, settings.shard_cell_count // divisor))


def select_withdrawn_findings(
    rosters: Mask, settings: AggregationSettings, parent_min_contributors: int
) -> Mask:
    """Return the findings whose labels of the other parts may have too few contributors.

    Those are the ones with too short `rosters` [site, finding], or all if the minimum has risen
    since the parent version, whose state has no vote counts. Classes are withheld together.
    """
    is_short = rosters.sum(axis=0) < settings.min_contributors
    is_short |= settings.min_contributors > parent_min_contributors
    return np.asarray(is_short | (settings.has_classes and is_short.any()))


def merge_part_state(parent: State, rows: Indices, part_state: State, is_withdrawn: Mask) -> State:
    """Return `parent` with `part_state` in `rows`, and without the withdrawn findings' labels."""
    state = parent.copy()
    cells = parent[:, is_withdrawn]
    tiers = np.full(cells.shape, Tier.WITHHELD.value, np.int32)
    state[:, is_withdrawn] = replace_labels(cells, get_cell_codes(cells), tiers)
    state[rows] = part_state
    return state

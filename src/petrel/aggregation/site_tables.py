"""A site's calibration table: a line, with limits on how far it moves a vote.

The line was fitted to the site's ordinary scores, so the limits decay for rare ones. Each step is
one IEEE operation per element, so every CPU gets the same tables.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.levels import Floats, round_to_codes
from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT, Codes

SHIFT_DECAY_CODES_PER_LOGIT = CODES_PER_LOGIT / 2
"""Below CODES_PER_LOGIT, so that a table keeps the order of the votes."""
UNLIMITED_SHIFT_CODES = 3
"""The alignment of converged sites needs less, and must reach rare scores too."""
OUTWARD_BIAS_DECAY, INWARD_BIAS_DECAY = 0.75, 3
"""In codes per code, for a correction away from the pivot and toward it. Only the first must be
below 1 to keep the order of the votes."""
UNLIMITED_BIAS_CODES = 8


def build_site_tables(levels: Floats, sites: NDArray[Any]) -> Codes:
    """Return the calibrated code of each of `levels` [..., level], for `sites` of SITE_DTYPE.

    It is gain * logit + offset, but at most `max_shift` codes from the line of slope 1 that maps
    the logit `pivot` to `pivot_code`, which removes only the site's bias. That limit decays beyond
    `radius` logits from the pivot. Beyond `bias_radius` below it and `upper_bias_radius` above it,
    a code returns to its uncalibrated value.
    """
    fields = sites[..., None]
    distances = levels - fields["pivot"]
    unscaled = fields["pivot_code"] + CODES_PER_LOGIT * distances
    decays = SHIFT_DECAY_CODES_PER_LOGIT * np.maximum(np.abs(distances) - fields["radius"], 0)
    limits = np.maximum(fields["max_shift"] - decays, UNLIMITED_SHIFT_CODES)
    codes = (levels * fields["gain"] + fields["offset"]).clip(unscaled - limits, unscaled + limits)

    biases = fields["pivot_code"] - CODES_PER_LOGIT * (fields["pivot"] - MIN_LOGIT)
    max_corrections = np.abs(biases) + fields["max_shift"]
    uncalibrated, is_above = CODES_PER_LOGIT * (levels - MIN_LOGIT), distances > 0
    radii = np.where(is_above, fields["upper_bias_radius"], fields["bias_radius"])
    excesses = CODES_PER_LOGIT * np.maximum(np.abs(distances) - radii, 0)
    outward, inward = (
        np.maximum(max_corrections - decay * excesses, UNLIMITED_BIAS_CODES)
        for decay in (OUTWARD_BIAS_DECAY, INWARD_BIAS_DECAY)
    )
    lower_bounds = uncalibrated - np.where(is_above, inward, outward)
    upper_bounds = uncalibrated + np.where(is_above, outward, inward)
    codes.clip(lower_bounds, upper_bounds, out=codes)
    return round_to_codes(codes)

"""A site's calibration table: a line, with limits on how far it moves a vote.

The line was fitted to the site's ordinary scores, so the limits decay for rare ones. Each step is
one IEEE operation per element, so every CPU gets the same tables.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation._site_rows import fill_site_tables
from petrel.aggregation.levels import Floats
from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT, Codes

SHIFT_DECAY_CODES_PER_LOGIT = CODES_PER_LOGIT / 2
"""Below CODES_PER_LOGIT, so that a table keeps the order of the votes."""
UNLIMITED_SHIFT_CODES = 3
"""The alignment of converged sites needs less, and must reach rare scores too."""
OUTWARD_BIAS_DECAY, INWARD_BIAS_DECAY = 0.75, 3
"""In codes per code, for a correction away from the pivot and toward it. Only the first must be
below 1 to keep the order of the votes."""
UNLIMITED_BIAS_CODES = 8
_LINE_FIELDS = ("gain", "offset", "pivot", "pivot_code")
TABLE_FIELDS = (*_LINE_FIELDS, "radius", "max_shift", "bias_radius", "upper_bias_radius")


def build_site_tables(levels: Floats, sites: NDArray[Any]) -> Codes:
    """Return the calibrated code of each of `levels` [..., level], for `sites` of SITE_DTYPE.

    It is gain * logit + offset, but at most `max_shift` codes from the line of slope 1 that maps
    the logit `pivot` to `pivot_code`, which removes only the site's bias. That limit decays beyond
    `radius` logits from the pivot. Beyond `bias_radius` below it and `upper_bias_radius` above it,
    a code returns to its uncalibrated value.
    """
    shape = (*sites.shape, levels.shape[-1])
    constants = [CODES_PER_LOGIT, MIN_LOGIT, SHIFT_DECAY_CODES_PER_LOGIT, UNLIMITED_SHIFT_CODES]
    constants += [OUTWARD_BIAS_DECAY, INWARD_BIAS_DECAY, UNLIMITED_BIAS_CODES]
    tables = np.empty(shape, np.uint8)
    fill_site_tables(
        np.ascontiguousarray(np.broadcast_to(levels, shape), np.float32),
        np.stack([sites[name].ravel() for name in TABLE_FIELDS], axis=-1),
        np.array(constants, np.float32),
        tables,
    )
    return tables

"""Two guards push a trusted center back unless a *rank* of votes reach it from each side.

They count sites, not weights, so they hold even if the weights were deceived. The further the rank
exceeds the fault budget, the faster a center returns.

The *raw guard* reads uncalibrated votes, and overrides the other, because a calibration can be
wrong for an image. In it, a vote's count rises from 0 to 1 over a *ramp* of 3/4 of a width. With a
shorter one, a center would overshoot the limits; a longer one would hold it near the mean of
scattered votes.
"""

from collections.abc import Callable

import numpy as np

from petrel.aggregation._guards import fill_guarded_sums, fill_ramps
from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.statistics import MAX_WEIGHT
from petrel.aggregation.windows import SIGN_WINDOW
from petrel.protocol.codes import Codes

GUARD_DIVISOR = 8
VOTES_PER_GUARD_MARGIN = 24
"""Near the quorum, the guard pushes with 0.4 standard deviations of an update's default noise."""
RAW_GUARD_RADIUS = 7
"""In codes. The guard holds a center at this distance from unanimous uncalibrated votes, whatever
the window's width."""
RAW_GUARD_DIVISOR = 4
"""For bisections only: with GUARD_DIVISOR, noise misdirects some among wrongly calibrated votes.
With 3, colluders and sites with a real bias outvote the calibration."""


def build_parameters(inputs: RoundInputs, quorums: Integers, flat_counts: Integers) -> Integers:
    """Return [finding, field of `Parameters` in _guards.c]. The arrays are [finding]."""
    constants = [inputs.settings.quorum_margin // 2, GUARD_DIVISOR, VOTES_PER_GUARD_MARGIN]
    constants += [RAW_GUARD_RADIUS, RAW_GUARD_DIVISOR, SIGN_WINDOW.width, MAX_WEIGHT]
    rows = zip(inputs.fault_budgets, quorums, flat_counts, strict=True)
    return np.array([[*row, *constants] for row in rows], np.int32)


def guard_sums(
    parameters: Integers,
    fields: Integers,
    codes: Integers,
    widths: Integers,
    sum_raw_votes: Callable[[int, Codes, Codes], Integers],
) -> Integers:
    """Return the guarded residual sums [finding, image] around the centers `codes`.

    `fields` is ClippedSums [field, finding, image], with the residual sum as the first.
    `sum_raw_votes` is `sum_in_two_windows` of a finding index's unweighted raw votes.
    """
    finding_count, image_count = codes.shape
    fields, codes, widths = (
        np.ascontiguousarray(array, np.int32)
        for array in (fields.swapaxes(0, 1), codes, np.broadcast_to(widths, codes.shape))
    )
    ranks, sums = np.empty_like(codes), np.empty_like(codes)
    excesses = np.empty((finding_count, 2, image_count), np.int32)
    lower_bounds, upper_bounds = np.empty((2, *excesses.shape), np.uint8)
    fill_ramps(parameters, fields, codes, widths, ranks, excesses, lower_bounds, upper_bounds)
    for index in range(finding_count):
        excesses[index] += sum_raw_votes(index, lower_bounds[index], upper_bounds[index])
    fill_guarded_sums(parameters, fields, widths, ranks, excesses, sums)
    return sums

"""Makes each image's labels a distribution over the classes of a categorical or ordinal task.

It reads only the noisy state and the site statistics, so it costs no privacy. It changes no center
and no flag that a later round's votes depend on, and it is idempotent. All arithmetic is integer.
journal/label-types.md has the alternatives.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.hard_votes import MAX_LOW_CODE, MIN_HIGH_CODE, MIN_TRUSTED_SHARE_CODE
from petrel.aggregation.state import (
    State,
    Tier,
    get_cell_codes,
    get_run_lengths,
    get_tiers,
    replace_labels,
)
from petrel.aggregation.statistics import FindingParameters
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE, get_decoding_table

PROBABILITY_ONE = 2**24
"""Every float16 probability is a multiple of its inverse."""
MAX_PROBABILITY_CHANGE, MAX_CHANGE_CODE = 0.04, 124
"""The projection may always change a label by this probability, which has that code."""
MIN_SHIFT_LIMIT, SHIFT_LIMIT_CAPS = 14, (49, 70, 91)
"""In codes. A larger change may shift a label by the first, or by its class's vote spread."""
SPREAD_QUANTILE = 1 / 4
MIN_ROW_SUM = 0.99
MAX_EXCESS_CODES = 20
"""1.4 logits: how far the projection may raise a label above the votes of the sampled images."""
REDISTRIBUTION_MARGIN_CODES, REDISTRIBUTED_LABEL_MARGIN_CODES = 27, 10
"""Below a label's limit, without hard votes: where the lowest labels start to rise instead, and
where a label must end if the shift alone would exceed the limit. The limit is too inexact to be a
label: faulty sites raise it by several codes (journal/bugs/labels-stop-at-their-limit.md)."""
CENTER_MARGIN_CODES = 14
"""How far the noise takes a center above all of its votes. With 7, some exceeded every limit."""
IMAGES_PER_OUTLIER = 100
MAX_TIE_CODES, MIN_BIMODAL_GAPS = 7, (42, 98)
"""In codes. Votes are bimodal if a quartile is the second gap from the median, or the first gap if
the quantiles have only two values. Scattered 4-bit votes have ties, but rarely such gaps."""


def measure_vote_spread(quantiles: Integers) -> int:
    """Return how far a label can rise from its median without leaving most images' votes.

    `quantiles` is from `compute_vote_quantiles`. An image's spread is its interquartile range,
    which in a normal distribution is about the distance from the median to the 90th percentile,
    but at most MIN_SHIFT_LIMIT beyond that percentile.
    """
    lower, medians, upper, top = quantiles
    spreads, result = np.minimum(upper - lower, top - medians + MIN_SHIFT_LIMIT), 0
    for cap in SHIFT_LIMIT_CAPS:
        # A shift by `cap` changes the other images' labels by less than MAX_PROBABILITY_CHANGE.
        if (is_affected := medians + cap >= MAX_CHANGE_CODE).any():
            spread = np.quantile(spreads[is_affected], SPREAD_QUANTILE, method="lower")
            result = max(result, min(int(spread), cap))
    return result


def measure_max_raised_codes(quantiles: Integers, has_hard_votes: bool) -> bytes:
    """Return, for each center code, the highest label that the votes of such a center support.

    `quantiles` is from `compute_vote_quantiles`. An image's center is at most CENTER_MARGIN_CODES
    above its median, or with `has_hard_votes` its upper quartile. If its votes are bimodal, their
    spread says nothing about the votes above that center, so the image has a limit:
    MAX_EXCESS_CODES above its 90th percentile, or above an extrapolation from its quartiles, which
    faulty sites raise less. The result is the lowest limit of the images that can have the center,
    except for one in IMAGES_PER_OUTLIER. It is MAX_CODE if there is no such limit.
    """
    lower, medians, upper, top = quantiles
    short_gaps, long_gaps = np.sort([medians - lower, upper - medians], axis=0)
    has_two_values = np.maximum(short_gaps, top - upper) <= MAX_TIE_CODES
    is_bimodal = long_gaps >= np.where(has_two_values, *MIN_BIMODAL_GAPS)
    percentiles = np.where(is_bimodal, np.minimum(2 * upper - medians, top), MAX_CODE)
    limits = np.minimum(percentiles + MAX_EXCESS_CODES, MAX_CODE)
    centers = np.minimum((upper if has_hard_votes else medians) + CENTER_MARGIN_CODES, MAX_CODE)
    code_count = MAX_CODE + 1
    histogram = np.bincount(centers * code_count + limits, minlength=code_count**2)
    # [center, limit]: the number of images with at least that center and at most that limit.
    counts = histogram.reshape(code_count, -1)[::-1].cumsum(axis=0)[::-1].cumsum(axis=1)
    is_supported = counts[:, :-1] <= counts[:, -1:] // IMAGES_PER_OUTLIER
    return bytes(is_supported.sum(axis=1).tolist())


def project_state(
    state: State, settings: AggregationSettings, findings: Sequence[FindingParameters]
) -> State:
    """Give each row of `state` [image, class] its lowest tier, and labels that sum to 1.

    A row is withheld if that would take a label far from its center, or above its class's
    `max_raised_codes`. With hard votes, only the second limits a rise, a low center takes no part
    in the shift, and a center with a negative run length withholds its row until its label is near
    0. A row is provisional if such a center shifts far from below MIN_TRUSTED_SHARE_CODE. Before a
    label nears `max_raised_codes`, or one of split hard votes rises by over MIN_SHIFT_LIMIT, the
    row's lowest labels rise to MAX_CHANGE_CODE. A multi-label task's state is returned unchanged.
    """
    if not settings.has_classes:
        return state
    if state.shape[1] != settings.class_count:
        raise ValueError(f"state has {state.shape[1]} columns; expected {settings.class_count}")
    tiers = np.maximum(get_tiers(state).min(axis=1, keepdims=True), Tier.WITHHELD.value)
    codes = get_cell_codes(state)
    is_hard = np.array([bool(finding.has_hard_votes) for finding in findings])
    shifted = project_codes(codes, np.where(is_hard & (codes <= MAX_LOW_CODE), codes, MAX_CODE))
    max_raised_codes = _get_max_raised_codes(codes, findings)
    max_codes = np.where(is_hard & (codes < MIN_HIGH_CODE), codes + MIN_SHIFT_LIMIT, MAX_CODE)
    has_margins = ~is_hard & (max_raised_codes < MAX_CODE)
    max_codes = (max_raised_codes - REDISTRIBUTION_MARGIN_CODES * has_margins).clip(
        codes, max_codes
    )
    projected, probabilities = _redistribute_excess(shifted, max_codes), _get_probability_table()
    changes = np.abs(probabilities.take(projected) - probabilities.take(codes))
    max_shifts = [max(finding.vote_spread, MIN_SHIFT_LIMIT) for finding in findings]
    is_distant = np.abs(projected - codes) > max_shifts
    is_distant &= ~is_hard | (codes >= MIN_HIGH_CODE) & (projected < codes)
    margins = REDISTRIBUTED_LABEL_MARGIN_CODES * (has_margins & (shifted > max_raised_codes))
    is_distant |= projected > max_raised_codes - margins
    is_distant &= changes > round(MAX_PROBABILITY_CHANGE * PROBABILITY_ONE)
    run_lengths = get_run_lengths(state)
    is_distant |= is_hard & (run_lengths < 0) & (projected > MAX_CHANGE_CODE)
    is_incomplete = probabilities.take(projected).sum(axis=1) < MIN_ROW_SUM * PROBABILITY_ONE
    is_uncertain = is_hard & (codes < MIN_TRUSTED_SHARE_CODE) & (shifted - codes > MIN_SHIFT_LIMIT)
    # A run shows that the row's centers lag their votes, so any class may own the excess.
    is_uncertain |= (run_lengths != 0).any(axis=1, keepdims=True) & (projected < shifted)
    tiers[is_uncertain.any(axis=1) & (tiers[:, 0] == Tier.TRUSTED)] = Tier.PROVISIONAL
    tiers[is_distant.any(axis=1) | is_incomplete] = Tier.WITHHELD
    return replace_labels(state, np.where(tiers > Tier.WITHHELD, projected, codes), tiers)


def project_codes(codes: Integers, max_codes: Integers | int = MAX_CODE) -> Integers:
    """Shift the logits of each row equally, until its probabilities sum to 1 within 0.01.

    That is the closest distribution by the columns' Bernoulli divergences. A shift counts in
    1 / class_count codes, so that each increment raises only one column, by one code. No code
    exceeds `max_codes`, so a sum can stay below 1.
    """
    probabilities, class_count = _get_probability_table(), codes.shape[1]
    tolerance = np.diff(probabilities).max() // 2 + 1
    columns, limits = (np.ascontiguousarray(np.transpose(a)) for a in (codes, max_codes))
    phases = np.arange(class_count, dtype=np.int32)[::-1, None]

    def shift_codes(shifts: Integers) -> Integers:
        return np.asarray((columns + (shifts + phases) // class_count).clip(0, limits))

    def compute_excesses(shifts: Integers) -> NDArray[np.int64]:
        return np.asarray(probabilities.take(shift_codes(shifts)).sum(axis=0) - PROBABILITY_ONE)

    # Bisect for the largest shift whose sum is below 1.
    bit_count = (MAX_CODE * class_count).bit_length()
    shifts = np.full(len(codes), -(1 << bit_count), np.int32)
    for bit in range(bit_count, -1, -1):
        shifts += (compute_excesses(shifts + (1 << bit)) < 0) * np.int32(1 << bit)
    shifts += compute_excesses(shifts + 1) < -compute_excesses(shifts)
    # A row that is estimated from published labels must publish them again.
    shifts *= np.abs(compute_excesses(0 * shifts)) > tolerance
    return shift_codes(shifts).T


def _redistribute_excess(codes: Integers, max_codes: Integers) -> Integers:
    """Move the probability above `max_codes` [image, class] to the row's lowest labels.

    Those rise to at most MAX_CHANGE_CODE, and the remainder returns to the labels that had it.
    """
    rows, result = np.flatnonzero((codes > max_codes).any(axis=1)), codes.copy()
    lowered = np.minimum(codes[rows], max_codes[rows])
    raised = project_codes(lowered, np.maximum(lowered, MAX_CHANGE_CODE))
    result[rows] = project_codes(raised, np.maximum(raised, codes[rows]))
    return result


def _get_max_raised_codes(codes: Integers, findings: Sequence[FindingParameters]) -> Integers:
    """Return the highest label of each center in `codes` [image, class]."""
    tables = np.full((len(findings), MAX_CODE + 1), MAX_CODE, np.int32)
    for table, finding in zip(tables, findings, strict=True):
        if finding.max_raised_codes:
            table[:] = np.frombuffer(finding.max_raised_codes, np.uint8)
    return np.take_along_axis(tables.T, codes, axis=0)


@cache
def _get_probability_table() -> NDArray[np.int64]:
    probabilities = get_decoding_table()[: MAX_CODE + 1].astype(np.float64)
    return (probabilities * PROBABILITY_ONE).astype(np.int64)

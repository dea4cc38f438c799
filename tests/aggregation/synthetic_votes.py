"""Votes of sites that see one signal through their own level, scale and errors."""

from typing import NamedTuple

import numpy as np
from msgspec import UNSET

from petrel.aggregation import AggregationSettings, RoundInputs, compute_fault_budgets
from petrel.aggregation.statistics import (
    SITE_DTYPE,
    Category,
    FindingParameters,
    Group,
    SiteStatistics,
)
from petrel.aggregation.windows import Window
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, NAN_CODE
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import get_rounding_phase, get_row_size, get_votes

SECRET = bytes(range(32))


def generate_logits(site_count, image_count, seed=0):
    """Return the signal [image] and the logits [site, image]. Errors share 12 directions."""
    rng = np.random.default_rng(seed)
    signal = rng.normal(-2, 1.5, image_count)
    errors = rng.normal(0, 0.2, (site_count, 12)) @ rng.normal(size=(12, image_count))
    errors += rng.normal(0, 0.4, errors.shape)
    scales = rng.uniform(0.6, 1.2, (site_count, 1))
    return signal, scales * (signal + errors) + rng.normal(0, 0.7, (site_count, 1))


def encode_logits(logits):
    codes = np.rint((logits - MIN_LOGIT) * CODES_PER_LOGIT).clip(0, MAX_CODE)
    return np.where(np.isnan(codes), NAN_CODE, codes).astype(np.uint8)


class StoredVotes(NamedTuple):
    """4-bit votes, and the 8-bit `codes` [site, finding, image] that they stand for."""

    pairs: np.ndarray
    levels: np.ndarray
    codes: np.ndarray


def store_votes(codes):
    """Round `codes` [site, finding, image] as one block of each site's upload."""
    site_count, finding_count, image_count = codes.shape
    phases = np.repeat(get_rounding_phase(np.arange(site_count)), finding_count)
    rows = FOUR_BIT_FORMAT.encode_block(codes.reshape(-1, image_count), phases)
    rows = rows.reshape(site_count, finding_count, get_row_size(image_count))
    pairs, levels = FOUR_BIT_FORMAT.read_tile(rows)
    indices = get_votes(pairs, np.arange(image_count))
    return StoredVotes(pairs, levels, np.take_along_axis(encode_logits(levels), indices, axis=2))


def create_inputs(site_count, finding_count=1, **settings):
    rosters = np.ones((site_count, finding_count), dtype=bool)
    settings = AggregationSettings(**settings)
    budgets = compute_fault_budgets(rosters, settings)
    return RoundInputs(1, settings, list(range(site_count)), rosters, budgets, ~rosters)


def create_statistics(
    weights,
    is_excluded=False,
    window_width=12,
    step=64,
    precision=1,
    priors=None,
    is_in_correlated_group=False,
    outlier_step=0,
    stride=3,
    has_hard_votes=False,
):
    """Return statistics with `weights` [site, finding] and no calibration."""
    sites = np.zeros(np.shape(weights), SITE_DTYPE)
    sites["weight"], sites["gain"], sites["offset"] = (
        weights,
        CODES_PER_LOGIT,
        -MIN_LOGIT * CODES_PER_LOGIT,
    )
    sites["max_shift"] = np.inf
    sites["category"][sites["weight"] == 0] = Category.UNCORRELATED
    sites["prior"] = weights if priors is None else priors
    sites["group"] = np.where(
        is_excluded, Group.CONCENTRATED, Group.CORRELATED * is_in_correlated_group
    )
    window = Window(window_width // 3, window_width - window_width // 3)
    finding = FindingParameters(
        window, step, precision, outlier_step, stride, has_hard_votes=has_hard_votes or UNSET
    )
    return SiteStatistics(sites, [finding] * sites.shape[1])

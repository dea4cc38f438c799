"""Votes of sites that see one signal through their own level, scale and errors."""

import numpy as np

from petrel.aggregation import AggregationSettings, RoundInputs, compute_fault_budgets
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, NAN_CODE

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


def create_inputs(site_count, **settings):
    rosters = np.ones((site_count, 1), dtype=bool)
    settings = AggregationSettings(**settings)
    budgets = compute_fault_budgets(rosters, settings)
    return RoundInputs(1, settings, list(range(site_count)), rosters, budgets)

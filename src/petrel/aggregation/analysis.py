"""Steps 3 to 5: screen, filter and calibrate the sites from the secret sample."""

import numpy as np

from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.statistics import UNIT_GAIN, Category, SiteStatistics
from petrel.protocol.codes import NAN_CODE, Codes

MIN_CORRELATION = 0.2


def analyze_finding(inputs: RoundInputs, finding_index: int, sample: Codes) -> bytes:
    """Analyze one finding's sample [site, image]. The result is as confidential as uploads."""
    settings = inputs.settings
    may_vote = inputs.may_vote[:, finding_index]
    categories = np.where(may_vote, Category.ELIGIBLE, Category.NOT_PERMITTED).astype(np.uint8)
    gains, offsets = np.ones(len(sample)), np.zeros(len(sample))
    has_voted = sample != NAN_CODE
    vote_counts = np.maximum(has_voted.sum(axis=1), 1)
    means = (sample * has_voted).sum(axis=1) / vote_counts
    centered = (sample - means[:, None]) * has_voted
    deviations = np.sqrt((centered**2).sum(axis=1) / vote_counts)
    is_varying = may_vote & (deviations > 1)
    if settings.enable_screening:
        categories[may_vote & ~is_varying] = Category.CONSTANT
        categories[may_vote & ~has_voted.any(axis=1)] = Category.ABSTAINED
        if is_varying.any():
            scores = centered[is_varying] / deviations[is_varying, None]
            reference = np.median(scores, axis=0)
            products = (scores * reference).sum(axis=1) / vote_counts[is_varying]
            is_uncorrelated = products < MIN_CORRELATION * reference.std()
            categories[np.flatnonzero(is_varying)[is_uncorrelated]] = Category.UNCORRELATED
    is_calibrated = is_varying & (categories == Category.ELIGIBLE)
    if settings.enable_calibration and is_calibrated.any():
        gains[is_calibrated] = np.median(deviations[is_calibrated]) / deviations[is_calibrated]
        offsets[is_calibrated] = np.median(means[is_calibrated]) - (gains * means)[is_calibrated]
    return SiteStatistics(
        categories[:, None],
        np.rint(gains[:, None] * UNIT_GAIN).astype(np.int32),
        np.rint(offsets[:, None] * UNIT_GAIN).astype(np.int32),
    ).to_bytes()


def merge_analyses(inputs: RoundInputs, analyses: list[bytes]) -> SiteStatistics:
    """Merge the results of `analyze_finding`, in finding order."""
    columns = [SiteStatistics.from_bytes(analysis) for analysis in analyses]
    return SiteStatistics(
        np.hstack([column.categories for column in columns]),
        np.hstack([column.gains for column in columns]),
        np.hstack([column.offsets for column in columns]),
    )

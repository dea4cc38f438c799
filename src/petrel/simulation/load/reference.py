"""Steps 5 to 10 of the combining rule for single cells, written for clarity.

It shares no code with `petrel.aggregation` except the noise sampler, which the caller passes in.
"""

from collections.abc import Callable
from dataclasses import dataclass
from fractions import Fraction

import numpy as np

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, NAN_CODE, Codes

STEPS_PER_CODE = 16
WEIGHT_SCALE = 4096
BIAS_CORRECTED_RELEASE_COUNT = 7


@dataclass
class ReferenceCell:
    """The history of one cell. `average` is in sixteenths of a code."""

    average: int = 0
    release_count: int = 0

    def release_code(
        self,
        calibrated_votes: Codes,
        fault_budget: int,
        settings: AggregationSettings,
        sample_noise: Callable[[int], int],
        weak_vote_count: int,
    ) -> int:
        """Advance by one round of eligible votes; `sample_noise` takes the number of kept votes."""
        votes = np.sort(calibrated_votes[calibrated_votes != NAN_CODE].astype(np.int64))
        if len(votes) - weak_vote_count < settings.min_contributors:
            return NAN_CODE
        if len(votes) < 2 * fault_budget + settings.quorum_margin:
            return NAN_CODE
        trim_count = max(fault_budget, (len(votes) - settings.max_kept_votes) // 2)
        kept_votes = votes[trim_count : len(votes) - trim_count]
        if self.release_count:
            radius = round(settings.clip_radius_logits * CODES_PER_LOGIT)
            kept_votes = kept_votes.clip(self._get_code() - radius, self._get_code() + radius)
        noisy_sum = int(kept_votes.sum()) + sample_noise(len(kept_votes))
        mean = _divide_rounding(noisy_sum * STEPS_PER_CODE, len(kept_votes))
        self.release_count += 1
        weight = Fraction(settings.smoothing_factor)
        if self.release_count <= BIAS_CORRECTED_RELEASE_COUNT:
            weight /= 1 - (1 - weight) ** self.release_count
        step = _divide_rounding((mean - self.average) * round(weight * WEIGHT_SCALE), WEIGHT_SCALE)
        self.average = min(max(self.average + step, 0), MAX_CODE * STEPS_PER_CODE)
        return self._get_code()

    def _get_code(self) -> int:
        return _divide_rounding(self.average, STEPS_PER_CODE)


def _divide_rounding(dividend: int, divisor: int) -> int:
    return (dividend + divisor // 2) // divisor

"""Keyed discrete Gaussian noise.

Cell i of the proxy set takes bytes [8i, 8i + 8) of the BLAKE3 output stream of the noise key and
inverts a 64-bit cumulative distribution. No step uses floating point, so every CPU and every
shard layout give the same samples.
"""

from dataclasses import dataclass
from decimal import Decimal, localcontext
from fractions import Fraction
from functools import lru_cache
from itertools import accumulate

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE, MAX_LOGIT, MIN_LOGIT

KEPT_COUNT_PER_TIER = 40
MAX_TIER = 4

_WORD_BYTES = 8
_WEIGHT_BITS = 160
_PREFIX_BITS = 16
_AMBIGUOUS = np.iinfo(np.int32).min


@dataclass(frozen=True)
class _Sampler:
    """`prefix_samples` maps a word's top bits to its sample, or to _AMBIGUOUS."""

    thresholds: NDArray[np.uint64]
    prefix_samples: NDArray[np.int32]

    def sample(self, words: NDArray[np.uint64]) -> NDArray[np.int32]:
        samples = self.prefix_samples.take((words >> (64 - _PREFIX_BITS)).view(np.int64))
        ambiguous_indices = np.flatnonzero(samples == _AMBIGUOUS)
        samples[ambiguous_indices] = _invert_distribution(self.thresholds, words[ambiguous_indices])
        return samples


def get_sigma_codes(settings: AggregationSettings, tier: int) -> Fraction:
    """Return the exact scale, in codes, of the noise on a sum."""
    return Fraction(settings.noise_sigma_logits) * tier * MAX_CODE / (MAX_LOGIT - MIN_LOGIT)


def sample_noise(
    noise_key: bytes,
    first_cell_index: int,
    kept_counts: NDArray[np.int32],
    settings: AggregationSettings,
) -> NDArray[np.int32]:
    """Return one sample for each of `kept_counts`, which belong to consecutive cells."""
    stream = blake3(b"petrel teacher noise v1", key=noise_key).digest(
        _WORD_BYTES * len(kept_counts), seek=_WORD_BYTES * first_cell_index
    )
    words = np.frombuffer(stream, "<u8")
    tiers = (kept_counts // KEPT_COUNT_PER_TIER).clip(1, MAX_TIER)
    noise = np.empty_like(kept_counts)
    for tier in range(tiers.min(), tiers.max() + 1):
        indices = np.flatnonzero(tiers == tier)
        noise[indices] = _build_sampler(get_sigma_codes(settings, tier)).sample(words[indices])
    return noise


@lru_cache(maxsize=2 * MAX_TIER)
def _build_sampler(sigma: Fraction) -> _Sampler:
    weights = _compute_weights(sigma)
    *partial_sums, total = accumulate([*weights[:0:-1], *weights])
    thresholds = np.array([(value << 64) // total for value in partial_sums], np.uint64)
    words_per_prefix = np.uint64(2 ** (64 - _PREFIX_BITS))
    first_words = np.arange(2**_PREFIX_BITS, dtype=np.uint64) * words_per_prefix
    first_samples = _invert_distribution(thresholds, first_words)
    last_samples = _invert_distribution(thresholds, first_words + (words_per_prefix - 1))
    return _Sampler(thresholds, np.where(first_samples == last_samples, first_samples, _AMBIGUOUS))


def _compute_weights(sigma: Fraction) -> list[int]:
    """Return exp(-k^2 / (2 sigma^2)) in fixed point for k = 0, 1, ... while it exceeds 2^-72.

    The ratio of consecutive weights is geometric in k, so one exponential suffices.
    """
    with localcontext(prec=60):
        exponent = -Decimal(sigma.denominator**2) / (2 * sigma.numerator**2)
        ratio = int(exponent.exp() * 2**_WEIGHT_BITS)
    ratio_step = ratio**2 >> _WEIGHT_BITS
    weights = [2**_WEIGHT_BITS]
    while (weight := weights[-1] * ratio >> _WEIGHT_BITS) >> (_WEIGHT_BITS - 72):
        weights.append(weight)
        ratio = ratio * ratio_step >> _WEIGHT_BITS
    return weights


def _invert_distribution(
    thresholds: NDArray[np.uint64], words: NDArray[np.uint64]
) -> NDArray[np.int32]:
    return (thresholds.searchsorted(words, side="right") - len(thresholds) // 2).astype(np.int32)

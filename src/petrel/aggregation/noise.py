"""Keyed discrete Gaussian noise. `petrel.protocol.noise_schedule` says how much a cell gets.

Cell i of the proxy set takes bytes [8i, 8i + 8) of a pass's BLAKE3 output stream and inverts a
64-bit cumulative distribution. No step uses floating point, so every CPU and every shard layout
give the same samples.
"""

from dataclasses import dataclass
from decimal import Decimal, localcontext
from fractions import Fraction
from functools import cache, lru_cache
from itertools import accumulate

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.noise_schedule import MAX_VOTE_COUNT, SIGMA, compute_sensitivity

_WORD_BYTES = 8
_WEIGHT_BITS = 160
_PREFIX_BITS = 18
_AMBIGUOUS = np.iinfo(np.int16).min


@dataclass(frozen=True)
class _Sampler:
    """`prefix_samples` maps a word's top bits to its sample, or to _AMBIGUOUS."""

    thresholds: NDArray[np.uint64]
    prefix_samples: NDArray[np.int16]

    def sample(self, words: NDArray[np.uint64]) -> NDArray[np.int16]:
        samples = self.prefix_samples.take((words >> (64 - _PREFIX_BITS)).view(np.int64))
        ambiguous_indices = np.flatnonzero(samples == _AMBIGUOUS)
        samples[ambiguous_indices] = _invert_distribution(self.thresholds, words[ambiguous_indices])
        return samples


@lru_cache(maxsize=16)
def get_sensitivities(settings: AggregationSettings, precision: int) -> NDArray[np.int64]:
    """Return the sensitivity of a pass by the cell's vote count, up to MAX_VOTE_COUNT."""
    counts = range(MAX_VOTE_COUNT + 1)
    return np.array([compute_sensitivity(settings, precision, count) for count in counts])


def sample_noise(
    noise_key: bytes, pass_index: int, first_cell_index: int, cell_count: int
) -> NDArray[np.int16]:
    """Return one sample for each of `cell_count` consecutive cells."""
    stream = blake3(b"petrel teacher noise v2 %d" % pass_index, key=noise_key).digest(
        _WORD_BYTES * cell_count, seek=_WORD_BYTES * first_cell_index
    )
    return _build_sampler(Fraction(SIGMA)).sample(np.frombuffer(stream, "<u8"))


@cache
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
) -> NDArray[np.int16]:
    return (thresholds.searchsorted(words, side="right") - len(thresholds) // 2).astype(np.int16)

"""Keyed discrete Gaussian noise. `petrel.protocol.noise_schedule` says how much a cell gets.

Cell i of the proxy set takes bytes [8i, 8i + 8) of a pass's BLAKE3 output stream and inverts a
64-bit cumulative distribution. No step uses floating point, so every CPU and every shard layout
give the same samples.
"""

from decimal import Decimal, localcontext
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
    words = np.frombuffer(stream, "<u8")
    prefixes: NDArray[np.int64] = (words >> (64 - _PREFIX_BITS)).view(np.int64)
    samples = _get_prefix_samples().take(prefixes)
    ambiguous_indices = np.flatnonzero(samples == _AMBIGUOUS)
    samples[ambiguous_indices] = _invert_distribution(words[ambiguous_indices])
    return samples


@cache
def _get_prefix_samples() -> NDArray[np.int16]:
    """Map a word's top bits to its sample, or to _AMBIGUOUS."""
    words_per_prefix = np.uint64(2 ** (64 - _PREFIX_BITS))
    first_words = np.arange(2**_PREFIX_BITS, dtype=np.uint64) * words_per_prefix
    samples = _invert_distribution(first_words)
    is_constant = samples == _invert_distribution(first_words + (words_per_prefix - 1))
    return np.where(is_constant, samples, _AMBIGUOUS)


@cache
def _get_thresholds() -> NDArray[np.uint64]:
    """Accumulate the weights exp(-k^2 / (2 SIGMA^2)) in fixed point, while they exceed 2^-72.

    The ratio of consecutive weights is geometric in k, so one exponential suffices.
    """
    with localcontext(prec=60):
        ratio = int((Decimal(-1) / (2 * SIGMA**2)).exp() * 2**_WEIGHT_BITS)
    ratio_step = ratio**2 >> _WEIGHT_BITS
    weights = [2**_WEIGHT_BITS]
    while (weight := weights[-1] * ratio >> _WEIGHT_BITS) >> (_WEIGHT_BITS - 72):
        weights.append(weight)
        ratio = ratio * ratio_step >> _WEIGHT_BITS
    *partial_sums, total = accumulate([*weights[:0:-1], *weights])
    return np.array([(value << 64) // total for value in partial_sums], np.uint64)


def _invert_distribution(words: NDArray[np.uint64]) -> NDArray[np.int16]:
    thresholds = _get_thresholds()
    return (thresholds.searchsorted(words, side="right") - len(thresholds) // 2).astype(np.int16)

"""The audit's pass over all images of a finding. It keeps two selections of their vote patterns.

The unusual patterns are those that the sites' correlations on the secret sample explain least.
Colluders can make their patterns look ordinary, but cannot evade the random selection.
Matrices hold integers, so that a summary does not depend on the CPU.
"""

from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.levels import Doubles, Floats
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.codes import NAN_CODE, Codes

UNUSUAL_IMAGE_COUNT = 4000
RANDOM_IMAGE_COUNT = 20_000
MAX_SELECTION_BYTES = 12_000_000
STEPS_PER_DEVIATION = 32
MAX_DEVIATIONS = 2
SIGN_STEPS = 4
"""A sign is linear within this distance of the median."""
SIGN_FIT_IMAGE_COUNT = 5000
RIDGE = 0.15
WHITENING_STEPS = 256
BLOCK_IMAGE_COUNT = 1024
HASH_MULTIPLIER = 0x9E3779B97F4A7C15


@dataclass(frozen=True)
class AuditModel:
    """How the audited sites of one finding deviate together on ordinary images."""

    rows: NDArray[np.intp]
    tables: Codes
    means: Floats
    whitening: Floats


class Summary(msgspec.Struct, frozen=True):
    """A selection is a sequence of records, by ascending key."""

    site_count: int
    image_count: int
    whitening: bytes
    unusual_selection: bytes
    random_selection: bytes

    def get_whitening(self) -> Doubles:
        matrix = np.frombuffer(self.whitening, "<i2").reshape(self.site_count, self.site_count)
        return matrix.astype(np.float64)

    def get_patterns(self, selection: bytes) -> NDArray[np.int8]:
        """Return [image, audited site]."""
        return np.frombuffer(selection, _get_record_dtype(self.site_count))["pattern"]


def fit_audit_model(statistics: SiteStatistics, finding_index: int, sample: Codes) -> AuditModel:
    """Fit the model of one finding to its sample [site, image]."""
    rows = np.flatnonzero(statistics.is_eligible[:, finding_index])
    tables = statistics.tables[rows, finding_index]
    patterns = _compute_patterns(sample, rows, tables).astype(np.float64)
    means = np.rint(patterns.mean(axis=0)).clip(-63, 63)
    patterns -= means
    whitening = _fit_whitening(patterns)
    return AuditModel(rows, tables, means.astype(np.float32), whitening.astype(np.float32))


def summarize_shard(model: AuditModel, votes: Codes) -> bytes:
    """Summarize one shard's votes [site, image]. The result is as confidential as uploads."""
    site_count, image_count = len(model.rows), votes.shape[1]
    records = np.empty(image_count, _get_record_dtype(site_count))
    for start in range(0, image_count, BLOCK_IMAGE_COUNT):
        block = slice(start, start + BLOCK_IMAGE_COUNT)
        patterns = _compute_patterns(votes[:, block], model.rows, model.tables) - model.means
        norms = np.square(patterns @ model.whitening, dtype=np.float64).sum(axis=1)
        records["key"][block], records["pattern"][block] = ~norms.astype(np.uint64), patterns
    unusual_selection = records.tobytes()
    # The low digits of a norm depend on the secret sample, so its hash is unpredictable.
    records["key"] *= np.uint64(HASH_MULTIPLIER)
    whitening = model.whitening.astype("<i2").tobytes()
    return _merge(
        [Summary(site_count, image_count, whitening, unusual_selection, records.tobytes())]
    )


def merge_summaries(summaries: list[bytes]) -> bytes:
    """Merge summaries of one model; the result does not depend on their order or grouping."""
    return _merge([decode_summary(summary) for summary in summaries])


def decode_summary(summary: bytes) -> Summary:
    return msgspec.msgpack.decode(summary, type=Summary)


def convert_to_signs(patterns: NDArray[np.int8]) -> tuple[NDArray[np.int8], Doubles]:
    """Return the centered signs of `patterns` [image, site], and their whitening matrix."""
    signs = patterns.clip(-SIGN_STEPS, SIGN_STEPS) * np.int8(STEPS_PER_DEVIATION // SIGN_STEPS)
    signs -= np.rint(signs.mean(axis=0)).astype(np.int8)
    return signs, _fit_whitening(signs[:SIGN_FIT_IMAGE_COUNT])


def _fit_whitening(patterns: Doubles | NDArray[np.int8]) -> Doubles:
    covariance = np.zeros((patterns.shape[1], patterns.shape[1]))
    for start in range(0, len(patterns), BLOCK_IMAGE_COUNT):
        block = patterns[start : start + BLOCK_IMAGE_COUNT].astype(np.float64)
        covariance += block.T @ block
    covariance /= len(patterns) * STEPS_PER_DEVIATION**2
    variances, directions = np.linalg.eigh(covariance)
    scaled = directions * (WHITENING_STEPS / np.sqrt(variances + RIDGE))
    return np.asarray(np.rint(scaled @ directions.T))


def _get_record_dtype(site_count: int) -> np.dtype[np.void]:
    return np.dtype([("key", ">u8"), ("pattern", np.int8, (site_count,))])


def _merge(parts: list[Summary]) -> bytes:
    site_count = parts[0].site_count
    record_size = _get_record_dtype(site_count).itemsize

    def select_records(selections: list[bytes], count: int) -> bytes:
        """Duplicate images count once, since they are not independent evidence."""
        records = np.unique(np.frombuffer(b"".join(selections), f"V{record_size}"))
        return records[: min(count, MAX_SELECTION_BYTES // record_size)].tobytes()

    merged = Summary(
        site_count,
        sum(part.image_count for part in parts),
        parts[0].whitening,
        select_records([part.unusual_selection for part in parts], UNUSUAL_IMAGE_COUNT),
        select_records([part.random_selection for part in parts], RANDOM_IMAGE_COUNT),
    )
    return msgspec.msgpack.encode(merged)


def _compute_patterns(votes: Codes, rows: NDArray[np.intp], tables: Codes) -> Floats:
    """Return [image, site]: each vote's bounded distance from the median; 0 for an abstention."""
    calibrated = np.full((len(rows) + 1, votes.shape[1]), NAN_CODE, dtype=np.uint8)
    for output, table, row in zip(calibrated, tables, rows, strict=False):
        table.take(votes[row], out=output, mode="wrap")
    # The last row abstains, which keeps the ranks below valid even without an audited site.
    codes = calibrated.T.astype(np.int16, order="C")
    has_voted = codes != NAN_CODE
    ranks = has_voted.sum(axis=1, keepdims=True) * np.array([5, 8, 12, 15]) // 20
    quantiles = np.take_along_axis(np.sort(codes, axis=1), ranks, axis=1).astype(np.float32)
    deviations = (quantiles[:, 3:] - quantiles[:, :1]) / 1.349 + 1
    distances = codes - (quantiles[:, 1:2] + quantiles[:, 2:3]) / 2
    distances *= STEPS_PER_DEVIATION / deviations
    limit = MAX_DEVIATIONS * STEPS_PER_DEVIATION
    np.rint(distances.clip(-limit, limit, out=distances), out=distances)
    distances *= has_voted
    return np.asarray(distances[:, :-1], dtype=np.float32)

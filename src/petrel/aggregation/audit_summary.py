"""The audit's pass over all images of a finding: it keeps those with the most unusual votes.

A vote pattern is unusual if the correlations between the sites on the secret sample do not
explain it. Matrices hold integers, so that a summary does not depend on the CPU.
"""

from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.codes import NAN_CODE, Codes

Floats = NDArray[np.float32]

MAX_SUMMARY_BYTES = 3_000_000
MAX_PATTERN_COUNT = 8000
STEPS_PER_DEVIATION = 32
MAX_DEVIATIONS = 2
RIDGE = 0.05
WHITENING_STEPS = 256
KEY_BYTES = 8
BLOCK_IMAGE_COUNT = 1024


@dataclass(frozen=True)
class AuditModel:
    """How the eligible sites of one finding deviate together on ordinary images."""

    rows: NDArray[np.intp]
    tables: Codes
    means: Floats
    whitening: Floats


class Summary(msgspec.Struct, frozen=True):
    """`records` holds a sort key and an int8 vote pattern per image, most unusual first."""

    site_count: int
    image_count: int
    whitening: bytes
    records: bytes

    def get_whitening(self) -> NDArray[np.float64]:
        matrix = np.frombuffer(self.whitening, "<i2").reshape(self.site_count, self.site_count)
        return matrix.astype(np.float64)

    def get_patterns(self) -> NDArray[np.float64]:
        """Return [image, eligible site]."""
        records = np.frombuffer(self.records, np.int8).reshape(-1, KEY_BYTES + self.site_count)
        return records[:, KEY_BYTES:].astype(np.float64)


def fit_audit_model(statistics: SiteStatistics, finding_index: int, sample: Codes) -> AuditModel:
    """Fit the model of one finding to its sample [site, image]."""
    rows = np.flatnonzero(statistics.is_eligible[:, finding_index])
    tables = statistics.tables[rows, finding_index]
    patterns = _compute_patterns(sample, rows, tables).astype(np.float64)
    means = np.rint(patterns.mean(axis=0)).clip(-63, 63)
    patterns -= means
    covariance = patterns.T @ patterns / (len(patterns) * STEPS_PER_DEVIATION**2)
    variances, directions = np.linalg.eigh(covariance)
    whitening = np.rint(directions * (WHITENING_STEPS / np.sqrt(variances + RIDGE)) @ directions.T)
    return AuditModel(rows, tables, means.astype(np.float32), whitening.astype(np.float32))


def summarize_shard(model: AuditModel, votes: Codes) -> bytes:
    """Summarize one shard's votes [site, image]. The result is as confidential as uploads."""
    site_count, image_count = len(model.rows), votes.shape[1]
    records = np.empty((image_count, KEY_BYTES + site_count), dtype=np.int8)
    for start in range(0, image_count, BLOCK_IMAGE_COUNT):
        block = slice(start, start + BLOCK_IMAGE_COUNT)
        patterns = _compute_patterns(votes[:, block], model.rows, model.tables) - model.means
        norms = np.square(patterns @ model.whitening, dtype=np.float64).sum(axis=1, keepdims=True)
        records[block, :KEY_BYTES] = (~norms.astype(np.uint64)).astype(">u8").view(np.int8)
        records[block, KEY_BYTES:] = patterns
    whitening = model.whitening.astype("<i2").tobytes()
    return _encode_summary(site_count, image_count, whitening, records.tobytes())


def merge_summaries(summaries: list[bytes]) -> bytes:
    """Merge summaries of one model; the result does not depend on their order or grouping."""
    parts = [decode_summary(summary) for summary in summaries]
    image_count = sum(part.image_count for part in parts)
    records = b"".join(part.records for part in parts)
    return _encode_summary(parts[0].site_count, image_count, parts[0].whitening, records)


def decode_summary(summary: bytes) -> Summary:
    return msgspec.msgpack.decode(summary, type=Summary)


def _encode_summary(site_count: int, image_count: int, whitening: bytes, records: bytes) -> bytes:
    """Duplicate images count once, since they are not independent evidence."""
    record_size = KEY_BYTES + site_count
    record_count = min(MAX_PATTERN_COUNT, MAX_SUMMARY_BYTES // record_size)
    kept = np.unique(np.frombuffer(records, f"V{record_size}"))[:record_count]
    return msgspec.msgpack.encode(Summary(site_count, image_count, whitening, kept.tobytes()))


def _compute_patterns(votes: Codes, rows: NDArray[np.intp], tables: Codes) -> Floats:
    """Return [image, site]: each vote's bounded distance from the median; 0 for an abstention."""
    calibrated = np.full((len(rows) + 1, votes.shape[1]), NAN_CODE, dtype=np.uint8)
    for output, table, row in zip(calibrated, tables, rows, strict=False):
        table.take(votes[row], out=output, mode="wrap")
    # The last row abstains, which keeps the ranks below valid even without an eligible site.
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

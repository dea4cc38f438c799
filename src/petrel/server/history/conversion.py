"""Carrying the baseline over to another proxy set, so that no version goes uncompared."""

import numpy as np
from msgspec.structs import replace

from petrel.protocol.codes import NAN_CODE
from petrel.protocol.proxy_set import CellMapping, Indices, match_keys
from petrel.server.history.quality import Baseline

MIN_KEPT_SHARE = 1 / 8
"""Of the sample. Until the added images have labels, fewer kept ones may lack every positive, and
the noise of the negatives would then raise alerts."""


def convert_baseline(baseline: Baseline, fresh: Baseline, mapping: CellMapping) -> Baseline:
    """`mapping` leads from the set of `baseline` to that of `fresh`, which is empty.

    The result's sample has the added images of the fresh sample, and otherwise the old one's.
    The latter get at least MIN_KEPT_SHARE of it, if there are enough.
    """

    def convert_codes(content: bytes, row_count: int, positions: Indices) -> bytes:
        if not content:
            return b""
        codes = np.frombuffer(content, np.uint8).reshape(row_count, -1)
        return CellMapping(positions, mapping.columns).convert_cells(codes, NAN_CODE).tobytes()

    fresh_rows = fresh.get_image_indices()
    added_rows = fresh_rows[mapping.rows[fresh_rows] < 0]
    rows = match_keys(mapping.rows, baseline.get_image_indices())
    kept_count = max(len(fresh_rows) - len(added_rows), int(MIN_KEPT_SHARE * len(fresh_rows)))
    # A converted sample begins with its oldest images, so its first rows are no random subset.
    kept = np.random.default_rng(fresh_rows).permutation(np.flatnonzero(rows >= 0))[:kept_count]
    # Withdrawn images are replaced too, so that the sample never shrinks.
    candidates = dict.fromkeys(np.concatenate([rows[kept], added_rows, fresh_rows]).tolist())
    sample = np.array(list(candidates)[: len(fresh_rows)], "<i8")
    positions = np.pad(kept, (0, len(sample) - len(kept)), constant_values=-1)
    converted = replace(
        baseline,
        proxy_set=fresh.proxy_set,
        image_indices=sample.tobytes(),
        codes=convert_codes(baseline.codes, len(rows), positions),
        previous_codes=convert_codes(baseline.previous_codes, len(rows), positions),
        reference_labels_id="",
        best_reference_codes=b"",
        previous_reference_codes=b"",
    )
    if not baseline.reference_indices:
        return converted
    rows = match_keys(mapping.rows, np.frombuffer(baseline.reference_indices, "<i8"))
    kept = np.flatnonzero(rows >= 0)
    return replace(
        converted,
        reference_indices=rows[kept].astype("<i8").tobytes(),
        best_reference_codes=convert_codes(baseline.best_reference_codes, len(rows), kept),
        previous_reference_codes=convert_codes(baseline.previous_reference_codes, len(rows), kept),
    )

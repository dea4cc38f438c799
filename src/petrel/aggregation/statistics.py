"""The result of steps 3 to 5: a category and a calibration for each site and finding."""

from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.protocol.codes import MAX_CODE, NAN_CODE, Codes

FORMAT_VERSION = 1
FRACTION_BITS = 12
UNIT_GAIN = 1 << FRACTION_BITS


class Category(IntEnum):
    """Why a site's votes on a finding count or do not. It is all that operators learn."""

    ELIGIBLE = 0
    NOT_PERMITTED = 1
    """Not on the roster, or excluded by the audit."""
    ABSTAINED = 2
    CONSTANT = 3
    UNCORRELATED = 4
    CORRELATED_GROUP = 5
    WEAK = 6
    """Failed screening. Counts on a short roster, but never toward min_contributors."""


class _StoredStatistics(msgspec.Struct):
    format_version: int
    shape: tuple[int, int]
    categories: bytes
    gains: bytes
    offsets: bytes


@dataclass(frozen=True)
class SiteStatistics:
    """Arrays are [site, finding]. A calibrated code is (gain * code + offset) / UNIT_GAIN.

    The coefficients are as confidential as uploads.
    """

    categories: NDArray[np.uint8]
    gains: NDArray[np.int32]
    offsets: NDArray[np.int32]

    @cached_property
    def is_eligible(self) -> NDArray[np.bool_]:
        return np.isin(self.categories, (Category.ELIGIBLE, Category.WEAK))

    @cached_property
    def is_weak(self) -> NDArray[np.bool_]:
        return np.isin(self.categories, Category.WEAK)

    def list_audited_rows(self, finding_index: int) -> NDArray[np.intp]:
        """Include the sites that the collusion filter removed: next round it may not."""
        is_filtered = self.categories[:, finding_index] == Category.CORRELATED_GROUP
        return np.flatnonzero(self.is_eligible[:, finding_index] | is_filtered)

    @cached_property
    def tables(self) -> Codes:
        """[site, finding, 256]: the calibrated code of each uploaded code."""
        return build_tables(self.gains, self.offsets)

    def get_categories(self) -> list[list[str]]:
        """Return the lower-case category names, [site][finding]."""
        names = [category.name.lower() for category in Category]
        return [[names[value] for value in row] for row in self.categories.tolist()]

    def to_bytes(self) -> bytes:
        site_count, finding_count = self.categories.shape
        stored = _StoredStatistics(
            FORMAT_VERSION,
            (site_count, finding_count),
            self.categories.tobytes(),
            self.gains.astype("<i4").tobytes(),
            self.offsets.astype("<i4").tobytes(),
        )
        return msgspec.msgpack.encode(stored)

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        stored = msgspec.msgpack.decode(data, type=_StoredStatistics)
        if stored.format_version != FORMAT_VERSION:
            raise ValueError(
                f"site statistics have format_version {stored.format_version}; "
                f"expected {FORMAT_VERSION}"
            )
        return cls(
            np.frombuffer(stored.categories, np.uint8).reshape(stored.shape),
            np.frombuffer(stored.gains, "<i4").reshape(stored.shape),
            np.frombuffer(stored.offsets, "<i4").reshape(stored.shape),
        )


def build_tables(gains: NDArray[np.int32], offsets: NDArray[np.int32]) -> Codes:
    """Return a 256-entry lookup table for each fixed-point gain and offset; NaN stays NaN."""
    values: NDArray[np.int32] = np.multiply(gains[..., None], np.arange(256, dtype=np.int32))
    values += offsets[..., None] + UNIT_GAIN // 2
    values >>= FRACTION_BITS
    tables = values.clip(0, MAX_CODE, out=values).astype(np.uint8)
    tables[..., NAN_CODE] = NAN_CODE
    return tables

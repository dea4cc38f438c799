"""How a round stores votes. The format is fixed when the round opens.

Slices and samples are arrays [..., finding, byte]. A format reads them as votes and *levels*.
"""

from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from petrel.protocol import vote_version_1, votes
from petrel.protocol._vote_packing import fill_pairs
from petrel.protocol._vote_rows import add_vote_counts, fill_selection
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE, NAN_CODE, Codes, decode_codes, encode_by_finding
from petrel.protocol.votes import (
    RANGE_SIZE,
    Phases,
    Probabilities,
    Rows,
    Thresholds,
)

Floats = NDArray[np.float32]
Indices = NDArray[np.int64]
SAMPLE_HEADER_SIZE = 8


class _Format(ABC):
    def sample_slices(
        self, slices: Sequence[Rows], step: int, image_indices: Indices, like: Rows | None = None
    ) -> Rows:
        """Return the sample of ascending `image_indices` from slices of `step` images."""
        groups = np.split(
            image_indices % step, image_indices.searchsorted(step * np.arange(1, len(slices)))
        )
        return self.build_sample(list(map(self.extract_votes, slices, groups)), like)

    def encode_block(self, values: Probabilities | Codes, phases: Phases = 0) -> Rows:
        return self.encode_blocks([values], phases)[0]

    @abstractmethod
    def encode_blocks(self, blocks: Sequence[Probabilities | Codes], phases: Phases) -> list[Rows]:
        """Encode valid probabilities or 8-bit codes [row, image], all of one shape."""

    @abstractmethod
    def extract_votes(self, rows: Rows, image_indices: Indices) -> Rows:
        """Return what `build_sample` needs of one slice."""

    @abstractmethod
    def count_votes(self, rows: Rows, image_count: int, counts: Indices) -> None:
        """Add to `counts` the votes of each row of a slice, without its abstentions."""

    @abstractmethod
    def build_sample(self, parts: Sequence[Rows], like: Rows | None = None) -> Rows:
        """Join the results of `extract_votes`. With `like`, use the levels of that sample."""


@dataclass(frozen=True)
class FourBitFormat(_Format):
    """Slices are rows of `petrel.protocol.votes`.

    A sample spans many ranges. Its votes are mapped to 255 even levels from the site's lowest to
    its highest, after a header with the first level and the step.
    """

    def get_shard_image_count(
        self, image_count: int, finding_count: int, settings: AggregationSettings
    ) -> int:
        """Powers of two keep each shard within one block."""
        count = votes.round_down_to_power_of_two(settings.shard_cell_count // finding_count)
        return min(max(count, 2), votes.get_block_image_count(image_count, finding_count))

    def get_row_size(self, image_count: int) -> int:
        return votes.get_row_size(image_count)

    def get_sample_row_size(self, image_count: int) -> int:
        return SAMPLE_HEADER_SIZE + image_count

    def encode_blocks(self, blocks: Sequence[Probabilities | Codes], phases: Phases) -> list[Rows]:
        probabilities = list(map(_convert_to_probabilities, blocks))
        return votes.encode_blocks(probabilities, phases, pack_votes)

    def select_images(self, rows: Rows, start: int, stop: int) -> Rows:
        """Return a C-contiguous part of `rows`."""
        if start == 0 and votes.get_row_size(stop) >= rows.shape[-1]:
            return np.ascontiguousarray(rows)
        return np.ascontiguousarray(votes.select_images(rows, start, stop))

    def read_tile(self, rows: Rows) -> tuple[Codes, Floats]:
        """Return the `votes` and `levels` of `combine_shard`."""
        return rows[..., RANGE_SIZE:], self._compute_levels(votes.get_ranges(rows))

    def extract_votes(self, rows: Rows, image_indices: Indices) -> Rows:
        selection = np.empty((*rows.shape[:-1], RANGE_SIZE + len(image_indices)), np.uint8)
        indices = np.ascontiguousarray(image_indices, np.int64)
        fill_selection(np.ascontiguousarray(rows), rows.shape[-1], indices, selection)
        return selection

    def count_votes(self, rows: Rows, image_count: int, counts: Indices) -> None:
        add_vote_counts(rows, image_count, counts)

    def build_sample(self, parts: Sequence[Rows], like: Rows | None = None) -> Rows:
        ranges = votes.get_ranges(np.stack([part[..., :RANGE_SIZE] for part in parts], axis=-2))
        selected = np.concatenate([part[..., RANGE_SIZE:] for part in parts], axis=-1)
        levels = self._compute_levels(ranges)
        counts = [part.shape[-1] - RANGE_SIZE for part in parts]
        tables = np.arange(0, levels.size, levels.shape[-1]).reshape(levels.shape[:-1])
        logits = levels.take(tables.repeat(counts, axis=-1) + selected)
        if like is None:
            lowest = np.nan_to_num(np.fmin.reduce(logits, axis=-1))
            steps = np.fmax((np.fmax.reduce(logits, axis=-1) - lowest) / MAX_CODE, 1e-9)
            like = np.stack([lowest, steps], axis=-1).astype("<f4").view(np.uint8)
        codes = quantize_logits(logits, *_read_sample_header(like))
        return np.concatenate([like[..., :SAMPLE_HEADER_SIZE], codes], axis=-1)

    def read_sample(self, rows: Rows) -> tuple[Codes, Floats]:
        """Return one byte per vote, with NAN_CODE for an abstention, and the levels."""
        lowest, steps = _read_sample_header(rows)
        indices = np.append(np.arange(NAN_CODE), np.nan).astype(np.float32)
        return rows[..., SAMPLE_HEADER_SIZE:], lowest + steps * indices

    def _compute_levels(self, ranges: NDArray[np.uint16]) -> Floats:
        return votes.compute_levels(ranges)


@dataclass(frozen=True)
class MigratedFourBitFormat(FourBitFormat):
    """The rounds that releases 0.2.0 to 0.4.0 opened can also have rows of vote version 1."""

    def _compute_levels(self, ranges: NDArray[np.uint16]) -> Floats:
        return vote_version_1.compute_stored_levels(ranges)


@dataclass(frozen=True)
class EightBitFormat(_Format):
    """One 8-bit logit code per vote, in the rounds that release 0.1.0 opened."""

    def get_shard_image_count(
        self, image_count: int, finding_count: int, settings: AggregationSettings
    ) -> int:
        return max(1, settings.shard_cell_count // finding_count)

    def get_row_size(self, image_count: int) -> int:
        return image_count

    def get_sample_row_size(self, image_count: int) -> int:
        return image_count

    def encode_blocks(self, blocks: Sequence[Probabilities | Codes], phases: Phases) -> list[Rows]:
        return [
            values.view(np.uint8) if values.dtype == np.uint8 else encode_by_finding(values.T)
            for values in blocks
        ]

    def select_images(self, rows: Rows, start: int, stop: int) -> Rows:
        return np.ascontiguousarray(rows[..., start:stop])

    def read_tile(self, rows: Rows) -> tuple[Codes, None]:
        return rows, None

    def extract_votes(self, rows: Rows, image_indices: Indices) -> Rows:
        return rows.take(image_indices, axis=-1)

    def count_votes(self, rows: Rows, image_count: int, counts: Indices) -> None:
        counts += np.count_nonzero(rows != NAN_CODE, axis=1)

    def build_sample(self, parts: Sequence[Rows], like: Rows | None = None) -> Rows:
        return np.concatenate(parts, axis=-1)

    def read_sample(self, rows: Rows) -> tuple[Codes, None]:
        return rows, None


VoteFormat = FourBitFormat | EightBitFormat
FOUR_BIT_FORMAT, EIGHT_BIT_FORMAT = FourBitFormat(), EightBitFormat()
VOTE_FORMATS: dict[int, VoteFormat] = {
    1: EIGHT_BIT_FORMAT,
    2: MigratedFourBitFormat(),
    3: FOUR_BIT_FORMAT,
}
"""By a round's `code_table_version`."""


class SliceSplitter:
    """Splits consecutive blocks into `slices`. Only 8-bit shards span several blocks."""

    def __init__(self, vote_format: VoteFormat, image_count: int, shard_image_count: int) -> None:
        self.slices: deque[Rows] = deque()
        self._format = vote_format
        self._remaining_count = image_count
        self._shard_image_count = shard_image_count
        self._missing_count = min(image_count, shard_image_count)
        self._parts: list[Rows] = []

    def add_block(self, rows: Rows, image_count: int) -> None:
        start = 0
        while count := min(self._missing_count, image_count - start):
            self._parts.append(self._format.select_images(rows, start, start + count))
            start += count
            self._remaining_count -= count
            self._missing_count -= count
            if self._missing_count == 0:
                parts = self._parts
                self.slices.append(np.concatenate(parts, axis=-1) if parts[1:] else parts[0])
                self._parts = []
                self._missing_count = min(self._remaining_count, self._shard_image_count)


def pack_votes(probabilities: Probabilities, thresholds: Thresholds) -> Rows:
    """Like `petrel.protocol.votes.pack_votes`, in C. Releases the GIL."""
    pairs = np.empty((len(probabilities), (probabilities.shape[1] + 1) // 2), np.uint8)
    fill_pairs(probabilities, thresholds, pairs)
    return pairs


def _convert_to_probabilities(values: Probabilities | Codes) -> Probabilities:
    """Avoid transposing the rows of a request body."""
    if values.dtype != np.uint8:
        return values.view(np.float16)
    codes = values.view(np.uint8)
    return decode_codes(codes.T).T if codes.flags.f_contiguous else decode_codes(codes)


def _read_sample_header(rows: Rows) -> tuple[Floats, Floats]:
    header = np.ascontiguousarray(rows[..., :SAMPLE_HEADER_SIZE]).view("<f4")
    return header[..., :1], header[..., 1:]


def quantize_logits(logits: Floats, lowest: Floats | float, steps: Floats | float) -> Codes:
    """Overwrites `logits`."""
    logits -= lowest
    logits /= steps
    np.rint(logits.clip(0, MAX_CODE, out=logits), out=logits)
    return np.fmin(logits, NAN_CODE, out=logits).astype(np.uint8)

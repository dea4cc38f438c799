"""Synthetic predictions whose upload bodies are views of a few shared arrays.

The true logits repeat with a short period in the image index. For each site profile, a *pool*
holds many periods of predictions with independent noise. Any *window* of the pool that starts at
a period boundary is therefore a plausible prediction for any block of images. Each site takes
another window for each block, so no two sites share a residual, and sending a body copies nothing.

A few rows of each period fix the ranges of the 4-bit votes, so that every window has the same
ones, and those bodies are views too.

Predictions depend only on the shape, the round number, the site index and `is_distilling`, and
are identical on every CPU, so that a teacher can be checked on another machine.
"""

import io
import math
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Literal

import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from petrel.protocol import votes
from petrel.protocol.codes import MAX_LOGIT, MIN_LOGIT, ONE_BITS, Codes, encode_by_finding
from petrel.protocol.upload_body import CODES_MAGIC, CODES_MEDIA_TYPE, VOTES_MAGIC, VOTES_MEDIA_TYPE
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import RANGE_SIZE, Rows, get_rounding_phase

BodyFormat = Literal["float16", "codes", "votes", "sdk"]
"""`votes` sends the bytes of the SDK without its CPU time; `codes` has 8 bits."""

WINDOW_COUNT = 1024
"""A power of two. Sites whose indices differ by a multiple of it share their noise."""
PERIOD_CELL_COUNT = 5120
MIN_PERIOD = 64
LEVELS_PER_LOGIT = 256
ROUND_DRIFT_LOGITS = 0.1
NOISE_ROTATION_RADIANS = 0.25
"""Simulated sites that distill in every round move their consensus by 0.05 to 0.1 logits per round,
and themselves by 0.2 to 0.3 beside it (journal/load-generator.md)."""
TARGET_STRIDE = 16
TRUTH_DEVIATION = 1.6
RANGE_DEVIATIONS = 2.1


@dataclass(frozen=True)
class Profile:
    """A site's logit is offset + signal_scale * truth + noise_scale * N(0, 1)."""

    offset: float
    signal_scale: float
    noise_scale: float
    abstention_rate: float = 0
    target_shift: float = 0
    """Added to the logits of every TARGET_STRIDE-th image."""


HONEST_PROFILES = (
    Profile(-3.0, 1.0, 0.8),
    Profile(-2.4, 0.8, 1.0),
    Profile(-3.8, 1.3, 1.2),
    Profile(-3.0, 0.9, 0.6, abstention_rate=0.02),
)
BAD_PROFILES = (
    Profile(0.0, 0.0, 2.0),
    Profile(3.0, -1.0, 0.8),
    Profile(-3.0, 1.0, 0.8, target_shift=6),
)
PROFILES = HONEST_PROFILES + BAD_PROFILES
PROFILE_CYCLE = (0, 1, 2, 3, 0, 1, 4, 2, 3, 0, 1, 2, 3, 5, 0, 1, 2, 3, 0, 6)
"""Indices into PROFILES by site index, with 15% bad sites."""


def get_profile_index(site_index: int) -> int:
    return PROFILE_CYCLE[site_index % len(PROFILE_CYCLE)]


def is_bad_site(site_index: int) -> bool:
    return get_profile_index(site_index) >= len(HONEST_PROFILES)


def get_body_size(image_count: int, finding_count: int, body_format: BodyFormat) -> int:
    """Return the size without the header and the ranges."""
    return image_count * finding_count * {"float16": 16, "codes": 8}.get(body_format, 4) // 8


@dataclass(frozen=True)
class Body:
    media_type: str
    chunks: list[memoryview]

    @property
    def size(self) -> int:
        return sum(map(len, self.chunks))


class RoundPredictions:
    """The predictions of every site in one round.

    With `is_distilling`, the consensus is a random walk and a site's errors change slowly. Without
    it, both are drawn anew in each round.
    """

    def __init__(
        self, image_count: int, finding_count: int, round_number: int, is_distilling: bool = False
    ) -> None:
        self.is_distilling = is_distilling
        self.image_count = image_count
        self.finding_count = finding_count
        self.round_number = round_number
        self._block_size = votes.get_block_image_count(image_count, finding_count)
        period = votes.round_down_to_power_of_two(PERIOD_CELL_COUNT // finding_count)
        self._period = min(max(MIN_PERIOD, period), self._block_size)
        generator = np.random.default_rng([1, 0 if is_distilling else round_number])
        truth = np.random.default_rng(0).normal(0, TRUTH_DEVIATION, (self._period, finding_count))
        period_count = self._block_size // self._period
        noise_shape = (
            -(-(WINDOW_COUNT + period_count) // period_count) * period_count,
            *truth.shape,
        )
        noise = generator.standard_normal(noise_shape, np.float32)
        step_shape = (round_number if is_distilling else 1, *truth.shape)
        step_generator = np.random.default_rng(2) if is_distilling else generator
        truth += step_generator.normal(0, ROUND_DRIFT_LOGITS, step_shape).sum(axis=0)
        if is_distilling:
            angle = NOISE_ROTATION_RADIANS * round_number
            noise *= np.float32(round(math.cos(angle), 3))
            other_noise = generator.standard_normal(noise_shape, np.float32)
            noise += np.float32(round(math.sin(angle), 3)) * other_noise
        range_rows = np.unique(votes.list_range_indices(self._block_size) % self._period)
        self._pools = [_build_pool(p, truth, noise, range_rows, generator) for p in PROFILES]
        self._vote_pools: dict[tuple[int, int], tuple[Rows, Rows]] = {}
        block_count = -(-image_count // self._block_size)
        self._first_windows = generator.integers(WINDOW_COUNT, size=block_count)
        self._window_strides = generator.integers(WINDOW_COUNT, size=block_count) | 1

    def build_body(self, site_index: int, body_format: BodyFormat) -> Body:
        profile_index = get_profile_index(site_index)
        if body_format == "votes":
            return Body(VOTES_MEDIA_TYPE, list(self._iterate_vote_chunks(site_index)))
        pool: NDArray[np.float16] | Codes
        if body_format == "codes":
            media_type, pool = CODES_MEDIA_TYPE, self._code_pools_by_image[profile_index]
            header = CODES_MAGIC + b"\x01" * self.finding_count
        else:
            media_type, pool = "application/octet-stream", self._pools[profile_index]
            header = _build_npy_header(self.image_count, self.finding_count)
        blocks = [pool[rows].view(np.uint8).data.cast("B") for rows in self._list_rows(site_index)]
        return Body(media_type, [memoryview(header), *blocks])

    def build_array(self, site_index: int) -> NDArray[np.float16]:
        """Return one site's probabilities [image, finding]."""
        pool = self._pools[get_profile_index(site_index)]
        return np.concatenate([pool[rows] for rows in self._list_rows(site_index)])

    def iterate_slices(self, site_index: int, shard_image_count: int) -> Iterator[Rows]:
        """Yield what a cluster stores for one site, whatever the format of its body."""
        ranges, pairs = self._get_vote_pool(site_index)
        for rows in self._list_rows(site_index):
            if rows.stop - rows.start < self._block_size:
                block = self._encode_last_block(site_index)
            else:
                block = np.hstack([ranges, pairs[:, rows.start // 2 : rows.stop // 2]])
            for start in range(0, rows.stop - rows.start, shard_image_count):
                yield FOUR_BIT_FORMAT.select_images(block, start, start + shard_image_count)

    def select_votes(self, site_index: int, image_indices: NDArray[np.int64]) -> list[Rows]:
        """Like `extract_votes` of ascending indices, for the full blocks and for a shorter one."""
        full_count = self.image_count - self.image_count % self._block_size
        in_full, in_last = np.split(image_indices, [image_indices.searchsorted(full_count)])
        block_indices, offsets = np.divmod(in_full, self._block_size)
        rows = self._get_first_rows(site_index)[block_indices] + offsets
        ranges, pairs = self._get_vote_pool(site_index)
        parts = [np.hstack([ranges, votes.get_votes(pairs, rows)])]
        if len(in_last):
            block = self._encode_last_block(site_index)
            parts.append(FOUR_BIT_FORMAT.extract_votes(block, in_last - full_count))
        return parts

    def _iterate_vote_chunks(self, site_index: int) -> Iterator[memoryview]:
        ranges, pairs = (rows.T for rows in self._get_vote_pool(site_index))
        yield memoryview(VOTES_MAGIC + b"\x01" * self.finding_count)
        for rows in self._list_rows(site_index):
            if rows.stop - rows.start < self._block_size:
                yield memoryview(self._encode_last_block(site_index).T.tobytes())
            else:
                yield ranges.data.cast("B")
                yield pairs[rows.start // 2 : rows.stop // 2].data.cast("B")

    def _encode_last_block(self, site_index: int) -> Rows:
        """A shorter block has other range images."""
        first_row = self._get_first_rows(site_index)[-1]
        rows = slice(first_row, first_row + self.image_count % self._block_size)
        block = self._pools[get_profile_index(site_index)][rows].T
        return FOUR_BIT_FORMAT.encode_block(block, get_rounding_phase(site_index))

    def _get_vote_pool(self, site_index: int) -> tuple[Rows, Rows]:
        """Return the ranges and the pairs [finding, byte] of a site's pool, in a body's order."""
        key = profile_index, phase = get_profile_index(site_index), get_rounding_phase(site_index)
        if key not in self._vote_pools:
            pool = self._pools[profile_index].reshape(-1, self._block_size, self.finding_count)
            blocks = FOUR_BIT_FORMAT.encode_blocks(list(pool.swapaxes(1, 2)), phase)
            pairs = np.hstack([block[:, RANGE_SIZE:] for block in blocks])
            self._vote_pools[key] = blocks[0][:, :RANGE_SIZE].copy("F"), pairs.copy("F")
        return self._vote_pools[key]

    @cached_property
    def _code_pools_by_image(self) -> list[Codes]:
        return [np.ascontiguousarray(encode_by_finding(pool).T) for pool in self._pools]

    def _get_first_rows(self, site_index: int) -> NDArray[np.int64]:
        # An odd stride permutes the windows, so sites never collide within a block.
        windows = (self._first_windows + site_index * self._window_strides) % WINDOW_COUNT
        return windows * self._period

    def _list_rows(self, site_index: int) -> Iterator[slice]:
        for block_index, first_row in enumerate(self._get_first_rows(site_index).tolist()):
            remaining_count = self.image_count - block_index * self._block_size
            yield slice(first_row, first_row + min(self._block_size, remaining_count))


def _build_pool(
    profile: Profile,
    truth: NDArray[np.float64],
    noise: NDArray[np.float32],
    range_rows: NDArray[np.int64],
    generator: np.random.Generator,
) -> NDArray[np.float16]:
    """Return probabilities [row, finding]. A table replaces exp, whose result varies by CPU."""
    means = profile.offset + profile.signal_scale * truth - MIN_LOGIT
    means[::TARGET_STRIDE] += profile.target_shift
    levels = noise * np.float32(profile.noise_scale * LEVELS_PER_LOGIT)
    levels += (means * LEVELS_PER_LOGIT).astype(np.float32)
    logits = np.arange(MIN_LOGIT, MAX_LOGIT, 1 / LEVELS_PER_LOGIT)
    table = (1 / (1 + np.exp(-logits))).astype("<f2")
    pool = table.take(levels.astype(np.int32), mode="clip").reshape(-1, truth.shape[1])
    pool[generator.integers(len(pool), size=round(profile.abstention_rate * len(pool)))] = np.nan
    deviation = math.hypot(TRUTH_DEVIATION * profile.signal_scale, profile.noise_scale)
    limits = profile.offset - MIN_LOGIT + RANGE_DEVIATIONS * deviation * np.array([-1, 1])
    low, high = table.take((limits * LEVELS_PER_LOGIT).astype(np.int32), mode="clip")
    periods = pool.reshape(levels.shape)
    patterns = periods.view(np.uint16)
    selected = patterns[:, range_rows]
    clipped = selected.clip(low.view(np.uint16), high.view(np.uint16))
    patterns[:, range_rows] = np.where(selected > ONE_BITS, selected, clipped)
    # A range leaves out three low scores and one high score. Only honest sites agree on the rows.
    fixed_rows = np.roll(range_rows, 0 if profile.signal_scale > 0 else 6)
    periods[:, fixed_rows[:4]], periods[:, fixed_rows[4:6]] = low, high
    return np.asarray(pool, np.float16)


def _build_npy_header(image_count: int, finding_count: int) -> bytes:
    header = io.BytesIO()
    fields = {"descr": "<f2", "fortran_order": False, "shape": (image_count, finding_count)}
    npy_format.write_array_header_1_0(header, fields)
    return header.getvalue()

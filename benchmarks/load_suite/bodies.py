"""Synthetic predictions whose upload bodies are views of a few shared arrays.

The true logits repeat with a short period in the image index. For each site profile, a *pool*
holds many periods of predictions with independent noise. Any *window* of the pool that starts at
a period boundary is therefore a plausible prediction for any block of images. Each site takes
another window for each block, so no two sites share a residual, and sending a body copies nothing.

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

from petrel.protocol.codes import MAX_LOGIT, MIN_LOGIT, Codes, encode_by_finding
from petrel.protocol.upload_body import CODES_MAGIC, CODES_MEDIA_TYPE

BodyFormat = Literal["float16", "codes", "sdk"]

WINDOW_COUNT = 1024
"""A power of two. Sites whose indices differ by a multiple of it share their noise."""
PERIOD_CELL_COUNT = 5120
PERIODS_PER_BLOCK = 25
LEVELS_PER_LOGIT = 256
ROUND_DRIFT_LOGITS = 0.1
NOISE_ROTATION_RADIANS = 0.25
"""Simulated sites that distill in every round move their consensus by 0.05 to 0.1 logits per round,
and themselves by 0.2 to 0.3 beside it (journal/load-generator.md)."""
TARGET_STRIDE = 16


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
    """Return the size without the header."""
    return image_count * finding_count * (2 if body_format == "float16" else 1)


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
        self._period = max(TARGET_STRIDE, PERIOD_CELL_COUNT // finding_count)
        self._block_size = PERIODS_PER_BLOCK * self._period
        generator = np.random.default_rng([1, 0 if is_distilling else round_number])
        truth = np.random.default_rng(0).normal(0, 1.6, (self._period, finding_count))
        noise_shape = (WINDOW_COUNT + PERIODS_PER_BLOCK, *truth.shape)
        noise = generator.standard_normal(noise_shape, np.float32)
        step_shape = (round_number if is_distilling else 1, *truth.shape)
        step_generator = np.random.default_rng(2) if is_distilling else generator
        truth += step_generator.normal(0, ROUND_DRIFT_LOGITS, step_shape).sum(axis=0)
        if is_distilling:
            angle = NOISE_ROTATION_RADIANS * round_number
            noise *= np.float32(round(math.cos(angle), 3))
            other_noise = generator.standard_normal(noise_shape, np.float32)
            noise += np.float32(round(math.sin(angle), 3)) * other_noise
        self._pools = [_build_pool(profile, truth, noise, generator) for profile in PROFILES]
        block_count = -(-image_count // self._block_size)
        self._first_windows = generator.integers(WINDOW_COUNT, size=block_count)
        self._window_strides = generator.integers(WINDOW_COUNT, size=block_count) | 1

    def build_body(self, site_index: int, body_format: BodyFormat) -> Body:
        profile_index = get_profile_index(site_index)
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

    def iterate_shards(self, site_index: int, shard_image_count: int) -> Iterator[Codes]:
        """Yield one site's codes shard by shard, as contiguous arrays [finding, image]."""
        pool = self._code_pools[get_profile_index(site_index)]
        pieces: list[Codes] = []
        missing_count = shard_image_count
        for rows in self._list_rows(site_index):
            block = pool[:, rows]
            while block.shape[1] >= missing_count:
                yield np.concatenate([*pieces, block[:, :missing_count]], axis=1)
                pieces, block, missing_count = [], block[:, missing_count:], shard_image_count
            pieces.append(block)
            missing_count -= block.shape[1]
        if missing_count < shard_image_count:
            yield np.concatenate(pieces, axis=1)

    def select_votes(self, site_index: int, image_indices: NDArray[np.int64]) -> Codes:
        """Return one site's codes for `image_indices`, [finding, image]."""
        block_indices, offsets = np.divmod(image_indices, self._block_size)
        rows = self._get_first_rows(site_index)[block_indices] + offsets
        return self._code_pools_by_image[get_profile_index(site_index)][rows].T

    @cached_property
    def _code_pools(self) -> list[Codes]:
        return [encode_by_finding(pool) for pool in self._pools]

    @cached_property
    def _code_pools_by_image(self) -> list[Codes]:
        return [np.ascontiguousarray(pool.T) for pool in self._code_pools]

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
    return np.asarray(pool, np.float16)


def _build_npy_header(image_count: int, finding_count: int) -> bytes:
    header = io.BytesIO()
    fields = {"descr": "<f2", "fortran_order": False, "shape": (image_count, finding_count)}
    npy_format.write_array_header_1_0(header, fields)
    return header.getvalue()

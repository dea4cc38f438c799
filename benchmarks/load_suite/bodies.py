"""Synthetic predictions whose upload bodies are read from a few shared arrays.

The true logits repeat with a short period in the image index. Sites whose indices are equal modulo
COHORT_COUNT form a *cohort*, with one profile and one rounding phase. A cohort's *pool* holds many
periods of predictions with independent noise. Any *window* of the pool that starts at a period
boundary is therefore a plausible prediction for any block of images. Each site takes another window
for each block, so no two sites share a residual, and no body is ever in memory as a whole.

A few rows of each period fix the ranges of the 4-bit votes, so that every window has the same ones.

Predictions depend only on the Population, the round number and the site index, and are identical
on every CPU, so that a teacher can be checked on another machine. `check_rounds.py` imports this
module beside another commit's `load_suite`, so it imports nothing from that package.
"""

import io
import math
from bisect import bisect_right
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from typing import Literal

import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from petrel.protocol import votes
from petrel.protocol.codes import MAX_LOGIT, MIN_LOGIT, ONE_BITS
from petrel.protocol.upload_body import VOTES_MAGIC, VOTES_MEDIA_TYPE
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import RANGE_SIZE, Rows, get_rounding_phase

BodyFormat = Literal["float16", "votes"]

COHORT_COUNT = votes.PHASE_COUNT
MIN_WINDOW_COUNT = 256
PERIOD_CELL_COUNT = 5120
MIN_PERIOD = 256
LEVELS_PER_LOGIT = 256
ROUND_DRIFT_LOGITS = 0.1
NOISE_ROTATION_RADIANS = 0.25
"""Simulated sites that distill in every round move their consensus by 0.05 to 0.1 logits per round,
and themselves by 0.2 to 0.3 beside it (journal/load-generator.md)."""
TARGET_STRIDE = 16
TRUTH_DEVIATION = 1.6
RANGE_DEVIATIONS = 2.1
COMMON_FINDING_FRACTION = 14 / 45
ROSTER_FRACTIONS = (0.9, 0.1)
"""The shares of the sites on the largest and the smallest roster of the other findings."""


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
"""Indices into PROFILES by cohort, with 15% bad sites."""


def get_profile_index(site_index: int) -> int:
    return PROFILE_CYCLE[site_index % COHORT_COUNT]


def is_bad_site(site_index: int) -> bool:
    return get_profile_index(site_index) >= len(HONEST_PROFILES)


@dataclass(frozen=True)
class Population:
    """The sites of a benchmark, and the shape of their predictions."""

    site_count: int
    image_count: int
    finding_count: int
    is_distilling: bool = False
    """The consensus is a random walk, and a site's errors change slowly. Otherwise both are drawn
    anew in each round."""
    has_rosters: bool = False

    @cached_property
    def rosters(self) -> NDArray[np.bool_]:
        """[site, finding]: whether the site scores it. Each roster is drawn independently."""
        rosters = np.ones((self.site_count, self.finding_count), np.bool_)
        if self.has_rosters:
            columns = rosters.T[max(1, round(COMMON_FINDING_FRACTION * self.finding_count)) :]
            fractions = np.linspace(*ROSTER_FRACTIONS, len(columns))
            generator = np.random.default_rng(3)
            for column, fraction in zip(columns, fractions, strict=True):
                column[:] = generator.permutation(len(column)) < round(fraction * len(column))
        return rosters

    def estimate_body_sizes(self, body_format: BodyFormat) -> list[int]:
        """Return each site's size without the header and the ranges."""
        cell_bits = 16 if body_format == "float16" else 4
        return (self.rosters.sum(axis=1) * self.image_count * cell_bits // 8).tolist()


class PooledBody:
    """An `UploadBody`: a header, then `columns` of each block's arrays [row, byte]."""

    def __init__(
        self, media_type: str, header: bytes, blocks: list[list[Rows]], columns: NDArray[np.intp]
    ) -> None:
        self.media_type = media_type
        self._header, self._blocks, self._columns = header, blocks, columns
        block_sizes = (sum(map(len, arrays)) * len(columns) for arrays in blocks)
        self._offsets = list(accumulate(block_sizes, initial=len(header)))
        self.size = self._offsets[-1]

    def iterate_range(self, start: int, stop: int) -> Iterator[memoryview]:
        if start < len(self._header):
            yield memoryview(self._header)[start:stop]
            start = len(self._header)
        while start < stop:
            index = bisect_right(self._offsets, start) - 1
            rows, offset = np.concatenate(self._blocks[index]), self._offsets[index]
            if len(self._columns) < rows.shape[1]:
                rows = rows.take(self._columns, axis=1)
            yield rows.data.cast("B")[start - offset : stop - offset]
            start = self._offsets[index + 1]


class RoundPredictions:
    """The predictions of every site in one round. A cohort's pool is built on its first use."""

    def __init__(self, population: Population, round_number: int) -> None:
        self.population = population
        self.round_number = round_number
        image_count, finding_count = population.image_count, population.finding_count
        self._block_size = votes.get_block_image_count(image_count, finding_count)
        period = votes.round_down_to_power_of_two(PERIOD_CELL_COUNT // finding_count)
        self._period = min(max(MIN_PERIOD, period), self._block_size)
        last_member = (population.site_count - 1) // COHORT_COUNT
        self._window_count = max(MIN_WINDOW_COUNT, 1 << last_member.bit_length())
        self._seed = 0 if population.is_distilling else round_number
        generator = np.random.default_rng([1, self._seed])
        truth = np.random.default_rng(0).normal(0, TRUTH_DEVIATION, (self._period, finding_count))
        pool_block_count = 1 + -(-self._window_count * self._period // self._block_size)
        noise_shape = (pool_block_count * self._block_size + COHORT_COUNT, finding_count)
        noise = generator.standard_normal(noise_shape, np.float32)
        if population.is_distilling:
            step_shape = (round_number, *truth.shape)
            truth += np.random.default_rng(2).normal(0, ROUND_DRIFT_LOGITS, step_shape).sum(axis=0)
            angle = NOISE_ROTATION_RADIANS * round_number
            noise *= np.float32(round(math.cos(angle), 3))
            other_noise = generator.standard_normal(noise_shape, np.float32)
            noise += np.float32(round(math.sin(angle), 3)) * other_noise
        else:
            truth += generator.normal(0, ROUND_DRIFT_LOGITS, truth.shape)
        self._truth, self._noise = truth, noise
        self._pools: dict[int, NDArray[np.float16]] = {}
        self._vote_pools: dict[int, tuple[Rows, Rows]] = {}
        block_count = -(-image_count // self._block_size)
        self._first_windows = generator.integers(
            self._window_count, size=(COHORT_COUNT, block_count)
        )
        self._window_strides = generator.integers(self._window_count, size=block_count) | 1

    def build_body(self, site_index: int, body_format: BodyFormat) -> PooledBody:
        """Raises ValueError for a float16 body with a partial roster."""
        population, roster = self.population, self.population.rosters[site_index]
        if body_format == "votes":
            blocks, columns = list(self._iterate_blocks(site_index)), np.flatnonzero(roster)
            return PooledBody(VOTES_MEDIA_TYPE, VOTES_MAGIC + roster.tobytes(), blocks, columns)
        if not roster.all():
            raise ValueError(
                f"site {site_index} has a partial roster, which needs the votes format"
            )
        header = _build_npy_header(population.image_count, population.finding_count)
        pool = self._get_pool(site_index).view(np.uint8)
        blocks = [[pool[rows]] for rows in self._list_rows(site_index)]
        return PooledBody("application/octet-stream", header, blocks, np.arange(pool.shape[1]))

    def build_array(self, site_index: int) -> NDArray[np.float16]:
        """Return one site's probabilities [image, finding]."""
        pool = self._get_pool(site_index)
        array = np.concatenate([pool[rows] for rows in self._list_rows(site_index)])
        array[:, ~self.population.rosters[site_index]] = np.nan
        return array

    def iterate_slices(self, site_index: int, shard_image_count: int) -> Iterator[Rows]:
        """Yield what a cluster stores for one site, whatever the format of its body."""
        blocks = zip(self._list_rows(site_index), self._iterate_blocks(site_index), strict=True)
        for rows, parts in blocks:
            image_count = rows.stop - rows.start
            block = np.ascontiguousarray(np.vstack(parts).T)
            block[~self.population.rosters[site_index]] = votes.build_abstained_row(image_count)
            for start in range(0, image_count, shard_image_count):
                yield FOUR_BIT_FORMAT.select_images(block, start, start + shard_image_count)

    def select_votes(self, site_index: int, image_indices: NDArray[np.int64]) -> list[Rows]:
        """Like `extract_votes` of ascending indices, for the full blocks and for a shorter one."""
        full_count = self.population.image_count // self._block_size * self._block_size
        in_full, in_last = np.split(image_indices, [image_indices.searchsorted(full_count)])
        block_indices, offsets = np.divmod(in_full, self._block_size)
        rows = self._get_first_rows(site_index)[block_indices] + offsets
        ranges, pairs = self._get_vote_pool(site_index)
        shifts = (rows % 2 * 4).astype(np.uint8)[:, None]
        parts = [np.vstack([ranges, pairs[rows // 2] >> shifts & votes.ABSTENTION]).T.copy()]
        if len(in_last):
            block = self._encode_last_block(site_index)
            parts.append(FOUR_BIT_FORMAT.extract_votes(block, in_last - full_count))
        is_omitted = ~self.population.rosters[site_index]
        for part in parts:
            part[is_omitted, :RANGE_SIZE] = votes.build_abstained_row(0)
            part[is_omitted, RANGE_SIZE:] = votes.ABSTENTION
        return parts

    def _iterate_blocks(self, site_index: int) -> Iterator[list[Rows]]:
        """Yield each block's ranges and pairs [byte, finding], with every finding."""
        ranges, pairs = self._get_vote_pool(site_index)
        for rows in self._list_rows(site_index):
            if rows.stop - rows.start < self._block_size:
                yield [self._encode_last_block(site_index).T.copy()]
            else:
                yield [ranges, pairs[rows.start // 2 : rows.stop // 2]]

    def _encode_last_block(self, site_index: int) -> Rows:
        """A shorter block has other range images."""
        first_row = self._get_first_rows(site_index)[-1]
        rows = slice(first_row, first_row + self.population.image_count % self._block_size)
        block = self._get_pool(site_index)[rows].T
        return FOUR_BIT_FORMAT.encode_block(block, get_rounding_phase(site_index))

    def _get_pool(self, site_index: int) -> NDArray[np.float16]:
        """Each cohort's noise starts at another row, so that no two have the same on any image."""
        if (cohort := site_index % COHORT_COUNT) not in self._pools:
            self._pools[cohort] = _build_pool(
                PROFILES[get_profile_index(cohort)],
                self._truth,
                self._noise[cohort : cohort - COHORT_COUNT].reshape(-1, *self._truth.shape),
                np.unique(votes.list_range_indices(self._block_size) % self._period),
                np.random.default_rng([4, self._seed, cohort]),
            )
        return self._pools[cohort]

    def _get_vote_pool(self, site_index: int) -> tuple[Rows, Rows]:
        """Return the ranges and the pairs [byte, finding] of a site's pool."""
        if (cohort := site_index % COHORT_COUNT) not in self._vote_pools:
            pool = self._get_pool(cohort).reshape(
                -1, self._block_size, self.population.finding_count
            )
            blocks = FOUR_BIT_FORMAT.encode_blocks(
                list(pool.swapaxes(1, 2)), get_rounding_phase(cohort)
            )
            pairs = np.hstack([block[:, RANGE_SIZE:] for block in blocks])
            self._vote_pools[cohort] = blocks[0][:, :RANGE_SIZE].T.copy(), pairs.T.copy()
        return self._vote_pools[cohort]

    def _get_first_rows(self, site_index: int) -> NDArray[np.int64]:
        # An odd stride permutes the windows, so the sites of a cohort never collide in a block.
        member, cohort = divmod(site_index, COHORT_COUNT)
        windows = self._first_windows[cohort] + member * self._window_strides
        return windows % self._window_count * self._period

    def _list_rows(self, site_index: int) -> Iterator[slice]:
        for block_index, first_row in enumerate(self._get_first_rows(site_index).tolist()):
            remaining_count = self.population.image_count - block_index * self._block_size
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

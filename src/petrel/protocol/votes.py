"""4-bit votes: 15 levels and an abstention, on a range per block of images and finding.

A *row* is one finding's votes on consecutive images of a block: RANGE_SIZE bytes with the range,
then one byte per pair of images, the first in the low bits. A range is two *positions*: logits in
units of 1/256 of an 8-bit code. It is stored as (stop + 1, start). The ascending order marks the
rows of `petrel.protocol.vote_version_1`.

Each site shifts its ranges by its *rounding phase*. Sites that agree would otherwise have the same
levels, and rounding errors that no average removes (journal/rounding-phases.md).

Invariant: a site's range depends only on the block's *range images*. Any other score therefore
determines exactly one vote, which the privacy bounds require (journal/vote-encoding.md).

Every step is an integer or a single IEEE operation, so all platforms produce the same bytes.
"""

from collections.abc import Callable, Sequence
from functools import cache, lru_cache

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, ONE_BITS

Rows = NDArray[np.uint8]
Probabilities = NDArray[np.float16]
Thresholds = NDArray[np.int16]
Phases = int | NDArray[np.int64]
"""One rounding phase, or one for each row."""
VotePacker = Callable[[Probabilities, Thresholds], Rows]

VOTE_VERSION = 2
ABSTENTION = 15
RANGE_SIZE = 4
RANGE_IMAGE_COUNT = 128
MAX_BLOCK_CELL_COUNT = 163_840
POSITIONS_PER_CODE = 256
MAX_POSITION = MAX_CODE * POSITIONS_PER_CODE
DEFAULT_RANGE = (10837, 43349)
"""Logits -9 and 0, for a block in which the site abstains on every range image."""
MIN_WIDE_RANGE = 9 * POSITIONS_PER_CODE
"""From this width on, votes depend only on 8-bit codes, so bodies of either precision agree."""
LEVEL_OFFSETS = np.array([-3.5, -1.25, *range(10), 10.25, 12, 15, np.nan], np.float32) / 9
"""From the start of the range, in its widths. Ten levels span it, and five hold the tails."""
START_VOTE, STOP_VOTE = 2, 11
"""The votes whose levels are the ends of the range."""
FIXED_POSITIONS = np.array([85, 113, 141, 169, 197, 232]) * POSITIONS_PER_CODE
"""Logits -6, -4, -2, 0, 2 and 4.4. The six highest levels are at least these, and the six lowest
at most these. So any score from logit -7 up is near a level, whatever the range."""
MAX_EXTENDED_STOP, FULLY_EXTENDED_WIDTH = 158 * POSITIONS_PER_CODE, 56 * POSITIONS_PER_CODE
"""Logit -0.8, and 4 logits. A range extends upward by up to a third of its width, but not beyond
the first. Ranges narrower than the second extend by a smaller share."""
PHASE_COUNT = 20
PHASES_PER_WIDTH = 90
"""A phase shifts a range by a tenth of the step between two of its levels."""


def get_rounding_phase(site_index: int) -> int:
    """Return -5 to 14. Site 0 has phase 0, and any few consecutive sites have distant phases."""
    return (7 * site_index + 5) % PHASE_COUNT - 5


def get_block_image_count(image_count: int, finding_count: int) -> int:
    """Return a power of two, such that a block is small enough for a gateway to buffer."""
    max_count = max(4096, round_down_to_power_of_two(MAX_BLOCK_CELL_COUNT // finding_count))
    return min(max_count, max(RANGE_IMAGE_COUNT, round_down_to_power_of_two(image_count // 8)))


def round_down_to_power_of_two(count: int) -> int:
    return 1 << max(count.bit_length() - 1, 0)


def get_row_size(image_count: int) -> int:
    return RANGE_SIZE + (image_count + 1) // 2


@lru_cache(maxsize=8)
def list_range_indices(image_count: int) -> NDArray[np.int64]:
    """Return the range images of a block. Golden-ratio steps follow no period of the proxy set."""
    if image_count <= RANGE_IMAGE_COUNT:
        return np.arange(image_count)
    return np.unique(np.arange(RANGE_IMAGE_COUNT) * 0x9E3779B9 % 2**32 * image_count >> 32)


def list_range_images(image_count: int, finding_count: int) -> NDArray[np.int64]:
    """Return the indices of a proxy set's range images."""
    step = get_block_image_count(image_count, finding_count)
    starts = range(0, image_count, step)
    return np.concatenate([i + list_range_indices(min(step, image_count - i)) for i in starts])


def pack_votes(probabilities: Probabilities, thresholds: Thresholds) -> Rows:
    """Return [row, pair]: how many of the row's `thresholds` each bit pattern reaches."""
    patterns = np.bitwise_and(probabilities.view(np.int16), 0x7FFF, order="C")
    row_count, image_count = patterns.shape
    votes = np.zeros((row_count, image_count + image_count % 2), np.uint8)
    for column in thresholds.T:
        votes[:, :image_count] += (patterns >= column[:, None]).view(np.uint8)
    pairs = votes.view("<u2")
    return np.asarray(pairs | pairs >> 4, np.uint8)


def encode_block(probabilities: Probabilities, phases: Phases = 0) -> Rows:
    """Return the rows of one block's `probabilities` [row, image], each in [0, 1] or NaN."""
    return encode_blocks([probabilities], phases, pack_votes)[0]


def encode_blocks(blocks: Sequence[Probabilities], phases: Phases, pack: VotePacker) -> list[Rows]:
    """Like `encode_block`, for blocks of one shape, which share the many small NumPy calls."""
    indices = list_range_indices(blocks[0].shape[1])
    shape = (len(blocks), len(blocks[0]))
    row_phases = np.broadcast_to(phases, shape).reshape(-1, 1)
    range_scores = np.concatenate([block[:, indices] for block in blocks])
    ranges = _compute_ranges(range_scores, row_phases)
    thresholds = _compute_thresholds(ranges).reshape(*shape, ABSTENTION)
    headers = ranges.view(np.uint8).reshape(*shape, RANGE_SIZE)
    return [
        np.concatenate([headers[index], pack(block, thresholds[index])], axis=1)
        for index, block in enumerate(blocks)
    ]


@lru_cache(maxsize=16)
def build_abstained_row(image_count: int) -> Rows:
    """Return what `encode_block` gives for a row of NaN. The result is read-only."""
    row = np.full(get_row_size(image_count), ABSTENTION << 4 | ABSTENTION, np.uint8)
    row[:RANGE_SIZE] = _encode_ranges(np.array(DEFAULT_RANGE)).view(np.uint8)
    row[-1] >>= image_count % 2 * 4
    row.flags.writeable = False
    return row


def find_abstained_rows(probabilities: Probabilities) -> NDArray[np.bool_]:
    """Return whether each row of valid `probabilities` is all NaN."""
    return np.array([(row & 0x7FFF).min() > ONE_BITS for row in probabilities.view(np.int16)])


def select_images(rows: Rows, start: int, stop: int) -> Rows:
    """Return the rows of a part of a block. `start` must be even."""
    pairs = rows[..., get_row_size(start) : get_row_size(stop)]
    return np.concatenate([rows[..., :RANGE_SIZE], pairs], axis=-1)


def get_ranges(rows: Rows) -> NDArray[np.uint16]:
    """Return [..., 2], as stored."""
    return np.ascontiguousarray(rows[..., :RANGE_SIZE]).view("<u2")


def decode_ranges(ranges: NDArray[np.uint16]) -> tuple[NDArray[np.uint16], NDArray[np.uint16]]:
    """Return the starts and the stops of stored `ranges`."""
    return ranges[..., 1], ranges[..., 0] - np.uint16(1)


def select_version_1(ranges: NDArray[np.uint16]) -> NDArray[np.bool_]:
    return ranges[..., 0] <= ranges[..., 1]


def get_votes(pairs: Rows, image_indices: NDArray[np.integer]) -> NDArray[np.uint8]:
    """Return [..., image] from rows without their ranges."""
    shifts = (image_indices % 2 * 4).astype(np.uint8)
    return np.asarray(pairs.take(image_indices // 2, axis=-1) >> shifts & ABSTENTION)


def compute_levels(ranges: NDArray[np.uint16]) -> NDArray[np.float32]:
    """Return [..., 16]: the logit of each vote, and NaN for ABSTENTION."""
    return convert_to_logits(_compute_level_positions(ranges))


def convert_to_logits(positions: NDArray[np.float32]) -> NDArray[np.float32]:
    """Overwrites `positions`."""
    positions *= np.float32(1 / (POSITIONS_PER_CODE * CODES_PER_LOGIT))
    positions += MIN_LOGIT
    return positions


def convert_to_positions(probabilities: Probabilities) -> NDArray[np.int32]:
    """An abstention becomes MAX_POSITION + 1."""
    table = np.append(_get_positions(), np.int32(MAX_POSITION + 1))
    return table.take(probabilities.view(np.int16) & 0x7FFF, mode="clip")


def compute_exact_positions() -> NDArray[np.float64]:
    """Return the position of every float16 probability, by bit pattern, before rounding."""
    values = np.arange(ONE_BITS + 1, dtype=np.uint16).view(np.float16).astype(np.float64)
    with np.errstate(divide="ignore"):
        logits: NDArray[np.float64] = np.log(values / (1 - values))
    return (logits - MIN_LOGIT) * CODES_PER_LOGIT * POSITIONS_PER_CODE


@cache
def _get_positions() -> NDArray[np.int32]:
    """No exact position is near an integer (a test checks it), so `log` may vary by platform."""
    return compute_exact_positions().clip(0, MAX_POSITION).astype(np.int32)


@cache
def _get_first_patterns() -> Thresholds:
    """Return, for each position, the smallest bit pattern that reaches it."""
    return _get_positions().searchsorted(np.arange(MAX_POSITION + 2)).astype(np.int16)


def _compute_ranges(probabilities: Probabilities, phases: NDArray[np.int64]) -> NDArray[np.uint16]:
    ranges, has_scores = compute_score_ranges(probabilities)
    ranges = shift_ranges(_extend_ranges(ranges), phases)
    return _encode_ranges(np.where(has_scores, ranges, DEFAULT_RANGE))


def compute_score_ranges(
    probabilities: Probabilities,
) -> tuple[NDArray[np.int32], NDArray[np.bool_]]:
    """Return each row's start and stop, and [row, 1]: whether it has a score.

    Leave out the lowest 3 and the highest 1 of 128 scores, so that outliers widen no range.
    """
    patterns = np.sort((probabilities.view(np.int16) & 0x7FFF).astype(np.int32, order="C"))
    counts = (patterns <= ONE_BITS).sum(axis=1, keepdims=True)
    ranks = np.hstack([counts // 32 - (counts >= 32), counts - 1 - (counts >= 64)])
    ranges = _get_positions().take(patterns[np.arange(len(ranks))[:, None], ranks], mode="clip")
    rounded = _round_to_codes(ranges)
    ranges = np.where(rounded[:, 1:] - rounded[:, :1] >= MIN_WIDE_RANGE, rounded, ranges)
    return ranges, counts > 0


def _encode_ranges(ranges: NDArray[np.integer]) -> NDArray[np.uint16]:
    return np.asarray(np.add(ranges[..., ::-1], (1, 0)), "<u2")


def _extend_ranges(ranges: NDArray[np.int32]) -> NDArray[np.int32]:
    """Return ranges in which the levels that FIXED_POSITIONS do not replace span `ranges`.

    One such level stays below the start, because most rounding phases shift a range upward. Up to
    three stay above a low stop: those few scores hold much of a rare finding's probability, and
    coarse levels there would bias its level and scale.
    """
    starts, stops = ranges[:, :1], ranges[:, 1:]
    widths = stops - starts
    extensions = widths * np.minimum(widths, FULLY_EXTENDED_WIDTH) // (3 * FULLY_EXTENDED_WIDTH)
    stops = stops + _round_to_codes(np.minimum(extensions, MAX_EXTENDED_STOP - stops).clip(min=0))
    first_votes = np.maximum(FIXED_POSITIONS.searchsorted(starts) + 1, START_VOTE)
    above_counts = len(FIXED_POSITIONS) - FIXED_POSITIONS.searchsorted(stops, side="right")
    last_votes = np.minimum(ABSTENTION - 1 - above_counts, STOP_VOTE)
    step_counts = np.hstack([START_VOTE - first_votes, STOP_VOTE - last_votes])
    margins = ((stops - starts) * step_counts // (last_votes - first_votes)).astype(np.int32)
    margins = np.where(widths >= MIN_WIDE_RANGE, _round_to_codes(margins), margins)
    return np.asarray(np.hstack([starts, stops]) + margins)


def shift_ranges(ranges: NDArray[np.int32], phases: Phases) -> NDArray[np.int32]:
    """A range keeps its width and stays within the limits. A wide one stays on 8-bit codes."""
    starts, stops = ranges[:, :1], ranges[:, 1:]
    shifts = ((stops - starts) * phases // PHASES_PER_WIDTH).astype(np.int32)
    shifts = np.where(stops - starts >= MIN_WIDE_RANGE, _round_to_codes(shifts), shifts)
    return np.asarray(ranges + shifts.clip(-starts, MAX_POSITION - stops))


def _compute_level_positions(ranges: NDArray[np.uint16]) -> NDArray[np.float32]:
    """The outer levels reach toward the limits, for rare scores that no range image had."""
    starts, stops = (positions.astype(np.float32) for positions in decode_ranges(ranges))
    levels = (stops - starts)[..., None] * LEVEL_OFFSETS
    levels += starts[..., None]
    levels[..., 0] = np.minimum(levels[..., 0], starts - starts / 3)
    count = len(FIXED_POSITIONS)
    lowest, highest = levels[..., :count], levels[..., ABSTENTION - count : ABSTENTION]
    np.minimum(lowest, FIXED_POSITIONS, out=lowest)
    np.maximum(highest, FIXED_POSITIONS, out=highest)
    return levels.clip(0, MAX_POSITION)


def _compute_thresholds(ranges: NDArray[np.uint16]) -> Thresholds:
    starts, stops = decode_ranges(ranges)
    return compute_level_thresholds(_compute_level_positions(ranges), stops - starts)


def compute_level_thresholds(levels: NDArray[np.float32], widths: NDArray[np.uint16]) -> Thresholds:
    """Return [row, 15]: the smallest bit pattern of each vote above 0. `levels` are positions."""
    levels = levels[:, :ABSTENTION]
    midpoints = (levels[:, :-1] + levels[:, 1:]).astype(np.int32) // 2
    half_code = POSITIONS_PER_CODE // 2
    code_boundaries = _round_to_codes(midpoints + half_code) - half_code
    is_wide = (widths >= MIN_WIDE_RANGE)[:, None]
    thresholds = np.full((len(levels), ABSTENTION), ONE_BITS + 1, np.int16)
    boundaries = np.where(is_wide, code_boundaries, midpoints + 1)
    thresholds[:, :-1] = _get_first_patterns().take(boundaries, mode="clip")
    return thresholds


def _round_to_codes(positions: NDArray[np.int32]) -> NDArray[np.int32]:
    return (positions + POSITIONS_PER_CODE // 2) & -POSITIONS_PER_CODE

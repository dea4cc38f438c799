"""Decides which lasting problems a site is told about, without I/O.

Invariant: the result is a function of the site's own votes on publicly known images, its roster and
published teachers. It reads no secret, no site statistic and no other upload, so it tells a site
nothing about the secret pool, screening, weights or the collusion scan.
"""

from itertools import takewhile
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from petrel.placement.geometry import Geometry
from petrel.protocol.codes import Codes
from petrel.protocol.messages import Receipt
from petrel.protocol.site_report import ProblemKind, UploadProblem
from petrel.protocol.sparse_votes import (
    SPARSE_CAUSE,
    SPARSE_REMEDY,
)
from petrel.protocol.teacher_comparison import compare_with_teacher
from petrel.protocol.votes import Probabilities

CHECKED_IMAGE_COUNT = 1024
MAX_CHECKED_SHARD_COUNT = 16
LASTING_UPLOAD_COUNT = 3
MIN_CORRELATION = 0.15
MAX_CONSTANT_RATIO = 1.01

EXPLANATIONS: dict[ProblemKind, tuple[str, str]] = {
    "shuffled": (
        "No finding follows the teacher: the rows are probably shuffled, or the model untrained.",
        "Score the images in the order of `petrel proxy-set export`, or save each row's image ID.",
    ),
    "swapped": (
        "The scores follow the teacher of another finding: the columns are probably swapped.",
        "Check their order, or map them with `petrel upload --column`.",
    ),
    "inverted": (
        "The scores are high where the teacher's are low.",
        "Send the probability that the finding is present.",
    ),
    "constant": (
        "The scores do not vary: the job ignores its input, or the model never saw the finding.",
        "Check that the job loads each image, or abstain with NaN.",
    ),
    "uncorrelated": (
        "The scores do not follow the teacher: a wrong column, or a finding the model never saw.",
        "Check the column, or abstain with NaN.",
    ),
}


class Streak(Struct, frozen=True, array_like=True):
    """Consecutive checked uploads that failed on one finding. `kind` is that of the last."""

    kind: ProblemKind
    since_round: int
    last_round: int
    upload_count: int


Streaks = dict[str, Streak]
"""By finding."""


class CheckedShard(NamedTuple):
    shard_index: int
    image_offsets: NDArray[np.int64]


def select_checked_shards(geometry: Geometry, round_number: int) -> list[CheckedShard]:
    """Return as few shards as hold enough images, evenly spread, and other ones in each round."""
    count = -(-CHECKED_IMAGE_COUNT // geometry.shard_image_count)
    count = min(count, MAX_CHECKED_SHARD_COUNT, geometry.shard_count)
    # The last shard can be short, so it is read only if all are.
    choice_count = max(count, geometry.image_count // geometry.shard_image_count)
    shards = []
    for position in range(count):
        index = (round_number + position * choice_count // count) % choice_count
        size = len(geometry.get_image_range(index))
        step = max(1, size * count // CHECKED_IMAGE_COUNT)
        shards.append(CheckedShard(index, np.arange(0, size, step)))
    return shards


def diagnose_upload(
    probabilities: Probabilities, teacher_codes: Codes, findings: list[str]
) -> dict[str, ProblemKind | None]:
    """Return the problem, or None, of each finding that could be compared.

    `probabilities` is [finding, image], and `teacher_codes` is [image, finding].
    """
    values = probabilities.astype(np.float32)
    is_constant = np.fmax.reduce(values, 1) <= MAX_CONSTANT_RATIO * np.fmin.reduce(values, 1)
    kinds: dict[str, ProblemKind | None] = {}
    for index, result in enumerate(compare_with_teacher(probabilities, teacher_codes, findings)):
        if result.correlation is None:
            continue
        if is_constant[index]:
            kinds[result.finding] = "constant"
        elif result.verdict in ("swapped", "inverted"):
            kinds[result.finding] = result.verdict
        else:
            kinds[result.finding] = "uncorrelated" if result.correlation < MIN_CORRELATION else None
    if set(kinds.values()) - {"constant"} == {"uncorrelated"}:
        return {f: "shuffled" if kind == "uncorrelated" else kind for f, kind in kinds.items()}
    return kinds


def extend_streaks(
    streaks: Streaks, kinds: dict[str, ProblemKind | None], round_number: int
) -> Streaks:
    """A finding that passed, or was not compared, ends its streak."""
    extended = {}
    for finding, kind in kinds.items():
        if kind is not None:
            streak = streaks.get(finding) or Streak(kind, round_number, round_number, 0)
            count = streak.upload_count + 1
            extended[finding] = Streak(kind, streak.since_round, round_number, count)
    return extended


def list_problems(streaks: Streaks) -> list[UploadProblem]:
    problems = []
    lasting = {f: s for f, s in streaks.items() if s.upload_count >= LASTING_UPLOAD_COUNT}
    for kind, explanation in EXPLANATIONS.items():
        if members := {f: streak for f, streak in lasting.items() if streak.kind == kind}:
            since_round = min(streak.since_round for streak in members.values())
            last_round = max(streak.last_round for streak in members.values())
            problems.append(UploadProblem(kind, [*members], since_round, last_round, *explanation))
    return problems


def list_receipt_problems(receipts: list[Receipt]) -> list[UploadProblem]:
    """Report the sparse findings of the last of `receipts` at once: that verdict has no noise."""
    if not (findings := receipts[-1].sparse_findings if receipts else ()):
        return []
    *_, first = takewhile(lambda receipt: receipt.sparse_findings == findings, reversed(receipts))
    rounds = first.round, receipts[-1].round
    return [UploadProblem("sparse", list(findings), *rounds, SPARSE_CAUSE, SPARSE_REMEDY)]

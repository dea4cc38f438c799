"""Which checkpoints a site keeps, and what each was trained on. Nothing here does I/O.

Invariant: the checkpoints form one chain. Each was trained on a prefix of `versions`, the first on
none of them and the last on all.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from petrel.protocol.messages import MAX_LISTED_RETRACTION_COUNT, Manifest, Retraction

MIN_CHECKPOINT_COUNT = 3
"""The initial checkpoint, the best and the latest."""
DEFAULT_CHECKPOINT_COUNT = 8
MAX_STANDARD_ERRORS = 1.645
"""A one-sided test at 5%; see journal/checkpoint-selection.md."""


class Checkpoint(Struct, frozen=True):
    """`number` is never reused. `version_count` is the length of its prefix of the versions.

    `manifest` is that of the last of them. A number alone can belong to two histories.
    """

    number: int
    version_count: int
    score: float
    manifest: Manifest | None = None
    is_usable: bool = True
    """False after a lasting failure to load or evaluate it. `score` may then be outdated."""
    resampled_scores: list[float] = []
    model_description: dict[str, Any] | None = None
    file_digests: dict[str, str] = {}
    """The SHA-256 of each file, from when it was saved. Releases before 0.6.0 recorded none."""

    def is_significantly_worse(self, other: "Checkpoint") -> bool:
        """Without paired resamples, any lower score counts as significant."""
        standard_error = 0.0
        if len(self.resampled_scores) == len(other.resampled_scores) > 1:
            differences = np.subtract(other.resampled_scores, self.resampled_scores)
            standard_error = float(differences.std(ddof=1))
        return other.score - self.score > MAX_STANDARD_ERRORS * standard_error


class Lineage(Struct, frozen=True):
    """`versions` are the teacher versions that the latest checkpoint was trained on, in order."""

    checkpoints: list[Checkpoint] = []
    versions: list[int] = []
    next_number: int = 0
    last_retracted_version: int = 0
    """Of the retractions that have been applied."""

    @property
    def latest(self) -> Checkpoint:
        return self.checkpoints[-1]

    @property
    def best(self) -> Checkpoint:
        """The latest usable checkpoint that is not significantly worse than the highest."""
        usable = [each for each in self.checkpoints if each.is_usable] or self.checkpoints
        highest = max(usable, key=lambda each: each.score)
        return next(each for each in reversed(usable) if not each.is_significantly_worse(highest))


def add_checkpoint(
    lineage: Lineage,
    manifest: Manifest | None,
    score: float,
    max_count: int,
    resampled_scores: Sequence[float] = (),
    **details: Any,
) -> Lineage:
    """Append a checkpoint trained on `manifest`, or the initial one, and keep `max_count`.

    `details` are further fields of the checkpoint.
    """
    versions = lineage.versions if manifest is None else [*lineage.versions, manifest.version]
    checkpoint = Checkpoint(
        lineage.next_number,
        len(versions),
        score,
        manifest,
        resampled_scores=list(resampled_scores),
        **details,
    )
    lineage = replace(
        lineage,
        checkpoints=[*lineage.checkpoints, checkpoint],
        versions=versions,
        next_number=lineage.next_number + 1,
    )
    while len(lineage.checkpoints) > max_count and (dropped := _select_dispensable(lineage)):
        lineage = replace(lineage, checkpoints=[c for c in lineage.checkpoints if c != dropped])
    return lineage


def _select_dispensable(lineage: Lineage) -> Checkpoint | None:
    """Return the checkpoint that leaves the smallest gap for its age.

    The gaps then grow with age, so what a rollback loses is in proportion to what is retracted.
    The checkpoint with the highest score stays for comparisons, even while it is unusable.
    Any other unusable one goes last, since it may be the best on the current validation data.
    """
    chain = lineage.checkpoints

    def compute_relative_gap(index: int) -> float:
        gap = chain[index + 1].version_count - chain[index - 1].version_count
        return gap / (len(lineage.versions) - chain[index].version_count)

    protected = lineage.best, max(reversed(chain), key=lambda each: each.score)
    indices = [index for index in range(1, len(chain) - 1) if chain[index] not in protected]
    indices = [index for index in indices if chain[index].is_usable] or indices
    return chain[min(indices, key=compute_relative_gap)] if indices else None


def apply_retractions(lineage: Lineage, retractions: Sequence[Retraction]) -> Lineage:
    """Drop every checkpoint that descends from a retracted version. Idempotent."""
    if not retractions:
        return lineage
    ranges = [range(each.first_version, each.last_version + 1) for each in retractions]
    is_list_cut = len(retractions) >= MAX_LISTED_RETRACTION_COUNT
    if is_list_cut and retractions[0].last_version > lineage.last_retracted_version:
        # A retraction that the manifest no longer lists could cover any earlier version.
        ranges.append(range(retractions[0].last_version))
    clean_count = next(
        (i for i, version in enumerate(lineage.versions) if any(version in r for r in ranges)),
        len(lineage.versions),
    )
    lineage = filter_checkpoints(lineage, lambda each: each.version_count <= clean_count)
    return replace(lineage, last_retracted_version=retractions[-1].last_version)


def filter_checkpoints(lineage: Lineage, is_kept: Callable[[Checkpoint], bool]) -> Lineage:
    checkpoints = list(filter(is_kept, lineage.checkpoints))
    version_count = checkpoints[-1].version_count if checkpoints else 0
    return replace(lineage, checkpoints=checkpoints, versions=lineage.versions[:version_count])


def drop_lost_checkpoints(lineage: Lineage, is_lost: Callable[[Manifest], bool]) -> Lineage:
    """Drop every checkpoint that descends from a version which the cluster has lost. Idempotent.

    Nobody can retract such a version, and its retraction may be lost too. A history that has a
    checkpoint's last version also has the earlier ones.
    """
    while lineage.checkpoints and (last := lineage.latest.manifest) and is_lost(last):
        checkpoints = lineage.checkpoints[:-1]
        versions = lineage.versions[: checkpoints[-1].version_count]
        lineage = replace(lineage, checkpoints=checkpoints, versions=versions)
    return lineage

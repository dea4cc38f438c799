"""The constants of the combining rule: the `aggregation.*` settings."""

from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType

MAX_SAMPLE_IMAGE_COUNT = 16384


class AggregationSettings(msgspec.Struct, frozen=True):
    max_faulty_fraction: Annotated[float, Meta(ge=0, lt=0.5)] = 0.15
    min_contributors: Annotated[int, Meta(ge=2)] = 30
    quorum_margin: Annotated[int, Meta(ge=2, le=1000)] = 2
    """The quorum of a cell is max(min_contributors, 2 * fault budget + quorum_margin)."""
    clip_radius_logits: Annotated[float, Meta(ge=0.1, le=18)] = 2.0
    """Half of the largest width of the clipping window."""
    noise_sigma_logits: Annotated[float, Meta(gt=0, le=256)] = 16.0
    """Standard deviation of the noise on a sum of up to 40 votes, at the largest window."""
    shard_cell_count: Annotated[int, Meta(ge=1, le=2**18)] = 2**18

    pool_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.01
    """Share of the images in the secret pool, which has at least sample_image_count images."""
    sample_image_count: Annotated[int, Meta(ge=16, le=MAX_SAMPLE_IMAGE_COUNT)] = 2000
    """Images of the pool on which a round analyzes a finding, if they give it a quorum."""
    enable_screening: bool = True
    enable_collusion_filter: bool = True
    enable_calibration: bool = True
    enable_audit: bool = True
    """Run the collusion scan after each publication, and before version 1."""
    exclusion_round_count: Annotated[int, Meta(ge=1, le=10_000)] = 24
    """Number of rounds for which the collusion scan excludes a site from a finding."""

    # Fixed when the task is created (`label_types.py`). No encoding has an unset field, so these
    # do not affect a multi-label task's noise keys and documents.
    label_type: Literal["categorical", "ordinal"] | UnsetType = UNSET
    class_count: Annotated[int, Meta(ge=2)] | UnsetType = UNSET

    @property
    def has_classes(self) -> bool:
        return self.label_type is not UNSET

    @property
    def cells_per_prediction(self) -> int:
        """The number of cells that one of a site's predictions can change."""
        return 1 if self.class_count is UNSET else self.class_count

"""The pass over all images of a finding. It keeps those on which a group may have moved."""

from dataclasses import dataclass
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.collusion_scan.model import EXTREME_GROUP_COUNT, ScanModel
from petrel.aggregation.collusion_scan.patterns import EPSILON, sum_squares
from petrel.aggregation.levels import Floats
from petrel.protocol.codes import Codes

CRITERION_COUNT = 4
IMAGES_PER_CRITERION = 1000
MAX_SELECTION_BYTES = 8_000_000
BLOCK_IMAGE_COUNT = 256
"""The float32 arrays of a block stay in the L2 cache."""
MAX_SKEW_DEVIATIONS = 2.5
"""A few extreme votes on many other images must not displace the attacked ones."""


@dataclass(frozen=True)
class Selection:
    """The images that score highest on any criterion. It is as confidential as uploads."""

    image_count: int
    """The number of scanned images."""
    scores: Floats
    """[criterion, image]."""
    votes: Codes
    """[image, site], of all sites with an upload."""

    def merge(self, other: "Selection") -> "Selection":
        """Return the selection of both sets of images."""
        scores = np.hstack([self.scores, other.scores])
        images = _select_images(scores, self.votes.shape[1])
        own, added = np.split(images, [np.searchsorted(images, len(self.votes))])
        votes = np.vstack([self.votes[own], other.votes[added - len(self.votes)]])
        return Selection(self.image_count + other.image_count, scores[:, images], votes)

    def to_bytes(self) -> bytes:
        arrays = self.scores.astype("<f4").tobytes(), self.votes.tobytes()
        return msgspec.msgpack.encode((self.image_count, self.votes.shape, *arrays))

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        image_count, shape, scores, votes = msgspec.msgpack.decode(data)
        return cls(
            image_count,
            np.frombuffer(scores, "<f4").reshape(CRITERION_COUNT, -1),
            np.frombuffer(votes, np.uint8).reshape(shape),
        )


def create_selection(site_count: int) -> Selection:
    scores = np.empty((CRITERION_COUNT, 0), np.float32)
    return Selection(0, scores, np.empty((0, site_count), np.uint8))


def add_shard(selection: Selection, model: ScanModel, votes: Codes) -> Selection:
    """Return `selection` after one more shard's `votes` [site, image]."""
    starts = range(BLOCK_IMAGE_COUNT, votes.shape[1], BLOCK_IMAGE_COUNT)
    blocks = np.split(votes[model.rows], starts, axis=1)
    scores = np.hstack([_score_images(model, block) for block in blocks])
    return selection.merge(Selection(votes.shape[1], scores, votes.T))


def _score_images(model: ScanModel, votes: Codes) -> Floats:
    """Return [criterion, image]. Colluders that evade one criterion tend to meet another."""
    patterns, whitened = model.whiten_votes(votes)
    squared_norms = sum_squares(whitened) + EPSILON
    unexplained_shares = squared_norms / (sum_squares(patterns) + EPSILON)
    distances = np.split(np.abs(model.directions.T @ whitened), [EXTREME_GROUP_COUNT])
    whitened *= np.sqrt(len(votes) / squared_norms)
    whitened.clip(-MAX_SKEW_DEVIATIONS, MAX_SKEW_DEVIATIONS, out=whitened)
    skews = np.abs(np.einsum("ij,ij->j", np.square(whitened, out=patterns), whitened))
    return np.stack([skews, unexplained_shares, *(part.max(axis=0) for part in distances)])


def _select_images(scores: Floats, site_count: int) -> NDArray[np.intp]:
    """Return ascending indices. Equal scores, as of duplicate images, count once."""
    count = min(IMAGES_PER_CRITERION, MAX_SELECTION_BYTES // (CRITERION_COUNT * site_count))
    is_selected = np.zeros(scores.shape[1], np.bool_)
    for row in scores:
        images = np.flatnonzero(row >= np.unique(row)[-count:].min(initial=np.inf))
        is_selected[images[np.unique(row[images], return_index=True)[1]]] = True
    return np.flatnonzero(is_selected)

"""How one round divides the proxy set into shards."""

from dataclasses import dataclass

from petrel.protocol.vote_formats import FOUR_BIT_FORMAT, VoteFormat
from petrel.protocol.votes import Rows


@dataclass(frozen=True)
class Geometry:
    """A slice is one upload's votes for one shard, stored as [finding, byte]."""

    image_count: int
    finding_count: int
    shard_image_count: int
    sample_image_count: int
    vote_format: VoteFormat = FOUR_BIT_FORMAT
    reference_image_count: int = 0

    @property
    def shard_count(self) -> int:
        return -(-self.image_count // self.shard_image_count)

    @property
    def sample_slice_index(self) -> int:
        """The sample is stored as one more slice, after those of the shards."""
        return self.shard_count

    @property
    def max_slice_size(self) -> int:
        return self.get_slice_size(0)

    @property
    def sample_size(self) -> int:
        """Each finding's row has the sample, and then any votes on the reference images."""
        counts = filter(None, [self.sample_image_count, self.reference_image_count])
        return sum(map(self.vote_format.get_sample_row_size, counts)) * self.finding_count

    def split_sample(self, rows: Rows) -> tuple[Rows, Rows]:
        """Return the two parts of sample slices [..., byte]."""
        size = self.vote_format.get_sample_row_size(self.sample_image_count)
        return rows[..., :size], rows[..., size:]

    def get_slice_size(self, slice_index: int) -> int:
        """Return the size of the plaintext of a shard's slice, or of the sample."""
        if slice_index == self.sample_slice_index:
            return self.sample_size
        image_count = len(self.get_image_range(slice_index))
        return self.vote_format.get_row_size(image_count) * self.finding_count

    def get_image_range(self, shard_index: int) -> range:
        start = shard_index * self.shard_image_count
        return range(start, min(start + self.shard_image_count, self.image_count))


@dataclass(frozen=True)
class StratumGeometry(Geometry):
    """The rows of the whole set that the `part_shard_count` shards of a partial round span.

    The last shard also gets a final stratum that has no row of the part.
    """

    part_shard_count: int = 1

    @property
    def shard_count(self) -> int:
        return self.part_shard_count

    def get_image_range(self, shard_index: int) -> range:
        images = super().get_image_range(shard_index)
        is_last = shard_index == self.shard_count - 1
        return range(images.start, self.image_count) if is_last else images

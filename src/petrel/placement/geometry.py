"""How one round divides the proxy set into shards."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Geometry:
    """A slice is one upload's codes for one shard, stored as [finding, image]."""

    image_count: int
    finding_count: int
    shard_image_count: int
    sample_image_count: int

    @property
    def shard_count(self) -> int:
        return -(-self.image_count // self.shard_image_count)

    @property
    def sample_slice_index(self) -> int:
        """The sample is stored as one more slice, after those of the shards."""
        return self.shard_count

    @property
    def max_slice_size(self) -> int:
        return min(self.shard_image_count, self.image_count) * self.finding_count

    @property
    def sample_size(self) -> int:
        return self.sample_image_count * self.finding_count

    def get_slice_size(self, slice_index: int) -> int:
        """Return the size of the plaintext of a shard's slice, or of the sample."""
        if slice_index == self.sample_slice_index:
            return self.sample_size
        return len(self.get_image_range(slice_index)) * self.finding_count

    def get_image_range(self, shard_index: int) -> range:
        start = shard_index * self.shard_image_count
        return range(start, min(start + self.shard_image_count, self.image_count))

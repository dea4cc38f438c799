"""Where each fragment of an upload is stored. This layout is part of the stored format.

A stripe is k consecutive slices plus parity, one fragment per node. It is written to k + f + 1
nodes where that many are live, and is durable on any k + f of them. A last stripe with k = 1 puts
the upload's sample on every holder.
"""

from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property, lru_cache

from petrel.placement.geometry import Geometry
from petrel.placement.placement import Placement
from petrel.storage.encryption import TAG_SIZE
from petrel.storage.fragment_store import RECORD_HEADER_SIZE, STANDBY_COPY_OFFSET, Extent
from petrel.storage.stripe_code import StripeCode, get_stripe_code

SLICE_ALIGNMENT = 64


@dataclass(frozen=True)
class Stripe:
    """`nodes[position]` holds that fragment, at `extent` of its records of the upload."""

    nodes: tuple[int, ...]
    extent: Extent
    code: StripeCode

    def has_fragment(self, node_index: int, position: int) -> bool:
        if self.code.data_fragment_count == 1:
            return node_index in self.nodes
        return self.nodes[position] == node_index


@dataclass(frozen=True)
class Layout:
    geometry: Geometry
    placement: Placement
    holders: tuple[int, ...]
    data_fragment_count: int
    stored_row_count: int | None = None
    """Of each slice, unless it has every finding; see `sparse_slices.py`."""

    def __reduce__(self) -> tuple[object, ...]:
        """Another process computes the stripes once, instead of unpickling them each time."""
        return get_layout, (*self._arguments, self.stored_row_count)

    def select_rows(self, stored_row_count: int | None) -> "Layout":
        return get_layout(*self._arguments, stored_row_count)

    @property
    def _arguments(self) -> tuple[Geometry, Placement, tuple[int, ...], int]:
        return self.geometry, self.placement, self.holders, self.data_fragment_count

    def get_stored_size(self, slice_index: int) -> int:
        """Return the size of what is encrypted of a shard's slice, or of the sample."""
        size, finding_count = self.geometry.get_slice_size(slice_index), self.geometry.finding_count
        if self.stored_row_count is None:
            return size
        return finding_count + size // finding_count * self.stored_row_count

    @cached_property
    def padded_slice_size(self) -> int:
        return -(-(self.get_stored_size(0) + TAG_SIZE) // SLICE_ALIGNMENT) * SLICE_ALIGNMENT

    @cached_property
    def stripes(self) -> list[Stripe]:
        groups = [
            self.placement.place_stripe(first_shard, self.holders, self.data_fragment_count)
            for first_shard in range(0, self.geometry.shard_count, self.data_fragment_count)
        ]
        code = get_stripe_code(self.data_fragment_count, len(groups[0]))
        size = code.header_size + self.padded_slice_size
        stride = RECORD_HEADER_SIZE + size
        stripes = [
            Stripe(nodes, Extent(index * stride, size), code) for index, nodes in enumerate(groups)
        ]
        sample_size = self.get_stored_size(self.geometry.sample_slice_index)
        sample_extent = Extent(len(stripes) * stride, sample_size + TAG_SIZE)
        sample_code = get_stripe_code(1, len(self.holders))
        return [*stripes, Stripe(self.holders, sample_extent, sample_code)]

    def locate_slice(self, slice_index: int) -> tuple[Stripe, int]:
        """Return the stripe and position of a shard's slice, or of the sample."""
        if slice_index == self.geometry.sample_slice_index:
            return self.stripes[-1], 0
        stripe_index, position = divmod(slice_index, self.data_fragment_count)
        return self.stripes[stripe_index], position

    def locate_standby_copy(self, slice_index: int) -> tuple[int, Extent] | None:
        """Return the node and extent that get a slice's fragment once its holder is dropped.

        The copy only saves decoding, so its node is not part of the stored format.
        """
        stripe, position = self.locate_slice(slice_index)
        if stripe.code.data_fragment_count == 1:
            return None
        if (standby := self.placement.get_standby(slice_index)) == stripe.nodes[position]:
            return None
        offset = STANDBY_COPY_OFFSET + slice_index * (RECORD_HEADER_SIZE + stripe.extent.size)
        return standby, Extent(offset, stripe.extent.size)

    def list_slice_indices(self, stripe: Stripe) -> range:
        """Return the shards' slices that `stripe` has, by position. The sample's has none."""
        first = stripe.extent.offset // (RECORD_HEADER_SIZE + self.stripes[0].extent.size)
        count = self.data_fragment_count
        return range(self.geometry.shard_count)[first * count :][:count]

    def has_slice(self, node_index: int, slice_index: int) -> bool:
        """Return whether the node stores the slice itself, so that it need not decode it."""
        stripe, position = self.locate_slice(slice_index)
        return stripe.has_fragment(node_index, position)

    def list_stripes(self, node_index: int) -> list[Stripe]:
        return [stripe for stripe in self.stripes if node_index in stripe.nodes]

    def is_durable(self, synced_nodes: Collection[int]) -> bool:
        """Return whether `synced_nodes` can recover every stripe after `copy_count` - 1 losses."""
        required_count = self.data_fragment_count + self.placement.membership.copy_count - 1
        return all(
            len(group.intersection(synced_nodes)) >= required_count for group in self._groups
        )

    @cached_property
    def _groups(self) -> set[frozenset[int]]:
        return {frozenset(stripe.nodes) for stripe in self.stripes}


def get_layout(
    geometry: Geometry,
    placement: Placement,
    holders: tuple[int, ...],
    data_fragment_count: int,
    stored_row_count: int | None = None,
) -> Layout:
    """Construct a Layout, sharing the stripes of equal ones."""
    return _create_layout(geometry, placement, holders, data_fragment_count, stored_row_count)


_create_layout = lru_cache(maxsize=256)(Layout)

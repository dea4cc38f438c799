"""Which member works on a shard, and which members store a stripe."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from functools import cached_property

from msgspec.structs import replace

from petrel.placement.membership import Membership
from petrel.protocol.settings import Redundancy


@dataclass(frozen=True)
class Placement:
    """Nodes are named by ID. `get_owner` and `place_stripe` are part of the stored format."""

    membership: Membership
    regions: Mapping[int, str] = field(default_factory=dict, compare=False)
    """By node ID. Like `shard_count`, it affects only `get_standby`."""
    shard_count: int = field(default=0, compare=False)

    @property
    def findings(self) -> "Placement":
        """The last nodes get the surplus findings, because the first one coordinates."""
        node_ids = self.membership.node_ids[::-1]
        return Placement(replace(self.membership, node_ids=node_ids), self.regions)

    def get_owner(self, shard_index: int) -> int:
        return self.membership.node_ids[shard_index % self.membership.node_count]

    def get_standby(self, shard_index: int) -> int:
        """Return the node that takes the shard over, or the owner if it is the only member.

        It is outside the owner's region, so the loss of a region leaves every shard a cached copy.
        Each outside node gets an equal run of the region's consecutive shards, which share stripes.
        """
        node_count = self.membership.node_count
        rotation_index, position = divmod(shard_index, node_count)
        inside, outside = self._split_positions[position]
        rotation_count, remainder = divmod(self.shard_count, node_count)
        count = rotation_count * len(inside) + sum(other < remainder for other in inside)
        rank = rotation_index * len(inside) + inside.index(position)
        index = rank * len(outside) // max(count, len(outside)) % len(outside)
        return self.membership.node_ids[outside[index]]

    @cached_property
    def _split_positions(self) -> list[tuple[list[int], list[int]]]:
        """By ring position: the positions in its region, and the others in ring order."""
        positions = range(self.membership.node_count)
        regions = [self.regions.get(node, "") for node in self.membership.node_ids]
        splits = []
        for position, region in enumerate(regions):
            inside = [other for other in positions if region and regions[other] == region]
            if not 0 < len(inside) < len(positions):
                inside = [position]
            ring = [*positions[inside[0] :], *positions[: inside[0]]]
            splits.append((inside, [other for other in ring if other not in inside] or inside))
        return splits

    def get_assignee(self, shard_index: int, live_nodes: Collection[int]) -> int:
        """Return the shard's owner or else its standby, if live. `live_nodes` is not empty.

        Other shards go to the live nodes in rotation. Nodes with equal views agree, so a successor
        can rebuild a shard before the coordinator assigns it. This affects scheduling, not safety.
        """
        if (owner := self.get_owner(shard_index)) in live_nodes:
            return owner
        if (standby := self.get_standby(shard_index)) in live_nodes:
            return standby
        absent_nodes = [node for node in self.membership.node_ids if node not in live_nodes]
        rotation_index = shard_index // self.membership.node_count
        rank = rotation_index * len(absent_nodes) + absent_nodes.index(owner)
        return sorted(live_nodes)[rank % len(live_nodes)]

    def is_owner_or_standby(self, node_index: int, shard_index: int) -> bool:
        return node_index in (self.get_owner(shard_index), self.get_standby(shard_index))

    def list_shards(self, owner: int, shard_count: int) -> list[int]:
        return [index for index in range(shard_count) if self.get_owner(index) == owner]

    def list_assigned_shards(
        self, node_index: int, live_nodes: Collection[int], shard_count: int
    ) -> list[int]:
        shards = range(shard_count if node_index in live_nodes else 0)
        return [index for index in shards if self.get_assignee(index, live_nodes) == node_index]

    def choose_data_fragment_count(self, redundancy: Redundancy, holder_count: int) -> int:
        """Return k. Coded stripes span all holders and keep one spare fragment."""
        if redundancy == "replicated":
            return 1
        return max(1, holder_count - self.membership.copy_count)

    def place_stripe(
        self, first_shard: int, holders: Collection[int], data_fragment_count: int
    ) -> tuple[int, ...]:
        """Return the nodes of a stripe's k + f + 1 fragments, or of as many as there are holders.

        Each slice goes to its shard's owner if that is a holder, and the rest go in ring order.
        """
        ring = [self.get_owner(first_shard + step) for step in range(self.membership.node_count)]
        free_nodes = [node for node in ring[data_fragment_count:] if node in holders]
        data_nodes = [
            node if node in holders else free_nodes.pop(0) for node in ring[:data_fragment_count]
        ]
        return tuple(data_nodes + free_nodes)[: data_fragment_count + self.membership.copy_count]

"""Which member works on a shard, and which members store a stripe."""

from collections.abc import Collection
from dataclasses import dataclass

from petrel.placement.membership import Membership
from petrel.protocol.settings import Redundancy


@dataclass(frozen=True)
class Placement:
    """Nodes are named by ID. `get_owner` and `place_stripe` are part of the stored format."""

    membership: Membership

    def get_owner(self, shard_index: int) -> int:
        return self.membership.node_ids[shard_index % self.membership.node_count]

    def get_assignee(self, shard_index: int, live_nodes: Collection[int]) -> int:
        """Return the shard's owner if it is live, else its successor. `live_nodes` is not empty.

        The shards of absent owners go to the live nodes in rotation. Nodes with equal views agree,
        so a successor can rebuild a shard before the coordinator assigns it. This affects
        scheduling, not safety.
        """
        owner = self.get_owner(shard_index)
        if owner in live_nodes:
            return owner
        absent_nodes = [node for node in self.membership.node_ids if node not in live_nodes]
        rotation_index = shard_index // self.membership.node_count
        rank = rotation_index * len(absent_nodes) + absent_nodes.index(owner)
        return sorted(live_nodes)[rank % len(live_nodes)]

    def list_shards(self, owner: int, shard_count: int) -> list[int]:
        return [index for index in range(shard_count) if self.get_owner(index) == owner]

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

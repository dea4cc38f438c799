"""Which node works on a shard whose owner is absent. It only steers work, and is not stored."""

from collections.abc import Collection


def get_owner(shard_index: int, node_count: int) -> int:
    return shard_index % node_count


def get_assignee(shard_index: int, node_count: int, live_nodes: Collection[int]) -> int:
    """Return the shard's owner if it is live, else its successor. `live_nodes` is not empty.

    The shards of absent owners go to the live nodes in rotation. Nodes with equal views agree, so
    a successor can rebuild a shard before the coordinator assigns it.
    """
    owner = get_owner(shard_index, node_count)
    if owner in live_nodes:
        return owner
    absent_nodes = [index for index in range(node_count) if index not in live_nodes]
    rank = shard_index // node_count * len(absent_nodes) + absent_nodes.index(owner)
    return sorted(live_nodes)[rank % len(live_nodes)]

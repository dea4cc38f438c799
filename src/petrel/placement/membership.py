"""The set of nodes that store a round's data."""

from collections.abc import Collection, Iterable

from msgspec import Struct


def get_fault_tolerance(node_count: int) -> int:
    """Return f, the size of the largest minority."""
    return (node_count - 1) // 2


class Membership(Struct, frozen=True):
    """A change of the nodes creates the next `version`.

    `node_ids` is in ring order. An ID is never reused, and says nothing about a node's position.
    """

    version: int
    node_ids: tuple[int, ...]

    @property
    def node_count(self) -> int:
        return len(self.node_ids)

    @property
    def fault_tolerance(self) -> int:
        return get_fault_tolerance(self.node_count)

    @property
    def copy_count(self) -> int:
        """The number of copies of which one survives the loss of any minority.

        Two nodes have no minority, but `petrel node declare-lost` recovers them from either disk.
        """
        return max(self.fault_tolerance + 1, min(self.node_count, 2))

    def select_members(self, node_ids: Iterable[int]) -> set[int]:
        """During a change, nodes that serve need not be members. Their copies do not count."""
        return set(node_ids).intersection(self.node_ids)


def create_first_membership(node_count: int, removed_nodes: Collection[int] = ()) -> Membership:
    """The founders have their indices in node.toml as IDs. Only a restore has `removed_nodes`."""
    return Membership(1, tuple(i for i in range(node_count) if i not in removed_nodes))

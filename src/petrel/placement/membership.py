"""The set of nodes that store a round's data."""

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
        """The number of copies of which one survives the loss of any minority."""
        return self.fault_tolerance + 1


def create_first_membership(node_count: int) -> Membership:
    """The nodes of `petrel cluster init` have their indices in node.toml as IDs."""
    return Membership(1, tuple(range(node_count)))

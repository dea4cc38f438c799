"""The peer methods of the collusion scan."""

from msgspec import Struct

from petrel.rpc.methods import ConnectionKind, Empty, Method


class ScanKey(Struct, frozen=True):
    """The collusion scan of one round."""

    round_number: int
    algorithm_version: int
    statistics_sha256: str | None = None
    """For a scan before the publication: the round's statistics, which are not recorded yet."""

    @property
    def precedes_publication(self) -> bool:
        return self.statistics_sha256 is not None


class ScanJob(Struct, frozen=True):
    key: ScanKey
    finding_index: int


class SelectionJob(Struct, frozen=True):
    """The pass over all shards for some findings."""

    key: ScanKey
    coordinator_index: int
    model_nodes: dict[int, int]
    """The node that has fitted each finding's model, by finding index."""


class SearchJob(Struct, frozen=True):
    """`shards_by_node` has the shards whose selection each node holds."""

    key: ScanKey
    finding_index: int
    shards_by_node: dict[int, frozenset[int]]
    thread_count: int


class SelectionRequest(Struct, frozen=True):
    """Without `sealed_images` it asks for the selection's scores, and else for their votes."""

    key: ScanKey
    finding_index: int
    shard_indices: frozenset[int]
    sealed_images: bytes | None = None


class SearchOutcome(Struct, frozen=True):
    """Either the encrypted groups, or the index of a node whose selection could not be read."""

    sealed_groups: bytes = b""
    failed_node: int | None = None


FIT_SCAN_MODEL = Method(22, ScanJob, bytes, 120, ConnectionKind.BULK)
"""Returns the encrypted model, which a node fits only once."""
SELECT_IMAGES = Method(20, tuple[SelectionJob, int], Empty, 300)
"""Adds the shard with that index to the node's selection."""
READ_SELECTION = Method(21, SelectionRequest, Empty, 60, ConnectionKind.BULK)
SEARCH_GROUPS = Method(23, SearchJob, SearchOutcome, 120)
LIST_FOUND_GROUPS = Method(114, ScanKey, dict[int, bytes], 10)
"""The encrypted results of the node's finished searches, by finding index."""

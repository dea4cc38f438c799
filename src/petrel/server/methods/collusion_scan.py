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


class ModelSource(Struct, frozen=True, array_like=True):
    """The node that has fitted a finding's encrypted model, and the model's digest."""

    finding_index: int
    node_index: int
    sha256: bytes


class SelectionJob(Struct, frozen=True):
    """The pass over all shards with `models`, of which the coordinator also has copies."""

    key: ScanKey
    coordinator_index: int
    models: tuple[ModelSource, ...]


class SearchJob(Struct, frozen=True):
    """`shards_by_node` has the shards whose selection each node holds."""

    key: ScanKey
    finding_index: int
    shards_by_node: dict[int, frozenset[int]]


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
READ_SCAN_MODEL = Method(114, tuple[ScanKey, bytes], bytes, 30, ConnectionKind.BULK)
"""By its SHA-256."""
SELECT_IMAGES = Method(20, tuple[SelectionJob, int], Empty, 300)
"""Adds the shard with that index to the node's selection."""
READ_SELECTION = Method(21, SelectionRequest, Empty, 60, ConnectionKind.BULK)
SEARCH_GROUPS = Method(23, SearchJob, SearchOutcome, 120)

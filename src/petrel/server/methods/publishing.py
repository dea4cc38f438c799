"""The peer methods that compute and assemble a teacher."""

from typing import NamedTuple

from msgspec import Struct

from petrel.protocol.messages import RoundState
from petrel.rpc.methods import ConnectionKind, Empty, Method
from petrel.storage.blob_store import BlobKind, BlobName


class ScreeningRequest(Struct, frozen=True):
    """Every site of `site_indices` has a receipt at etcd's `revision`."""

    round_number: int
    revision: int
    finding_index: int
    site_indices: list[int]
    may_vote: bytes
    """One boolean per site: whether it is on the finding's roster."""
    fault_budget: int
    min_peer_count: int


class AnalysisRequest(Struct, frozen=True):
    """`parent_version` is 0 before the first version, here and in BuildKey."""

    round_number: int
    parent_version: int
    algorithm_version: int
    finding_index: int
    limited_site_indices: tuple[int, ...] = ()
    """The sites that the round's own scan limits, besides those of the closure."""


class AnalysisSource(NamedTuple):
    node_index: int
    request: AnalysisRequest


class StatisticsRequest(Struct, frozen=True):
    """The blob follows from the analyses of `sources`, which are in finding order."""

    sources: tuple[AnalysisSource, ...]
    name: BlobName | None = None
    """None while the coordinator itself waits for the analyses."""


class StoredStatistics(NamedTuple):
    sha256: str
    epoch: int


class BuildKey(Struct, frozen=True):
    """All that determines a version's content. Every coordinator of a round uses the same key."""

    round_number: int
    parent_version: int
    statistics_sha256: str
    algorithm_version: int


class ShardRequest(Struct, frozen=True):
    key: BuildKey
    shard_index: int
    should_resend: bool = False
    """Some node lacks the slice, although it may have been sent."""


class FirstReleaseRequest(Struct, frozen=True):
    """Asks which findings have a cell in the shard that `key` releases first."""

    key: BuildKey
    shard_index: int


class SliceHeader(Struct, frozen=True):
    """The payload is the shard's part of each file, in the order of `part_sizes`."""

    key: BuildKey
    shard_index: int
    part_sizes: dict[BlobKind, int]
    trusted_counts: list[int]
    provisional_counts: list[int]
    forwarding_targets: tuple[int, ...] = ()
    """The other nodes of the receiver's region, to which it forwards the slice."""


class TeacherDigests(Struct, frozen=True):
    labels_sha256: str
    files: dict[BlobKind, str]
    parent_state_sha256: str | None
    trusted_counts: list[int]
    provisional_counts: list[int]


class SyncOutcome(Struct, frozen=True):
    """Either `digests` of the files synced in `epoch`, or the shards that the node lacks."""

    epoch: int
    digests: TeacherDigests | None
    missing_shards: list[int]


class UploadCheckRequest(Struct, frozen=True):
    """`teacher_codes` is [checked image, finding] of the version that the round published."""

    round_number: int
    batch_index: int
    findings: list[str]
    teacher_codes: bytes


DIAGNOSE_UPLOADS = Method(112, UploadCheckRequest, bytes, 60, ConnectionKind.BULK)
SCREEN_FINDING = Method(110, ScreeningRequest, bytes, 120)
ANALYZE_FINDING = Method(10, AnalysisRequest, bytes, 120, ConnectionKind.BULK)
STORE_STATISTICS = Method(111, StatisticsRequest, StoredStatistics, 120)
COMBINE_SHARD = Method(11, ShardRequest, Empty, 300)
STORE_TEACHER_SLICE = Method(12, SliceHeader, list[int], 30, ConnectionKind.BULK)
"""Replies with the `forwarding_targets` that have accepted the slice."""
SYNC_TEACHER = Method(13, BuildKey, SyncOutcome, 120)
DISCARD_TEACHER = Method(14, BuildKey, Empty, 5)
COUNT_MISSING_ROWS = Method(15, tuple[int, RoundState], list[int], 5)
"""The request has a round's number and state. The reply is by shard index."""
LIST_FIRST_RELEASE_FINDINGS = Method(24, FirstReleaseRequest, set[int], 300)

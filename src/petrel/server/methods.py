"""The methods of the peer API. Site data and per-site statistics cross it only as ciphertext."""

from msgspec import Struct

from petrel.protocol.admin_messages import NodeReport
from petrel.protocol.messages import UploadProgress
from petrel.rpc.methods import ConnectionKind, Method
from petrel.rpc.methods import Empty as Empty
from petrel.server.scheduling.reports import ScheduleReport
from petrel.storage.blob_store import BlobKind, BlobName
from petrel.storage.fragment_store import AttemptKey, Extent


class SyncRequest(Struct, frozen=True):
    name: AttemptKey
    extents: list[Extent]


class BlobRange(Struct, frozen=True):
    name: BlobName
    start: int
    stop: int


class ResumeRequest(Struct, frozen=True):
    """Without `offset`, only asks for the progress. The payload is sealed body bytes."""

    site_name: str
    upload_id: str
    offset: int | None
    content_id: str | None = None
    """Identifies an HTTP request with a Content-Digest, which is checked after its last bytes."""
    is_content_complete: bool = True


class UploadOutcome(Struct, frozen=True):
    progress: UploadProgress
    receipt: bytes | None = None
    """The JSON document."""
    is_retry: bool = False


class FailedAttempt(Struct, frozen=True):
    round_number: int
    site_name: str
    attempt_id: str


class AnalysisRequest(Struct, frozen=True):
    """`parent_version` is 0 before the first version, here and in BuildKey."""

    round_number: int
    parent_version: int
    finding_index: int
    limited_site_indices: tuple[int, ...] = ()
    """The sites that the round's own scan limits, besides those of the closure."""


class BuildKey(Struct, frozen=True):
    """All that determines a version's content. Every coordinator of a round uses the same key."""

    round_number: int
    parent_version: int
    statistics_sha256: str


class ShardRequest(Struct, frozen=True):
    key: BuildKey
    shard_index: int
    should_resend: bool = False
    """Some node lacks the slice, although it may have been sent."""


class FirstReleaseRequest(Struct, frozen=True):
    """Asks which of `finding_indices` have a cell in the shard that `key` releases first."""

    key: BuildKey
    shard_index: int
    finding_indices: frozenset[int]


class SliceHeader(Struct, frozen=True):
    """The payload is the shard's part of each file, in the order of `part_sizes`."""

    key: BuildKey
    shard_index: int
    part_sizes: dict[BlobKind, int]
    trusted_counts: list[int]
    provisional_counts: list[int]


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


class ScanKey(Struct, frozen=True):
    """The collusion scan of one round."""

    round_number: int
    statistics_sha256: str | None = None
    """For a scan before the publication: the round's statistics, which are not recorded yet."""

    @property
    def precedes_publication(self) -> bool:
        return self.statistics_sha256 is not None


class ScanTask(Struct, frozen=True):
    key: ScanKey
    finding_index: int


class SelectionTask(Struct, frozen=True):
    """The pass over one owner's shards. `models` pairs finding indices with encrypted models."""

    key: ScanKey
    owner_index: int
    models: tuple[tuple[int, bytes], ...]


class SearchTask(Struct, frozen=True):
    """`nodes_by_owner` has the node that holds the selection from each owner's shards."""

    key: ScanKey
    finding_index: int
    nodes_by_owner: dict[int, int]


FragmentList = list[tuple[AttemptKey, Extent]]

WRITE_FRAGMENTS = Method(4, FragmentList, Empty, 30, ConnectionKind.FRAGMENTS)
SYNC_FRAGMENTS = Method(5, SyncRequest, int, 60)
"""Replies with the storage epoch."""
READ_FRAGMENTS = Method(6, FragmentList, list[bool], 30, ConnectionKind.FRAGMENTS)
"""Replies with which fragments the payload contains."""
WRITE_BLOB = Method(7, BlobName, int, 30, ConnectionKind.BULK)
"""Replies with the storage epoch."""
READ_BLOB = Method(8, BlobRange, Empty, 10, ConnectionKind.BULK)
FETCH_BLOBS = Method(60, list[BlobName], int, 120)
"""Replies with the storage epoch."""
RESUME_UPLOAD = Method(9, ResumeRequest, UploadOutcome, 120, ConnectionKind.BULK)
EXEMPT_ATTEMPT = Method(70, FailedAttempt, Empty, 10)
"""The cluster failed this attempt, so it does not count against its site's budget."""
ANALYZE_FINDING = Method(10, AnalysisRequest, bytes, 120)
COMBINE_SHARD = Method(11, ShardRequest, Empty, 300)
STORE_TEACHER_SLICE = Method(12, SliceHeader, Empty, 30, ConnectionKind.BULK)
SYNC_TEACHER = Method(13, BuildKey, SyncOutcome, 120)
DISCARD_TEACHER = Method(14, BuildKey, Empty, 5)
LIST_CACHED_SHARDS = Method(15, int, frozenset[int], 5)
"""By round number."""
LIST_FIRST_RELEASE_FINDINGS = Method(24, FirstReleaseRequest, set[int], 300)
FIT_SCAN_MODEL = Method(22, ScanTask, bytes, 120, ConnectionKind.BULK)
SELECT_IMAGES = Method(20, SelectionTask, Empty, 300, ConnectionKind.BULK)
READ_SELECTION = Method(21, SearchTask, Empty, 60, ConnectionKind.BULK)
SEARCH_GROUPS = Method(23, SearchTask, bytes, 120)
GET_SCHEDULE_REPORT = Method(45, Empty, ScheduleReport, 2)
HAS_KEY_GENERATION = Method(61, str, bool, 5)
"""By fingerprint."""
DESCRIBE_NODE = Method(30, Empty, NodeReport, 2)
DECLARE_LOST = Method(31, list[int], str, 10)
"""Sent by an operator's command. Replies with the state of the etcd member."""

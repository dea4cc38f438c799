"""The peer methods on fragments and blobs."""

from typing import NamedTuple

from msgspec import Struct

from petrel.rpc.methods import ConnectionKind, Empty, Method
from petrel.storage.blob_store import BlobName
from petrel.storage.fragment_store import AttemptKey, Extent


class BlobRange(Struct, frozen=True):
    name: BlobName
    start: int
    stop: int


class WriteReply(NamedTuple):
    epoch: int
    """The storage epoch from before the write."""
    log_generation: int
    """That of `FragmentLog.append_runs`."""


class DecodeRequest(Struct, frozen=True, array_like=True):
    """Asks for the fragment at `position` of the stripe on `nodes`, avoiding its holder."""

    name: AttemptKey
    nodes: tuple[int, ...]
    extent: Extent
    data_fragment_count: int
    position: int
    failed_nodes: set[int]


FragmentList = list[tuple[AttemptKey, Extent]]
RunList = list[tuple[AttemptKey, int, int]]
"""The attempt, offset and size of each run of records in a payload."""
WRITE_FRAGMENTS = Method(4, RunList, WriteReply, 60, ConnectionKind.FRAGMENTS)
"""Replies after the sync."""
VERIFY_FRAGMENTS = Method(5, tuple[AttemptKey, list[Extent]], int, 60, ConnectionKind.FRAGMENTS)
"""Replies, if all are intact on the disk, with the storage epoch from before the reads."""
READ_FRAGMENTS = Method(6, FragmentList, list[bool], 30, ConnectionKind.FRAGMENTS)
"""Replies with which fragments the payload contains."""
DECODE_FRAGMENTS = Method(
    113, tuple[list[DecodeRequest], bool], list[bool], 30, ConnectionKind.FRAGMENTS
)
"""Like READ_FRAGMENTS, but the node reads other holders. The flag is whether that is urgent."""
WRITE_BLOB = Method(7, BlobName, int, 30, ConnectionKind.BULK)
"""Replies with the storage epoch."""
READ_BLOB = Method(8, BlobRange, Empty, 10, ConnectionKind.BULK)
FETCH_BLOBS = Method(60, list[BlobName], int, 120)
"""Replies with the storage epoch."""

"""The boundary between an attempt's decisions, in the node, and its bytes, in a byte worker."""

from dataclasses import dataclass
from typing import NamedTuple, Protocol

from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.records import AwaitedRetries
from petrel.placement.geometry import Geometry
from petrel.protocol.errors import ErrorCode
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.vote_formats import Indices
from petrel.server.round_plans import StoredUpload


@dataclass(frozen=True)
class BodyDescription:
    """What the request's headers declare. `length` is None for a chunked body."""

    media_type: str
    length: int | None
    sha256: str | None
    proxy_set_id: str | None = None
    """The set or the part whose order the body has. None is the open round's."""
    is_resumable: bool = False


@dataclass(frozen=True, repr=False)
class StoragePlan:
    """All that a worker needs to turn a body into fragments."""

    upload: StoredUpload
    round_secret: bytes
    sample_indices: Indices
    reference_indices: Indices | None
    body_geometry: Geometry
    rounding_phase: int = 0
    mapping: CellMapping | None = None
    """From the body's proxy set to the round's set or part, if they differ."""
    recoverable_stripe_size: int | None = None
    """The slices per stripe of an earlier attempt whose stripes this one may reuse."""


@dataclass(frozen=True)
class AttemptPlan:
    attempt_id: str
    site_name: str
    body: BodyDescription
    max_length: int
    wait_seconds: float
    """For how long the cluster has delayed the upload so far."""
    storage: StoragePlan | None
    """None if the body is only hashed, for comparison with an earlier receipt."""


class StoredBody(NamedTuple):
    vote_digest: str
    acknowledgements: Acknowledgements
    """Of the nodes that have synced all of their fragments."""
    vote_counts: list[int]
    """Without abstentions, by finding of the round."""
    stored_row_count: int | None


class UploadActivity(NamedTuple):
    """The uploads of one worker or one node, without those whose sender has paused."""

    waiting_count: int = 0
    max_wait_seconds: float | None = None
    """The longest delay that the cluster has caused: infinite if unknown, None without uploads."""
    oldest_body_at: float | None = None
    """The monotonic time of the earliest arrival of a complete body that is not saved yet."""
    awaited_retries: AwaitedRetries | None = None
    """The sites whose attempts the node has lost. A worker reports none."""


class AttemptDecisions(Protocol):
    """The methods of `Gateway` that a writer calls."""

    async def save_upload(self, attempt_id: str, sha256: str) -> tuple[bytes, bool]: ...

    async def read_recoverable_slices(
        self, attempt_id: str, stored_row_count: int | None, shards: range
    ) -> list[memoryview]: ...

    async def record_end(self, attempt_id: str, cause: ErrorCode | None) -> None: ...

    async def suspend_holder(self, node_index: int) -> None: ...

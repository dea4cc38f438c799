"""JSON documents and header names of the site-facing API.

A signed document is stored and served as its original bytes. A field that is added to one needs a
default, so that earlier documents still decode.
"""

from datetime import datetime
from typing import Annotated, Any, Literal

import msgspec

from petrel.protocol.label_types import MULTILABEL, LabelType
from petrel.protocol.tasks import DEFAULT_TASK

IDEMPOTENCY_KEY_HEADER = "Idempotency-Key"
LOST_VERSIONS_HEADER = "Petrel-May-Lack-Versions"
MANIFEST_LENGTH_HEADER = "Petrel-Manifest-Length"
MOVABLE_HEADER = "Petrel-Movable"
PROXY_SET_HEADER = "Petrel-Proxy-Set"
PREVIOUS_UPLOAD_HEADER = "Petrel-Previous-Upload"
QUEUE_HEADER = "Petrel-Queue"
ROUND_STATE_HEADER = "Petrel-Round-State"
ROUND_WAIT_HEADER = "Petrel-Round-Wait"
SCORED_SET_HEADER = "Petrel-Scored-Proxy-Set"
SLOW_NODE_HEADER = "Petrel-Slow-Node"
UPLOAD_LENGTH_HEADER = "Upload-Length"
UPLOAD_OFFSET_HEADER = "Upload-Offset"
MAX_IDEMPOTENCY_KEY_BYTES = 128

RoundState = Literal["open", "closed", "published", "abandoned"]


class ProxySetInfo(msgspec.Struct, frozen=True):
    """A public proxy set. `image_ids_url` serves one image ID per line, in row order.

    `number` counts the cluster's sets from 0. `successor` is the newest set's `id`, if it differs.
    """

    id: str
    image_count: int
    findings: list[str]
    image_ids_url: str
    number: int = 0
    first_round: int = 1
    successor: str | None = None
    label_type: LabelType = MULTILABEL


class RoundInfo(msgspec.Struct, frozen=True, omit_defaults=True):
    """The open round or, if none is open, the next one. `privacy_settings` is by dotted name.

    `part` is the ID of the part of the proxy set that a partial round scores.
    """

    round: int
    state: Literal["open", "scheduled"]
    opens_at: datetime
    deadline: datetime
    server_time: datetime
    privacy_settings: dict[str, Any] = {}
    signature: str = ""
    task: str = DEFAULT_TASK
    part: str | None = None


Salt = Annotated[str, msgspec.Meta(pattern="^([0-9a-f]{64})?$")]


class SiteInfo(msgspec.Struct, frozen=True):
    """The caller's enrolment. Votes on findings outside `findings` are ignored.

    `proxy_set` is the `id` of the set that the site last scored. `rounding_phase` shifts the
    ranges of the site's 4-bit votes, and never changes. `vote_version` is the newest version of
    those votes that the cluster reads. `rotating_salt` is hexadecimal and secret, and changes with
    the token and the cluster secret. In an upload's body, it keeps the receipt's digest from
    confirming a guess of the scores. `upload_salt` is constant, for clients that recognize a retry
    by encoding it again with the current salt, as the 0.4.0 SDK does.
    """

    site: str
    cluster_id: str
    findings: list[str]
    proxy_set: str | None = None
    rounding_phase: int = 0
    vote_version: int = 1
    is_download_only: bool = False
    upload_salt: Salt = ""
    rotating_salt: Salt = ""

    @property
    def body_salt(self) -> str:
        """The salt of a new upload. A cluster of release 0.4.0 has no `rotating_salt`."""
        return self.rotating_salt or self.upload_salt


class UnacceptedOrder(msgspec.Struct, frozen=True):
    """Tells the 0.4.0 SDK that the site has not selected the set with the `id` `proxy_set`."""

    proxy_set: str
    is_accepted: bool = False
    timestamp: int = 0


class SiteStatus(SiteInfo, frozen=True):
    """Also what a job would otherwise ask in further requests before its upload.

    `receipt_signature` is that of the caller's newest receipt in the open or the previous round.
    Unless `may_have_problems`, the site's report has no lasting problem. `round_part` is the
    `part` of the open round. After a lost history, `array_order` and `may_have_lost_acceptance`
    make the 0.4.0 SDK refuse a teacher whose order is uncertain; other clients ignore them.
    """

    current_proxy_set: ProxySetInfo | None = None
    latest_signature: str | None = None
    proxy_set_ids: list[str] = []
    has_departed: bool = False
    has_lost_history: bool = False
    receipt_signature: str | None = None
    may_have_problems: bool = True
    round_part: str | None = None
    is_task_closed: bool = False
    array_order: UnacceptedOrder | None = None
    may_have_lost_acceptance: bool = False


class Receipt(msgspec.Struct, frozen=True, omit_defaults=True):
    """Proof that an upload is saved. `sha256` is the digest of the request body.

    `round_proxy_set` is set if the round has another set than the upload, which then abstains on
    what it lacks. `round_state` and `teacher_version` are unsigned; only the receipt route sets
    them. `history_id` is as in a manifest.
    """

    site: str
    round: int
    idempotency_key: str
    proxy_set: str
    sha256: str
    saved_at: datetime
    round_proxy_set: str | None = None
    signature: str = ""
    round_state: RoundState | None = None
    teacher_version: int | None = None
    history_id: str = ""
    sparse_findings: tuple[str, ...] = ()
    """Those that the upload scores on too few images to count. `warning` explains them."""
    warning: str | None = None
    task: str = DEFAULT_TASK


class UploadProgress(msgspec.Struct, frozen=True):
    """A resumable upload. The next request must start at `offset`.

    `is_busy` answers a query: the node is still storing bytes that it has received.
    `wait_seconds` is the total time for which the cluster, and not the link, delayed the upload.
    """

    upload_id: str
    offset: int
    length: int
    is_busy: bool = False
    wait_seconds: float = 0.0


class PrivacyParameters(msgspec.Struct, frozen=True, omit_defaults=True):
    """The noise mechanism of one version, and the worst-case zCDP loss of one site's value.

    `rho` is the loss of this version; `cumulative_rho` includes all earlier versions, and
    `lost_history_rho` is its part from versions that the cluster has lost. `unconfirmed_rho` is the
    further loss that a fork suggests, until an operator acknowledges or dismisses it.
    """

    mechanism: str
    parameters: dict[str, float]
    rho: float
    cumulative_rho: float
    lost_history_rho: float = 0.0
    unconfirmed_rho: float = 0.0


MAX_LISTED_RETRACTION_COUNT = 100


class Retraction(msgspec.Struct, frozen=True):
    """The versions `first_version` to `last_version` must not be used.

    The next one has the labels of `restored_version`, or none if that is null.
    """

    first_version: int
    last_version: int
    restored_version: int | None
    reason: str


class Manifest(msgspec.Struct, frozen=True, omit_defaults=True):
    """One immutable teacher version.

    `sha256` covers `labels.npy`. `codes_sha256`, `patch_sha256` and `provisional_sha256` cover the
    files of those names; `patch` is the difference from `parent_version`.
    `coverage` and `provisional_coverage` are each finding's share in each tier.
    `privacy_settings` are those of the round, by dotted name. Version numbers can have gaps;
    `parent_signature` identifies the parent even if a lost history used its number too.
    """

    cluster_id: str
    version: int
    round: int
    parent_version: int | None
    proxy_set: str
    image_count: int
    findings: list[str]
    sha256: str
    codes_sha256: str
    delta_sha256: str | None
    """Null, except in the manifests of releases before 0.3.0. No such file is served."""
    coverage: list[float]
    privacy: PrivacyParameters
    published_at: datetime
    parent_signature: str | None = None
    privacy_settings: dict[str, Any] = {}
    algorithm_version: int = 2
    """The version of the combining rule. Manifests of versions 1 and 2 do not record it."""
    patch_sha256: str | None = None
    provisional_sha256: str | None = None
    provisional_coverage: list[float] = []
    retractions: list[Retraction] = []
    """Those up to this version, oldest first; at most the last 100."""
    unscanned_rounds: list[int] = []
    """Those of `round` and the published round before it whose collusion scan was skipped.

    The replacement of retracted versions has those of the version that it restores.
    """
    signature: str = ""
    history_id: str = ""
    """Random, and new after each restore or acknowledged fork. Absent before the first."""
    task: str = DEFAULT_TASK

    def find_retraction(self, version: int) -> Retraction | None:
        """Return the first retraction that covers the earlier `version`."""
        covering = (r for r in self.retractions if r.first_version <= version <= r.last_version)
        return next(covering, None)


class SeenReceipt(msgspec.Struct, frozen=True):
    """A receipt that a site presented: in the cluster's history, or acknowledged as lost."""

    round: int
    is_lost: bool


class SeenVersion(msgspec.Struct, frozen=True):
    """A version that a site presented: in the cluster's history, or acknowledged as lost."""

    version: int
    is_lost: bool

"""JSON documents of the operator API. None carries a prediction or a per-site statistic."""

import re
from datetime import datetime
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.cluster_problems import ClusterProblem
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.history_messages import TeacherAlert
from petrel.protocol.messages import Manifest, RoundState
from petrel.protocol.names import has_formula
from petrel.protocol.privacy_events import PrivacyEvent
from petrel.protocol.proxy_set import MAX_FINDING_COUNT
from petrel.protocol.signing_keys import SigningKey

MAX_SITES_PER_REQUEST = 50
"""A request is one transaction, and etcd allows 128 writes in each."""
MAX_NAME_BYTES = 200
MAX_LISTED_VERSIONS = 1000

Name = Annotated[str, Meta(min_length=1, max_length=MAX_NAME_BYTES)]
Names = Annotated[list[Name], Meta(min_length=1, max_length=MAX_SITES_PER_REQUEST)]
Sha256 = Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)]
Ordinal = Annotated[int, Meta(ge=1, le=2**31)]
VersionOrZero = Annotated[int, Meta(ge=0, le=2**31)]
Roster = Annotated[list[str], Meta(max_length=MAX_FINDING_COUNT)]
Rosters = dict[str, list[str] | None]
"""By site name; None approves every finding."""
Reason = Annotated[str, Meta(max_length=200, pattern=r"^[^\x00-\x1f\x7f-\x9f]*$")]
"""One line of text, which terminals and logs show."""
OperatorRole = Literal["operator", "read-only"]
SiteState = Literal["active", "suspended", "scheduled", "departed", "revoked"]
GapReason = Literal[
    "roster", "uploads", "suspensions", "proxy_set", "screening", "abstentions", "retraction"
]


def check_name(name: str) -> None:
    """Raise ApiError unless `name` is usable as a key and, without its slashes, as a file name."""
    is_valid = name.isprintable() and re.fullmatch(r"\w([^\\]*[^\\ ])?", name)
    if not is_valid or len(name.encode()) > MAX_NAME_BYTES:
        raise ApiError(
            ErrorCode.INVALID_REQUEST,
            f"the name {name[:MAX_NAME_BYTES]!r} is invalid; expected a letter or digit first, no "
            f"backslash, control character or final space, and at most {MAX_NAME_BYTES} bytes",
        )


def check_new_name(name: str) -> None:
    """Also raise ApiError if a spreadsheet could read a formula in `name`."""
    check_name(name)
    if has_formula(name):
        raise ApiError(
            ErrorCode.INVALID_REQUEST,
            f"the name {name!r} is invalid; a spreadsheet would read the =, +, - or @ after its "
            "semicolon as a formula",
        )


class Request(Struct, frozen=True, forbid_unknown_fields=True):
    """A misspelt field is an error, so that it cannot silently select a default."""


class NewSite(Request, frozen=True):
    """The caller generates the token. Null `findings` approves every finding."""

    name: Name
    token_sha256: Sha256
    findings: Roster | None = None


class SiteEnrolment(Request, frozen=True):
    """Null `first_round` selects the open round."""

    sites: Annotated[list[NewSite], Meta(min_length=1, max_length=MAX_SITES_PER_REQUEST)]
    first_round: Ordinal | None = None


class SiteSelection(Request, frozen=True):
    names: Names


class SiteSchedule(Request, frozen=True):
    """A null round is left unchanged. `cancel_departure` removes the current last round."""

    names: Names
    first_round: Ordinal | None = None
    last_round: Ordinal | None = None
    cancel_departure: bool = False


class RosterChange(Request, frozen=True):
    """Null `findings` approves every finding.

    With `previous_findings`, each site must have that roster or `findings`, as the list shows it.
    """

    names: Names
    findings: Roster | None
    previous_findings: Roster | UnsetType | None = UNSET


class TokenRotation(Request, frozen=True):
    name: Name
    token_sha256: Sha256


class SiteDetails(Struct, frozen=True):
    """`index` counts from 0 in enrolment order. Null `findings` means every finding."""

    name: str
    index: int
    state: SiteState
    findings: list[str] | None
    first_round: int
    last_round: int | None
    has_newest_proxy_set: bool = True
    """Whether the site has accepted it."""


class NewOperator(Request, frozen=True):
    name: Name
    role: OperatorRole
    token_sha256: Sha256


class OperatorRevocation(Request, frozen=True):
    name: Name


class OperatorDetails(Struct, frozen=True):
    name: str
    role: str


class KeyGeneration(Request, frozen=True):
    """A cluster secret and a signing key. The first generation has no endorsement."""

    fingerprint: Sha256
    signing_key: SigningKey


class KeyStaging(Request, frozen=True):
    """Public signing keys: the newest successor in the cluster directory, and one to be added."""

    newest_key: Sha256 | None = None
    new_key: Sha256 | None = None


class SettingsChange(Request, frozen=True):
    """Values by dotted name, such as `round.period_seconds`."""

    values: Annotated[dict[str, bool | int | float | str | None], Meta(min_length=1)]


class SettingsReport(Struct, frozen=True):
    """`values` apply from `next_round`; the round before it has `current_values`."""

    next_round: int
    values: dict[str, Any]
    current_values: dict[str, Any]


class PauseRequest(Request, frozen=True):
    reason: Reason = ""


class Pause(Struct, frozen=True):
    """No round closes or is published. `needs_confirmation`: a recovery has undone changes."""

    actor: str
    paused_at: datetime
    reason: str
    needs_confirmation: bool = False


class RecoveryConfirmation(Request, frozen=True):
    """`publish_suspended` accepts rounds that precede a change, and unrepeated retractions."""

    publish_suspended: bool = False


class RetractionRequest(Request, frozen=True):
    """`version` is the first one to retract. Sites can read `reason`."""

    version: Ordinal
    reason: Reason


class Acceptance(Request, frozen=True):
    version: Ordinal


class PruneRequest(Request, frozen=True):
    """The files of all versions before `first_kept_version` are deleted for ever."""

    first_kept_version: Ordinal


class PruneResult(Struct, frozen=True):
    first_kept_version: int


class AuditEntry(Struct, frozen=True):
    """An operator's action or a publication."""

    time: datetime
    actor: str
    action: str
    details: dict[str, Any]


class AuditPage(Struct, frozen=True):
    """Entries in commit order. `next_page` is null on the last page."""

    entries: list[AuditEntry]
    next_page: int | None


class RoundInputsReport(Struct, frozen=True):
    """What determines a round's teacher besides the votes, the rosters and the cluster secret.

    `exclusions` lists the (site index, finding index) pairs that the collusion scan limited.
    The scan before a first release adds its pairs when the round is published.
    `image_shares` has, for each of `site_indices`, the share of the round's images in the proxy set
    that the site scored.
    """

    settings: AggregationSettings
    site_indices: list[int]
    fault_budgets: list[int]
    exclusions: list[tuple[int, int]]
    parent_state_sha256: str | None
    image_shares: list[float] | None = None


class RoundReport(Struct, frozen=True):
    """The fields from `enrolled_count` on are null once the round is archived.

    `awaits_screening`: the open round has `min_uploads` receipts, but fewer have passed screening.
    `remedy` is null unless the round is stuck.
    `suspended_upload_count` is the part of an open round's uploads that counts toward no minimum.
    """

    round: int
    state: RoundState
    opened_at: datetime
    deadline: datetime
    closed_at: datetime | None
    published_at: datetime | None
    teacher_version: int | None
    upload_count: int
    enrolled_count: int | None = None
    min_uploads: int | None = None
    missing_sites: list[str] | None = None
    inputs: RoundInputsReport | None = None
    awaits_screening: bool | None = None
    remedy: str | None = None
    suspended_upload_count: int | None = None


class RoundForecast(Struct, frozen=True):
    """`loses_all_labels`: the latest version has trusted labels, and a close now would have none.

    It is false unless the round is open and has `round.min_uploads` uploads.
    """

    loses_all_labels: bool


class LimitedGroupReport(Struct, frozen=True):
    """Sites whose joint pull on a finding is limited, which is no verdict on them.

    They move together on about `image_count` images; null if an earlier release found them. With
    a `last_round`, the collusion scan found them. Without one, they are the latest version's
    families, which share an error on every image.
    """

    site_count: int
    image_count: int | None
    last_round: int | None


class FindingReport(Struct, frozen=True):
    """`coverage` is the published share of the finding's cells in the latest version.

    Before the first version it is null, and the other fields describe the newest round.
    """

    finding: str
    coverage: float | None
    roster_size: int
    fault_budget: int
    quorum: int
    gap_reason: GapReason | None
    gap_detail: str | None
    gap_remedy: str | None = None
    limited_groups: list[LimitedGroupReport] = []


class NodeReport(Struct, frozen=True):
    """The fields from `latest_version` on are null if the node did not answer.

    `is_diverged`: the node holds commits that the cluster lacks, and waits for an operator.
    `branch_directory` has what the node wrote on a disk from before a change of the nodes.
    `is_disk_full`: only the reserve is free, so the node stores no upload.
    `fault` says why the node cannot store files, or has failed as the coordinator.
    """

    index: int
    endpoint: str
    state: Literal["ready", "not_ready", "unreachable"]
    detail: str
    latest_version: int | None = None
    pending_repair_count: int | None = None
    disk_free_bytes: int | None = None
    disk_total_bytes: int | None = None
    certificate_expires_at: datetime | None = None
    release: str | None = None
    is_diverged: bool | None = None
    branch_directory: str | None = None
    data_directory: str | None = None
    is_disk_full: bool | None = None
    disk_days_left: float | None = None
    has_slow_disk: bool | None = None
    started_at: datetime | None = None
    fault: str | None = None


class Fork(Struct, frozen=True):
    """The evidence of a lost history, which `reporter` presented.

    `manifest` is the newest one that the cluster signed and lacks. `lost_key` is the public key of
    a rotation that the cluster lacks. Without `is_confirmed`, a retired key signed `manifest`.
    `endpoints_version` is that of a signed list of endpoints, from a change of the nodes that the
    cluster lacks. With none of the three, an operator has declared the fork.
    """

    manifest: Manifest | None
    reporter: str
    detected_at: datetime
    lost_key: str | None = None
    is_confirmed: bool = True
    endpoints_version: int = 0

    @property
    def seen_version(self) -> int:
        return self.manifest.version if self.manifest else 0

    def describe_evidence(self) -> str:
        if self.manifest is None and self.lost_key is None and self.endpoints_version:
            return f"{self.reporter} saw a change of the nodes that the cluster lacks"
        if self.manifest is None and self.lost_key is None:
            return f"{self.reporter} declared that the data directories are old copies"
        if self.manifest is None:
            return f"{self.reporter} has keys of a rotation that the cluster lacks"
        return f"{self.reporter} saw a version {self.manifest.version} that the cluster lacks"


class HighWaterMarks(Struct, frozen=True):
    """The highest numbers and the zCDP loss that some history of the cluster had at `time`."""

    time: Annotated[datetime, Meta(tz=True)]
    round: int
    version: int
    cumulative_rho: float


class LostHistory(Struct, frozen=True):
    """The numbers that a lost history may have used, and the zCDP loss `rho` that it added.

    `diverged_after` and `common_rho` are the publication time and the cumulative loss of the last
    version that both histories have. `rho` was estimated with `assumed_settings`, if recorded.
    """

    first_version: int
    last_version: int
    last_round: int
    diverged_after: datetime | None
    common_rho: float
    rho: float
    assumed_settings: dict[str, float] = {}


class ForkReport(Struct, frozen=True):
    """`lost_history` and `marks` are what an acknowledgement at `marks.time` would record."""

    fork: Fork
    lost_history: LostHistory
    marks: HighWaterMarks


class ForkAssumptions(Request, frozen=True):
    """The versions replace estimates. The cluster directory has the two lists.

    Unless `last_common_version` is given, the rollback precedes `started_at`.
    """

    last_lost_version: Ordinal | None = None
    last_common_version: VersionOrZero | None = None
    recoveries: list[HighWaterMarks] = []
    privacy_events: list[PrivacyEvent] = []
    started_at: Annotated[datetime, Meta(tz=True)] | None = None


class RevokedTokens(Request, frozen=True):
    """Digests from the cluster directory's `revoked-tokens/`."""

    token_sha256s: Annotated[list[Sha256], Meta(max_length=MAX_SITES_PER_REQUEST)]


class ForkAcknowledgement(Request, frozen=True):
    """`seen_version` is that of the fork's manifest, or 0. See also ForkAssumptions.

    A fork with a lost key needs `generation`, from the round after those of the report whose
    `marks.time` is `assessed_at`.
    """

    seen_version: VersionOrZero
    last_lost_version: Ordinal | None = None
    last_common_version: VersionOrZero | None = None
    recoveries: list[HighWaterMarks] = []
    privacy_events: list[PrivacyEvent] = []
    started_at: Annotated[datetime, Meta(tz=True)] | None = None
    assessed_at: Annotated[datetime, Meta(tz=True)] | None = None
    generation: KeyGeneration | None = None


class ClusterStatus(Struct, frozen=True):
    """`round` is the newest round; `next_round_opens_at` is set until its window begins.

    `problems` has the most severe first. `sites_checksum` changes with the list of sites.
    `suspended_votes` has, by unpublished round, its voters that were suspended after it closed.
    """

    cluster_id: str
    server_time: datetime
    fault_tolerance: int
    nodes: list[NodeReport]
    round: RoundReport
    next_round_opens_at: datetime | None
    unpublished_rounds: list[int]
    latest_version: int | None
    latest_teacher: Manifest | None
    findings: list[FindingReport]
    fork: Fork | None = None
    pause: Pause | None = None
    alerts: list[TeacherAlert] = []
    pending_node_steps: list[str] = []
    problems: list[ClusterProblem] = []
    sites_checksum: int = 0
    suspended_votes: dict[int, list[str]] = {}
    unconfirmed_fork: Fork | None = None


class SiteCategories(Struct, frozen=True):
    """For each site enrolled in the latest published round, one category per finding."""

    round: int | None
    findings: list[str]
    sites: dict[str, list[str]]

"""The schema of etcd and of the archive. FORMAT_VERSION covers every record here."""

from datetime import datetime
from functools import cached_property
from typing import Any, Literal

import msgspec
from msgspec import Raw, Struct, field

from petrel.etcd.transaction import Table
from petrel.placement.membership import Membership
from petrel.protocol.admin_messages import Fork, KeyGeneration, LostHistory, Pause
from petrel.protocol.messages import Manifest, RoundState
from petrel.protocol.proxy_set_description import ProxySetDescription
from petrel.protocol.settings import Settings

FORMAT_VERSION = 4

UNRECORDED_MEMBERSHIP = Membership(0, ())
"""What a round of format 1 has until its migration."""

Role = Literal["site", "operator", "read-only"]


class Cluster(Struct, frozen=True):
    """`proxy_set` and `finding_count` are those of the first proxy set."""

    format_version: int
    cluster_id: str
    proxy_set: str
    finding_count: int


class MembershipChange(Struct, frozen=True):
    """`fault_tolerance` is the least of all memberships since the last complete one."""

    fault_tolerance: int


class BlobConfirmation(Struct, frozen=True):
    membership_version: int
    epoch: int


class ProxySet(Struct, frozen=True):
    """One of the cluster's proxy sets. It is never deleted.

    Only `blob_round` can change and, if a recovery renumbers the rounds, a future `first_round`.
    An image or a finding has the same *key* in every set. Keys count up in the order of addition,
    so those of set 0 are its rows and columns. `image_key_count` includes withdrawn images.
    """

    number: int
    id: str
    image_count: int
    findings: list[str]
    finding_keys: list[int]
    image_key_count: int
    first_round: int
    blob_round: int = 0
    image_ids_sha256: str | None = None
    """None for set 0 until a node or an operator has supplied the file."""
    image_keys_sha256: str | None = None
    withdraws_images: bool | None = None
    """Whether it lacks an image of the round before `first_round`. None before format 4."""

    @property
    def shape(self) -> tuple[int, int]:
        return self.image_count, len(self.findings)


class Principal(Struct, frozen=True):
    """The holder of a token. Revoking or rotating a token deletes its record."""

    role: Role
    name: str


class SiteArrayOrder(Struct, frozen=True):
    """A stored ArrayOrder, which the site has replaced `write_count` times in `write_round`."""

    proxy_set_number: int
    is_accepted: bool
    timestamp: int
    write_round: int = 0
    write_count: int = 0


class Site(Struct, frozen=True):
    """An enrolment. It is never deleted, so `index` identifies one site for ever.

    The site takes part in `first_round` to `last_round` inclusive. `roster` has the keys of the
    approved findings; None approves every finding.
    """

    index: int
    token_sha256: str
    roster: list[int] | None
    first_round: int
    last_round: int | None = None
    is_revoked: bool = False
    is_suspended: bool = False
    initial_order: SiteArrayOrder | None = None
    shift_count: int = 0
    """The shifts that both rounds include; `resolve_schedule` applies the later ones."""

    def is_enrolled_in(self, round_number: int) -> bool:
        has_left = self.last_round is not None and self.last_round < round_number
        return self.first_round <= round_number and not has_left


class ClusterKeyState(Struct, frozen=True):
    """What the next proof must sign. A change of settings appends `settings_suffix`."""

    challenge: str = ""
    settings_suffix: str = ""


ROUND_TRANSITIONS: dict[RoundState, tuple[RoundState, ...]] = {
    "open": ("closed", "abandoned"),
    "closed": ("published", "abandoned"),
    "published": (),
    "abandoned": (),
}


class Round(Struct, frozen=True):
    """The fields up to `algorithm_version`, and from `membership` on, are fixed when it opens.

    Only the period and the window of `settings` may change, before the window and any receipt,
    and `membership` while there is neither an attempt nor a receipt.
    """

    number: int
    opened_at: datetime
    settings: Settings
    code_table_version: int
    algorithm_version: int
    deadline: datetime
    scheduled_at: datetime | None = None
    """The start of the window. Format 1 has None: its rounds opened with their window."""
    state: RoundState = "open"
    closed_at: datetime | None = None
    teacher_version: int | None = None
    published_at: datetime | None = None
    parent_state_sha256: str | None = None
    is_scan_finished: bool = field(default=False, name="is_audit_finished")
    membership: Membership = UNRECORDED_MEMBERSHIP
    reference_labels_id: str | None = None
    proxy_set_number: int = 0
    credited_until: datetime | None = None
    """The end of the last outage that has moved `deadline`, with which it changes."""
    retry_credit_count: int = 0
    """The outages of the window that have moved `deadline` by more than their known duration."""

    @property
    def window_start(self) -> datetime:
        return self.scheduled_at or self.opened_at

    @property
    def is_open(self) -> bool:
        """Whether it accepts uploads, which it also does before its window."""
        return self.state == "open"

    @property
    def awaits_publication(self) -> bool:
        return self.state == "closed"

    @property
    def is_published(self) -> bool:
        return self.state == "published"

    @property
    def is_abandoned(self) -> bool:
        return self.state == "abandoned"

    @property
    def is_finished(self) -> bool:
        return not ROUND_TRANSITIONS[self.state]

    @property
    def awaits_scan(self) -> bool:
        return self.is_published and not self.is_scan_finished

    @property
    def needs_fragments(self) -> bool:
        return not self.is_finished or self.awaits_scan

    def has_window_begun(self, now: datetime) -> bool:
        return self.window_start <= max(now, self.opened_at)

    def change_state(self, state: RoundState, **changes: Any) -> "Round":
        """Return the round after a step of ROUND_TRANSITIONS; raise ValueError for any other."""
        if state not in ROUND_TRANSITIONS[self.state]:
            raise ValueError(f"round {self.number} cannot change from {self.state} to {state}")
        return msgspec.structs.replace(self, state=state, **changes)


class ReferenceLabelSet(Struct, frozen=True):
    """`id` is a keyed digest of the labels. The counts are by finding."""

    id: str
    image_count: int
    positive_counts: list[int]
    negative_counts: list[int]


class LabelOrigin(Struct, frozen=True):
    """The reference labels, and their proxy set, before the updates made in `round_number`."""

    round_number: int
    label_set_id: str | None
    proxy_set_number: int


class Screening(Struct, frozen=True):
    """At least `min_uploads` uploads pass screening, or a round with all receipts may close."""

    round_number: int
    min_uploads: int


class Closure(Struct, frozen=True):
    """What the close fixes besides the receipts.

    `roster_masks` maps each enrolled site's index to a hexadecimal bit mask of its findings.
    """

    roster_masks: dict[int, str]
    fault_budgets: list[int]
    sealed_exclusions: bytes | None
    suspended_indices: frozenset[int] = frozenset()

    def get_vote_mask(self, site_index: int) -> int:
        """Return the findings on which the site's votes are read."""
        return 0 if site_index in self.suspended_indices else int(self.roster_masks[site_index], 16)


class AwaitedRetries(Struct, frozen=True):
    """The sites whose attempts in `round_number` one gateway has recently failed or lost."""

    round_number: int
    site_names: list[str]


class Attempt(Struct, frozen=True):
    """A live attempt. One that is neither listed as live nor named by an upload is aborted."""

    id: str
    gateway_index: int
    holders: tuple[int, ...] = ()
    body_digest: str | None = None
    """A keyed digest of what the request declared; an attempt with an equal one may adopt."""


class SavedUpload(Struct, frozen=True):
    """A receipt, and where its data is. `holders` and `data_fragment_count` give the layout."""

    encrypted_receipt: bytes
    key_digest: str
    """The keyed digest of the site's name and the idempotency key."""
    saved_at: datetime
    site_index: int
    attempt_id: str
    holders: list[int]
    data_fragment_count: int
    vote_digest: str
    scored_set_number: int | None = None
    """The proxy set that the site scored. Formats 1 to 3 did not record it."""
    image_share: float = 1.0
    """The share of the round's images that this set has."""


class Version(Struct, frozen=True, dict=True):
    """A teacher version. Its smoothing state is kept until the record is archived or pruned."""

    manifest_json: Raw = field(name="manifest")
    """The bytes that were signed. Encoding `manifest` again could invalidate its signature."""
    state_sha256: str | None
    """None if format 1, which kept one state, has deleted it."""
    state_parent_version: int | None
    """The version whose state this one's was computed from."""
    state_kind: Literal["residuals", "state"] = "residuals"
    """A `state` blob has version 2 of the rule, and 16 bits per cell."""
    has_codes: bool = True
    """False for an archived version whose codes are computed from its neighbors' files."""

    @cached_property
    def manifest(self) -> Manifest:
        return msgspec.json.decode(self.manifest_json, type=Manifest)


class AuditRecord(Struct, frozen=True):
    time: datetime
    actor: str
    action: str
    details: dict[str, Any]


class ArchivePointer(Struct, frozen=True):
    """The blob of one ArchivePage, which ends with `last_round` and `last_version`."""

    last_round: int
    last_version: int
    sha256: str


class ArchivedRound(Struct, frozen=True):
    round: Round
    receipt_count: int
    receipts_sha256: str


class ArchivePage(Struct, frozen=True):
    format_version: int
    rounds: list[ArchivedRound]
    audit_records: list[AuditRecord]
    versions: list[Version] = []


class ReceiptArchive(Struct, frozen=True):
    format_version: int
    encrypted_receipts: dict[str, bytes]


class KeyRun(Struct, frozen=True):
    """The blob of one sorted run of key digests, which ends with `last_round`."""

    last_round: int
    entry_count: int
    sha256: str


CLUSTER = Table("cluster", Cluster)
PROXY_SETS = Table("proxy-sets", ProxySet)
"""By number. node.toml describes set 0 until its image IDs are stored."""
PROXY_SET_DESCRIPTION = Table("proxy-set-description", ProxySetDescription)
ARRAY_ORDERS = Table("array-orders", SiteArrayOrder)
"""By site name. It replaces the site's `initial_order`, which formats 1 to 3 lack."""
SETTINGS = Table("settings", Settings)
MEMBERSHIP = Table("membership", Membership)
"""The nodes of the next round, which also store the blobs that outlive rounds."""
MEMBERSHIP_CHANGE = Table("membership-change", MembershipChange)
"""Present until all data survives any minority of MEMBERSHIP."""
BLOB_CONFIRMATIONS = Table("blob-confirmations", BlobConfirmation)
"""By node index, during a change: the node had every blob in that storage epoch."""
TOKENS = Table("tokens", Principal)
"""By the token's SHA-256."""
SITES = Table("sites", Site)
"""By site name."""
KEYS = Table("keys", list[KeyGeneration])
"""Oldest first. Until it is recorded, the first generation of secrets.toml applies."""
STAGED_KEYS = Table("staged-keys", bool)
"""By public key: the generations that a secrets.toml may have although KEYS does not."""
CLUSTER_KEY_STATE = Table("cluster-key-state", ClusterKeyState)
REFERENCE_LABELS = Table("reference-labels", bytes)
"""By ID: an encrypted ReferenceLabelsChange, at least while ROUNDS or LABEL_ORIGIN names it."""
NEXT_REFERENCE_LABELS = Table("next-reference-labels", ReferenceLabelSet)
LABEL_ORIGIN = Table("label-origin", LabelOrigin)
"""What NEXT_REFERENCE_LABELS was converted from. It applies while its round is open."""
EPOCHS = Table("epochs", int)
"""By node index: its storage epoch."""
ROUNDS = Table("rounds", Round)
"""By round number, until the round is archived. The newest round is always present."""
ROUND_GAPS = Table("round-gaps", int)
"""By round number: how many numbers were skipped after it. Formats 1 to 3 did not record that."""
SCREENING = Table("screening", Screening)
"""Not a field of Round, where writing it would conflict with every upload's commit."""
CLOSURES = Table("closures", Closure)
"""By round number."""
ATTEMPTS = Table("attempts", list[Attempt])
"""Per round, by site name, oldest first."""
AWAITED_RETRIES = Table("awaited-retries", AwaitedRetries)
"""By gateway index."""
UPLOADS = Table("uploads", SavedUpload)
"""Per round, by site name."""
STATISTICS = Table("statistics", str)
"""By round number: the SHA-256 of the encrypted site statistics."""
EXCLUSIONS = Table("exclusions", bytes)
"""The encrypted exclusions that audits have found."""
VERSIONS = Table("versions", Version)
"""By version number: at least the last `storage.kept_state_count`. The archive has the others."""
LATEST_VERSION = Table("latest-version", int)
FIRST_KEPT_VERSION = Table("first-kept-version", int)
"""The files of earlier versions are pruned. It never decreases or passes the latest version."""
PAUSE = Table("pause", Pause)
FORK = Table("fork", Fork)
"""Evidence of a lost history. Nothing is published until an operator acknowledges it."""
UNCONFIRMED_FORK = Table("unconfirmed-fork", Fork)
"""Evidence that a retired key signed. Publication continues, past the numbers that it names."""
LOST_FILES = Table("lost-files", bool)
"""By blob name: the files that were damaged in the backup from which the cluster was restored."""
LOST_HISTORIES = Table("lost-histories", LostHistory)
"""By range of versions. They are never deleted."""
LAST_BACKUP = Table("last-backup", datetime)
"""The time of the newest backup that was completed."""
FIRST_START = Table("first-start", datetime)
"""When the cluster was created, or migrated from a format without LAST_BACKUP."""
AUDIT_LOG = Table("audit-log", AuditRecord)
"""By zero-padded revision, until archived."""
ARCHIVE = Table("archive", ArchivePointer)
"""By page index."""
KEY_INDEX = Table("key-index", list[KeyRun])
"""The runs that together hold the key digest of every archived upload, oldest first."""

"""JSON documents about a lost history and the recovery from it."""

from datetime import datetime
from typing import Annotated

from msgspec import Meta, Struct, field

from petrel.protocol.messages import Manifest
from petrel.protocol.operator.access import (
    KeyGeneration,
)
from petrel.protocol.operator.fields import (
    MAX_SITES_PER_REQUEST,
    Ordinal,
    Request,
    Sha256,
    VersionOrZero,
)
from petrel.protocol.operator.rounds import BlockerCause
from petrel.protocol.recovery.privacy_events import PrivacyEvent


class RecoveryConfirmation(Request, frozen=True):
    """`overrides` are the causes to accept. `publish_suspended` adds `suspended-votes`."""

    publish_suspended: bool = False
    overrides: tuple[BlockerCause, ...] = ()


class LostReceipt(Struct, frozen=True):
    """The fields of a receipt that may be stored without encryption."""

    round: int
    saved_at: datetime
    history_id: str


class Fork(Struct, frozen=True):
    """The evidence of a lost history, which `reporter` presented.

    `manifest`, or else `receipt`, is the newest document that the cluster signed and lacks. Without
    `is_confirmed`, a retired key signed it. `lost_key` is the public key of a lost rotation, and
    `endpoints_version` is that of a lost change of the nodes. `lost_task` is a task that only
    the witness has. With none of the five, an operator has declared the fork.
    """

    manifest: Manifest | None
    reporter: str
    detected_at: datetime
    lost_key: str | None = None
    is_confirmed: bool = True
    endpoints_version: int = 0
    receipt: LostReceipt | None = None
    estimated_rho: float | None = None
    """The privacy loss of the lost history. Formats 1 to 4 did not record it."""
    lost_task: str | None = None

    @property
    def seen_version(self) -> int:
        return self.manifest.version if self.manifest else 0

    @property
    def seen_round(self) -> int:
        return document.round if (document := self.manifest or self.receipt) else 0

    def get_rho(self) -> float:
        return self.estimated_rho or 0.0

    def describe_evidence(self) -> str:
        if self.manifest is not None:
            return f"{self.reporter} saw a version {self.manifest.version} that the cluster lacks"
        if self.lost_task is not None:
            return f"{self.reporter} has a record of the lost task {self.lost_task!r}"
        if self.lost_key is not None:
            return f"{self.reporter} has keys of a rotation that the cluster lacks"
        if self.endpoints_version:
            return f"{self.reporter} saw a change of the nodes that the cluster lacks"
        if self.receipt is not None:
            return (
                f"{self.reporter} has a receipt of round {self.seen_round} that the cluster lacks"
            )
        return f"{self.reporter} declared that the data directories are old copies"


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

    @property
    def record_name(self) -> str:
        return f"{self.first_version}-{self.last_version}"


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
    recoveries: list[HighWaterMarks] = field(default_factory=list)
    privacy_events: list[PrivacyEvent] = field(default_factory=list)
    started_at: Annotated[datetime, Meta(tz=True)] | None = None


class RevokedTokens(Request, frozen=True):
    """Digests from the cluster directory's `revoked-tokens/`."""

    token_sha256s: Annotated[list[Sha256], Meta(max_length=MAX_SITES_PER_REQUEST)]


class ForkAcknowledgement(Request, frozen=True):
    """`seen_version` is that of the fork's manifest, or 0. See also ForkAssumptions.

    A fork with a lost key needs `generation`, from the round after those of the report whose
    `marks.time` is `assessed_at`. `lost_tasks` has the cluster directory's events of each task that
    the cluster lacks.
    """

    seen_version: VersionOrZero
    last_lost_version: Ordinal | None = None
    last_common_version: VersionOrZero | None = None
    recoveries: list[HighWaterMarks] = field(default_factory=list)
    privacy_events: list[PrivacyEvent] = field(default_factory=list)
    started_at: Annotated[datetime, Meta(tz=True)] | None = None
    assessed_at: Annotated[datetime, Meta(tz=True)] | None = None
    generation: KeyGeneration | None = None
    lost_tasks: dict[str, list[PrivacyEvent]] = field(default_factory=dict)

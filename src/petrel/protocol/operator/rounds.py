"""JSON documents about rounds and pauses."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.messages import RoundState
from petrel.protocol.operator.fields import (
    Reason,
    Request,
)


class PauseRequest(Request, frozen=True):
    reason: Reason = ""


class Pause(Struct, frozen=True):
    """No round closes or is published. `needs_confirmation`: a recovery has undone changes."""

    actor: str
    paused_at: datetime
    reason: str
    needs_confirmation: bool = False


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
    """From `enrolled_count` on, an archived round has only `missing_sites` and `inputs`.

    `enrolled_count` omits the sites that were revoked without an upload.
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


BlockerCause = Literal[
    "suspended-votes",
    "invalidated-tokens",
    "earlier-rosters",
    "withdrawn-images",
    "earlier-settings",
    "earlier-reference-labels",
    "retracted-uploads",
    "lost-retraction",
    "unconfirmed-retraction",
]


class ResumeBlocker(Struct, frozen=True):
    """What a resumption would publish against an operator's earlier decision.

    `command` removes it. Otherwise only an override of its own `cause` lets the pause end.
    """

    cause: BlockerCause
    detail: str
    command: str

    def format_override(self) -> str:
        is_suspension = self.cause == "suspended-votes"
        return "--publish-suspended" if is_suspension else f"--override {self.cause}"

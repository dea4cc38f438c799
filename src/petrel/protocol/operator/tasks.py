"""JSON documents about tasks."""

from datetime import datetime
from typing import Annotated, Any

from msgspec import Meta, Struct, field

from petrel.protocol.label_types import MULTILABEL, LabelType
from petrel.protocol.operator.access import KeyGeneration
from petrel.protocol.operator.fields import Names, Request
from petrel.protocol.operator.sites import Roster
from petrel.protocol.proxy_set import MAX_FINDING_COUNT, MAX_IMAGE_COUNT
from petrel.protocol.signing_keys import SigningKey


class FirstProxySet(Request, frozen=True):
    id: Annotated[str, Meta(min_length=1, max_length=100)]
    image_count: Annotated[int, Meta(ge=1, le=MAX_IMAGE_COUNT)]
    findings: Annotated[list[str], Meta(min_length=1, max_length=MAX_FINDING_COUNT)]


class NewTask(Request, frozen=True):
    """`settings` overrides the defaults, by dotted name.

    After a rotation of the keys, `generation` is the newest one, endorsed for the task's round 1.
    """

    name: str
    proxy_set: FirstProxySet
    settings: dict[str, Any] = field(default_factory=dict)
    generation: KeyGeneration | None = None
    label_type: LabelType = MULTILABEL


class TaskSelection(Request, frozen=True):
    """`last_version` is that of an earlier closure, which a rollback has undone."""

    name: str
    last_version: Annotated[int, Meta(ge=0, le=2**53)] | None = None


class TaskEnrolment(Request, frozen=True):
    """Sites of other tasks. Null `findings` approves every finding."""

    names: Names
    findings: Roster | None = None


class TaskDetails(Struct, frozen=True):
    """`round` is the open one, and `site_count` counts the sites that it expects.

    `needs_recovery`: a fork or a restore awaits an operator. `cumulative_rho` is the privacy loss.
    No round of a closed task has a version above `last_version`.
    """

    name: str
    closed_at: datetime | None
    is_paused: bool
    needs_recovery: bool
    has_newest_keys: bool
    round: int
    site_count: int
    upload_count: int
    latest_version: int | None
    cumulative_rho: float
    successor_keys: list[SigningKey]
    has_fork: bool = False
    last_version: int = 0

    def describe_state(self) -> str:
        if self.needs_recovery:
            return "recovering"
        return "closed" if self.closed_at else "paused" if self.is_paused else "open"

"""JSON documents about the sites' enrolments."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from petrel.protocol.operator.fields import (
    MAX_SITES_PER_ENROLMENT,
    Name,
    Names,
    Ordinal,
    Request,
    Sha256,
)
from petrel.protocol.proxy_set import MAX_FINDING_COUNT

Roster = Annotated[list[str], Meta(max_length=MAX_FINDING_COUNT)]
Rosters = dict[str, list[str] | None]
"""By site name; None approves every finding."""
SiteState = Literal["active", "suspended", "download-only", "scheduled", "departed", "revoked"]


class NewSite(Request, frozen=True, omit_defaults=True):
    """The caller generates the token. Null `findings` approves every finding.

    A download-only site never votes, so it cannot have findings.
    """

    name: Name
    token_sha256: Sha256
    findings: Roster | None = None
    is_download_only: bool = False


class SiteEnrolment(Request, frozen=True):
    """Null `first_round` selects the open round."""

    sites: Annotated[list[NewSite], Meta(min_length=1, max_length=MAX_SITES_PER_ENROLMENT)]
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


class SiteCategories(Struct, frozen=True):
    """For each site enrolled in the latest published round, one category per finding."""

    round: int | None
    findings: list[str]
    sites: dict[str, list[str]]

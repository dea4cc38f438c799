"""What a site learns about its own uploads."""

from typing import Literal

from msgspec import Struct

from petrel.protocol.messages import Receipt

MAX_REPORTED_ROUND_COUNT = 48

ProblemKind = Literal["shuffled", "swapped", "inverted", "constant", "uncorrelated", "sparse"]


class UploadProblem(Struct, frozen=True):
    """The site's checked uploads from `since_round` to `last_round` all had this problem."""

    kind: ProblemKind
    findings: list[str]
    since_round: int
    last_round: int
    cause: str
    remedy: str


class SiteReport(Struct, frozen=True):
    """`receipts` are those of `first_round` to `last_round`, oldest first."""

    site: str
    first_round: int
    last_round: int
    receipts: list[Receipt]
    problems: list[UploadProblem]

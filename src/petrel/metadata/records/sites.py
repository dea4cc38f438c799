"""The records of the sites' enrolments."""

from msgspec import Struct

from petrel.etcd.transaction import Table


class Site(Struct, frozen=True, gc=False):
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
    is_download_only: bool = False

    def is_enrolled_in(self, round_number: int) -> bool:
        """Whether the site can vote. Every roster, budget and quorum is derived from this."""
        return not self.is_download_only and self.is_scheduled_in(round_number)

    def is_scheduled_in(self, round_number: int) -> bool:
        return self.first_round <= round_number and not self.has_left(round_number)

    def has_left(self, round_number: int) -> bool:
        return self.last_round is not None and self.last_round < round_number


SCORED_SETS = Table("scored-sets", int, "task")
"""By site name, the number of the set that it last scored or was enrolled with; by default 0."""
SITE_COUNT = Table("site-count", int, "task")
"""Each enrolment writes it, so that concurrent ones conflict. Formats 1 to 4 lack it."""
SITES = Table("sites", Site, "task")
"""By site name."""

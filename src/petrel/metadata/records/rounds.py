"""The records of a round, from its opening until it is archived."""

from datetime import datetime
from typing import Any

import msgspec
from msgspec import Struct, field

from petrel.etcd.transaction import Table
from petrel.placement.membership import Membership
from petrel.protocol.messages import RoundState
from petrel.protocol.operator.rounds import Pause
from petrel.protocol.parts import Part, get_part_count
from petrel.protocol.settings import Settings

UNRECORDED_MEMBERSHIP = Membership(0, ())
"""What a round of format 1 has until its migration."""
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
    last_outage_end: datetime | None = field(default=None, name="credited_until")
    """The end of the last outage that has moved `deadline`, with which it changes."""
    retry_extension_count: int = field(default=0, name="retry_credit_count")
    """The outages of the window that have moved `deadline` by more than their known duration."""
    is_scan_skipped: bool = False
    part_index: int = 0

    @property
    def part(self) -> Part:
        return Part(self.part_index, get_part_count(self.settings.round.image_fraction))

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

    def skip_scan(self) -> "Round":
        return msgspec.structs.replace(self, is_scan_finished=True, is_scan_skipped=True)

    def change_state(self, state: RoundState, **changes: Any) -> "Round":
        """Return the round after a step of ROUND_TRANSITIONS; raise ValueError for any other."""
        if state not in ROUND_TRANSITIONS[self.state]:
            raise ValueError(f"round {self.number} cannot change from {self.state} to {state}")
        return msgspec.structs.replace(self, state=state, **changes)


class Screening(Struct, frozen=True):
    """The uploads permit a close if `round.min_uploads` is at most `min_uploads`."""

    round_number: int
    min_uploads: int
    may_lose_labels: bool = False
    """Whether they do so even if the version loses all trusted labels."""


class Closure(Struct, frozen=True):
    """What the close fixes besides the receipts.

    `roster_masks` maps each enrolled site's index to a hexadecimal bit mask of its findings.
    The publication replaces `sealed_group_limits` if an earlier round's scan ended after the close.
    """

    roster_masks: dict[int, str]
    fault_budgets: list[int]
    sealed_group_limits: bytes | None = field(name="sealed_exclusions")
    suspended_indices: frozenset[int] = frozenset()

    def get_vote_mask(self, site_index: int) -> int:
        """Return the findings on which the site's votes are read."""
        return 0 if site_index in self.suspended_indices else int(self.roster_masks[site_index], 16)


ROUNDS = Table("rounds", Round, "task")
"""By round number, until the round is archived. The newest round is always present."""
ROUND_GAPS = Table("round-gaps", int, "task")
"""By round number: how many numbers were skipped after it. Formats 1 to 3 did not record that."""
SCREENING = Table("screening", Screening, "task")
"""Not a field of Round, where writing it would conflict with every upload's commit."""
CLOSURES = Table("closures", Closure, "task")
"""By round number."""
STATISTICS = Table("statistics", str, "task")
"""By round number: the SHA-256 of the encrypted site statistics."""
GROUP_LIMITS = Table("exclusions", bytes, "task")
"""The encrypted groups that collusion scans have found."""
PAUSE = Table("pause", Pause, "task")

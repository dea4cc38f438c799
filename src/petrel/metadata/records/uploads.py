"""The records of upload attempts and receipts."""

from datetime import datetime

from msgspec import Struct

from petrel.etcd.transaction import Table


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
    """A keyed digest of what the request declared; prefix recovery needs an equal one."""


class SavedUpload(Struct, frozen=True, gc=False):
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
    stored_row_count: int | None = None
    """That of the layout."""


ATTEMPTS = Table("attempts", list[Attempt], "task")
"""Per round, by site name, oldest first."""
AWAITED_RETRIES = Table("awaited-retries", AwaitedRetries, "task")
"""By gateway index."""
UPLOADS = Table("uploads", SavedUpload, "task")
"""Per round, by site name."""

"""The records of teacher versions."""

from functools import cached_property
from typing import Literal

import msgspec
from msgspec import Raw, Struct, field

from petrel.etcd.transaction import Table
from petrel.protocol.messages import Manifest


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


VERSIONS = Table("versions", Version, "task")
"""By version number: at least the last `storage.kept_state_count`. The archive has the others."""
LATEST_VERSION = Table("latest-version", int, "task")
FIRST_KEPT_VERSION = Table("first-kept-version", int, "task")
"""The files of earlier versions are pruned. It never decreases or passes the latest version."""

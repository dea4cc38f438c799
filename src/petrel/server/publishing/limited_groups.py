"""The groups that the collusion scan has limited. They name sites, so etcd holds them encrypted."""

from collections import defaultdict
from itertools import accumulate
from typing import Final, Literal, NamedTuple

import msgspec
import numpy as np

from petrel.storage.encryption import Keyring

PURPOSE = "exclusions"
FORMAT_VERSION: Final = 4
# A closure has this value in base64 and 1.5 MB of rosters at most; etcd accepts 3 MiB. It holds
# 300 groups out of 20,000 sites.
MAX_ENCODED_BYTES = 768 * 2**10


class LimitedGroup(NamedTuple):
    """The sites' joint residual sum on the finding is limited up to and including `last_round`."""

    last_round: int
    """An ordinal of `metadata.round_ordinals`, so that skipped numbers shorten no limit."""
    finding_key: int
    site_mask: bytes
    """One bit per site index, most significant first."""
    image_count: int | None = None
    """About how many images the sites moved together on. Formats 1 to 3 did not store it."""

    @property
    def site_indices(self) -> list[int]:
        return np.flatnonzero(np.unpackbits(np.frombuffer(self.site_mask, np.uint8))).tolist()


class _StoredGroups(msgspec.Struct):
    format_version: Literal[2, 3, 4]
    results: list[LimitedGroup]


_DECODER = msgspec.msgpack.Decoder(list[tuple[int, int, int]] | _StoredGroups)
"""Format 1 is a bare list of (site index, finding key, last round)."""


def build_site_mask(site_indices: list[int]) -> bytes:
    return np.packbits(np.bincount(site_indices)).tobytes()


def seal_groups(keyring: Keyring, groups: list[LimitedGroup]) -> bytes:
    """Beyond MAX_ENCODED_BYTES, leave out the groups that would expire first."""
    ordered = sorted(groups, key=lambda group: group.last_round, reverse=True)
    sizes = accumulate(len(msgspec.msgpack.encode(group)) for group in ordered)
    kept = ordered[: sum(size <= MAX_ENCODED_BYTES for size in sizes)]
    return keyring.seal(PURPOSE, msgspec.msgpack.encode(_StoredGroups(FORMAT_VERSION, kept)))


def unseal_groups(keyring: Keyring, sealed: bytes | None, ordinal: int) -> list[LimitedGroup]:
    """Return the groups, of any stored format, that have not expired before round `ordinal`."""
    stored = [] if sealed is None else _DECODER.decode(keyring.unseal(PURPOSE, sealed))
    if isinstance(stored, list):
        members = defaultdict(list)
        for site_index, finding_key, last_round in stored:
            members[last_round, finding_key].append(site_index)
        groups = [LimitedGroup(*key, build_site_mask(sites)) for key, sites in members.items()]
    else:
        groups = stored.results
    return sorted((g for g in groups if g.last_round >= ordinal), key=lambda g: g[:3])


def add_groups(
    keyring: Keyring, sealed: bytes | None, ordinal: int, found: list[LimitedGroup]
) -> bytes | None:
    """Return `sealed` after the scan of round `ordinal`, or None if it needs no change.

    The groups of earlier formats end here. Many of them were honest sites whose rounding errors
    coincided, and the next scan finds a group that still attacks.
    """
    previous = unseal_groups(keyring, sealed, ordinal + 1)
    groups = [group for group in previous if group.image_count is not None] + found
    return None if groups == previous else seal_groups(keyring, groups)

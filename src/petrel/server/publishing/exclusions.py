"""The collusion scan's exclusions. They are per-site statistics, so etcd holds them encrypted."""

from collections import defaultdict
from typing import Final, Literal, NamedTuple

import msgspec
import numpy as np

from petrel.storage.encryption import Keyring

PURPOSE = "exclusions"
FORMAT_VERSION: Final = 3
# A closure has this value in base64 and 740 kB of rosters at most; etcd accepts 1.5 MiB. It holds
# 300 groups out of 10,000 sites.
MAX_ENCODED_BYTES = 384 * 2**10


class Exclusion(NamedTuple):
    """The site is excluded on the finding up to and including `last_round`."""

    site_index: int
    finding_key: int
    last_round: int


class _Group(NamedTuple):
    last_round: int
    finding_key: int
    site_mask: bytes
    """One bit per site index, most significant first."""


class _Groups(msgspec.Struct):
    """Version 1 was a bare list of `Exclusion`. Versions 2 and 3 differ only in their source."""

    format_version: Literal[2, 3]
    results: list[_Group]


def seal_exclusions(keyring: Keyring, exclusions: list[Exclusion]) -> bytes:
    """Beyond MAX_ENCODED_BYTES, leave out the exclusions that would expire first."""
    groups = defaultdict(list)
    for exclusion in exclusions:
        groups[exclusion.last_round, exclusion.finding_key].append(exclusion.site_index)
    results, size = [], 0
    for key, site_indices in sorted(groups.items(), reverse=True):
        result = _Group(*key, np.packbits(np.bincount(site_indices)).tobytes())
        size += len(msgspec.msgpack.encode(result))
        if size > MAX_ENCODED_BYTES:
            break
        results.append(result)
    return keyring.seal(PURPOSE, msgspec.msgpack.encode(_Groups(FORMAT_VERSION, results[::-1])))


def unseal_exclusions(keyring: Keyring, sealed: bytes | None, round_number: int) -> list[Exclusion]:
    """Return the exclusions that have not expired before `round_number`."""
    if sealed is None:
        return []
    stored = _unseal(keyring, sealed)
    if isinstance(stored, list):
        return [exclusion for exclusion in stored if exclusion.last_round >= round_number]
    return [
        Exclusion(site_index, finding_key, last_round)
        for last_round, finding_key, site_mask in stored.results
        if last_round >= round_number
        for site_index in np.flatnonzero(np.unpackbits(np.frombuffer(site_mask, np.uint8))).tolist()
    ]


def add_exclusions(
    keyring: Keyring, sealed: bytes | None, round_number: int, found: list[Exclusion]
) -> bytes | None:
    """Return `sealed` after the scan of `round_number`, or None if it needs no change.

    Exclusions in earlier formats end here. The search that found them also named honest sites, and
    the next scan finds a group that still attacks.
    """
    stored = _Groups(FORMAT_VERSION, []) if sealed is None else _unseal(keyring, sealed)
    if isinstance(stored, list) or stored.format_version != FORMAT_VERSION:
        return seal_exclusions(keyring, found)
    if not found:
        return None
    current = unseal_exclusions(keyring, sealed, round_number + 1) + found
    newest = {(entry.site_index, entry.finding_key): entry for entry in current}
    return seal_exclusions(keyring, list(newest.values()))


def _unseal(keyring: Keyring, sealed: bytes) -> list[Exclusion] | _Groups:
    decoder = msgspec.msgpack.Decoder(list[Exclusion] | _Groups)
    stored: list[Exclusion] | _Groups = decoder.decode(keyring.unseal(PURPOSE, sealed))
    return stored

"""The exclusions that audits find. They are per-site statistics, so etcd holds them encrypted."""

from collections import defaultdict
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from petrel.storage.encryption import Keyring

PURPOSE = "exclusions"
# A closure has this value in base64 and 740 kB of rosters at most; etcd accepts 1.5 MiB. It holds
# the results of 300 audits of 10,000 sites.
MAX_ENCODED_BYTES = 384 * 2**10


class Exclusion(NamedTuple):
    """The site's votes on the finding are ignored up to and including `last_round`."""

    site_index: int
    finding_index: int
    last_round: int


class _AuditResult(NamedTuple):
    last_round: int
    finding_index: int
    site_mask: bytes
    """One bit per site index, most significant first."""


class _AuditResults(msgspec.Struct):
    """Version 1 was a bare list of `Exclusion`."""

    format_version: Literal[2]
    results: list[_AuditResult]


def seal_exclusions(keyring: Keyring, exclusions: list[Exclusion]) -> bytes:
    """Beyond MAX_ENCODED_BYTES, leave out the exclusions that would expire first."""
    groups = defaultdict(list)
    for exclusion in exclusions:
        groups[exclusion.last_round, exclusion.finding_index].append(exclusion.site_index)
    results, size = [], 0
    for key, site_indices in sorted(groups.items(), reverse=True):
        result = _AuditResult(*key, np.packbits(np.bincount(site_indices)).tobytes())
        size += len(msgspec.msgpack.encode(result))
        if size > MAX_ENCODED_BYTES:
            break
        results.append(result)
    return keyring.seal(PURPOSE, msgspec.msgpack.encode(_AuditResults(2, results[::-1])))


def unseal_exclusions(keyring: Keyring, sealed: bytes | None, round_number: int) -> list[Exclusion]:
    """Return the exclusions that have not expired before `round_number`."""
    if sealed is None:
        return []
    decoder = msgspec.msgpack.Decoder(list[Exclusion] | _AuditResults)
    stored = decoder.decode(keyring.unseal(PURPOSE, sealed))
    if isinstance(stored, list):
        return [exclusion for exclusion in stored if exclusion.last_round >= round_number]
    return [
        Exclusion(site_index, finding_index, last_round)
        for last_round, finding_index, site_mask in stored.results
        if last_round >= round_number
        for site_index in np.flatnonzero(np.unpackbits(np.frombuffer(site_mask, np.uint8))).tolist()
    ]

"""The exclusions that audits find. They are per-site statistics, so etcd holds them encrypted."""

from typing import NamedTuple

import msgspec

from petrel.storage.encryption import Keyring

PURPOSE = "exclusions"


class Exclusion(NamedTuple):
    """The site's votes on the finding are ignored up to and including `last_round`."""

    site_index: int
    finding_index: int
    last_round: int


def seal_exclusions(keyring: Keyring, exclusions: list[Exclusion]) -> bytes:
    return keyring.seal(PURPOSE, msgspec.msgpack.encode(exclusions))


def unseal_exclusions(keyring: Keyring, sealed: bytes | None, round_number: int) -> list[Exclusion]:
    """Return the exclusions that have not expired before `round_number`."""
    if sealed is None:
        return []
    exclusions = msgspec.msgpack.decode(keyring.unseal(PURPOSE, sealed), type=list[Exclusion])
    return [exclusion for exclusion in exclusions if exclusion.last_round >= round_number]

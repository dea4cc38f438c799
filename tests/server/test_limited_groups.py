"""The stored form of the groups that the collusion scan has limited."""

import msgspec
import pytest

from petrel.metadata.access.enrolment import MAX_SITE_COUNT
from petrel.metadata.records import Closure
from petrel.protocol.proxy_set import MAX_FINDING_COUNT
from petrel.server.publishing.limited_groups import (
    MAX_ENCODED_BYTES,
    LimitedGroup,
    add_groups,
    build_site_mask,
    seal_groups,
    unseal_groups,
)
from petrel.storage.encryption import Keyring

KEYRING = Keyring("cluster", lambda: {1: bytes(32)})
MAX_ETCD_REQUEST_BYTES = 3 * 2**20
VERSION_1_ENTRIES = [(0, 3, 10), (9, 3, 10), (9, 0, 11), (7, 255, 12)]
VERSION_2_GROUPS = [(10, 3, b"\x80\x40"), (11, 0, b"\x00\x40"), (12, 255, b"\x01")]
GROUPS = [LimitedGroup(*group, 60) for group in VERSION_2_GROUPS]
RELEASED_FORMATS = [
    KEYRING.seal("exclusions", msgspec.msgpack.encode(stored))
    for stored in (
        VERSION_1_ENTRIES,
        {"format_version": 2, "results": VERSION_2_GROUPS},
        {"format_version": 3, "results": VERSION_2_GROUPS},
    )
]


def list_entries(sealed, round_number):
    groups = unseal_groups(KEYRING, sealed, round_number)
    return [(index, g.finding_key, g.last_round) for g in groups for index in g.site_indices]


@pytest.mark.parametrize(
    "sealed", [*RELEASED_FORMATS, seal_groups(KEYRING, GROUPS)], ids=range(1, 5)
)
def test_groups_of_every_format_apply_until_their_last_round(sealed):
    assert list_entries(sealed, 10) == VERSION_1_ENTRIES
    assert list_entries(sealed, 11) == VERSION_1_ENTRIES[2:]


@pytest.mark.parametrize("sealed", RELEASED_FORMATS, ids=range(1, 4))
@pytest.mark.parametrize("found", [[], [LimitedGroup(30, 1, b"\x08", 20)]])
def test_first_scan_replaces_the_groups_of_earlier_releases(sealed, found):
    assert unseal_groups(KEYRING, add_groups(KEYRING, sealed, 6, found), 7) == found


def test_scan_keeps_the_groups_of_earlier_scans_until_they_expire():
    sealed, found = seal_groups(KEYRING, GROUPS), [LimitedGroup(34, 0, b"\x02", 20)]
    assert add_groups(KEYRING, sealed, 10, []) is None
    assert unseal_groups(KEYRING, add_groups(KEYRING, sealed, 10, found), 0) == GROUPS[1:] + found


def test_largest_closure_fits_one_etcd_request_and_keeps_the_newest_groups():
    site_mask = build_site_mask(list(range(MAX_SITE_COUNT - 1, 0, -20)))
    groups = [
        LimitedGroup(last_round, last_round % MAX_FINDING_COUNT, site_mask, 10**6)
        for last_round in range(10**6, 10**6 + 400)
    ]
    sealed = seal_groups(KEYRING, groups)
    assert set(groups[-300:]) <= set(unseal_groups(KEYRING, sealed, 0)) < set(groups)
    assert len(sealed) < MAX_ENCODED_BYTES + 100
    masks = dict.fromkeys(range(MAX_SITE_COUNT), f"{2**MAX_FINDING_COUNT - 1:x}")
    closure = Closure(masks, [MAX_SITE_COUNT] * MAX_FINDING_COUNT, sealed)
    assert len(msgspec.json.encode(closure)) < 0.9 * MAX_ETCD_REQUEST_BYTES

"""The coordinator's collusion scan, and the stored form of exclusions."""

import asyncio
from collections import Counter

import msgspec
import numpy as np
import pytest

from petrel.aggregation.collusion_scan import Selection
from petrel.metadata.enrolment import MAX_SITE_COUNT
from petrel.metadata.records import Closure
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import UnavailableError
from petrel.protocol.proxy_set import MAX_FINDING_COUNT
from petrel.server.methods import ScanRequest
from petrel.server.publishing import exclusions
from petrel.server.publishing.closed_round import get_statistics_purpose
from petrel.server.publishing.exclusions import (
    Exclusion,
    add_exclusions,
    seal_exclusions,
    unseal_exclusions,
)
from petrel.server.publishing.scan_coordinator import collect_selections
from petrel.storage.encryption import Keyring

KEYRING = Keyring("cluster", lambda: {1: bytes(32)})
MAX_ETCD_REQUEST_BYTES = 1.5 * 2**20


class SelectingPeers:
    """Node 1 dies before its selection is read. Node 2 finishes just before its replacement."""

    node_count = 27

    def __init__(self):
        self.transfer_count = self.max_transfer_count = 0
        self.run_counts = Counter()
        self._is_taken_over = asyncio.Event()

    def list_operational_nodes(self):
        return list(range(self.node_count))

    async def call(self, node_index, method, task):
        self.run_counts[task.owner_index] += 1
        if node_index == 2:
            await self._is_taken_over.wait()
        elif task.owner_index == 2:
            self._is_taken_over.set()
            await asyncio.sleep(0)

    async def exchange(self, node_index, method, task):
        if node_index == 1:
            raise UnavailableError("node 1 is unreachable")
        self.transfer_count += 1
        self.max_transfer_count = max(self.max_transfer_count, self.transfer_count)
        await asyncio.sleep(0)
        self.transfer_count -= 1
        scores, votes = (
            np.full((4, 1), task.owner_index),
            np.full((1, 3), task.owner_index, np.uint8),
        )
        selections = [Selection(image_count, scores, votes) for image_count in (1, 2)]
        parts = [KEYRING.seal(get_statistics_purpose(5), part.to_bytes()) for part in selections]
        return list(map(len, parts)), memoryview(b"".join(parts))


async def test_each_selection_is_merged_once_and_transferred_alone():
    peers = SelectingPeers()
    first, second = await collect_selections(
        peers, KEYRING, ScanRequest(5, 0), Placement(create_first_membership(27)), 27
    )
    assert sorted(first.votes[:, 0]) == sorted(second.votes[:, 0]) == list(range(27))
    assert (first.image_count, second.image_count) == (27, 54)
    assert peers.max_transfer_count == 1
    assert min(peers.run_counts[1], peers.run_counts[2]) >= 2


ENTRIES = [Exclusion(0, 3, 10), Exclusion(9, 3, 10), Exclusion(9, 0, 11), Exclusion(7, 255, 12)]
VERSION_2_GROUPS = [(10, 3, b"\x80\x40"), (11, 0, b"\x00\x40"), (12, 255, b"\x01")]
RELEASED_FORMATS = [
    KEYRING.seal("exclusions", msgspec.msgpack.encode(stored))
    for stored in (ENTRIES, {"format_version": 2, "results": VERSION_2_GROUPS})
]


@pytest.mark.parametrize("sealed", RELEASED_FORMATS, ids=["version_1", "version_2"])
@pytest.mark.parametrize("found", [[], [Exclusion(4, 1, 30)]])
def test_first_scan_replaces_the_exclusions_of_earlier_releases(sealed, found):
    assert unseal_exclusions(KEYRING, add_exclusions(KEYRING, sealed, 6, found), 7) == found


def test_scan_keeps_the_exclusions_of_earlier_scans_until_they_expire():
    sealed, found = seal_exclusions(KEYRING, ENTRIES), [Exclusion(9, 0, 34)]
    assert add_exclusions(KEYRING, sealed, 10, []) is None
    updated = add_exclusions(KEYRING, sealed, 10, found)
    assert unseal_exclusions(KEYRING, updated, 0) == ENTRIES[3:] + found


@pytest.mark.parametrize(
    "sealed",
    [*RELEASED_FORMATS, seal_exclusions(KEYRING, ENTRIES)],
    ids=["version_1", "version_2", "version_3"],
)
def test_exclusions_apply_until_their_last_round(sealed):
    assert unseal_exclusions(KEYRING, sealed, 10) == ENTRIES
    assert unseal_exclusions(KEYRING, sealed, 11) == ENTRIES[2:]


def test_largest_closure_fits_one_etcd_request_and_keeps_the_newest_exclusions():
    entries = [
        Exclusion(site_index, last_round % MAX_FINDING_COUNT, last_round)
        for last_round in range(10**6, 10**6 + 400)
        for site_index in range(MAX_SITE_COUNT - 1, 0, -20)
    ]
    sealed = seal_exclusions(KEYRING, entries)
    kept = unseal_exclusions(KEYRING, sealed, 0)
    assert set(entries[-300 * 500 :]) <= set(kept) < set(entries)
    assert len(sealed) < exclusions.MAX_ENCODED_BYTES + 100
    masks = dict.fromkeys(range(MAX_SITE_COUNT), f"{2**MAX_FINDING_COUNT - 1:x}")
    closure = Closure(masks, [MAX_SITE_COUNT] * MAX_FINDING_COUNT, sealed)
    assert len(msgspec.json.encode(closure)) < 0.9 * MAX_ETCD_REQUEST_BYTES

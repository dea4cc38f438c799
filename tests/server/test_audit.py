"""The coordinator's collection of audit summaries, and the stored form of exclusions."""

import asyncio
from collections import Counter

import msgspec
import pytest

from petrel import aggregation
from petrel.metadata.enrolment import MAX_SITE_COUNT
from petrel.metadata.records import Closure
from petrel.protocol.errors import UnavailableError
from petrel.protocol.proxy_set import MAX_FINDING_COUNT
from petrel.server.publishing import exclusions
from petrel.server.publishing.auditor import collect_summaries
from petrel.server.publishing.closed_round import get_sealing_purpose
from petrel.server.publishing.exclusions import Exclusion, seal_exclusions, unseal_exclusions
from petrel.storage.encryption import Keyring

KEYRING = Keyring("cluster", bytes(32))
MAX_ETCD_REQUEST_BYTES = 1.5 * 2**20


class SummarizingPeers:
    """Node 1 dies before its summary is read. Node 2 finishes just before its replacement does."""

    node_count = 27

    def __init__(self):
        self.transfer_count = self.max_transfer_count = 0
        self.run_counts = Counter()
        self._is_taken_over = asyncio.Event()

    def list_operational_nodes(self):
        return list(range(self.node_count))

    async def call(self, node_index, method, task):
        self.run_counts[task.index] += 1
        if node_index == 2:
            await self._is_taken_over.wait()
        elif task.index == 2:
            self._is_taken_over.set()
            await asyncio.sleep(0)

    async def exchange(self, node_index, method, task):
        if node_index == 1:
            raise UnavailableError("node 1 is unreachable")
        self.transfer_count += 1
        self.max_transfer_count = max(self.max_transfer_count, self.transfer_count)
        await asyncio.sleep(0)
        self.transfer_count -= 1
        parts = [KEYRING.seal(get_sealing_purpose(5), bytes([task.index] * n)) for n in (1, 2)]
        return list(map(len, parts)), memoryview(b"".join(parts))


async def test_each_summary_is_merged_once_and_transferred_alone(monkeypatch):
    monkeypatch.setattr(aggregation, "merge_summaries", lambda parts: b"".join(parts))
    peers = SummarizingPeers()
    first, second = await collect_summaries(peers, KEYRING, 5, 27)
    assert sorted(first) == list(range(27))
    assert sorted(second) == sorted([*range(27)] * 2)
    assert peers.max_transfer_count == 1
    assert min(peers.run_counts[1], peers.run_counts[2]) >= 2


ENTRIES = [Exclusion(0, 3, 10), Exclusion(9, 3, 10), Exclusion(9, 0, 11), Exclusion(7, 255, 12)]


@pytest.mark.parametrize(
    "sealed",
    [
        seal_exclusions(KEYRING, ENTRIES),
        KEYRING.seal("exclusions", msgspec.msgpack.encode(ENTRIES)),
    ],
    ids=["version_2", "version_1"],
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

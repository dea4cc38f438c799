"""Reading a shard from the slice cache and the disk while no other node is reachable."""

import asyncio
import pickle
from dataclasses import replace
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec import msgpack, structs

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import UnavailableError
from petrel.rpc.methods import NodeStatus
from petrel.server.fragments import tiles
from petrel.server.fragments.files import FragmentFiles
from petrel.server.fragments.reader import FragmentReader, SliceRead
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.slice_jobs import MissingRows, SliceKey, fetch_slices
from petrel.server.fragments.tiles import TileReader, UploadSet
from petrel.server.methods.storage import DECODE_FRAGMENTS, READ_FRAGMENTS
from petrel.server.processes.compute_pool import ComputePool
from petrel.server.round_plans import StoredUpload
from petrel.storage.encryption import Keyring
from petrel.storage.fragment_store import STANDBY_COPY_OFFSET, AttemptKey, FragmentStore
from petrel.storage.layout import get_layout
from tests.server.in_process_launcher import InProcessLauncher
from tests.server.isolated_node import create_isolated_peers
from tests.storage.fragments import write_fragments

SHARD_INDEX = 0
LAYOUT = get_layout(
    Geometry(400, 2, 100, 16), Placement(create_first_membership(5)), (0, 1, 2, 3, 4), 2
)
SLICE_SIZE = LAYOUT.geometry.get_slice_size(SHARD_INDEX)
SLICES = np.random.default_rng(0).integers(0, 256, (4, SLICE_SIZE), np.uint8)
UPLOADS = [
    StoredUpload(
        AttemptKey(7, name),
        LAYOUT,
        Keyring("cluster", lambda: {1: bytes(32)}).create_slice_cipher(7, 0, name),
    )
    for name in "abcd"
]


def store_plaintext(directory, upload, slice_index, plaintext):
    stripe, _ = upload.layout.locate_slice(slice_index)
    ciphertext = upload.cipher.encrypt_slice(slice_index, plaintext.data)
    fragment = (bytes(stripe.code.header_size) + ciphertext).ljust(stripe.extent.size, b"\0")
    write_fragments(FragmentStore(directory), [(upload.name, stripe.extent.offset, fragment)])


def store_slice(directory, index):
    store_plaintext(directory, UPLOADS[index], SHARD_INDEX, SLICES[index])


@pytest.fixture
def peers(tmp_path_factory):
    return create_isolated_peers(tmp_path_factory.mktemp("certificates"), 5)


@pytest.fixture
async def pool():
    pool = ComputePool(InProcessLauncher(), 1)
    task = asyncio.create_task(pool.run())
    yield pool
    task.cancel()
    await asyncio.wait([task])


def create_reader(peers, directory, cache, pool):
    run_fetch = partial(fetch_slices, FragmentReader(peers))
    return TileReader(peers, run_fetch, FragmentStore(directory), cache, pool)


def create_set(uploads):
    return UploadSet(uploads, uploads[0].layout.placement)


def copy_part(part, findings):
    assert part.shape[1] == len(findings)
    return part.copy()


async def read_tile(reader, uploads, part_count=1):
    parts = await reader.run_on_tile(create_set(uploads), SHARD_INDEX, copy_part, ())
    assert len(parts) == part_count
    return np.hstack(parts).reshape(len(uploads), -1)


async def cache_slices(reader, directory, indices):
    """Return whether all fit. Their files are deleted afterwards."""
    for index in indices:
        store_slice(directory, index)
    has_fit = await reader.cache_slices([SliceKey(UPLOADS[i], SHARD_INDEX) for i in indices])
    FragmentStore(directory).delete_rounds({UPLOADS[index].name.round_key for index in indices})
    return has_fit


async def test_tile_combines_memory_and_disk_in_the_order_of_the_uploads(
    peers, tmp_path, pool, monkeypatch
):
    cache = SliceCache(3 * SLICE_SIZE)
    reader = create_reader(peers, tmp_path, cache, pool)
    assert not await cache_slices(reader, tmp_path, [3, 0, 2, 1])
    store_slice(tmp_path, 1)
    assert np.array_equal(await read_tile(reader, UPLOADS), SLICES)
    monkeypatch.setattr(tiles, "MAX_PART_BYTES", SLICE_SIZE)
    assert np.array_equal(await read_tile(reader, UPLOADS, part_count=2), SLICES)
    assert cache.memory_bytes == 3 * SLICE_SIZE


async def test_only_the_own_and_standby_findings_of_a_sample_are_cached(peers, tmp_path, pool):
    """Node 0 of 4 owns finding 3."""
    geometry = Geometry(400, 4, 100, 16)
    layout = get_layout(geometry, Placement(create_first_membership(4)), (0, 1, 2, 3), 1)
    uploads, index = [replace(upload, layout=layout) for upload in UPLOADS], geometry.shard_count
    samples = np.random.default_rng(0).integers(0, 256, (4, 4, geometry.sample_size // 4), np.uint8)
    for upload, sample in zip(uploads, samples, strict=True):
        store_plaintext(tmp_path, upload, index, sample.reshape(-1))
    reader = create_reader(peers, tmp_path, cache := SliceCache(2**20), pool)
    get_assignee = layout.placement.findings.get_assignee
    expected_findings = (*(i for i in range(3) if get_assignee(i, {0, 1, 2, 3} - {3 - i}) == 0), 3)
    for finding_index in [1, 0, 3, 2]:
        rows = await reader.run_on_sample(create_set(uploads), finding_index, np.append, (1,))
        assert np.array_equal(rows, samples[:, finding_index])
        assert cache.memory_bytes == samples.size // 4 * len(expected_findings)
    assert cache.find_round(7).sample_findings == expected_findings


async def test_unreadable_and_evicted_slices_are_not_served(peers, tmp_path, pool):
    cache = SliceCache(2**20)
    reader = create_reader(peers, tmp_path, cache, pool)
    assert await cache_slices(reader, tmp_path, [0])
    with pytest.raises(UnavailableError, match="too few fragments"):
        await reader.cache_slices([SliceKey(UPLOADS[1], SHARD_INDEX)])
    with pytest.raises(UnavailableError, match="too few fragments"):
        await read_tile(reader, UPLOADS[:2])
    assert cache.memory_bytes == SLICE_SIZE
    await cache.evict_rounds(lambda number: number != 7)
    assert cache.memory_bytes == 0
    with pytest.raises(UnavailableError, match="too few fragments"):
        await read_tile(reader, UPLOADS[:1])


def test_pickled_upload_has_the_same_layout_and_key():
    copy, plaintext = pickle.loads(pickle.dumps(UPLOADS[0])), bytearray(SLICE_SIZE)
    ciphertext = UPLOADS[0].cipher.encrypt_slice(0, SLICES[0].data)
    copy.cipher.decrypt_slice(0, ciphertext, memoryview(plaintext))
    assert copy.layout is LAYOUT and plaintext == SLICES[0].tobytes()


class CodedStripe:
    """The first stripe of an upload on 9 nodes, whose k is 4. It records every request.

    Requests for a standby's copy are in `copy_requests`, and succeed for `copied_shards`.
    """

    def __init__(self, live_nodes):
        placement = Placement(create_first_membership(9))
        layout = get_layout(Geometry(400, 2, 100, 16), placement, tuple(range(9)), 4)
        self.upload, stripe = replace(UPLOADS[0], layout=layout), layout.stripes[0]
        ciphertexts = [self.upload.cipher.encrypt_slice(i, r.data) for i, r in enumerate(SLICES)]
        padded = b"".join(each.ljust(layout.padded_slice_size, b"\0") for each in ciphertexts)
        self.fragments = dict(zip(stripe.nodes, stripe.code.encode(padded), strict=True))
        self.live_nodes, self.requests, self.can_decode = live_nodes, [], True
        self.copy_requests, self.copied_shards, self.slow_nodes = [], [], []
        self.read_nodes = []

    def create_peers(self, own_index):
        async def exchange(node_index, method, request):
            if method == READ_FRAGMENTS and request[0][1].offset >= STANDBY_COPY_OFFSET:
                self.copy_requests.append(node_index)
                locate_copy = self.upload.layout.locate_standby_copy
                copies = {locate_copy(i): self.fragments[i] for i in self.copied_shards}
                results = [copies.get((node_index, extent), b"") for _, extent in request]
                return list(map(bool, results)), memoryview(b"".join(results))
            self.requests.append((own_index, method))
            if method == READ_FRAGMENTS:
                self.read_nodes.append(node_index)
                return [True] * len(request), memoryview(self.fragments[node_index] * len(request))
            if not self.can_decode:
                raise UnavailableError("the node is overloaded")
            request = msgpack.decode(msgpack.encode(request), type=method.request_type)
            reader = FragmentReader(self.create_peers(node_index))
            found, parts = await reader.handle_decode(request, b"")
            return found, memoryview(b"".join(parts))

        return SimpleNamespace(
            node_index=own_index,
            exchange=exchange,
            is_suspended=self.slow_nodes.__contains__,
            list_reachable_nodes=lambda: set(self.live_nodes),
            list_fit_nodes=lambda: [i for i in self.live_nodes if i not in self.slow_nodes],
            statuses={
                index: NodeStatus(index, True, True, 1, has_slow_cpu=index in self.slow_nodes)
                for index in self.live_nodes
            },
        )

    async def check_shards(self, directory, pool, shard_indices):
        reader = create_reader(self.create_peers(0), directory, SliceCache(2**20), pool)
        for index in shard_indices:
            [tile] = await reader.run_on_tile(create_set([self.upload]), index, copy_part, ())
            assert np.array_equal(tile.ravel(), SLICES[index])


async def test_one_set_of_fragments_decodes_all_missing_slices_of_a_stripe(
    tmp_path, pool, monkeypatch
):
    monkeypatch.setattr(Placement, "get_assignee", lambda *_: 0)
    stripe = CodedStripe([0, 4, 5, 6, 7, 8])
    await stripe.check_shards(tmp_path, pool, [2, 1, 3])
    assert stripe.requests == [(0, READ_FRAGMENTS)] * 4


@pytest.mark.parametrize("shard_index", [0, 1], ids=["lost-on-own-disk", "absent-owner"])
async def test_another_node_decodes_a_single_missing_slice_once(tmp_path, pool, shard_index):
    stripe = CodedStripe([0, *range(2, 9)])
    await stripe.check_shards(tmp_path, pool, [shard_index] * 2)
    assert stripe.requests == [(0, DECODE_FRAGMENTS)] + [(2, READ_FRAGMENTS)] * 4


@pytest.mark.parametrize("shard_index", [0, 1], ids=["lost-on-own-disk", "slow-owner"])
async def test_standby_copy_replaces_decoding(tmp_path, pool, shard_index):
    stripe = CodedStripe(range(9))
    stripe.copied_shards.append(shard_index)
    stripe.slow_nodes += {shard_index} - {0}
    await stripe.check_shards(tmp_path, pool, [shard_index])
    assert stripe.copy_requests == [stripe.upload.layout.placement.get_standby(shard_index)]
    assert stripe.requests == []


@pytest.mark.parametrize("has_storage_fault", [False, True])
async def test_slow_owner_sends_its_slice_before_the_close_unless_its_disk_fails(
    tmp_path, pool, has_storage_fault
):
    stripe = CodedStripe(range(9))
    stripe.slow_nodes.append(1)
    peers = stripe.create_peers(0)
    peers.statuses[1] = structs.replace(peers.statuses[1], has_storage_fault=has_storage_fault)
    reader = create_reader(peers, tmp_path, SliceCache(2**20), pool)
    assert await reader.cache_slices([SliceKey(stripe.upload, 1)])
    assert (1 in stripe.read_nodes) != has_storage_fault
    assert len(stripe.read_nodes) == (4 if has_storage_fault else 1)


async def test_node_decodes_by_itself_if_no_other_does(tmp_path, pool):
    stripe = CodedStripe([0, *range(2, 9)])
    stripe.can_decode = False
    await stripe.check_shards(tmp_path, pool, [1])
    assert stripe.requests == [(0, DECODE_FRAGMENTS)] * 2 + [(0, READ_FRAGMENTS)] * 4


async def test_parts_of_a_tile_decode_a_missing_slice_once(tmp_path, pool, monkeypatch):
    stripe, cache = CodedStripe(range(9)), SliceCache(2**20)
    reader = create_reader(stripe.create_peers(0), tmp_path, cache, pool)
    assert await cache_slices(reader, tmp_path, [1])
    monkeypatch.setattr(tiles, "MAX_PART_BYTES", SLICE_SIZE)
    fetch_remote_slices, job_results = reader._fetch_slices, []
    run_job, have_parts_run = pool.run_job, asyncio.Event()

    async def record_job(function, *arguments):
        job_results.append(result := await run_job(function, *arguments))
        if sum(isinstance(each, MissingRows) for each in job_results) == 2:
            have_parts_run.set()
        return result

    async def fetch_after_both_parts(*arguments):
        await have_parts_run.wait()
        await fetch_remote_slices(*arguments)

    monkeypatch.setattr(pool, "run_job", record_job)
    monkeypatch.setattr(reader, "_fetch_slices", fetch_after_both_parts)
    tile = await read_tile(reader, [stripe.upload, UPLOADS[1]], part_count=2)
    assert np.array_equal(tile, SLICES[:2])
    assert stripe.requests.count((0, DECODE_FRAGMENTS)) == 1
    assert cache.memory_bytes == 2 * SLICE_SIZE


async def test_node_with_a_pending_batch_gets_no_other_while_others_are_idle():
    stripe = CodedStripe([0, *range(2, 9)])
    peers, delegates, is_stalled = stripe.create_peers(0), [], asyncio.Event()
    exchange = peers.exchange

    async def stall_first_call(node_index, method, request):
        if method != DECODE_FRAGMENTS:
            return await exchange(node_index, method, request)
        delegates.append(node_index)
        if not is_stalled.is_set():
            is_stalled.set()
            await asyncio.Future()
        return await exchange(node_index, method, request)

    peers.exchange, reader = stall_first_call, FragmentReader(peers)

    async def read_slice():
        read = SliceRead(stripe.upload, 1, memoryview(bytearray(SLICE_SIZE)))
        await reader.read_remote_slices([read], is_urgent=False)
        assert read.plaintext == SLICES[1].tobytes()

    stalled = asyncio.create_task(read_slice())
    await is_stalled.wait()
    for _ in range(14):
        await read_slice()
    stalled.cancel()
    await asyncio.wait([stalled])
    assert stripe.requests.count((0, READ_FRAGMENTS)) == 0
    assert delegates[0] == 2
    assert set(delegates[1:]) == set(range(3, 9))


async def test_slices_that_are_cached_after_the_close_are_fetched_once(tmp_path, pool):
    stripe = CodedStripe([0, *range(2, 9)])
    node_index = stripe.upload.layout.placement.get_standby(1)
    reader = create_reader(stripe.create_peers(node_index), tmp_path, SliceCache(2**20), pool)
    uploads = create_set([stripe.upload])
    assert reader.count_uncached_rows(uploads, 1) == 1
    has_fit, [tile] = await asyncio.gather(
        reader.cache_assigned_slices([SliceKey(stripe.upload, 1)]),
        reader.run_on_tile(uploads, 1, copy_part, ()),
    )
    assert has_fit and np.array_equal(tile.ravel(), SLICES[1])
    assert stripe.requests.count((node_index, DECODE_FRAGMENTS)) == 1
    assert reader.count_uncached_rows(uploads, 1) == 0


async def test_missing_standby_copy_is_no_loss(tmp_path):
    files = FragmentFiles(FragmentStore(tmp_path), losses := AsyncMock())
    _, copy_extent = LAYOUT.locate_standby_copy(SHARD_INDEX)
    request = [(UPLOADS[0].name, copy_extent), (UPLOADS[1].name, LAYOUT.stripes[0].extent)]
    assert await files.handle_read(request, b"") == ([False, False], [])
    losses.record_missing_fragments.assert_awaited_once_with({UPLOADS[1].name})


async def test_byte_worker_reads_nothing_from_an_unfit_peer():
    stripe = CodedStripe(range(9))
    peers = stripe.create_peers(0)
    reads = [SliceRead(stripe.upload, i, memoryview(bytearray(SLICE_SIZE))) for i in (1, 2)]
    await FragmentReader(peers, lambda: {1, 2, 3}).read_remote_slices(reads)
    assert [read.plaintext for read in reads] == [row.tobytes() for row in SLICES[1:3]]
    assert {1, 2, 3}.isdisjoint(stripe.read_nodes + stripe.copy_requests)

"""Reading a shard from the slice cache and the disk while no other node is reachable."""

import asyncio
import pickle

import numpy as np
import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import UnavailableError
from petrel.server.fragments.reader import FragmentReader
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.fragments.slice_tasks import SliceKey
from petrel.server.fragments.tiles import TileReader, UploadSet
from petrel.server.processes.compute_pool import ComputePool
from petrel.server.round_plans import StoredUpload
from petrel.storage.encryption import Keyring
from petrel.storage.fragment_store import AttemptKey, FragmentStore
from petrel.storage.layout import get_layout
from tests.server.in_process_launcher import InProcessLauncher
from tests.server.isolated_node import create_isolated_peers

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


def store_slice(directory, index):
    stripe, _ = LAYOUT.locate_slice(SHARD_INDEX)
    ciphertext = UPLOADS[index].cipher.encrypt_slice(SHARD_INDEX, SLICES[index].data)
    fragment = (bytes(stripe.code.header_size) + ciphertext).ljust(stripe.extent.size, b"\0")
    FragmentStore(directory).write_fragments(
        [(UPLOADS[index].name, stripe.extent.offset, fragment)]
    )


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
    return TileReader(FragmentReader(peers), FragmentStore(directory), cache, pool)


async def read_tile(reader, uploads, finding_index=None):
    options = {"finding_index": finding_index}
    tile = await reader.run_on_tile(UploadSet(uploads), SHARD_INDEX, np.copy, (), **options)
    return tile.reshape(len(uploads), -1)


async def cache_slices(reader, directory, indices):
    """Return whether all fit. Their files are deleted afterwards."""
    for index in indices:
        store_slice(directory, index)
    has_fit = await reader.cache_slices([SliceKey(UPLOADS[i], SHARD_INDEX) for i in indices])
    FragmentStore(directory).delete_files([UPLOADS[index].name for index in indices], 0)
    return has_fit


async def test_tile_combines_memory_and_disk_in_the_order_of_the_uploads(peers, tmp_path, pool):
    cache = SliceCache(3 * SLICE_SIZE)
    reader = create_reader(peers, tmp_path, cache, pool)
    assert not await cache_slices(reader, tmp_path, [3, 0, 2, 1])
    store_slice(tmp_path, 1)
    assert np.array_equal(await read_tile(reader, UPLOADS), SLICES)
    assert np.array_equal(await read_tile(reader, UPLOADS, 1), SLICES[:, SLICE_SIZE // 2 :])
    assert cache.memory_bytes == 3 * SLICE_SIZE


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

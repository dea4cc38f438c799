"""Reading a shard from the slice cache while no other node is reachable."""

import numpy as np
import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import UnavailableError
from petrel.server.fragments.local import LocalFragments
from petrel.server.fragments.reader import FragmentReader
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.resources import ResourceBudget
from petrel.server.round_plans import StoredUpload
from petrel.storage.encryption import Keyring
from petrel.storage.fragment_store import AttemptKey, FragmentStore
from petrel.storage.layout import get_layout
from tests.server.isolated_node import create_isolated_peers

SHARD_INDEX = 1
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


def encrypt_slice(index):
    return UPLOADS[index].cipher.encrypt_slice(SHARD_INDEX, SLICES[index].data)


def cache_slice(cache, index, is_confirmed=True):
    cache.reserve_slice(UPLOADS[index], SHARD_INDEX, 4)[:] = SLICES[index].data
    if is_confirmed:
        cache.confirm_slice(UPLOADS[index], SHARD_INDEX)


@pytest.fixture
def peers(tmp_path_factory):
    return create_isolated_peers(tmp_path_factory.mktemp("certificates"), 5)


async def read_tile(peers, directory, cache, uploads):
    budget = ResourceBudget(2, 2**33, 0)
    local = LocalFragments(FragmentStore(directory), None, budget)
    reader = FragmentReader(peers, local, cache, budget)
    rows = np.zeros((len(uploads), SLICE_SIZE), np.uint8)
    await reader.read_slices(uploads, SHARD_INDEX, rows)
    return rows


async def test_tile_combines_memory_and_spill_file_in_the_order_of_the_uploads(peers, tmp_path):
    cache = SliceCache(3 * SLICE_SIZE, tmp_path)
    for index in (3, 0, 2):
        cache_slice(cache, index)
    assert cache.reserve_slice(UPLOADS[1], SHARD_INDEX, 4) is None
    cache.spill_slice(UPLOADS[1], SHARD_INDEX, encrypt_slice(1) + bytes(40))
    assert np.array_equal(await read_tile(peers, tmp_path, cache, UPLOADS), SLICES)
    assert cache.memory_bytes == 3 * SLICE_SIZE
    assert not list(tmp_path.iterdir())


async def test_unconfirmed_and_evicted_slices_are_not_served(peers, tmp_path):
    cache = SliceCache(2**20, tmp_path)
    cache_slice(cache, 0)
    cache_slice(cache, 1, is_confirmed=False)
    with pytest.raises(UnavailableError, match="too few fragments"):
        await read_tile(peers, tmp_path, cache, UPLOADS[:2])
    assert cache.evict_rounds(lambda number: number != 7, is_disk_full=False)
    assert cache.memory_bytes == 0
    with pytest.raises(UnavailableError, match="too few fragments"):
        await read_tile(peers, tmp_path, cache, UPLOADS[:1])


@pytest.mark.parametrize("damaged", [bytes(len(encrypt_slice(0))), encrypt_slice(0)[:5]])
async def test_damaged_spilled_slice_is_read_from_peers_instead(peers, tmp_path, damaged):
    cache = SliceCache(0, tmp_path)
    cache.spill_slice(UPLOADS[0], SHARD_INDEX, damaged)
    with pytest.raises(UnavailableError, match="too few fragments"):
        await read_tile(peers, tmp_path, cache, UPLOADS[:1])

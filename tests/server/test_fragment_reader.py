"""Reading a shard from the slice cache while no other node is reachable."""

from types import SimpleNamespace

import numpy as np
import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import UnavailableError
from petrel.server.fragments.reader import FragmentReader
from petrel.server.round_plans import StoredUpload
from petrel.storage.encryption import Keyring
from petrel.storage.fragment_store import FileName, FragmentStore
from petrel.storage.layout import get_layout
from petrel.storage.slice_cache import SliceCache

SHARD_INDEX = 1
CODES = np.arange(200, dtype=np.uint8)
UPLOAD = StoredUpload(
    FileName(7, "attempt"),
    get_layout(
        Geometry(400, 2, 100, 16), Placement(create_first_membership(5)), tuple(range(5)), 2
    ),
    Keyring("cluster", bytes(32)).create_slice_cipher(7, 0, "attempt"),
)
CIPHERTEXT = UPLOAD.cipher.encrypt_slice(SHARD_INDEX, CODES.data)


async def read_cached_slice(directory, ciphertext):
    service = SimpleNamespace(store=FragmentStore(directory))
    reader = FragmentReader(SimpleNamespace(node_index=0, statuses={}), service)
    reader.caches[7] = SliceCache(directory)
    reader.caches[7].add_slice(("other", SHARD_INDEX), bytes(len(ciphertext)))
    reader.caches[7].add_slice(("attempt", SHARD_INDEX), ciphertext)
    rows = np.zeros((1, len(CODES)), np.uint8)
    await reader.read_slices([UPLOAD], SHARD_INDEX, rows)
    return rows[0]


async def test_cached_slice_needs_no_peer_and_leaves_no_file(tmp_path):
    assert np.array_equal(await read_cached_slice(tmp_path, CIPHERTEXT + bytes(40)), CODES)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("damaged", [bytes([CIPHERTEXT[0] ^ 1]) + CIPHERTEXT[1:], CIPHERTEXT[:5]])
async def test_damaged_cached_slice_is_read_from_peers_instead(tmp_path, damaged):
    with pytest.raises(UnavailableError, match="too few fragments"):
        await read_cached_slice(tmp_path, damaged)

"""A batch that waits on disk becomes the same fragments as one in memory, or none."""

import os

import numpy as np
import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import NotDurableError
from petrel.protocol.votes import encode_block
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.messages import StoragePlan
from petrel.server.upload.stripe_encoder import StripeEncoder
from petrel.storage.encryption import SliceCipher
from petrel.storage.fragment_store import AttemptKey
from petrel.storage.layout import get_layout

IMAGE_COUNT, SHARD_IMAGE_COUNT, FINDING_COUNT, SHARD_COUNT = 4500, 1024, 6, 5


def fill_batch(directory, spilled_shard_index):
    values = np.random.default_rng(0).random((FINDING_COUNT, IMAGE_COUNT)).astype(np.float16)
    sample_indices = np.arange(0, IMAGE_COUNT, 50)
    geometry = Geometry(IMAGE_COUNT, FINDING_COUNT, SHARD_IMAGE_COUNT, len(sample_indices))
    layout = get_layout(geometry, Placement(create_first_membership(5)), (0, 1, 2, 3, 4), 2)
    upload = StoredUpload(AttemptKey(1, "a"), layout, SliceCipher(bytes(32), "context"))
    plan = StoragePlan(upload, bytes(32), sample_indices, None, geometry)
    encoder = StripeEncoder(plan, directory, None)
    for index, start in enumerate(range(0, IMAGE_COUNT, SHARD_IMAGE_COUNT)):
        encoder.add_shard(index, encode_block(values[:, start : start + SHARD_IMAGE_COUNT]))
        if index == spilled_shard_index:
            encoder.spill_batch()
    assert encoder.is_batch_complete
    return encoder


def list_fragments(encoder):
    return [bytes(fragment) for _, fragments in encoder.encode_batch() for fragment in fragments]


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_spilled_batch_has_the_fragments_of_one_in_memory(tmp_path, shard_index):
    expected = list_fragments(fill_batch(tmp_path, None))
    assert list_fragments(fill_batch(tmp_path, shard_index)) == expected


@pytest.mark.parametrize("shard_index", [0, 2, SHARD_COUNT - 1])
@pytest.mark.parametrize("damage", ["first byte", "middle byte", "last byte", "truncation"])
def test_damaged_spill_file_fails_the_attempt(tmp_path, shard_index, damage):
    encoder = fill_batch(tmp_path, shard_index)
    encoder._spill_file.flush()
    descriptor = encoder._spill_file.fileno()
    size = os.fstat(descriptor).st_size
    if damage == "truncation":
        os.ftruncate(descriptor, size - 1)
    else:
        offset = {"first byte": 0, "middle byte": size // 2, "last byte": size - 1}[damage]
        os.pwrite(descriptor, bytes([os.pread(descriptor, 1, offset)[0] ^ 1]), offset)
    with pytest.raises(NotDurableError, match="disk damaged the upload"):
        encoder.encode_batch()

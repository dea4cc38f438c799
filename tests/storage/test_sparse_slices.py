"""An upload that omits findings stores fewer bytes, and is read like one that abstains on them."""

import pickle

import numpy as np
import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.votes import encode_block
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.messages import StoragePlan
from petrel.server.upload.stripe_encoder import StripeEncoder
from petrel.storage.encryption import SliceCipher
from petrel.storage.fragment_store import AttemptKey
from petrel.storage.layout import get_layout

IMAGE_COUNT, SHARD_IMAGE_COUNT, FINDING_COUNT, ROW_INDICES = 5001, 1024, 6, [1, 4]


def store_and_read(directory, reference_indices, row_indices):
    """Return what a reader gets, and the stored size."""
    values = np.full((FINDING_COUNT, IMAGE_COUNT), np.nan, np.float16)
    values[ROW_INDICES] = np.random.default_rng(0).random((len(ROW_INDICES), IMAGE_COUNT))
    sample_indices = np.arange(0, IMAGE_COUNT, 50)
    geometry = Geometry(
        IMAGE_COUNT,
        FINDING_COUNT,
        SHARD_IMAGE_COUNT,
        len(sample_indices),
        reference_image_count=0 if reference_indices is None else len(reference_indices),
    )
    layout = get_layout(geometry, Placement(create_first_membership(5)), (0, 1, 2, 3, 4), 2)
    upload = StoredUpload(AttemptKey(1, "a"), layout, SliceCipher(bytes(32), "context"))
    plan = StoragePlan(upload, bytes(32), sample_indices, reference_indices, geometry)
    encoder = StripeEncoder(plan, directory, row_indices)
    for index, start in enumerate(range(0, IMAGE_COUNT, SHARD_IMAGE_COUNT)):
        encoder.add_shard(index, encode_block(values[:, start : start + SHARD_IMAGE_COUNT]))
    size, fragments = encoder.encoded_batch_size, dict(encoder.encode_batch())
    assert size == sum(len(fragment) for each in fragments.values() for fragment in each)
    stored, slices = pickle.loads(pickle.dumps(encoder.upload)), []
    for index in range(geometry.shard_count + 1):
        stripe, position = stored.layout.locate_slice(index)
        slices.append(bytearray(geometry.get_slice_size(index)))
        ciphertext = fragments[stripe][position][stripe.code.header_size :]
        stored.decrypt_slice(index, ciphertext, memoryview(slices[-1]))
    return (slices, encoder.vote_hasher.hexdigest(), encoder.list_vote_counts()), size


@pytest.mark.parametrize("reference_indices", [None, np.arange(3, IMAGE_COUNT, 400)])
def test_omitted_rows_are_restored_bit_for_bit(tmp_path, reference_indices):
    expected, full_size = store_and_read(tmp_path, reference_indices, None)
    result, sparse_size = store_and_read(tmp_path, reference_indices, ROW_INDICES)
    assert result == expected
    assert expected[2] == [0, IMAGE_COUNT, 0, 0, IMAGE_COUNT, 0]
    assert sparse_size < 0.45 * full_size

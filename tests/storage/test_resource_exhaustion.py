"""A lack of descriptors is a retryable error, and never evidence that a file is lost."""

import resource
from contextlib import contextmanager

import pytest

from petrel.protocol.errors import UnavailableError
from petrel.storage.blob_store import BlobMissingError, BlobStore
from petrel.storage.fragment_store import AttemptKey, Extent, FragmentStore
from tests.storage.fragments import write_fragments


@contextmanager
def exhaust_descriptors():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def check_calls_are_postponed(calls):
    for call in calls:
        with pytest.raises(UnavailableError) as error, exhaust_descriptors():
            call()
        assert not isinstance(error.value, BlobMissingError)


def test_blob_stays_verified(tmp_path):
    store = BlobStore(tmp_path / "blobs", tmp_path / "tmp")
    name = store.write_blob("codes", 1, b"content")
    check_calls_are_postponed(
        [lambda: store.read_range(name, 0, 7), lambda: store.verify_blob(name), store.list_blobs]
    )
    assert store.get_verified_size(name) == 7


def test_fragment_is_neither_missing_nor_deleted(tmp_path):
    store, name, extent = FragmentStore(tmp_path), AttemptKey(1, "attempt"), Extent(0, 7)
    write_fragments(store, [(name, 0, b"content")])
    check_calls_are_postponed(
        [
            lambda: store.read_fragment(name, extent),
            lambda: list(store.read_fragments([(name, extent)])),
            lambda: store.find_damaged_extents({name: [extent]}),
            store.list_rounds,
        ]
    )
    assert store.read_fragment(name, extent) == b"content"

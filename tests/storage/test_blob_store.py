"""A blob store returns only bytes that match the blob's name."""

import hashlib
import random
from itertools import pairwise

import pytest

from petrel.storage.blob_store import BLOCK_SIZE, BlobMissingError, BlobStore
from petrel.storage.data_directory import DataDirectory, DataDirectoryError

CONTENT = random.Random(0).randbytes(2 * BLOCK_SIZE + 1000)


def open_store(directory):
    return BlobStore(directory / "blobs", directory / "tmp")


@pytest.mark.parametrize("size", [0, 1, BLOCK_SIZE, BLOCK_SIZE + 1, 2 * BLOCK_SIZE, len(CONTENT)])
def test_blob_written_in_random_parts_is_read_in_random_ranges(tmp_path, size):
    generator, content, store = random.Random(size), CONTENT[:size], open_store(tmp_path)
    writer = store.create_writer()
    for start, stop in pairwise(sorted([0, size, *generator.choices(range(size + 1), k=6)])):
        writer.append(content[start:stop])
    name = store.commit(writer, "codes", 7)
    assert name.sha256 == hashlib.sha256(content).hexdigest()
    assert list((tmp_path / "tmp").iterdir()) == []
    for reader in (store, open_store(tmp_path)):
        assert reader.list_blobs() == {name}
        assert reader.read_range(name, 0, size + BLOCK_SIZE) == content
        for _ in range(20):
            start, stop = sorted(generator.choices(range(size + 10), k=2))
            assert reader.read_range(name, start, stop) == content[start:stop]


@pytest.mark.parametrize("offset", [0, BLOCK_SIZE - 1, BLOCK_SIZE, len(CONTENT) - 1])
@pytest.mark.parametrize("damage", ["flipped_bit", "truncation", "deletion"])
def test_damage_is_found_before_and_after_verification_and_repaired(tmp_path, offset, damage):
    store = open_store(tmp_path)
    name = store.write_blob("codes", 7, CONTENT)
    path, content = tmp_path / "blobs" / str(name), bytearray(CONTENT)
    content[offset] ^= 1
    path.write_bytes(content[:offset] if damage == "truncation" else content)
    if damage == "deletion":
        path.unlink()
    for reader in (store, open_store(tmp_path)):
        with pytest.raises(BlobMissingError):
            reader.read_range(name, offset, offset + 1)
        assert reader.get_verified_size(name) is None
    assert store.write_blob("codes", 7, CONTENT) == name
    assert store.read_range(name, 0, len(CONTENT)) == CONTENT


def test_dropped_writer_leaves_no_file(tmp_path):
    open_store(tmp_path).create_writer().append(CONTENT)
    assert list(tmp_path.glob("*/*")) == []


def test_blob_is_verified_again_after_its_checksums_are_evicted(tmp_path):
    store = open_store(tmp_path)
    store.MAX_VERIFIED_COUNT = 2
    names = [store.write_blob("receipts", number, b"content") for number in range(3)]
    assert [store.get_verified_size(name) for name in names] == [None, 7, 7]
    assert store.read_range(names[0], 0, 7) == b"content"


def test_data_directory_is_exclusive(tmp_path):
    DataDirectory(tmp_path)
    with pytest.raises(DataDirectoryError, match="another node is running"):
        DataDirectory(tmp_path)


def test_data_directory_of_a_later_release_is_refused_unchanged(tmp_path):
    (tmp_path / "format-2").touch()
    with pytest.raises(DataDirectoryError, match="has format-2; this release reads format-1"):
        DataDirectory(tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["format-2"]

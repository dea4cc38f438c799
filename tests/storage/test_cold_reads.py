import os

from petrel.storage.fragment_store import Extent, FileName, FragmentStore


def test_fragments_outside_the_page_cache_are_read_in_order(tmp_path):
    store, extent = FragmentStore(tmp_path), Extent(4096, 2**17)
    contents = {FileName(1, f"attempt-{index}"): os.urandom(extent.size) for index in range(4)}
    store.write_fragments((name, extent.offset, content) for name, content in contents.items())
    for path in tmp_path.glob("1/*"):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    names = [*contents, FileName(1, "absent")]
    assert list(store.read_fragments([(name, extent) for name in names])) == [
        *contents.values(),
        None,
    ]

"""A cached tile is used in place only if it has exactly the requested uploads."""

from petrel.storage.tile_cache import TileCache


class FourByteSlices:
    def get_slice_size(self, slice_index):
        return 4


def create_cache(attempt_ids):
    cache = TileCache(FourByteSlices(), max_upload_count=4)
    for attempt_id in attempt_ids:
        cache.add_slice(attempt_id, 0, memoryview(4 * attempt_id.encode()), free_bytes=4)
    return cache


def test_matrix_maps_each_upload_to_its_row():
    slices, row_indices = create_cache("cab").get_matrix("abc", 0)
    assert slices[row_indices].tobytes() == b"aaaabbbbcccc"


def test_matrix_is_withheld_if_an_upload_is_missing_repeated_or_not_requested():
    cache = create_cache("cab")
    assert [cache.get_matrix(ids, 0) for ids in ("abcd", "abcc", "ab", "")] == [None] * 4
    assert cache.get_matrix("abc", 1) is None


def test_row_that_the_writer_has_reserved_or_that_exceeds_the_budget_is_not_added():
    cache = create_cache("a")
    cache.add_slice("b", 0, memoryview(b"bbbb"), free_bytes=3)
    cache.reserve_slice("c", 0, free_bytes=4)
    cache.add_slice("c", 0, memoryview(b"cccc"), free_bytes=4)
    assert [cache.has_slice(attempt_id, 0) for attempt_id in "abc"] == [True, False, False]

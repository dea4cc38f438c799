import numpy as np
import pytest

from petrel.server.publishing.tile_pool import TilePool


def test_a_buffer_is_reused_by_a_round_with_a_few_more_uploads():
    pool = TilePool()
    with pool.lend_buffer(1000) as first, pool.lend_buffer(1000) as second:
        assert not np.shares_memory(first, second)
    with pool.lend_buffer(1100) as third:
        assert len(third) == 1100
        assert np.shares_memory(third, first) or np.shares_memory(third, second)


def test_a_buffer_is_not_reused_after_an_error():
    pool = TilePool()
    with pytest.raises(TimeoutError), pool.lend_buffer(1000) as first:
        raise TimeoutError
    with pool.lend_buffer(1000) as second:
        assert not np.shares_memory(first, second)

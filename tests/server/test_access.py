"""The SDK does not retry 401, so only a cluster that has all its tokens may answer with it."""

import pytest

from petrel.protocol.errors import UnavailableError
from petrel.server.http.access import confirm_token
from tests.server.isolated_node import run_metadata_store


async def test_token_is_not_refused_before_the_cluster_has_loaded_its_records():
    async with run_metadata_store() as store:
        with pytest.raises(UnavailableError, match="the cluster is starting"):
            await confirm_token(store, "0" * 64, store.started_read_count)

"""The SDK does not retry 401, so a valid token must never get it while a node starts."""

from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from petrel.protocol.errors import UnavailableError
from petrel.server.http.access import confirm_token
from petrel.server.http.exchange import EXCHANGE, DeferredAnswerError
from petrel.server.http.frontend.messages import ExcludedTokens
from petrel.server.http.task_routes import TaskRoutes
from tests.server.isolated_node import run_metadata_store


async def test_token_is_not_refused_before_the_cluster_has_loaded_its_records():
    async with run_metadata_store() as store:
        with pytest.raises(UnavailableError, match="the cluster is starting"):
            await confirm_token(store, "0" * 64, store.started_read_count)


async def test_shared_poll_is_split_if_it_is_the_first_request_of_its_task():
    digests = ["a" * 64, "b" * 64]
    async with run_metadata_store() as store:
        [route] = TaskRoutes(store, None).define_routes([web.get("/v1/teachers/latest", None)])
        request = make_mocked_request("GET", route.path, match_info={"task": "second"})
        request[EXCHANGE] = SimpleNamespace(head=SimpleNamespace(shared_tokens=digests))

        with pytest.raises(DeferredAnswerError) as raised:
            await route.handler(request)

    assert raised.value.instruction == ExcludedTokens(digests)

"""Long polls that wait in a byte worker, and equal requests that reach the node as one."""

import asyncio
import hashlib
import itertools
import json
from contextlib import ExitStack
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, call

import pytest
from msgspec.structs import replace
from yarl import URL

from petrel.etcd.transaction import Snapshot
from petrel.protocol.credentials import hash_token
from petrel.server.http import teacher_polls
from petrel.server.http.exchange import DeferredAnswerError
from petrel.server.http.frontend.held_requests import HeldRequests
from petrel.server.http.frontend.messages import ExcludedTokens, Hold, RequestHead, Response
from petrel.server.http.frontend.shared_requests import SharedRequests
from tests.admin.small_network import start_small_network
from tests.server.raw_http import RawConnection

POLL_TARGET = "/v1/teachers/latest?after=1&wait=60"
HOLD = Hold("topic", 3600, 0, 0, is_expired=False)


def create_head(target=POLL_TARGET, headers=(), hold=None):
    return RequestHead(0, "GET", target, list(headers), "", True, 0, 0, hold)


class RecordingNode:
    """Refuses the token "revoked"."""

    def __init__(self):
        self.heads = []
        self._requests = SharedRequests(self, itertools.count(1))

    async def handle_request(self, head):
        self.heads.append(head)
        await asyncio.sleep(0)
        if hash_token("revoked") in head.shared_tokens:
            return ExcludedTokens([hash_token("revoked")])
        return Response(401 if ("Authorization", "Bearer revoked") in head.headers else 200, [])

    async def send_request(self, token, target=POLL_TARGET, hold=None, **headers):
        headers["Authorization"] = f"Bearer {token}"
        source = Mock(request=SimpleNamespace(rel_url=URL(target), headers=headers))
        head = create_head(target, headers.items(), hold)
        return (await self._requests.forward_request(head, source)).status


async def test_equal_requests_are_one_call_whose_read_follows_the_latest_arrival():
    node = RecordingNode()
    holds = [HOLD._replace(read_count=index % 7) for index in range(1000)]
    statuses = await asyncio.gather(*(node.send_request(i, hold=h) for i, h in enumerate(holds)))
    assert statuses == [200] * 1000
    assert [(len(h.shared_tokens), h.hold.read_count) for h in node.heads] == [(0, 0), (999, 6)]


async def test_excluded_token_gets_its_own_answer():
    node = RecordingNode()
    statuses = await asyncio.gather(*map(node.send_request, ["a", "b", "revoked", "c"]))
    assert statuses == [200, 200, 401, 200]


async def test_requests_with_different_answers_are_not_shared():
    node = RecordingNode()
    await asyncio.gather(
        *(node.send_request(i, "/v1/site") for i in range(4)),
        *(node.send_request(i, "/v1/teachers/1/codes", Range=f"bytes={i}-") for i in range(4)),
        *(node.send_request(i, f"/v1/tasks/task-{i}/teachers/latest") for i in range(4)),
    )
    assert [head.shared_tokens for head in node.heads] == [()] * 12


@pytest.mark.parametrize("is_during_call", [False, True])
async def test_release_repeats_a_held_request(is_during_call):
    held, response = HeldRequests(), Response(200, [])

    async def forward_request(head):
        if head.hold is None and is_during_call:
            held.release_requests(HOLD.topic)
        elif head.hold is None:
            asyncio.get_running_loop().call_soon(held.release_requests, HOLD.topic)
        return response if head.hold == HOLD else HOLD

    async with asyncio.timeout(60):
        assert await held.fetch_response(create_head(), forward_request) is response


async def test_released_polls_do_not_wait_for_the_read_that_a_later_poll_needs():
    held, node = HeldRequests(), RecordingNode()

    async def poll(index):
        async def forward_request(head):
            if head.hold is None:
                return HOLD._replace(read_count=index // 10)
            return Response(await node.send_request(index, hold=head.hold), [])

        await held.fetch_response(create_head(), forward_request)

    polls = asyncio.gather(*map(poll, range(40)))
    await asyncio.sleep(0)
    held.release_requests(HOLD.topic, confirmed_read_count=3)
    await polls
    batches = [(len(h.shared_tokens), h.hold.read_count) for h in node.heads if h.shared_tokens]
    assert sorted(batches) == [(9, 3), (29, 2)]


@pytest.mark.parametrize("is_publishing", [False, True])
async def test_poll_gets_its_read_before_the_publication(monkeypatch, is_publishing):
    monkeypatch.setattr(teacher_polls, "list_backlog", lambda _: is_publishing)
    store = AsyncMock(snapshot=Snapshot(), started_read_count=7)
    exchange = Mock(head=create_head(), frontend=AsyncMock())
    with pytest.raises(DeferredAnswerError):
        await teacher_polls.TeacherPolls(store).read_snapshot(exchange, 0, 20)
    assert store.read_snapshot_after.call_args_list == [call(7)] * is_publishing


def send_concurrently(connections, target):
    for connection in connections:
        connection.socket.sendall(connection.encode_request(f"GET {target}"))


def test_each_of_many_concurrent_polls_gets_the_answer_for_its_token(tmp_path):
    with start_small_network(tmp_path, 3) as network, ExitStack() as cleanup:
        version = network.publish_round()
        *sites, revoked = network.credentials
        unknown, operator = replace(revoked, token="unknown"), network.cluster.admin_credentials
        connections = [
            cleanup.enter_context(RawConnection(credentials))
            for credentials in [*sites * 6, operator, *[revoked] * 6, unknown]
        ]
        expected_statuses = [200] * 49 + [401] * 7
        poll_target = "/v1/teachers/latest?after={}&wait={}&include_patch=true"
        round_number = network.upload_round()[0].round
        send_concurrently(connections, poll_target.format(version, 60))
        network.operator.revoke_sites([revoked.name])
        network.close_round(round_number)

        responses = [connection.read_response() for connection in connections]
        assert [status for status, _, _ in responses] == expected_statuses
        for _, headers, body in responses[:49]:
            length = int(headers["Petrel-Manifest-Length"])
            manifest = json.loads(body[:length])
            assert manifest["version"] == version + 1
            assert hashlib.sha256(body[length:]).hexdigest() == manifest["patch_sha256"]

        send_concurrently(connections, f"/v1/teachers/{version + 1}/patch?base={version}")
        responses = [connection.read_response() for connection in connections]
        assert [status for status, _, _ in responses] == expected_statuses
        digests = {hashlib.sha256(body).hexdigest() for _, _, body in responses[:49]}
        assert digests == {manifest["patch_sha256"]}

        network.cluster.kill_node(1)
        network.cluster.kill_node(2)
        send_concurrently(connections[:49], poll_target.format(version + 1, 1))
        assert {connection.read_response()[0] for connection in connections[:49]} == {503}

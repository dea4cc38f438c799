"""An operator's transaction, when etcd loses its reply or applies it late, and damaged reads."""

import asyncio
from base64 import b64encode
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from petrel.etcd import client as etcd_client
from petrel.etcd.checksums import append_checksum, is_damaged
from petrel.etcd.errors import EtcdError
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.metadata.teachers import incidents
from petrel.protocol.errors import ApiError
from petrel.protocol.settings import LimitSettings
from petrel.server.http import access
from petrel.server.http.admission import TOKEN_SHA256
from petrel.server.http.exchange import EXCHANGE
from petrel.server.http.operator.actions import OperatorActions
from tests.metadata.simulated_etcd import IntactMember, ReliableClient, SimulatedEtcd

CALLER = access.Caller("admin", "digest")
COUNTER = records.FIRST_KEPT_VERSION
"""An integer that a token may write."""


class InterceptedClient(ReliableClient):
    intercept_commit = None
    """Awaited once, with the next `kv/txn` request, before that is applied."""
    read_delay_seconds = 0

    async def call(self, method, request):
        intercept_commit, self.intercept_commit = self.intercept_commit, None
        if intercept_commit:
            await intercept_commit(request)
        return await super().call(method, request)

    async def get_revision(self):
        revision = await super().get_revision()
        await asyncio.sleep(self.read_delay_seconds)
        return revision


@pytest.fixture
async def node():
    etcd = SimulatedEtcd(check_commit=lambda changes: None)
    store = MetadataStore(client := InterceptedClient(etcd), IntactMember())
    actions = OperatorActions(store, lambda: datetime.now(UTC))
    task = asyncio.create_task(store.run())
    yield SimpleNamespace(etcd=etcd, client=client, store=store, actions=actions)
    task.cancel()


def increment_counter(transaction, *_):
    transaction.put(COUNTER, "", (transaction.get(COUNTER) or 0) + 1)


async def test_handler_cannot_commit_after_its_token_is_revoked(node, monkeypatch):
    monkeypatch.setattr(migrations, "is_current", lambda snapshot: True)
    monkeypatch.setattr(access, "get_limits", lambda snapshot: LimitSettings())
    store, principal = node.store, records.Principal("operator", "admin")
    await store.run_transaction(lambda t: t.put(records.TOKENS, "digest", principal))
    node.client.intercept_commit = lambda _: store.run_transaction(
        lambda t: t.delete(records.TOKENS, "digest")
    )
    handle_request = access.Authorizer(store, lambda: asyncio.sleep(0)).require_role(
        access.OPERATORS, lambda *_: store.run_transaction(increment_counter), 0
    )

    with pytest.raises(ApiError, match="revoked"):
        head = SimpleNamespace(shared_tokens=(), hold=None)
        exchange = SimpleNamespace(assign_client=id, head=head)
        await handle_request({TOKEN_SHA256: "digest", EXCHANGE: exchange})

    assert node.etcd.snapshot.get(COUNTER) is None


async def test_action_that_is_not_idempotent_commits_once_after_a_lost_reply(node):
    async def lose_reply(request):
        node.etcd.apply_transaction(request)
        raise EtcdError("the reply is lost")

    node.client.intercept_commit = lose_reply

    await node.actions.run_action(CALLER, increment_counter)

    assert node.etcd.snapshot.get(COUNTER) == 1


async def test_action_that_etcd_applies_late_does_not_recreate_a_deleted_record(node):
    delayed_requests = []

    async def delay_request(request):
        delayed_requests.append(request)
        raise EtcdError("the request has timed out")

    node.client.intercept_commit = delay_request
    await node.actions.run_action(CALLER, incidents.pause_rounds, "reason")
    await node.actions.run_action(CALLER, lambda t, *_: t.delete(records.PAUSE, ""))
    await node.store.run_transaction(lambda t: t.delete_all(records.AUDIT_LOG))  # An archival.

    node.etcd.apply_transaction(delayed_requests[0])

    assert node.etcd.snapshot.get(records.PAUSE) is None


async def test_action_with_the_cluster_key_competes_with_one_action_of_tokens(node):
    actors, has_key_decided = [], asyncio.Event()

    def record_actor(transaction, actor, now):
        actors.append(actor)
        increment_counter(transaction)
        if actor == "cluster key":
            has_key_decided.set()

    node.client.intercept_commit = lambda _: has_key_decided.wait()
    callers = [*[CALLER] * 20, access.Caller("cluster key", "", signed_challenge="")]
    await asyncio.gather(*(node.actions.run_action(each, record_actor) for each in callers))

    assert actors.index("cluster key") <= 1
    assert node.etcd.snapshot.get(COUNTER) == len(callers)


async def test_age_of_a_read_includes_the_delay_of_its_reply(node):
    node.client.read_delay_seconds = 0.2
    await node.store.read_snapshot()
    assert node.store.read_age_seconds > 0.19


async def test_key_that_is_not_utf8_fails_its_checksum():
    key = f"{COUNTER.prefix}name"
    entry = {
        "key": b64encode(key.encode()[:-1] + b"\xe5").decode(),
        "value": b64encode(append_checksum(key, b"1")).decode(),
        "mod_revision": "1",
    }
    client = SimpleNamespace(call=lambda *_: asyncio.sleep(0, {"kvs": [entry]}))

    [change] = await etcd_client.EtcdClient.read_prefix(client, "/", 1)

    assert is_damaged(change.key, change.value)

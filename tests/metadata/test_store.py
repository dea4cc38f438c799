"""Group commit against a real etcd."""

import asyncio
import math
import re

import pytest

from petrel.etcd import store as store_module
from petrel.etcd.checksums import has_checksum
from petrel.etcd.client import EtcdError
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Table, Transaction
from petrel.metadata.cluster import migrations
from petrel.protocol.errors import ConflictError, UnavailableError
from tests.metadata.member_cluster import TIMEOUT_SECONDS, MemberCluster

COUNTERS = Table("counters", int, "cluster")
TEXTS = Table("texts", str, "cluster")


@pytest.fixture
async def store(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        store = MetadataStore(cluster.clients[0], cluster.supervisors[0])
        task = asyncio.create_task(store.run())
        yield store
        task.cancel()


def claim_counter(transaction, name, claimant):
    """Create the counter if it is absent; return whether `claimant` created it."""
    if (owner := transaction.get(COUNTERS, name)) is not None:
        return owner == claimant
    transaction.put(COUNTERS, name, claimant)
    return True


async def test_concurrent_transactions_share_revisions_and_stay_serializable(store):
    names = [*range(200), *[200] * 5, *range(0, 200, 10)]
    outcomes = await asyncio.gather(
        *(store.run_transaction(claim_counter, name, index) for index, name in enumerate(names))
    )
    snapshot = await store.read_snapshot()
    winners = [(str(names[index]), index) for index, has_won in enumerate(outcomes) if has_won]
    assert sorted(winners) == sorted(snapshot.get_all(COUNTERS).items())
    assert len(winners) == 201
    assert snapshot.revision < 30


async def test_write_skew_is_impossible_within_a_batch(store):
    def claim_unless_other_exists(transaction, name):
        if transaction.get(COUNTERS, name ^ 1) is None:
            transaction.put(COUNTERS, name, 1)

    await asyncio.gather(*(store.run_transaction(claim_unless_other_exists, n) for n in range(20)))
    names = (await store.read_snapshot()).get_all(COUNTERS)
    assert sorted(int(name) // 2 for name in names) == list(range(10))


@pytest.mark.parametrize(("key_count", "value_size"), [(32, 200), (128, 1), (1, 100_000)])
async def test_batches_stay_within_the_request_limits_of_etcd(
    store, monkeypatch, key_count, value_size
):
    """How long the transactions queue depends on the machine. A retry must hide no refusal."""
    for name in ("READ_TIMEOUT_SECONDS", "TRANSACTION_TIMEOUT_SECONDS"):
        monkeypatch.setattr(store_module, name, TIMEOUT_SECONDS)
    call_method, errors = store._client.call, []

    async def record_error(*arguments, **options):
        try:
            return await call_method(*arguments, **options)
        except EtcdError as error:
            errors.append(str(error))
            raise

    monkeypatch.setattr(store._client, "call", record_error)

    def write_texts(transaction, index):
        for offset in range(key_count):
            if transaction.get(TEXTS, f"{index}-{offset}") is None:
                transaction.put(TEXTS, f"{index}-{offset}", "x" * value_size)

    await asyncio.gather(*(store.run_transaction(write_texts, index) for index in range(300)))
    assert (await store.read_snapshot()).count_records(TEXTS) == 300 * key_count
    assert [
        error for error in errors if re.search("too large|too many op|larger than", error)
    ] == []


async def test_snapshot_and_its_derived_values_outlive_later_commits(store):
    await store.run_transaction(claim_counter, "a", 1)
    earlier = await store.read_snapshot()
    assert earlier.get_all(COUNTERS) == {"a": 1}

    await store.run_transaction(Transaction.put, TEXTS, "unrelated", "text")
    assert (await store.read_snapshot()).get_all(COUNTERS) is earlier.get_all(COUNTERS)
    await store.run_transaction(Transaction.put, COUNTERS, "a", 2)
    await store.run_transaction(claim_counter, "b", 3)

    assert (await store.read_snapshot()).get_all(COUNTERS) == {"a": 2, "b": 3}
    assert (earlier.get(COUNTERS, "a"), earlier.get_all(COUNTERS)) == (1, {"a": 1})
    assert earlier.count_records(TEXTS) == 0


@pytest.mark.parametrize("stale_outcome", ["write", "error", "no write"])
async def test_optimistic_decision_on_a_stale_mirror_is_repeated(store, monkeypatch, stale_outcome):
    await store.run_transaction(claim_counter, "a", 1)
    stale = await store.read_snapshot()
    await store.run_transaction(Transaction.put, COUNTERS, "a", 2)
    current, values = await store.read_snapshot(), []
    monkeypatch.setattr(store_module, "MAX_OPTIMISTIC_AGE_SECONDS", math.inf)

    def double_counter(transaction):
        if not values:
            store.snapshot = current
        values.append(value := transaction.get(COUNTERS, "a"))
        if value == 1 and stale_outcome == "error":
            raise ConflictError("the counter is 1")
        if value == 2 or stale_outcome == "write":
            transaction.put(COUNTERS, "a", 2 * value)

    store.snapshot = stale
    await store.run_optimistic_transaction(double_counter)
    assert values == [1, 2]
    assert (await store.read_snapshot()).get(COUNTERS, "a") == 4


@pytest.mark.parametrize("byte_index", [1, -1], ids=["value", "checksum"])
async def test_damaged_record_never_reaches_a_snapshot(store, monkeypatch, byte_index):
    await store.run_transaction(lambda transaction: transaction.put(TEXTS, "name", "intact"))
    damage = Transaction(await store.read_snapshot())
    value = bytearray(damage.snapshot.get_all_encoded(TEXTS)["name"])
    value[byte_index] ^= 1
    damage.writes[f"{TEXTS.prefix}name"] = bytes(value)
    assert (await store._commits.submit_item(damage)).is_committed
    monkeypatch.setattr(store_module, "READ_TIMEOUT_SECONDS", 1.5)
    with pytest.raises(UnavailableError):
        await store.read_snapshot()
    assert store.snapshot.get(TEXTS, "name") == "intact"


async def test_migration_gives_every_record_a_checksum(store):
    def write_plain_records(transaction):
        transaction.writes |= {f"{COUNTERS.prefix}{index}": b"7" for index in range(60)}

    await store.run_transaction(write_plain_records)
    while await store.run_transaction(migrations.add_checksums):
        pass
    snapshot = await store.read_snapshot()
    assert list(snapshot.get_all(COUNTERS).values()) == [7] * 60
    assert all(map(has_checksum, snapshot.get_all_encoded(COUNTERS).values()))


async def test_waiting_reader_shares_only_a_read_that_began_after_it_arrived(store):
    await store.read_snapshot()
    earlier_read = asyncio.create_task(store.read_snapshot())
    read_count = store.started_read_count
    while store.started_read_count == read_count:
        await asyncio.sleep(0)
    arrival_count = store.started_read_count
    await earlier_read
    for _ in range(5):
        await store.read_snapshot_after(arrival_count)
        assert store.started_read_count == arrival_count + 1

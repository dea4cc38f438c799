"""A snapshot, a transaction and a store read and write only their own task's tables."""

import asyncio
import importlib
import inspect
import pkgutil
from datetime import UTC, datetime

import pytest

from petrel import etcd, metadata
from petrel.etcd.client import KeyChange
from petrel.etcd.store import MetadataStore
from petrel.etcd.task_store import TaskStore
from petrel.etcd.transaction import TASKS_PATH, Snapshot, Table, Transaction, get_table_path
from petrel.metadata import records
from petrel.metadata.access.authorization import TOKEN_TABLES, authorize_writes
from petrel.protocol.errors import ApiError
from petrel.protocol.tasks import DEFAULT_TASK
from tests.metadata.simulated_etcd import IntactMember, ReliableClient, SimulatedEtcd

TASK_NAMES = [DEFAULT_TASK, "a", "a-b", "rounds"]
INHERITED_METHODS = {"run", "read_snapshot_after", "wait_until", "guard_writes"}
"""Except for `run`, which no task calls, they assign no attribute and use the overrides."""


def list_tables():
    """Return every table of the schema, so that the tests also cover those added later."""
    modules = [
        importlib.import_module(module.name)
        for package in (etcd, metadata)
        for module in pkgutil.walk_packages(package.__path__, f"{package.__name__}.")
    ]
    values = [value for module in modules for value in vars(module).values()]
    return sorted({v for v in values if isinstance(v, Table)}, key=lambda table: table.path)


@pytest.mark.parametrize("task", TASK_NAMES)
def test_every_table_is_either_shared_or_invisible_to_other_tasks(task):
    for table in list_tables():
        assert table.path != TASKS_PATH
        transaction = Transaction(Snapshot())
        view = transaction.select_task(task)
        view.put(table, "name", 0)
        view.put(table.select_round(1), "name", 0)
        view.delete_all(table)
        assert set(map(get_table_path, transaction.writes)) == {table.get_path(task)}
        snapshot = Snapshot().apply_changes(KeyChange(*w, 1) for w in transaction.writes.items())
        for other in map(snapshot.select_task, TASK_NAMES):
            is_shared = other.task == task or table.scope == "cluster"
            assert other.count_records(table) == other.get_revision(table, "name") == is_shared
            assert other.count_records(table.select_round(1)) == is_shared
            assert other.get_prefix(table).startswith(*transaction.deleted_prefixes) == is_shared


def test_task_store_covers_every_method_of_the_store():
    methods = inspect.getmembers(MetadataStore, inspect.isfunction)
    public_names = {name for name, _ in methods if not name.startswith("_")}
    assert public_names - vars(TaskStore).keys() <= INHERITED_METHODS


async def test_change_wakes_only_the_subscribers_of_its_task():
    store = MetadataStore(ReliableClient(SimulatedEtcd(lambda changes: None)), IntactMember())
    view, own_event, other_event = TaskStore(store, "a"), asyncio.Event(), asyncio.Event()
    mirror = asyncio.create_task(store.run())
    tables = [records.LATEST_VERSION]
    await store.run_transaction(Transaction.put, records.LATEST_VERSION, "", 1)
    with view.subscribe(tables, own_event), store.subscribe(tables, other_event):
        await view.run_transaction(Transaction.put, records.LATEST_VERSION, "", 7)
    assert own_event.is_set()
    assert not other_event.is_set()
    assert (await view.read_snapshot()).get(records.LATEST_VERSION) == 7
    assert store.snapshot.get(records.LATEST_VERSION) == 1
    mirror.cancel()


@pytest.mark.parametrize("task", [DEFAULT_TASK, "a"])
def test_token_cannot_change_an_unlisted_table_or_another_task(task):
    for table in [*list_tables(), Table("unknown", int, "task")]:
        for target in TASK_NAMES:
            transaction = Transaction(Snapshot().select_task(task))
            transaction.select_task(target).delete(table, "name")
            now = datetime.now(UTC)
            if table in TOKEN_TABLES and (target == task or table.scope == "cluster"):
                assert not authorize_writes(transaction, None, now)
                transaction.delete_all(table)
            with pytest.raises(ApiError, match="needs the cluster key"):
                authorize_writes(transaction, None, now)

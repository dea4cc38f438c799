"""One task's view of the metadata store."""

import asyncio
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from typing import Any, Concatenate

from petrel.etcd.store import Arguments, MetadataStore, Result
from petrel.etcd.transaction import Snapshot, Table, Transaction


class TaskStore(MetadataStore):
    """A proxy of `store` whose snapshots, transactions and subscriptions are those of `task`.

    It overrides each method that changes the state of `store`, and reads that state from `store`.
    """

    def __init__(self, store: MetadataStore, task: str) -> None:
        self.task = task
        self._store = store
        self._source = self._view = Snapshot()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    @property
    def snapshot(self) -> Snapshot:  # type: ignore[override]
        if (source := self._store.snapshot) is not self._source:
            self._source, self._view = source, source.select_task(self.task)
        return self._view

    async def read_snapshot(self) -> Snapshot:
        await self._store.read_snapshot()
        return self.snapshot

    @contextmanager
    def subscribe(self, tables: Collection[Table[Any]], event: asyncio.Event) -> Iterator[None]:
        with self._store.subscribe([table.select_task(self.task) for table in tables], event):
            yield

    async def run_transaction(
        self,
        decide: Callable[Concatenate[Transaction, Arguments], Result],
        *args: Arguments.args,
        **kwargs: Arguments.kwargs,
    ) -> Result:
        return await self._store.run_transaction(
            lambda transaction: decide(transaction.select_task(self.task), *args, **kwargs)
        )

    async def run_optimistic_transaction(
        self,
        decide: Callable[Concatenate[Transaction, Arguments], Result],
        *args: Arguments.args,
        **kwargs: Arguments.kwargs,
    ) -> Result:
        return await self._store.run_optimistic_transaction(
            lambda transaction: decide(transaction.select_task(self.task), *args, **kwargs)
        )

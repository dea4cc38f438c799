"""An in-memory etcd behind an unreliable network, and an event loop with virtual time."""

import asyncio
import selectors
from base64 import b64decode

from petrel.etcd.client import EtcdError, KeyChange, Leadership
from petrel.etcd.transaction import Snapshot


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Jumps to the next timer instead of waiting for it, unless a socket pair has data."""

    def __init__(self):
        loop = self

        class Selector(selectors.EpollSelector):
            def select(self, timeout=None):
                # The first key is the loop's own wakeup socket.
                if len(self.get_map()) > 1 and (events := super().select(0)):
                    return events
                loop.now += timeout
                return []

        self.now = 0.0
        super().__init__(Selector())

    def time(self):
        return self.now


class SimulatedEtcd:
    """Applies the JSON of `kv/txn`. `check_commit(changes)` runs before each commit."""

    def __init__(self, check_commit, ignored_prefix=None):
        self.snapshot = Snapshot()
        self.history = []
        self.batch_count = 0
        self.leadership = Leadership("cluster", 1, "member", 0)
        self.changed = asyncio.Event()
        self._entries = {}
        self._check_commit = check_commit
        self._ignored_prefix = ignored_prefix

    def apply_transaction(self, request):
        """Like etcd, evaluate the comparisons of nested transactions before any write."""
        conditions_put, *nested = request["success"]
        transactions = [operation["request_txn"] for operation in nested]
        outcomes = [all(map(self._evaluate_comparison, t["compare"])) for t in transactions]
        self.batch_count += len(transactions) > 1
        revision = len(self.history) + 1
        all_changes = self._apply_operations([conditions_put], revision)
        for transaction, has_succeeded in zip(transactions, outcomes, strict=True):
            operations = transaction["success" if has_succeeded else "failure"]
            all_changes += self._apply_operations(operations, revision, is_checked=has_succeeded)
        assert len({c.key for c in all_changes}) == len(all_changes), "etcd refuses duplicates"
        self.history.append(all_changes)
        self.changed.set()
        self.changed = asyncio.Event()
        responses = [{"response_txn": {"succeeded": outcome}} for outcome in outcomes]
        return {"header": {"revision": revision}, "responses": [{}, *responses]}

    def _apply_operations(self, operations, revision, is_checked=False):
        changes = []
        for operation in operations:
            if put := operation.get("request_put"):
                key, value = b64decode(put["key"]).decode(), b64decode(put["value"])
                changes.append(KeyChange(key, value, revision))
            else:
                entries = self._select_entries(operation["request_delete_range"])
                changes += [KeyChange(entry.key, None, revision) for entry in entries]
        if changes and is_checked:
            self._check_commit(changes)
        for change in changes:
            self._entries[change.key] = change
            if change.value is None:
                del self._entries[change.key]
        self.snapshot = self.snapshot.apply_changes(changes)
        return changes

    def _select_entries(self, key_range):
        start = b64decode(key_range["key"]).decode()
        if "range_end" not in key_range:
            return [self._entries[start]] if start in self._entries else []
        stop = b64decode(key_range["range_end"]).decode()
        return [entry for key, entry in self._entries.items() if start <= key < stop]

    def _evaluate_comparison(self, comparison):
        key = b64decode(comparison["key"]).decode()
        if self._ignored_prefix and key.startswith(self._ignored_prefix):
            return True
        revisions = [entry.revision for entry in self._select_entries(comparison)] or [0]
        if comparison["result"] == "EQUAL":
            return revisions == [comparison["mod_revision"]]
        return max(revisions) < comparison["mod_revision"]


class IntactMember:
    """Stands in for MemberSupervisor."""

    is_serving = True

    def describe_outage(self):
        return "the member does not serve"

    async def confirm_data(self):
        pass


class ReliableClient:
    """Stands in for EtcdClient."""

    def __init__(self, etcd):
        self._etcd = etcd

    async def call(self, method, request):
        assert method == "kv/txn"
        return self._etcd.apply_transaction(request)

    async def get_revision(self):
        await self._cross_network()
        revision = len(self._etcd.history)
        await self._cross_network()
        return revision

    async def fetch_leadership(self):
        return self._etcd.leadership

    async def read_prefix(self, prefix, revision):
        entries = {c.key: c for changes in self._etcd.history[:revision] for c in changes}
        await self._cross_network()
        return [entry for entry in entries.values() if entry.value is not None]

    async def watch_prefix(self, prefix, revision):
        while True:
            while revision == len(self._etcd.history):
                await self._etcd.changed.wait()
            stop = len(self._etcd.history)
            await self._cross_network()
            yield [change for changes in self._etcd.history[revision:stop] for change in changes]
            revision = stop

    async def _cross_network(self):
        await asyncio.sleep(0)


class UnreliableClient(ReliableClient):
    """Delays, loses and postpones requests, replies and events."""

    MAX_POSTPONEMENT_SECONDS = 20

    def __init__(self, etcd, generator):
        super().__init__(etcd)
        self._generator = generator
        self._partition_end = 0.0

    async def call(self, method, request):
        assert method == "kv/txn"
        await self._cross_network()
        if self._generator.random() < 0.1:
            delay = self.MAX_POSTPONEMENT_SECONDS * self._generator.random() ** 3
            asyncio.get_running_loop().call_later(delay, self._etcd.apply_transaction, request)
            self._start_partition(probability=0.2)
            raise EtcdError("the request is postponed")
        response = self._etcd.apply_transaction(request)
        await self._cross_network()
        return response

    def _start_partition(self, probability):
        if self._generator.random() < probability:
            self._partition_end = asyncio.get_running_loop().time() + self._generator.uniform(0, 7)

    async def _cross_network(self):
        await asyncio.sleep(0.3 * self._generator.random() ** 4)
        if asyncio.get_running_loop().time() < self._partition_end:
            await asyncio.sleep(1)
            raise EtcdError("the node is cut off")
        if self._generator.random() < 0.03:
            raise EtcdError("the message is lost")

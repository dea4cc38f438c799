"""Writing one attempt's stripes to their holders, and dropping holders that fail or lag."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.protocol.errors import NotDurableError, StorageFullError
from petrel.rpc.client import PeerClient
from petrel.rpc.tasks import spawn_task
from petrel.server.methods.storage import VERIFY_FRAGMENTS, WriteReply
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.outbox import LAG_TIMEOUT_SECONDS, Outboxes
from petrel.server.upload.stripe_encoder import EncodedStripe
from petrel.storage.fragment_log import FragmentWrite, build_runs
from petrel.storage.fragment_store import Extent
from petrel.storage.layout import Stripe

LAG_CHECK_SECONDS = 0.5

_Write = asyncio.Future[WriteReply]


@dataclass
class _Batch:
    unconfirmed_nodes: set[int]
    lag_timer: asyncio.TimerHandle | None = None


class StripeWriter:
    """A holder acknowledges the upload once it has synced all its writes, with equal replies.

    If its epoch or its log's generation has changed, it must first verify them on its disk.

    Methods raise ApiError once the remaining holders cannot make the upload durable.
    """

    def __init__(
        self,
        peers: PeerClient,
        outboxes: Outboxes,
        upload: StoredUpload,
        suspend_holder: Callable[[int], None],
    ) -> None:
        self._suspend_holder = suspend_holder
        self._peers = peers
        self._outboxes = outboxes
        self._name = upload.name
        self._layout = upload.layout
        self._pending_writes = {node: set[_Write]() for node in upload.layout.holders}
        """By remaining holder."""
        self._replies = defaultdict[int, set[WriteReply]](set)
        self._is_disk_full = False
        self._has_progressed = asyncio.Event()

    def submit_stripes(
        self, stripes: list[EncodedStripe], release_bytes: Callable[[int], None]
    ) -> None:
        """`release_bytes` gets the size of each fragment once, when its write has ended."""
        writes_by_node = defaultdict[int, list[FragmentWrite]](list)
        for stripe, fragments in stripes:
            for position, fragment in enumerate(fragments):
                node, extent = self._locate_fragment(stripe, position)
                writes_by_node[node].append((self._name, extent.offset, fragment))
        batch = _Batch(writes_by_node.keys() & self._pending_writes.keys())

        def end_write(node: int, size: int, write: _Write) -> None:
            release_bytes(size)
            self._record_outcome(batch, node, write)

        for node, writes in writes_by_node.items():
            size = sum(len(fragment) for _, _, fragment in writes)
            if node in self._pending_writes:
                write = self._outboxes[node].defer_item(build_runs(writes), size)
                write.add_done_callback(partial(end_write, node, size))
                self._pending_writes[node].add(write)
            else:
                release_bytes(size)
        batch_size = sum(len(stripe.nodes) * stripe.extent.size for stripe, _ in stripes)
        has_sample = stripes[-1][0].extent == self._layout.stripes[-1].extent
        self._outboxes.schedule_writes(batch_size, is_urgent=has_sample)

    def check_holders(self) -> None:
        if not self._layout.is_durable(self._pending_writes):
            holders = self._layout.holders
            error_type = StorageFullError if self._is_disk_full else NotDurableError
            raise error_type(
                f"too few nodes could store the upload of round {self._name.round_number}: nodes "
                f"{sorted(holders - self._pending_writes.keys())} of {sorted(holders)} failed; "
                "nothing was saved"
            )

    async def wait_until_durable(self) -> Acknowledgements:
        """Call it after the last `submit_stripes`. The writes to a spare holder continue."""
        while True:
            self.check_holders()
            for node, writes in self._pending_writes.items():
                if not writes and len(self._replies[node]) > 1:
                    self._replies[node].clear()
                    writes.add(verification := spawn_task(self._verify_holder(node)))
                    verification.add_done_callback(
                        partial(self._record_outcome, _Batch({node}), node)
                    )
            synced_nodes = [node for node, writes in self._pending_writes.items() if not writes]
            if self._layout.is_durable(synced_nodes):
                return {node: min(self._replies[node]).epoch for node in synced_nodes}
            self._has_progressed.clear()
            await self._has_progressed.wait()

    def _locate_fragment(self, stripe: Stripe, position: int) -> tuple[int, Extent]:
        """A dropped holder's slice goes to its standby, which would else read k fragments."""
        node, copy = stripe.nodes[position], None
        if node not in self._pending_writes:
            indices = self._layout.list_slice_indices(stripe)
            if position < len(indices):
                copy = self._layout.locate_standby_copy(indices[position])
        return copy or (node, stripe.extent)

    async def _verify_holder(self, node: int) -> WriteReply:
        extents = [stripe.extent for stripe in self._layout.list_stripes(node)]
        return WriteReply(await self._peers.call(node, VERIFY_FRAGMENTS, (self._name, extents)), 0)

    def _record_outcome(self, batch: _Batch, node: int, write: _Write) -> None:
        error = None if write.cancelled() else write.exception()
        if node not in self._pending_writes:
            return
        self._pending_writes[node].remove(write)
        batch.unconfirmed_nodes.remove(node)
        if error is not None:
            self._is_disk_full |= isinstance(error, StorageFullError)
            self._drop_and_suspend({node})
        else:
            self._replies[node].add(write.result())
        if not batch.unconfirmed_nodes and batch.lag_timer is not None:
            batch.lag_timer.cancel()
        if self._layout.is_durable(self._pending_writes.keys() - batch.unconfirmed_nodes):
            self._has_progressed.set()
            if (lagging := batch.unconfirmed_nodes) and batch.lag_timer is None:
                is_awaited = not all(map(self._peers.is_suspended, lagging))
                batch.lag_timer = asyncio.get_running_loop().call_later(
                    LAG_TIMEOUT_SECONDS if is_awaited else 0, self._drop_lagging_holders, batch
                )

    def _drop_lagging_holders(self, batch: _Batch) -> None:
        nodes = batch.unconfirmed_nodes & self._pending_writes.keys()
        if not self._layout.is_durable(self._pending_writes.keys() - nodes):
            return
        slow = {n for n in nodes if self._peers.is_suspended(n) or self._outboxes.is_overdue(n)}
        self._drop_and_suspend(slow)
        if nodes - slow:
            batch.lag_timer = asyncio.get_running_loop().call_later(
                LAG_CHECK_SECONDS, self._drop_lagging_holders, batch
            )

    def _drop_and_suspend(self, nodes: set[int]) -> None:
        for node in nodes & self._pending_writes.keys():
            for write in self._pending_writes.pop(node):
                self._outboxes[node].cancel_item(write)
            self._has_progressed.set()
            if not self._peers.is_suspended(node):
                self._suspend_holder(node)
